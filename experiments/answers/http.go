package main

// This file asks gateways and routers over HTTP, with a plain JSON reader in place of the project's client.

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/tidemark/tidemark/client"
)

// timeout is that of each question but an export.
const timeout = 3 * time.Second

func (q *question) sql() string {
	conditions := []string{"id > 0"}
	if q.End != 0 {
		text := func(millis int64) string { return time.UnixMilli(millis).UTC().Format(time.DateTime) }
		conditions = append(conditions, fmt.Sprintf("ts >= '%s'", text(q.Start)), fmt.Sprintf("ts < '%s'", text(q.End)))
	}
	if q.Most != 0 {
		conditions = append(conditions, fmt.Sprintf("n BETWEEN %d AND %d", q.Least, q.Most))
	}
	if q.Tenant != "" {
		conditions = append(conditions, fmt.Sprintf("tenant = '%s'", q.Tenant))
	}
	if q.Page != "" {
		conditions = append(conditions, fmt.Sprintf("page = '%s'", q.Page))
	}
	where := " WHERE e." + strings.Join(conditions, " AND e.")
	switch q.Kind {
	case groups:
		return "SELECT page, count(*), sum(id), max(id) FROM events e" + where + " GROUP BY page"
	case join:
		return "SELECT e.page, count(*), sum(o.id), max(o.id) FROM events e JOIN owners o ON e.page = o.page" + where + " GROUP BY 1"
	case newest:
		return fmt.Sprint("SELECT id, epoch_ms(ts) FROM events e", where, " ORDER BY ts DESC, id LIMIT ", q.Limit)
	case oldest:
		return fmt.Sprint("SELECT id, epoch_ms(ts) FROM events e", where, " ORDER BY ts, id LIMIT ", q.Limit)
	case distinct:
		return "SELECT count(DISTINCT n) FROM events e" + where
	case subquery:
		return "SELECT count(*) FROM events WHERE page = (SELECT arg_max(page, id) FROM events e" + where + ")"
	}
	return fmt.Sprintf("SELECT id, repeat('x', %d) FROM events e%s", q.Padding, where)
}

type object = map[string]any

// body returns the request's, and its path.
func (a *ask) body() (body object, path string) {
	body = object{"min_version": a.least}
	if a.Kind != export {
		body["timeout_ms"] = timeout.Milliseconds()
	}
	if a.name == client.CurrentVersion {
		body["version"] = "current"
	} else if a.name != 0 {
		body["version"] = a.name
	}
	if a.door == overHTTP {
		body["sql"] = a.sql()
		return body, "/v1/sql"
	}
	body["table"], body["payload"], body["allow_partial"] = "events", a.question, a.allowPartial
	if a.End != 0 {
		body["start"], body["end"] = a.Start, a.End
	}
	if a.Most != 0 {
		body["where"] = []object{{"column": "n", "min": a.Least, "max": a.Most}}
	}
	if a.Tenant != "" {
		body["keys"] = []string{a.Tenant}
	}
	switch a.Kind {
	case groups:
		body["merge"] = object{"by": []string{"page"}, "sum": []string{"count", "sum"}, "max": []string{"most"}}
	case newest:
		body["time_column"], body["merge"] = "ts", object{"order": []string{"-ts", "id"}, "limit": a.Limit}
	case oldest:
		body["time_column"], body["merge"] = "ts", object{"order": []string{"ts", "id"}, "limit": a.Limit}
	default:
		body["stream"] = !a.allowPartial
	}
	return body, "/v1/query"
}

// post fills in the answer. Whatever goes wrong on the way leaves it failed.
func (a *answer) post(ctx context.Context, url string) {
	if a.exchange(ctx, url) != nil {
		a.verdict = verdict{Status: failed}
	}
}

func (a *answer) exchange(ctx context.Context, url string) error {
	body, path := a.body()
	text, _ := json.Marshal(body) // It has only texts and integers.
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url+path, bytes.NewReader(text))
	if err != nil {
		return err
	}
	if a.token.text != "" {
		request.Header.Set("Authorization", "Bearer "+a.token.text)
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	return a.read(response.Body)
}

// read is as careless as a client can be: it takes any whole JSON object, however the connection then ends.
func (a *answer) read(body io.Reader) error {
	in, rest := json.NewDecoder(body), map[string]json.RawMessage{}
	in.UseNumber()
	err := within(in, func() error {
		key, err := in.Token()
		switch {
		case err != nil:
			return err
		case key == "rows" && a.door == overHTTP:
			return within(in, func() error { return a.readArray(in) })
		case key == "result":
			return within(in, func() error { return a.readObject(in) })
		case key == "results":
			return within(in, func() error { return within(in, func() error { return a.readObject(in) }) })
		}
		var value json.RawMessage
		err = in.Decode(&value)
		rest[fmt.Sprint(key)] = value
		return err
	})
	text, _ := json.Marshal(rest) // Each value has been decoded.
	return errors.Join(err, json.Unmarshal(text, &a.verdict))
}

// within calls each for every member of the array or object that comes next.
func within(in *json.Decoder, each func() error) error {
	_, err := in.Token()
	for err == nil && in.More() {
		err = each()
	}
	if err == nil {
		_, err = in.Token()
	}
	return err
}

func (a *answer) readArray(in *json.Decoder) error {
	var values []any
	err := in.Decode(&values)
	if err == nil {
		a.takeValues(values...)
	}
	return err
}

func (a *answer) readObject(in *json.Decoder) error {
	var r object
	switch err := in.Decode(&r); {
	case err != nil:
		return err
	case a.Kind == groups:
		a.takeValues(r["page"], r["count"], r["sum"], r["most"])
	case a.isOrdered():
		a.takeValues(r["id"], r["ts"])
	default:
		a.takeValues(r["id"], r["padding"])
	}
	return nil
}

func (a *answer) takeValues(values ...any) {
	texts := make([]string, len(values))
	for i, value := range values {
		texts[i] = fmt.Sprint(value)
	}
	a.take(texts...)
}

// ruledOut is a gateway's number, or the total of a router's two.
type ruledOut int

func (n *ruledOut) UnmarshalJSON(text []byte) error {
	if text[0] != '{' {
		return json.Unmarshal(text, (*int)(n))
	}
	var counts map[string]ruledOut
	err := json.Unmarshal(text, &counts)
	*n = counts["by_bounds"] + counts["by_order"]
	return err
}
