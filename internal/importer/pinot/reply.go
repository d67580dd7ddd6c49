package pinot

import (
	"bufio"
	"errors"
	"fmt"
	"net/textproto"
	"strings"
)

// skipHeaders reads past the HTTP headers that `curl -i` saves, if a file has any. It refuses
// those of a failure, and reports whether they say that the request succeeded, and promise no body.
func skipHeaders(in *bufio.Reader) (empty bool, _ error) {
	const protocol = "HTTP/"
	text, status := textproto.NewReader(in), ""
	// A proxy or a redirect adds a block of its own before the controller's.
	for start, _ := in.Peek(len(protocol)); string(start) == protocol; start, _ = in.Peek(len(protocol)) {
		status, _ = text.ReadLine() // The next read meets any error.
		header, err := text.ReadMIMEHeader()
		if err != nil {
			return false, errors.New("its HTTP headers are cut short or damaged")
		}
		// A proxy's block is the last if the request then failed in its tunnel.
		tunnel := strings.Contains(strings.ToLower(status), "connect") || header.Get("Proxy-Agent") != ""
		// A chunked reply states no length, and curl saves its body without the chunks' framing.
		chunked := strings.EqualFold(header.Get("Transfer-Encoding"), "chunked")
		empty = (header.Get("Content-Length") == "0" || chunked) && !tunnel
	}
	if words := strings.Fields(status); status != "" && (len(words) < 2 || words[1] != "200") {
		return false, fmt.Errorf("the request failed: %.100q", status)
	}
	return empty, nil
}
