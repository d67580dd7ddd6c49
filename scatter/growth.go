package scatter

import "github.com/tidemark/tidemark/placement"

// commonWait is the least wait of a server and two others, which have nothing to do with the query. A short queue on
// one server is chance. On all three it shows a fleet near its capacity, which cannot spare the fixed cost of small pieces.
func (r *Run[R]) commonWait(server placement.ServerID) float32 {
	n := r.snapshot.NextServerID()
	wait := func(ahead placement.ServerID) float32 { return r.prices.outlook((server + ahead) % n).Wait }
	return min(wait(0), wait(n/3), wait(2*n/3))
}
