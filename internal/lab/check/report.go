package check

import (
	"fmt"
	"io"

	"github.com/tidemark/tidemark/internal/lab/check/recording"
)

// Report is the verdict on a history, and its figures.
type Report struct {
	Queries  int `json:"queries"`
	Complete int `json:"complete"`
	Partial  int `json:"partial"`
	Refused  int `json:"refused"`
	Failed   int `json:"failed"` // No answer in time, or an error.
	Stale    int `json:"stale"`
	Probes   int `json:"probes"`
	// Unservable counts the queries that lack only segments whose every replica had a fault, or was out of service.
	Unservable int `json:"unservable,omitempty"`

	Violations int          `json:"violations"`
	ByRule     map[Rule]int `json:"violations_by_rule,omitempty"`
	Examples   []Violation  `json:"examples,omitempty"`

	// Waits are from when a query was due, after the warm-up. An answer that
	// is not complete counts as having taken the whole timeout.
	Rate             float64 `json:"complete_per_s"`
	P50MS            float64 `json:"p50_ms"`
	P99MS            float64 `json:"p99_ms"`
	P999MS           float64 `json:"p999_ms"`
	MaxMS            float64 `json:"max_ms"`
	WorstSecondP99MS float64 `json:"worst_second_p99_ms"`
	// SendP99MS is how late queries left: the part of the wait that is the load generator's.
	SendP99MS    float64 `json:"send_p99_ms"`
	MeanSegments float64 `json:"mean_segments"`
	MeanServers  float64 `json:"mean_servers"`
	// These are the age of an answer's progress as it arrives: no older row can be absent.
	ProgressP50MS float64 `json:"progress_p50_ms,omitempty"`
	ProgressP99MS float64 `json:"progress_p99_ms,omitempty"`
	ProgressMaxMS float64 `json:"progress_max_ms,omitempty"`
	// Laggards counts the growing replicas that went offline under a stall.
	Laggards int `json:"laggards,omitempty"`

	Changes         int     `json:"changes"` // Acknowledged.
	ChangesRejected int     `json:"changes_rejected"`
	ChangesUnknown  int     `json:"changes_unknown"`
	FirstRejection  string  `json:"first_rejection,omitempty"`
	ChangeP50MS     float64 `json:"change_p50_ms"`
	ChangeP99MS     float64 `json:"change_p99_ms"`
	ChangeMaxMS     float64 `json:"change_max_ms"`
	// Lag is from an acknowledgement until the last connected router showed the
	// change in an answer, so it overstates by the gap between answers.
	P99LagMS float64 `json:"p99_lag_ms"`
	MaxLagMS float64 `json:"max_lag_ms"`

	Segments int `json:"segments"`
	Versions int `json:"versions"`
	Faults   int `json:"faults"`
	// Receipts counts the segments that servers were seen to be asked for.
	Receipts          int `json:"receipts"`
	UncheckedReceipts int `json:"unchecked_receipts"`

	// A dense schedule excuses much. These say how much was left to demand: the
	// changes that some router owed within 2 s, and the queries that went to a
	// router with no excuse for failing.
	OwedChanges int `json:"owed_changes"`
	OwedQueries int `json:"owed_queries"`
	// Observed counts the versions that no writer asked for, and the segments in them.
	Observed         int `json:"observed_versions"`
	ObservedSegments int `json:"observed_segments"`

	// Tasks counts the operator's requests that succeeded, and TasksRefused those
	// that the store refused, by kind.
	Tasks        map[recording.TaskKind]int `json:"tasks,omitempty"`
	TasksRefused map[recording.TaskKind]int `json:"tasks_refused,omitempty"`
	// Censuses counts the times that all servers were asked what they hold.
	Censuses int `json:"censuses,omitempty"`
	// CopiesGone is the copies that a census found a server no longer to have.
	CopiesGone int `json:"copies_gone,omitempty"`
	// Repeats is the answers that were compared with another of the same version.
	Repeats int `json:"repeats,omitempty"`

	// Judged counts the answers that [Generation], [Gap] and [Needless] applied to.
	Judged map[Rule]int `json:"judged,omitempty"`
	// Balanced and Expired count the segments that the balancer moved and dropped.
	Balanced int `json:"balanced,omitempty"`
	Expired  int `json:"expired,omitempty"`
	// HeatCopies is the replicas that it added for the load, beyond their tables' targets. Repairs and moves are not among them.
	HeatCopies int `json:"heat_copies,omitempty"`
	Restores   int `json:"restores,omitempty"`
	// UncheckedAnswers is those whose version a restore left out of the log. Only their timing is judged.
	UncheckedAnswers int `json:"unchecked_answers,omitempty"`

	// Recoveries has an entry for each fault.
	Recoveries []Recovery `json:"-"`
	// Seconds is the run second by second.
	Seconds []Second `json:"-"`
}

