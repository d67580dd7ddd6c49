package bulk

import (
	"bytes"
	"errors"
	"io"
	"runtime"

	"github.com/tidemark/tidemark/internal/store/ops"
	"github.com/tidemark/tidemark/internal/store/refusal"
	"github.com/tidemark/tidemark/placement"
)

const (
	chunkBytes = 128 << 10
	maxJudges  = 8
)

// judged is a line of a file, parsed and compared with a snapshot.
type judged struct {
	ops.FileLine
	text   []byte
	number int
	err    error

	exists, unchanged bool
	id                placement.SegmentID // Of the one that exists.
	loaded            bool                // It exists with the same content.
}

type chunk struct {
	lines []judged
	bytes int
	done  chan struct{}
}

var errStopped = errors.New("an earlier line is wrong")

// judgeLines calls use with each line in order, and stops at the first wrong
// one. Parsing and looking up, which are most of the work, run on several cores.
func judgeLines(file io.Reader, head *placement.Snapshot, use func(*judged) error) error {
	chunks, stopped := make(chan *chunk, min(maxJudges, runtime.GOMAXPROCS(0)/2)), make(chan struct{})
	var failed error
	go func() {
		defer close(stopped)
		for c := range chunks {
			<-c.done
			for i := range c.lines {
				line := &c.lines[i]
				if line.err == nil {
					line.err = use(line)
				}
				if line.err != nil {
					failed = refusal.AtLine(line.err, refusal.Malformed, line.number)
					return
				}
			}
		}
	}()
	filling := new(chunk)
	send := func() error {
		c := filling
		filling, c.done = &chunk{lines: make([]judged, 0, len(c.lines)+16)}, make(chan struct{})
		go c.judge(head)
		select {
		case chunks <- c:
			return nil
		case <-stopped:
			return errStopped
		}
	}
	err := eachLine(file, func(text []byte, number int) error {
		filling.lines = append(filling.lines, judged{text: bytes.Clone(text), number: number})
		if filling.bytes += len(text) + 64; filling.bytes < chunkBytes {
			return nil
		}
		return send()
	})
	_ = send() // If it has stopped, failed says why.
	close(chunks)
	if <-stopped; failed != nil {
		return failed
	}
	return err
}

func (c *chunk) judge(head *placement.Snapshot) {
	defer close(c.done)
	parser := ops.NewParser()
	for i := range c.lines {
		line := &c.lines[i]
		if line.FileLine, line.err = parser.FileLine(line.text); line.err != nil {
			return
		}
		line.compare(head)
	}
}

func (line *judged) compare(head *placement.Snapshot) {
	if old, exists := head.Table(line.Table).Lookup(line.Name); exists {
		line.exists, line.id, line.unchanged, line.loaded = true, old.ID, line.Holds(head, &old), line.SameData(&old)
	}
}
