package backlog

import (
	"time"

	"github.com/tidemark/tidemark/internal/query/choice"
	"github.com/tidemark/tidemark/internal/query/fair"
)

// passedFloods returns the work of other flows' long queues that a new request will not wait for. It
// overtakes so much of its own client's. Told of the whole queue, its router would neither hedge it nor trust this server.
func (q *Queue[T]) passedFloods(it *Item[T], overtaken time.Duration) time.Duration {
	// This is half of what routers take for a flood, so that no bystander is told of that much.
	least := choice.FloodWait / 2 * time.Duration(q.Workers())
	if it.apart || q.queued-q.queuedApart <= least {
		return 0
	}
	// Each other account goes first until it has had as much time as this one will have had.
	passedBeside := func(own *fair.Account[*Item[T], use], ownAhead time.Duration) (passed time.Duration) {
		for _, other := range own.Rivals() {
			if other != own && other.State.queued > least {
				ahead := max(ownAhead+own.Lead(other)*time.Duration(q.Workers()), 0)
				passed += max(other.State.queued-ahead, 0)
			}
		}
		return passed
	}
	table := it.client.Table()
	inTable := passedBeside(it.client, max(it.client.State.queued-overtaken, 0))
	return inTable + passedBeside(table, max(table.State.queued-overtaken-inTable, 0))
}
