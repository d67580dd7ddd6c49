package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/go-faster/jx"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/valyala/fasthttp"

	"github.com/tidemark/tidemark/internal/netx"
)

// web is not net/http's client, whose cost would limit the load that two cores can offer.
var web = &fasthttp.Client{
	MaxConnsPerHost: 2048, MaxConnWaitTimeout: time.Minute, ReadTimeout: 2 * time.Minute, MaxIdleConnDuration: 2 * time.Second,
	MaxIdemponentCallAttempts: 1, DisablePathNormalizing: true, NoDefaultUserAgentHeader: true,
	Dial: func(address string) (net.Conn, error) { return quiet(net.Dial("tcp", address)) },
}

func quiet(conn net.Conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, err
	}
	return netx.Quiet(conn.(*net.TCPConn)), nil
}

// send returns a reply whose status is 200, which the caller may release.
func send(method, url string, body []byte) (*fasthttp.Response, error) {
	request, reply := fasthttp.AcquireRequest(), fasthttp.AcquireResponse()
	defer fasthttp.ReleaseRequest(request)
	request.Header.SetMethod(method)
	request.Header.SetContentType("application/json")
	request.SetRequestURI(url)
	request.SetBodyRaw(body)
	if err := web.Do(request, reply); err != nil {
		return nil, err
	}
	if reply.StatusCode() != http.StatusOK {
		return nil, fmt.Errorf("status %d: %.500s", reply.StatusCode(), reply.Body())
	}
	return reply, nil
}

// call is for setting a system up.
func call(method, url, body string) []byte { return must(send(method, url, []byte(body))).Body() }

func waitFor(url string) {
	until(func() error {
		_, err := send(http.MethodGet, url, nil)
		return err
	})
}

// rows has each value as text, or nil for NULL.
type rows = [][][]byte

// A question is a statement, and a check of its answer.
type question struct {
	// sql has $1 and so on if there are values.
	sql    string
	values []any
	check  func(rows) error
}

// askHTTP is a system's ask, given how to read its replies.
func askHTTP(url string, body []byte, read func([]byte) (rows, error), check func(rows) error) (judge func() error, _ error) {
	reply, err := send(http.MethodPost, url, body)
	return func() error {
		defer fasthttp.ReleaseResponse(reply)
		got, err := read(reply.Body())
		if err == nil {
			err = check(got)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", body, err)
		}
		return nil
	}, err
}

// rowsIn reads a field that is a list of rows, each a list or an object.
func rowsIn(field string) func([]byte) (rows, error) {
	return func(reply []byte) (got rows, _ error) {
		err := inside(jx.DecodeBytes(reply), []string{field}, func(d *jx.Decoder) error {
			return d.Arr(func(d *jx.Decoder) (err error) {
				row := make([][]byte, 0, 3)
				value := func(d *jx.Decoder) error {
					text, err := textOf(d)
					row = append(row, text)
					return err
				}
				if d.Next() == jx.Array {
					err = d.Arr(value)
				} else {
					err = d.ObjBytes(func(d *jx.Decoder, _ []byte) error { return value(d) })
				}
				got = append(got, row)
				return err
			})
		})
		return got, err
	}
}

// inside reads the value at a path of fields, which must be there.
func inside(d *jx.Decoder, path []string, read func(*jx.Decoder) error) error {
	if len(path) == 0 {
		return read(d)
	}
	found := false
	err := d.ObjBytes(func(d *jx.Decoder, field []byte) error {
		if string(field) != path[0] {
			return d.Skip()
		}
		found = true
		return inside(d, path[1:], read)
	})
	if err == nil && !found {
		return fmt.Errorf("there is no field %q", path[0])
	}
	return err
}

func textOf(d *jx.Decoder) ([]byte, error) {
	switch d.Next() {
	case jx.Null:
		return nil, d.Null()
	case jx.String:
		return d.StrBytes()
	default:
		text, err := d.Raw()
		return bytes.TrimSpace(text), err
	}
}

// postgresClient asks through pgx, which prepares a statement that has values once on each connection.
type postgresClient struct{ pool *pgxpool.Pool }

func connect(url string) postgresClient {
	return postgresClient{must(pgxpool.New(context.Background(), url+"&pool_max_conns=64"))}
}

// received keeps rows with no pointer for each value, so that reading costs about what reading HTTP's body does.
type received struct {
	text    []byte
	lengths []int // -1 for NULL
}

var spareReceived = sync.Pool{New: func() any { return &received{text: []byte{}} }}

func (c postgresClient) ask(q question) (judge func() error, _ error) {
	arguments := append([]any{pgx.QueryResultFormats{pgx.TextFormatCode}}, q.values...)
	if q.values == nil {
		arguments = []any{pgx.QueryExecModeSimpleProtocol}
	}
	result, err := c.pool.Query(context.Background(), q.sql, arguments...)
	if err != nil {
		return nil, err
	}
	defer result.Close()
	r, width := spareReceived.Get().(*received), 0
	r.text, r.lengths = r.text[:0], r.lengths[:0]
	for result.Next() {
		width = len(result.RawValues())
		for _, value := range result.RawValues() {
			r.text = append(r.text, value...)
			if value == nil {
				r.lengths = append(r.lengths, -1)
			} else {
				r.lengths = append(r.lengths, len(value))
			}
		}
	}
	return func() error {
		defer spareReceived.Put(r)
		if err := q.check(r.rows(width)); err != nil {
			return errors.Join(errors.New(q.sql), err)
		}
		return nil
	}, result.Err()
}

func (r *received) rows(width int) (all rows) {
	values, text := make([][]byte, len(r.lengths)), r.text
	for i, length := range r.lengths {
		if length >= 0 {
			values[i], text = text[:length], text[length:]
		}
	}
	for ; len(values) > 0; values = values[width:] {
		all = append(all, values[:width])
	}
	return all
}
