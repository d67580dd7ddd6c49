package synced

import "time"

// mostDecoded bounds a Memo. Each renewal of a lease is a new text.
const mostDecoded = 4096

// Memo decodes each mark and lease once, for a reader that judges a table at every query. It is for one goroutine, and its zero value is ready.
type Memo struct {
	marks  map[string]Mark // by their text
	leases map[string]Lease
}

// Judge is [JudgeEarlier].
func (m *Memo) Judge(earlier, latest map[string]string, now time.Time, leaseIn func(table string) Lease) Trouble {
	return judge(earlier, latest, now, m.MarkIn, leaseIn)
}

// MarkIn is the package's.
func (m *Memo) MarkIn(settings map[string]string) Mark {
	return recall(&m.marks, settings, SettingMark, MarkIn)
}

// LeaseIn is the package's.
func (m *Memo) LeaseIn(settings map[string]string) Lease {
	return recall(&m.leases, settings, SettingLease, LeaseIn)
}

func recall[T any](decoded *map[string]T, settings map[string]string, name string, decode func(map[string]string) T) (value T) {
	text := settings[name]
	if text == "" {
		return value
	}
	value, known := (*decoded)[text]
	if !known {
		if *decoded == nil || len(*decoded) >= mostDecoded {
			*decoded = map[string]T{}
		}
		value = decode(settings)
		(*decoded)[text] = value
	}
	return value
}
