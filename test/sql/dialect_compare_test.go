package sql

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/big"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/testkit"
)

var (
	rewriteVerdicts = flag.Bool("rewrite-verdicts", false, "replace testdata/postgres/verdicts.txt")
	onlyNames       = flag.String("names", "", "compare only the functions and sections that match, and list what is refused")
)

// ofTheServer matches shared names whose values describe a server or a moment, so that two servers do not agree.
var ofTheServer = regexp.MustCompile(`^(has_\w+_privilege|inet_\w+|pg_\w+_is_visible|pg_(conf_load_time|get_\w+|has_role|is_other_temp_schema|my_temp_schema|` +
	`postmaster_start_time|sleep|timezone_names)|\w+_description|current_\w+|session_user|format_type|version|now|transaction_timestamp|txid_current|` +
	`random|setseed|gen_random_uuid|nextval|currval|setval|enum_\w+)$`)

// twins are a connection to PostgreSQL and one to a gateway, with the same samples.
type twins struct {
	theirs, ours *pgconn.PgConn
	// choosing is set for a call that may give any of equal values, such as 1 day and 24 hours.
	choosing bool
	// rounded is set for a column of 18 places or more, whose values may have been found as doubles.
	rounded bool
}

var chooses = regexp.MustCompile(`^"?(min|max|least|percentile_disc)\b`)

// table is a result, in text.
type table struct {
	fields []pgconn.FieldDescription
	rows   [][][]byte
}

func query(conn *pgconn.PgConn, sql string, args ...[]byte) (table, error) {
	reader := conn.ExecParams(context.Background(), sql, args, nil, nil, nil)
	fields := slices.Clone(reader.FieldDescriptions())
	result := reader.Read()
	return table{fields, result.Rows}, result.Err
}

func newTwins(t *testing.T, theirs, ours, zone string) twins {
	both := twins{theirs: connect(t, theirs).PgConn(), ours: connect(t, ours).PgConn()}
	for _, conn := range []*pgconn.PgConn{both.theirs, both.ours} {
		testkit.Must(query(conn, "SET TIME ZONE "+duck.Text(zone)))
	}
	return both
}

// validSQL lists the rows or groups on which an expression has a value.
const validSQL = `CREATE FUNCTION valid(expression text, key text) RETURNS SETOF int LANGUAGE plpgsql AS $$ DECLARE at int; BEGIN
	FOR at IN EXECUTE format('SELECT DISTINCT %s FROM samples', key) LOOP BEGIN
		EXECUTE format('SELECT %s FROM samples WHERE %s = %s', expression, key, at);
		RETURN NEXT at;
	EXCEPTION WHEN OTHERS THEN END; END LOOP; END $$`

// copySamples gives PostgreSQL the rows that the gateway has.
func (both twins) copySamples() {
	columns, places := []string{"id int4 PRIMARY KEY", "g int4"}, []string{"$1", "$2"}
	for _, kind := range sampleTypes {
		for copy := range sampleCopies {
			columns, places = append(columns, fmt.Sprintf("%s_%d %s", kind.name, copy, kind.postgres)), append(places, fmt.Sprint("$", len(places)+1))
		}
	}
	testkit.Must(query(both.theirs, "CREATE TABLE samples ("+strings.Join(columns, ", ")+")"))
	testkit.Must(query(both.theirs, validSQL))
	for _, row := range testkit.Must(query(both.ours, "SELECT * FROM samples ORDER BY id")).rows {
		testkit.Must(query(both.theirs, "INSERT INTO samples VALUES ("+strings.Join(places, ", ")+")", row...))
	}
}

// sharedSignatures lists PostgreSQL's overloads of each name that DuckDB has too.
func (both twins) sharedSignatures(l *lake) (shared []signature) {
	names := map[string]bool{"<>": true, "->": true, "~*": true, "!~": true, "!~*": true} // DuckDB's parser has these.
	conn := testkit.Must(l.db.Connect())
	defer conn.Close()
	testkit.Check(conn.Texts(l.t.Context(), "SELECT DISTINCT lower(function_name) FROM duckdb_functions()", nil, func(row []*string) error {
		names[*row[0]] = true
		return nil
	}))
	const overloads = `SELECT name, sort, (SELECT string_agg(typname, ' ' ORDER BY at) FROM unnest(types) WITH ORDINALITY t(oid, at) JOIN pg_type USING (oid)) FROM (
		SELECT proname, CASE WHEN proretset THEN 's' ELSE prokind END, proargtypes::oid[] FROM pg_proc
		UNION ALL SELECT oprname, 'o', ARRAY[oprleft, oprright] FROM pg_operator) o(name, sort, types)`
	for _, row := range testkit.Must(query(both.theirs, overloads)).rows {
		if name := string(row[0]); names[name] && !ofTheServer.MatchString(name) {
			shared = append(shared, signature{name, string(row[1]), strings.Fields(string(row[2]))})
		}
	}
	return shared
}

