package main

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"strconv"
	"strings"
)

type segment struct {
	Table      string
	Start, End *int64
	Partition  *int
	Replicas   []string
}

// writer adds a segment, moves it, drops it, and begins again.
type writer struct {
	conn    *conn
	prefix  string
	beside  []segment
	changes int
	like    *segment
	name    string
}

func (w *writer) write() (version uint64) {
	var op string
	switch s := w.like; w.changes % 3 {
	case 0:
		s = &w.beside[rand.IntN(len(w.beside))]
		w.like, w.name = s, fmt.Sprintf("%s__%d__%s%06d__20270105T1200Z", s.Table, *s.Partition, w.prefix, w.changes)
		op = fmt.Sprintf(`"op":"add","start":%d,"end":%d,"partition":%d,"rows":1000,"replicas":["%s","%s"]`, *s.Start, *s.End, *s.Partition, s.Replicas[0], s.Replicas[1])
	case 1:
		op = fmt.Sprintf(`"op":"move","from":"%s","to":"%s"`, s.Replicas[0], s.Replicas[2])
	default:
		op = `"op":"drop"`
	}
	w.changes++
	return w.conn.post(fmt.Appendf(nil, `{"ops":[{%s,"table":"%s","segment":"%s"}]}`, op, w.like.Table, w.name))
}

// largeChange adds segments with random names, which no compression shortens by more than half.
func largeChange(table string, size int, beside []segment) []byte {
	body := []byte(`{"ops":[`)
	for i := 0; len(body) < size; i++ {
		body = fmt.Appendf(body, `{"op":"add","table":"%s","segment":"%016x%016x","start":%d,"end":%d,"partition":%d,"rows":%d,"replicas":["%s"]},`,
			table, rand.Uint64(), rand.Uint64(), i*1000, i*1000+900+rand.IntN(100), i%16, rand.IntN(1e6), strings.Join(beside[rand.IntN(len(beside))].Replicas, `","`))
	}
	return append(body[:len(body)-1], "]}"...)
}

type conn struct {
	net.Conn
	in  *bufio.Reader
	out []byte
}

func dial(url string) *conn {
	c, err := net.Dial("tcp", strings.TrimPrefix(url, "http://"))
	check(err)
	return &conn{Conn: c, in: bufio.NewReaderSize(c, 1024)}
}

// post ends the program unless the change is acknowledged.
func (c *conn) post(body []byte) (version uint64) {
	c.out = fmt.Appendf(c.out[:0], "POST /v1/changes HTTP/1.1\r\nHost: %s\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s", c.RemoteAddr(), len(body), body)
	_, err := c.Write(c.out)
	check(err)
	line, err := c.in.ReadSlice('\n')
	check(err)
	ok, size := bytes.HasPrefix(line, []byte("HTTP/1.1 200")), 0
	for len(line) > len("\r\n") {
		line, err = c.in.ReadSlice('\n')
		check(err)
		if text, found := bytes.CutPrefix(line, []byte("Content-Length: ")); found {
			size, err = strconv.Atoi(string(bytes.TrimSpace(text)))
			check(err)
		}
	}
	reply := make([]byte, size)
	_, err = io.ReadFull(c.in, reply)
	check(err)
	if !ok {
		log.Fatalf("refused: %s", reply)
	}
	version, err = strconv.ParseUint(string(bytes.Trim(reply, "{}\"version: \n")), 10, 64)
	check(err)
	return version
}
