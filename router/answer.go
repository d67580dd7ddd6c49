package router

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/go-faster/jx"

	"github.com/tidemark/tidemark/scatter"
)

// judge writes a finished job's answer, all but its fields and the closing brace,
// accounts for it, and returns its HTTP status.
func (r *Router) judge(w *jx.Writer, j *job) int {
	if j.invalid != nil {
		r.metrics.invalid.Inc()
		w.RawStr(`{"error":`)
		w.StrEscape(j.invalid.Error())
		if errors.Is(j.invalid, errLongPayload) {
			return http.StatusRequestEntityTooLarge
		}
		return http.StatusBadRequest
	}
	o, total := j.outcome(), j.total
	// Merging takes time, in which the view may have grown too old for the results.
	if o.Reason == scatter.TooOld && !j.body.route {
		j.dropFields()
	}
	code, id := http.StatusOK, r.requestID(j)

	w.RawStr(`{"status":`)
	w.Str(string(o.Status))
	if o.Status == scatter.Refused {
		code = r.writeRefusal(w, o.Reason, o.Message)
	}
	w.RawStr(`,"version":`)
	if o.Versioned {
		w.UInt64(o.Version)
	} else {
		w.Null()
	}
	if o.Named {
		w.RawStr(`,"named":true`)
	}
	w.RawStr(`,"stale":`)
	w.Bool(o.Stale)
	if o.Status != scatter.Refused && !j.body.route {
		w.RawStr(`,"segments":`)
		w.UInt64(total.Segments)
		w.RawStr(`,"rows":`)
		w.UInt64(total.Rows)
		w.RawStr(`,"checksum":`)
		writeHex(w, total.Checksum)
		w.RawStr(`,"servers":`)
		w.Int(o.Servers)
		if o.Progress > 0 {
			w.RawStr(`,"progress":`)
			w.Int64(o.Progress)
		}
	}
	if o.Status != scatter.Refused {
		writeRuledOut(w, o.RuledOut, j.query.First)
		j.writeBehind(w, o.Named)
	}
	if j.taken != nil {
		w.RawStr(`,"shared":true`)
	}
	w.RawStr(`,"age_ms":`)
	w.Int64(o.Age.Milliseconds())
	w.RawStr(`,"router":`)
	w.Str(r.cfg.Name)
	w.RawStr(`,"request_id":`)
	w.ByteStr(id)
	if o.Status != scatter.Complete || j.body.route {
		writeMissing(w, o.Missing, j.failures)
	}

	took := cmp.Or(j.firstByte, time.Since(j.began)) // The rest of a stream takes as long as its client likes.
	if j.body.Timings {
		j.writeTimings(w, took)
	}
	r.metrics.answered(j.body.route, &o, took)
	r.countByTable(j.query.Table, &o, code == http.StatusTooManyRequests, took)
	j.trace.judged(j, &o, id)
	if took >= r.cfg.SlowAfter && code != http.StatusTooManyRequests {
		r.keepSlow(j, &o, took)
	}
	// Refusals for load would push out the records that someone may ask about.
	if o.Status != scatter.Complete && code != http.StatusTooManyRequests {
		r.remember(string(id), j, o, w.Buf)
	}
	return code
}

// requestID returns the client's X-Request-Id, or else an id that is made when it is first needed.
func (r *Router) requestID(j *job) []byte {
	if j.exchange != nil && j.exchange.RequestID() != nil {
		return j.exchange.RequestID()
	}
	if j.madeID[0] == 0 {
		var raw [8]byte
		binary.BigEndian.PutUint64(raw[:], uint64(r.boot)<<32+r.requests.Add(1))
		hex.Encode(j.madeID[:], raw[:])
	}
	return j.madeID[:]
}

// overloadedAnswer is for a request that is turned away before it reaches a loop.
func (r *Router) overloadedAnswer() any {
	var w jx.Writer
	j := r.newJob()
	j.began = time.Now()
	j.scatter.Refuse(overloaded, "")
	r.judge(&w, j)
	return json.RawMessage(append(w.Buf, closing...))
}

// refusalBytes bounds the words of a server or a merge, since many refused answers are remembered.
const refusalBytes = 4 << 10

func (r *Router) writeRefusal(w *jx.Writer, reason scatter.Reason, message string) int {
	refusal := refusals[reason]
	if reason == scatter.NotReady {
		if err := r.feed.View().Err(); err != nil {
			refusal.text = err.Error()
		}
	}
	w.RawStr(`,"reason":`)
	w.Str(string(reason))
	w.RawStr(`,"error":`)
	message = strings.ToValidUTF8(message[:min(len(message), refusalBytes)], "")
	w.StrEscape(cmp.Or(message, refusal.text))
	return refusal.code
}

func writeHex(w *jx.Writer, n uint64) {
	var raw [8]byte
	binary.BigEndian.PutUint64(raw[:], n)
	w.Buf = append(hex.AppendEncode(append(w.Buf, '"'), raw[:]), '"')
}

func writeMissing(w *jx.Writer, missing scatter.Missing, failures []failure) {
	w.RawStr(`,"missing":{"count":`)
	w.Int(missing.Count)
	w.RawStr(`,"segments":[`)
	for i, m := range missing.Segments {
		comma(w, i)
		w.RawStr(`{"segment":`)
		w.Str(m.Name)
		w.RawStr(`,"reason":`)
		w.Str(string(m.Reason))
		if m.Table != "" {
			w.RawStr(`,"table":`)
			w.Str(m.Table)
		}
		if m.Server != "" {
			w.RawStr(`,"server":`)
			w.Str(m.Server)
		}
		w.ObjEnd()
	}
	w.ArrEnd()
	if missing.Count > 0 && len(failures) > 0 {
		writeFailures(w, failures)
	}
	w.ObjEnd()
}

func comma(w *jx.Writer, i int) {
	if i > 0 {
		w.Comma()
	}
}

// writePlan writes the fields that list segments by name, if the job wants any.
func (j *job) writePlan(w *jx.Writer) {
	switch {
	case j.scatter.Snapshot() == nil || j.scatter.Refusal() != "":
	case j.body.route:
		j.writeRoute(w)
	case !j.body.Explain:
		j.writeHalves(w)
	case j.reserve(perExplained * j.asked):
		j.writeHalves(w)
		asked := j.scatter.Explain()
		w.RawStr(`,"plan":{`)
		for i, server := range slices.Sorted(maps.Keys(asked)) {
			comma(w, i)
			w.FieldStart(server)
			w.ArrStart()
			for k, name := range asked[server] {
				comma(w, k)
				w.Str(name)
			}
			w.ArrEnd()
			j.scatter.Yield()
			if !j.spill() {
				return
			}
		}
		w.ObjEnd()
	}
}
