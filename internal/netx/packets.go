package netx

import (
	"crypto/tls"
	"net"
	"slices"

	"github.com/tidemark/tidemark/internal/netx/httpx"
)

// recordBytes, with the headers of TLS, TCP and IP, fits in one Ethernet packet.
const recordBytes = 1400

// InPackets returns a connection whose peer can read each packet as it comes, as it can without TLS.
// TLS gives its reader nothing until a whole record has come. A record of the usual 16 KiB takes seconds on a
// narrow link, which then passes for a silent one. No read may be under way.
func InPackets(conn net.Conn) net.Conn {
	beneath, _ := httpx.Suspend(conn)
	if _, ok := beneath.(*tls.Conn); !ok {
		return conn
	}
	return smallRecords{conn}
}

type smallRecords struct{ net.Conn }

func (c smallRecords) Write(p []byte) (written int, _ error) {
	for record := range slices.Chunk(p, recordBytes) {
		n, err := c.Conn.Write(record)
		written += n
		if err != nil {
			return written, err
		}
	}
	return written, nil
}