type verdict int

const (
	notPostgreSQL verdict = iota
	alike
	alikeOrRefused // by the values
	refusedWhole
	differs
)

// judge compares a form on the rows where PostgreSQL gives it a value.
func (both twins) judge(f form) (verdict, error) {
	both.choosing = chooses.MatchString(f.sql)
	key, rest := "id", ""
	if f.grouped {
		key, rest = "g", " GROUP BY g"
	}
	on := func(keys table) string {
		list := []string{"-1"}
		for _, row := range keys.rows {
			list = append(list, string(row[0]))
		}
		return fmt.Sprintf("SELECT %s, %s FROM samples WHERE %[1]s IN (%[3]s)%s", key, f.sql, strings.Join(list, ","), rest)
	}
	sql := fmt.Sprintf("SELECT %s, %s FROM samples%s", key, f.sql, rest)
	want, err := query(both.theirs, sql)
	if fault, ok := errors.AsType[*pgconn.PgError](err); ok && strings.HasPrefix(fault.Code, "42") {
		return notPostgreSQL, nil
	} else if err != nil {
		sql = on(testkit.Must(query(both.theirs, "SELECT valid($1, $2)", []byte(f.sql), []byte(key))))
		if want, err = query(both.theirs, sql); err != nil || len(want.rows) == 0 {
			return notPostgreSQL, nil
		}
	}
	result := alike
	got, refusal := query(both.ours, sql)
	if fault, ok := errors.AsType[*pgconn.PgError](refusal); refusal != nil && (!ok || !slices.Contains([]string{"0A000", "42000", "22012", "22023"}, fault.Code)) {
		return differs, refusal
	} else if refusal != nil {
		// DuckDB's TRY finds the rows that it does not refuse.
		answered, err := query(both.ours, strings.Replace(sql, f.sql+" FROM", "try(("+f.sql+") IS NULL) FROM", 1))
		answered.rows = slices.DeleteFunc(answered.rows, func(row [][]byte) bool { return row[1] == nil })
		if err != nil || len(answered.rows) == 0 {
			return refusedWhole, refusal
		}
		result, want = alikeOrRefused, testkit.Must(query(both.theirs, on(answered)))
		if got, err = query(both.ours, on(answered)); err != nil {
			return refusedWhole, err
		}
	}
	for _, rows := range [][][][]byte{got.rows, want.rows} {
		slices.SortStableFunc(rows, func(a, b [][]byte) int { return cmp.Compare(string(a[0]), string(b[0])) })
	}
	if err := both.compare(got, want); err != nil {
		return differs, err
	}
	return result, refusal
}

// areAllAlike saves time. It asks for several forms in one statement, and is false unless each has a value in every row.
func (both twins) areAllAlike(forms []form) bool {
	items := make([]string, len(forms))
	for i, f := range forms {
		if items[i] = f.sql; f.grouped || f.many {
			return false
		}
	}
	sql := "SELECT id, " + strings.Join(items, ", ") + " FROM samples ORDER BY 1"
	want, err := query(both.theirs, sql)
	if err != nil {
		return false
	}
	got, err := query(both.ours, sql)
	return err == nil && both.compare(got, want) == nil
}

// standsFor has the gateway's type that may come in place of one of PostgreSQL's.
var standsFor = map[uint32]uint32{
	pgtype.NumericOID: pgtype.Float8OID, pgtype.NumericArrayOID: pgtype.Float8ArrayOID,
	pgtype.VarcharOID: pgtype.TextOID, pgtype.BPCharOID: pgtype.TextOID, pgtype.VarcharArrayOID: pgtype.TextArrayOID,
}