// Second is the queries that were due in one second.
type Second struct {
	Second  int     `json:"second"`
	Queries int     `json:"queries"`
	Misses  int     `json:"misses"`
	Stale   int     `json:"stale"`
	P50MS   float64 `json:"p50_ms"`
	P99MS   float64 `json:"p99_ms"`
}

// Err is nil if there was no violation.
func (r Report) Err() error {
	if r.Violations == 0 {
		return nil
	}
	return fmt.Errorf("%d violations %v; the first is %s: %s", r.Violations, r.ByRule, r.Examples[0].Rule, r.Examples[0].Detail)
}

// Print writes the report for people to read.
func (r Report) Print(w io.Writer) {
	if err := r.Err(); err != nil {
		fmt.Fprintln(w, err) // This comes first, since a long log may be cut short.
	}
	fmt.Fprintf(w, "queries     %d: %d complete, %d partial, %d refused, %d failed; %d stale\n", r.Queries, r.Complete, r.Partial, r.Refused, r.Failed, r.Stale)
	fmt.Fprintf(w, "            %.0f a second, each on %.1f segments and %.1f servers\n", r.Rate, r.MeanSegments, r.MeanServers)
	fmt.Fprintf(w, "wait        p50 %.2f ms, p99 %.2f ms, p99.9 %.2f ms; worst second's p99 %.2f ms\n", r.P50MS, r.P99MS, r.P999MS, r.WorstSecondP99MS)
	if r.ProgressMaxMS != 0 {
		fmt.Fprintf(w, "progress    age p50 %.0f ms, p99 %.0f ms, most %.0f ms; %d laggards went offline\n", r.ProgressP50MS, r.ProgressP99MS, r.ProgressMaxMS, r.Laggards)
	}
	fmt.Fprintf(w, "changes     %d acknowledged (p99 %.1f ms), %d rejected, %d unknown\n", r.Changes, r.ChangeP99MS, r.ChangesRejected, r.ChangesUnknown)
	if r.FirstRejection != "" {
		fmt.Fprintf(w, "            for example: %s\n", r.FirstRejection)
	}
	fmt.Fprintf(w, "lag         to the last connected router: p99 %.1f ms, most %.1f ms\n", r.P99LagMS, r.MaxLagMS)
	fmt.Fprintf(w, "checked     %d answers, %d versions of %d segments, %d receipts, under %d faults\n", r.Queries+r.Probes, r.Versions+1, r.Segments, r.Receipts, r.Faults)
	if r.Faults > 0 {
		fmt.Fprintf(w, "            no fault excused the routers from %d of the changes and %d of the queries\n", r.OwedChanges, r.OwedQueries)
	}
	if r.Censuses > 0 {
		fmt.Fprintf(w, "operator    done %v, refused %v; %d censuses saw %d copies go; %d repeated answers\n", r.Tasks, r.TasksRefused, r.Censuses, r.CopiesGone, r.Repeats)
	}
	if len(r.Judged) > 0 {
		fmt.Fprintf(w, "            answers judged by %v; the balancer moved %d segments, dropped %d and made %d copies for heat; %d restores left %d answers unchecked\n", r.Judged, r.Balanced, r.Expired, r.HeatCopies, r.Restores, r.UncheckedAnswers)
	}
	fmt.Fprintf(w, "violations  %d\n", r.Violations)
	for _, v := range r.Examples {
		fmt.Fprintf(w, "  %s (%d in all): %s\n", v.Rule, r.ByRule[v.Rule], v.Detail)
	}
}
