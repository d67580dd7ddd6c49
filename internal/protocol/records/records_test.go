package records

import "testing"

func TestASealedNameAndAGrowingURISayWhichRecordsTheyHave(t *testing.T) {
	const id, sum = "6f1c0e52-a1b2-4c3d-8e4f-0123456789ab", "-00112233445566ff.parquet"
	first, rewound := LogOf(id, 0), LogOf(id, 2)
	for name, want := range map[string]Range{
		Range{first, 3, 5, 9}.Stem() + sum:    {"6f1c0e52a1b24c3d", 3, 5, 9},
		Range{rewound, 0, 0, 1}.Stem() + sum:  {"6f1c0e52a1b24c3dr2", 0, 0, 1},
		"3-5-to-9" + sum:                      {"", 3, 5, 9}, // As release 0.7 wrote it.
		"3-5-to-9-of-6f1c" + sum:              {},
		"3-5-to-9-of-6f1c0e52a1b24c3dr" + sum: {},
		"3--5-to-9" + sum:                     {},
		"day/3-5-to-9" + sum:                  {},
		"3-5" + sum:                           {},
		"3-5-to-9.parquet":                    {},
		"99999999999-5-to-9" + sum:            {},
	} {
		if got, ok := OfSealed(name); ok != (want != Range{}) || ok && got != want {
			t.Errorf("%s has %+v, %t", name, got, ok)
		}
	}
	for uri, want := range map[string]Range{
		"kafka:clicks/3/9?columns=c&id=" + id:      {first, 3, 9, Endless},
		"kafka:clicks/3/9?id=" + id + "&rewinds=2": {rewound, 3, 9, Endless},
		"kafka:clicks/3/9?id=" + id + "#0":         {},
		"kafka:clicks/3/9?columns=c":               {},
	} {
		if got, ok := OfGrowing(uri); ok != (want != Range{}) || ok && got != want {
			t.Errorf("%s has %+v, %t", uri, got, ok)
		}
	}
}
