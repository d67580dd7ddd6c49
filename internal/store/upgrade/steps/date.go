package steps

import "github.com/tidemark/tidemark/internal/retention"

// dateStep starts the store's own date from the leader's. A restore keeps the date that
// its placement has, if any: its machine's may be wrong, and there is data to lose.
var dateStep = step{migrate: func(m *Migration) {
	if _, known := retention.Date(m.Head); !known && !m.Restoring {
		fact := retention.DateFact(m.Now)
		m.SetFact(fact.Key, fact.Value)
	}
}}