func (both twins) compare(got, want table) error {
	if len(got.rows) != len(want.rows) || len(got.fields) != len(want.fields) {
		return fmt.Errorf("got %d rows of %d columns, want %d of %d", len(got.rows), len(got.fields), len(want.rows), len(want.fields))
	}
	var wrong []error
	for i, field := range want.fields {
		ours := got.fields[i]
		both.rounded = ours.DataTypeOID == pgtype.NumericOID && ours.TypeModifier >= 0 && (ours.TypeModifier-4)&0xffff >= 18
		if ours.DataTypeOID != field.DataTypeOID && ours.DataTypeOID != standsFor[field.DataTypeOID] {
			wrong = append(wrong, fmt.Errorf("column %s has the type %d, want %d", field.Name, ours.DataTypeOID, field.DataTypeOID))
		}
		for at, row := range want.rows {
			if value := got.rows[at][i]; len(wrong) < 3 && !both.same(value, row[i], ours.DataTypeOID, field.DataTypeOID) {
				wrong = append(wrong, fmt.Errorf("at %s, %s is %s, want %s", row[0], field.Name, shown(value), shown(row[i])))
			}
		}
	}
	return errors.Join(wrong...)
}

func shown(value []byte) string {
	if value == nil {
		return "NULL"
	}
	return fmt.Sprintf("%.80q", value)
}

// roundedNumeric matches one that the gateway has kept to 18 places, or a product of one.
var roundedNumeric = regexp.MustCompile(`\.\d{18,}$`)

var itemTypes = map[uint32]uint32{pgtype.NumericArrayOID: pgtype.NumericOID, pgtype.Float8ArrayOID: pgtype.Float8OID}

// same allows what the manual does: the last digits of a float, and those of a numeric that has no fixed scale.
func (both twins) same(got, want []byte, ours, theirs uint32) bool {
	if got == nil || want == nil || string(got) == string(want) {
		return (got == nil) == (want == nil)
	}
	if item, ok := itemTypes[ours]; ok {
		items := func(array []byte) [][]byte {
			return bytes.FieldsFunc(array, func(r rune) bool { return strings.ContainsRune(`{}",`, r) })
		}
		return slices.EqualFunc(items(got), items(want), func(a, b []byte) bool { return both.same(a, b, item, cmp.Or(itemTypes[theirs], item)) })
	}
	a, aFinite := new(big.Rat).SetString(string(got))
	b, bFinite := new(big.Rat).SetString(string(want))
	near := func(share, least float64) bool {
		gap, _ := new(big.Rat).Sub(a, b).Float64()
		size, _ := b.Float64()
		return math.Abs(gap) <= max(share*math.Abs(size), least)
	}
	switch finite := aFinite && bFinite; {
	case theirs == pgtype.TextOID || theirs == pgtype.VarcharOID:
		return false
	case finite && ours == pgtype.Float4OID:
		return near(1e-6, 0)
	case finite && ours == pgtype.Float8OID && theirs == pgtype.NumericOID: // A large power magnifies a double's error, and PostgreSQL rounds a deviation.
		_, places, _ := bytes.Cut(want, []byte("."))
		return near(1e-12, 1e-16) || len(want) > 100 && near(1e-10, 0) || len(want) > 10 && a.FloatString(len(places)) == string(want)
	case finite && ours == pgtype.Float8OID:
		return near(1e-9, 1e-15)
	case finite && (both.rounded || roundedNumeric.Match(got)):
		return near(1e-14, 0)
	case finite && len(bytes.TrimLeft(want, "-0.")) >= 16: // PostgreSQL cuts a quotient there, though it would end soon after.
		_, places, _ := bytes.Cut(want, []byte("."))
		return a.FloatString(len(places)) == string(want)
	case finite:
		return a.Cmp(b) == 0
	}
	// PostgreSQL must read the gateway's text as the value that it wrote another way.
	if theirs == pgtype.JSONOID {
		theirs = pgtype.JSONBOID
	}
	sql := "SELECT $1::text = $2::text"
	if both.choosing {
		sql = "SELECT $1 = $2"
	}
	equal := both.theirs.ExecParams(context.Background(), sql, [][]byte{got, want}, []uint32{theirs, theirs}, nil, nil).Read()
	return equal.Err == nil && string(equal.Rows[0][0]) == "t"
}

