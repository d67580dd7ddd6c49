package front

import (
	"errors"
	"net/http"
	"strconv"
)

// unknownSize is the size in the head of a streamed reply.
const unknownSize = -1

var errBrokenOff = errors.New("the streamed reply was broken off")

// BeginStream starts a 200 whose body is given with Stream, and then EndStream or BreakStream.
//
// However it is cut short, the client must see an error. A chunked body then lacks its last chunk.
// HTTP/1.0 has no chunks, and any close would end the body, so its connection is reset.
func (x *Exchange) BeginStream() {
	if x.old {
		x.last = true
		x.conn.ResetOnClose(true)
	}
	x.conn.Send(x.appendHead(x.conn.Output(256), jsonType, http.StatusOK, unknownSize))
	x.probed = true // A probe would now land in the body.
}

// Stream adds to the body with no copy. The pieces must not change until sent is called, which
// is on the loop and before a turn, once they have left or never will.
func (x *Exchange) Stream(sent func(), pieces ...[]byte) {
	x.chunk(pieces...)
	events := x.worker.Loop
	x.conn.WhenSent(func() { events.Post(sent) })
}

func (x *Exchange) chunk(pieces ...[]byte) {
	size := 0
	for _, piece := range pieces {
		size += len(piece)
	}
	if x.old || size == 0 { // An empty chunk would end the body.
		x.conn.Lend(pieces...)
		return
	}
	x.write(strconv.FormatInt(int64(size), 16) + "\r\n")
	x.conn.Lend(pieces...)
	x.write("\r\n")
}

// EndStream ends the body in good order. It keeps last.
func (x *Exchange) EndStream(last []byte) {
	x.chunk(last)
	if x.old {
		x.conn.WhenSent(func() { x.conn.ResetOnClose(false) })
	} else {
		x.write("0\r\n\r\n")
	}
	x.replied()
}

// BreakStream sends last, which it keeps, and then ends the connection with the body unfinished.
func (x *Exchange) BreakStream(last []byte) {
	x.chunk(last)
	x.Work = nil
	if x.old {
		x.leaving = true
		x.conn.WhenSent(func() { x.conn.Abort(errBrokenOff) })
	} else {
		x.linger()
	}
}
