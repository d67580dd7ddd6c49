package cli

import (
	"testing"
)

// pruning is [keyed], with a function that samples have borne out.
func pruning(t *testing.T) shell {
	sh := keyed(t)
	sh.run("table", "set", "t", "partition_function=modulo", "partition_count=16", moduloSamples(t, 16))
	sh.answers(1, "t", "--keys=42")
	return sh
}

const (
	strayKey    = `"table":"t","segment":"s","partition":3,"key":"42","replicas":["server-000"]}`
	strayNumber = `"table":"t","segment":"s","partition":18,"replicas":["server-000"]}`
)

// A producer that has changed its scheme also fills the growing segments, which no refusal keeps out.
func TestKeysStopPruningOnceTheProducerHasContradictedTheScheme(t *testing.T) {
	sh := pruning(t)
	for _, command := range [][]string{
		{"apply", file(t, "key.json", `{"op":"add",`+strayKey)},
		{"apply", file(t, "number.json", `{"op":"put",`+strayNumber)},
		{"import", file(t, "key.jsonl", "{"+strayKey)},
		{"import", file(t, "number.jsonl", "{"+strayNumber)},
		{"table", "set", "t", moduloSamples(t, 12)},
	} {
		sh.fails("until it has new samples", command...)
		sh.answers(16, "t", "--keys=42")

		sh.run("table", "set", "t", moduloSamples(t, 16))
		sh.answers(1, "t", "--keys=42")
	}
}

func TestKeysStillPruneAfterADryRunOrARefusalForAnotherCause(t *testing.T) {
	sh := pruning(t)
	sh.fails(`key "42"`, "import", "--dry-run", file(t, "key.jsonl", "{"+strayKey))
	sh.piping(`{"op":"add","table":"t","segment":"p3","partition":3,"key":"35"}`).fails("already has", "apply")
	sh.answers(1, "t", "--keys=42")
}

func TestARevertDoesNotBringBackACheckThatWasContradicted(t *testing.T) {
	sh := pruning(t)
	sh.piping(`{"op":"drop","table":"t","segment":"p5"}`).run("apply")
	from := sh.version()
	sh.piping(`{"op":"add",`+strayKey).fails(`key "42"`, "apply")
	sh.run("revert", from+".."+sh.version())
	sh.answers(16, "t", "--keys=42")
}

func TestAContradictionCountsWhileAFormerSchemeKeepsKeysFromPruning(t *testing.T) {
	sh := keyed(t)
	sh.run("table", "set", "t", "partition_function=murmur2", "partition_count=16")
	sh.run("table", "set", "t", "partition_function=modulo", moduloSamples(t, 16))
	sh.piping(`{"op":"add",`+strayKey).fails(`key "42"`, "apply")
	sh.run("table", "set", "t", "partition_former=", "--force")
	sh.answers(16, "t", "--keys=42")
}

// In both, the table has lost the scheme by the time of the revert, so its settings no longer show the doubt.
func TestARevertThatBringsBackAContradictedSchemeLeavesItUnchecked(t *testing.T) {
	sh := pruning(t)
	dropTable := func() { sh.piping(`{"op":"drop_table","table":"t"}`).run("apply", "--force") }
	for _, loseScheme := range []func(){dropTable, func() {
		sh.run("table", "set", "t", "partition_function=murmur2")
		sh.run("table", "set", "t", "partition_former=", "--force")
	}} {
		sh.run("table", "set", "t", "quota_qps=1000")
		from := sh.version()
		sh.piping(`{"op":"add",`+strayKey).fails(`key "42"`, "apply")
		loseScheme()
		sh.run("revert", from+".."+sh.version())
		sh.run("table", "set", "t", "partition_former=", "--force")
		sh.answers(16, "t", "--keys=42")
		sh.run("table", "set", "t", moduloSamples(t, 16))
	}
	dropTable()
	sh.run("revert", sh.version())
	sh.answers(1, "t", "--keys=42")
}