// TestValidPostgreSQLGetsItsValueOrARefusal compares each function and operator that the two catalogs share, and the syntax in
// testdata/postgres, with a real PostgreSQL. verdicts.txt has the outcome for each name, so a new name or a new refusal must be looked at.
func TestValidPostgreSQLGetsItsValueOrARefusal(t *testing.T) {
	t.Parallel()
	theirs := startPostgreSQL(t)
	s := sceneOn(t, cluster.Options{})
	for part := range 2 {
		s.write(fmt.Sprintf("samples/%d.parquet", part), fmt.Sprintf("FROM (%s) WHERE id %% 2 = %d", samplesSQL(), part))
	}
	s.sync("samples")
	s.check("SELECT count(*) FROM samples")
	first := newTwins(t, theirs, s.postgres(), "UTC")
	first.copySamples()

	const workers = 8
	idle := make(chan twins, workers)
	for range workers {
		idle <- newTwins(t, theirs, s.postgres(), "Europe/Berlin")
	}
	var group errgroup.Group
	var mu sync.Mutex
	counts := map[string]*[differs + 1]int{}
	chosen := regexp.MustCompile(*onlyNames)
	for name, forms := range formsOf(first.sharedSignatures(s.lake)) {
		if !chosen.MatchString(name) {
			continue
		}
		count := new([differs + 1]int)
		counts[name] = count
		for batch := range slices.Chunk(forms, 6) {
			both := <-idle
			group.Go(func() error {
				defer func() { idle <- both }()
				together := both.areAllAlike(batch)
				for _, f := range batch {
					v, err := alike, error(nil)
					if !together {
						v, err = both.judge(f)
					}
					if v == differs {
						t.Errorf("%s\n%v", f.sql, err)
					} else if err != nil && *onlyNames != "" {
						t.Logf("refused (%d): %s: %.200q", v, f.sql, err)
					}
					mu.Lock()
					count[v]++
					mu.Unlock()
				}
				return nil
			})
		}
	}
	_ = group.Wait()
	for name, statements := range sections("statements.txt") {
		for _, sql := range statements {
			if chosen.MatchString(name) {
				first.mustAnswerAlike(t, sql)
			}
		}
	}
	if *onlyNames == "" {
		checkVerdicts(t, counts)
	}
}

// mustAnswerAlike also compares the names of the columns.
func (both twins) mustAnswerAlike(t *testing.T, sql string) {
	want, err := query(both.theirs, sql)
	got, refusal := query(both.ours, sql)
	if err = cmp.Or(err, refusal); err == nil {
		err = both.compare(got, want)
	}
	for i := 0; i < len(want.fields) && err == nil; i++ {
		if got.fields[i].Name != want.fields[i].Name {
			err = fmt.Errorf("a column is named %q, want %q", got.fields[i].Name, want.fields[i].Name)
		}
	}
	if err != nil || len(want.rows) == 0 {
		t.Errorf("%s\n%d rows: %v", sql, len(want.rows), err)
	}
}

func checkVerdicts(t *testing.T, counts map[string]*[differs + 1]int) {
	const path = "testdata/postgres/verdicts.txt"
	lines := []string{"-- For each name, the forms that are alike, those that are refused for some values, and those that are refused."}
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		c := counts[name]
		if c[alike]+c[alikeOrRefused]+c[refusedWhole]+c[differs] == 0 {
			t.Errorf("nothing judges %s: add its forms to forms.txt", name)
		}
		lines = append(lines, fmt.Sprintf("%-24s %4d %4d %4d", name, c[alike], c[alikeOrRefused], c[refusedWhole]))
	}
	if *rewriteVerdicts {
		testkit.Check(os.WriteFile(path, []byte(strings.Join(lines, "\n")+"\n"), 0o644))
	}
	recorded := strings.Split(strings.TrimSpace(string(testkit.Must(os.ReadFile(path)))), "\n")
	for _, line := range lines {
		if !slices.Contains(recorded, line) {
			t.Errorf("%s lacks %q: see why with -names, then run with -rewrite-verdicts", path, line)
		}
	}
	if len(recorded) != len(lines) {
		t.Errorf("%s has %d lines, want %d", path, len(recorded), len(lines))
	}
}
