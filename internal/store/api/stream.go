package api

import (
	"encoding/json"
	"net/http"
	"strconv"
	"time"

	"github.com/go-faster/jx"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/store/refusal"
)

const (
	streamChunk = 64 << 10
	// stallTimeout ends a stream whose other end has stopped, since it pins an
	// old snapshot or the one place for an import.
	stallTimeout = time.Minute
)

// stream writes a reply in JSON Lines.
type stream struct {
	jx.Writer
	to http.ResponseWriter
}

// stream replies with the lines that write makes. The status has gone by the
// time that can fail, so failure breaks the connection: no client can take a
// part of the reply for the whole.
func (c call) stream(version uint64, write func(*stream) error) error {
	if c.Method == http.MethodGet && !c.ProtoAtLeast(1, 1) { // An import's last line says that it is the last.
		return refusal.New(refusal.Malformed, "a stream needs HTTP/1.1: in HTTP/1.0, one that is cut off would pass for a whole one")
	}
	header := c.ResponseWriter.Header()
	header.Set("Content-Type", "application/x-ndjson")
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set(client.VersionHeader, strconv.FormatUint(version, 10))
	s := &stream{to: c.ResponseWriter}
	if write(s) != nil || s.send() != nil {
		panic(http.ErrAbortHandler)
	}
	return nil
}

func (s *stream) value(v any) error {
	data, err := json.Marshal(v)
	if err != nil {
		return err
	}
	s.Raw(data)
	return s.endLine()
}

func (s *stream) endLine() error {
	s.RawStr("\n")
	return s.spill()
}

// spill sends what is at hand, if that is much. It stops short of a line's closing brace,
// so that what a reader has saved of a stream that breaks off does not parse.
func (s *stream) spill() error {
	if len(s.Buf) < streamChunk {
		return nil
	}
	return s.sendFirst(len(s.Buf) - len("}\n"))
}

func (s *stream) send() error { return s.sendFirst(len(s.Buf)) }

func (s *stream) sendFirst(n int) error {
	control := http.NewResponseController(s.to)
	_ = control.SetWriteDeadline(time.Now().Add(stallTimeout))
	if _, err := s.to.Write(s.Buf[:n]); err != nil {
		return err
	}
	s.Buf = append(s.Buf[:0], s.Buf[n:]...)
	return control.Flush()
}
