package holdings

import "testing"

func TestABeatKeepsItsDiskWhateverElseItHas(t *testing.T) {
	for _, m := range []Message{{}, {Stamp: 7}, {Usage: Usage{Workers: 3}}} {
		m.Kind, m.Disk = Beat, Disk{Size: 1 << 40, KeepFree: 5}
		if got, err := decode(m.append(nil)); err != nil || got.Disk != m.Disk || got.Stamp != m.Stamp || got.Usage != m.Usage {
			t.Errorf("%+v comes back as %+v, %v", m, got, err)
		}
	}
}
