package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tidemark/tidemark/client"
)

// fetchSize is how many of an export's rows are asked for at a time.
const fetchSize = 500

func connect(ctx context.Context, url string, t token) (*pgconn.PgConn, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return pgconn.Connect(ctx, url+"&password="+t.text)
}

// execute fills in the answer, as a driver would that speaks the extended protocol.
func (a *answer) execute(ctx context.Context, conn *pgconn.PgConn) {
	limit, step := timeout, uint32(0)
	if a.Kind == export {
		limit, step = 0, fetchSize
	}
	err := conn.Exec(ctx, fmt.Sprintf("SET statement_timeout = %d; SET tidemark.min_version = %d", limit.Milliseconds(), a.least)).Close()
	if err == nil {
		stop := context.AfterFunc(ctx, func() { _ = conn.Conn().SetDeadline(time.Now()) })
		defer stop()
		err = a.fetch(conn.Frontend(), step)
	}
	if err != nil {
		a.verdict = verdict{Status: failed}
	}
}

func (a *answer) fetch(wire *pgproto3.Frontend, step uint32) (err error) {
	send := func(messages ...pgproto3.FrontendMessage) {
		for _, message := range messages {
			wire.Send(message)
		}
		err = wire.Flush()
	}
	send(&pgproto3.Parse{Query: a.sql()}, &pgproto3.Bind{}, &pgproto3.Execute{MaxRows: step}, &pgproto3.Flush{})
	for err == nil {
		var message pgproto3.BackendMessage
		switch message, err = wire.Receive(); message := message.(type) {
		case *pgproto3.DataRow:
			values := make([]string, len(message.Values))
			for i, value := range message.Values {
				values[i] = string(value)
			}
			a.take(values...)
		case *pgproto3.NoticeResponse:
			// One that cannot be read leaves the answer with no version, which breaks a rule.
			_, _ = fmt.Sscanf(message.Message, "version=%d stale=%t age_ms=%d", &a.Version, &a.Stale, &a.AgeMS)
			a.Stale, a.Named = a.Stale && message.Severity == "WARNING", strings.HasSuffix(message.Message, "named=true")
		case *pgproto3.PortalSuspended:
			if a.Status = previewed; a.preview {
				send(&pgproto3.Close{ObjectType: 'P'}, &pgproto3.Sync{})
			} else {
				send(&pgproto3.Execute{MaxRows: step}, &pgproto3.Flush{})
			}
		case *pgproto3.CommandComplete:
			a.Status = client.Complete
			send(&pgproto3.Sync{})
		case *pgproto3.ErrorResponse:
			a.verdict = verdict{Status: client.Refused, Reason: message.Code}
			send(&pgproto3.Sync{})
		case *pgproto3.ReadyForQuery:
			return nil
		}
	}
	return err
}
