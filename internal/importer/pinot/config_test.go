package pinot_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/partition"
)

// configured has two segments of 8 partitions, and the table's config if function is not empty.
func configured(inSegments, function string) files {
	facts := `{` + partitioned(`"id":{"numPartitions":8,"partitions":[1],"functionName":`+inSegments+`}`) + `}`
	f := files{view: `{"OFFLINE":{"r":{"a":"ONLINE"},"s":{"a":"ONLINE"}}}`, table: "t", metadata: `{"r":` + facts + `,"s":` + facts + `}`}
	if function != "" {
		f.config = `{"OFFLINE":{"tableName":"t_OFFLINE","tableType":"OFFLINE","tableIndexConfig":{"segmentPartitionConfig":
			{"columnPartitionMap":{"id":{"numPartitions":"16","functionName":` + function + `}}}}}}`
	}
	return f
}

func TestOptionsThatSegmentsLackComeFromTheConfigOrNoFunctionIsSet(t *testing.T) {
	for _, c := range []struct{ inSegments, inConfig, want string }{
		{`"Murmur3"`, "", ""},
		{`"Murmur3","functionConfig":null`, "", ""},
		{`"Modulo"`, "", ""},
		{`"HashCode"`, "", ""},
		{`"ByteArray"`, "", ""},
		{`"Murmur3"`, `"Murmur"`, ""},
		{`"Murmur3"`, `"Murmur3"`, "murmur3"},
		{`"Murmur3"`, `"murmur3","functionConfig":{"seed":9001}`, "murmur3?seed=9001"},
		{`"Modulo"`, `"Modulo","functionConfig":{"partitionIdNormalizer":"ABS"}`, "modulo?partitionIdNormalizer=abs"},
		{`"Murmur3","functionConfig":{"seed":"1"}`, `"Murmur3","functionConfig":{"seed":"2"}`, "murmur3?seed=1"},
		{`"Murmur"`, "", "murmur2"},
	} {
		_, got, err := configured(c.inSegments, c.inConfig).read()
		if got["partition_function"] != c.want || got["partition_count"] != "8" {
			t.Errorf("%+v: got %v, %v", c, got, err)
		}
	}
}

func TestAnImportedKeyGoesWherePinotPutIt(t *testing.T) {
	for options, want := range map[string]int32{`"seed":"9001"`: 3, `"variant":"x64_32"`: 4} {
		_, settings, _ := configured(`"Murmur3"`, `"Murmur3","functionConfig":{`+options+`}`).read()
		f, _ := partition.Parse(settings["partition_function"])
		if got, err := f.Of("customer-7", 8); got != want || err != nil {
			t.Errorf("%s: got %d, %v; want %d", options, got, err, want)
		}
	}
}

func TestAnUpsertTableIsReadByWholePartitions(t *testing.T) {
	for mode, want := range map[string]string{"FULL": "strict_groups", "NONE": ""} {
		config := fmt.Sprintf(`{"tableName":"t","tableType":"realtime","upsertConfig":{"mode":%q}}`, mode)
		if _, got, err := (files{view: `{"REALTIME":{"t__0__1__20270105T1200Z":{"a":"ONLINE"}}}`, table: "t", config: config}).read(); got["policy"] != want || err != nil {
			t.Errorf("%s: got %v, %v", mode, got, err)
		}
	}
}

func TestTheWrongFileIsNotTakenForAConfig(t *testing.T) {
	f := configured(`"Murmur3"`, `"Murmur3"`)
	for config, want := range map[string]string{
		f.view:                            "not a table's config",
		`{"code":404,"error":"no table"}`: "error from Pinot's controller",
		strings.Replace(f.config, "t_OFFLINE", "u_OFFLINE", 1): "fetch /tables/t",
	} {
		f.config = config
		f.isRefused(t, want)
	}
}
