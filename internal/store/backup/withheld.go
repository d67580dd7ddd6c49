package backup

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"path/filepath"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/durable"
)

// saveWithheld writes the lines with withheld URIs, if there are any, to the member's folder. Some may be nowhere else by the time that they are wanted.
func (r *Report) saveWithheld(dir string) error {
	if len(r.Withheld) == 0 {
		return nil
	}
	r.WithheldFile = filepath.Join(dir, fmt.Sprintf("withheld-%d.jsonl", r.Epoch))
	return durable.Replace(r.WithheldFile, 0o600, func(file io.Writer) error {
		w := bufio.NewWriter(file)
		lines := json.NewEncoder(w)
		for _, line := range r.Withheld {
			// Its offline replicas are only those that a writer switched off, which an import does not take for granted.
			if err := lines.Encode(struct {
				client.Segment
				SwitchedOff bool `json:"switched_off,omitempty"`
			}{line, len(line.Offline) > 0}); err != nil {
				return err
			}
		}
		return w.Flush()
	})
}
