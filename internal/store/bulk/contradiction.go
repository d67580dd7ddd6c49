package bulk

import (
	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/internal/store/write/intake"
)

// refusePartition refuses a line for its key or its partition. See [intake.Uncheck].
func (c *checker) refusePartition(line *judged, cause error) error {
	refused := refusal.From(cause, refusal.Invalid)
	if _, head := c.job.History.Head(); c.options.DryRun || !line.Contradicts(head) {
		return refused
	}
	return intake.Uncheck([]string{line.Table}, refused, c.job.Write)
}
