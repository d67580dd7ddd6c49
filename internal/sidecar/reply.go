package sidecar

// This file reads an engine's replies. Fields that have no value may be left out, so a mistake in an
// engine can look like an empty answer. That would skip data in silence. A reply that shows any sign
// of such a mistake is therefore a failure, and so is a result beside a field of unknown meaning.

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/go-faster/jx"

	"github.com/tidemark/tidemark/dataserver"
	"github.com/tidemark/tidemark/internal/strictjson"
)

// answer is an engine's reply to a query.
type answer struct {
	Body     []byte
	Missing  []uint64
	Progress int64
}

func (a answer) writeTo(result *dataserver.Result) error {
	result.Lack(a.Missing...)
	result.SetProgress(a.Progress)
	_, err := result.Write(a.Body)
	return err
}

// readResult reads the reply to a query.
func readResult(reply []byte, r *dataserver.Request) (result answer, err error) {
	asked := sync.OnceValue(func() idSet { return setOf(r.IDs) })
	missing := idSet{}
	var stranger error
	var unknown []string
	err = readObject(reply, "result", func(d *jx.Decoder, field string) (known bool, err error) {
		switch {
		case field == "result":
			result.Body, err = strictjson.Raw(d)
			return true, err
		case field == "progress" && d.Next() == jx.Number:
			result.Progress, err = readProgress(d)
			return true, err
		case field == "missing":
			return true, readIDs(d, func(id uint64) {
				if asked().has(id) {
					missing.add(id)
				} else if stranger == nil {
					// The engine garbles ids, as by passing them through a float. There is no telling what it lacks.
					stranger = fmt.Errorf("id %d is named as missing, and was not asked for", id)
				}
			})
		case field == "progress" || field == "info" || field == "took" || blankValue.Match(peek(d)):
		case field == "ids" && countAsked(peek(d), asked()) == len(asked()):
			// The whole list is an echo of the request. A part of it may be all that was read.
		default:
			unknown = append(unknown, field)
		}
		return false, nil
	})
	if err = cmp.Or(err, stranger); err != nil {
		return result, err
	}
	result.Missing = slices.Sorted(maps.Keys(missing))

	switch {
	case len(unknown) > 0:
		return result, fmt.Errorf(`the field %.60q is unknown, and could report a failure or skipped data: leave it out, or put it under "info"`, unknown[0])
	case result.Body == nil && len(r.Payload) > 0 && len(result.Missing) < len(r.IDs):
		return result, fmt.Errorf(`the reply %.100q has no field "result": for no rows, send [] or null`, reply)
	case result.Body == nil:
		result.Body = []byte("null")
	}
	return result, nil
}

// readProgress allows a fraction, which some languages' clocks give.
func readProgress(d *jx.Decoder) (int64, error) {
	ms, err := d.Float64()
	return int64(min(max(ms, 0), 1<<53)), err
}

// countAsked returns how many of the ids asked are in a list, as strings or as numbers. It is 0 if
// the list has anything else.
func countAsked(list []byte, asked idSet) int {
	found := idSet{}
	err := jx.DecodeBytes(list).Arr(func(d *jx.Decoder) error {
		text, _ := d.Raw() // A fault of syntax leaves no text.
		id, err := strconv.ParseUint(string(bytes.Trim(text, "\" \t\r\n")), 10, 64)
		if err != nil || !asked.has(id) {
			return errID
		}
		found.add(id)
		return nil
	})
	if err != nil {
		return 0
	}
	return len(found)
}

// readObject calls read for each field of a reply, and skips those that it does not know. The main
// field, if there is one, may be left out when it has no value, but not in favour of an unknown one: a reply such as
// {"rows":[…]} must not pass for an empty one.
func readObject(reply []byte, main string, read func(d *jx.Decoder, field string) (known bool, err error)) error {
	d := jx.GetDecoder()
	defer jx.PutDecoder(d)
	d.ResetBytes(reply)
	mains, hasMain, hasUnknown := 0, false, false
	var wrong error // jx would wrap it in words of its own
	err := d.Obj(func(d *jx.Decoder, field string) error {
		hasMain = hasMain || field == main
		if strings.EqualFold(field, main) {
			mains++
		}
		known := false
		switch {
		case mains > 1:
			wrong = fmt.Errorf("%q is given twice", field)
		case isErrorField(field):
			known, wrong = true, readComplaint(d)
		default:
			known, wrong = read(d, field)
		}
		if !known && wrong == nil {
			hasUnknown = true
			wrong = d.Skip()
		}
		return wrong
	})
	switch {
	case errors.Is(wrong, errComplaint):
		return wrong
	case err != nil:
		return fmt.Errorf("cannot read the reply %.100q: %w", reply, cmp.Or(strictjson.Syntax(reply), wrong, errNotObject))
	case strictjson.End(d) != nil:
		return fmt.Errorf("the reply %.100q has something after its object", reply)
	case hasUnknown && !hasMain && main != "":
		return fmt.Errorf("the reply %.100q has no field %q", reply, main)
	}
	return nil
}

var (
	errNotObject = errors.New("it is not a JSON object")
	errComplaint = errors.New("status 200 with the error")
)

func isErrorField(field string) bool {
	switch plainName(field) {
	case "error", "errors", "err", "errormessage", "errormsg", "errmsg", "exception", "exceptions":
		return true
	}
	return false
}

// plainName gives "errorMessage", "Error-Message" and "error_message" one spelling.
func plainName(field string) string { return separators.Replace(strings.ToLower(field)) }

var separators = strings.NewReplacer("_", "", "-", "")

func readComplaint(d *jx.Decoder) error {
	value, err := d.Raw()
	if err != nil || isEmpty(value) {
		return err
	}
	return fmt.Errorf("%w %.1000s", errComplaint, bytes.TrimSpace(value))
}

// isEmpty reports whether a value is one that engines write for nothing.
func isEmpty(value []byte) bool { return emptyValue.Match(value) }

var emptyValue = regexp.MustCompile(`^\s*(null|false|0|""|\[\s*\]|\{\s*\})\s*$`)

// A blankValue says nothing under any name. That is not so of false or 0, as in "success":false.
var blankValue = regexp.MustCompile(`^\s*(null|""|\[\s*\]|\{\s*\})\s*$`)

// peek returns the next value, or nothing if it is broken, and leaves d where it was.
func peek(d *jx.Decoder) (value []byte) {
	_ = d.Capture(func(d *jx.Decoder) (err error) {
		value, err = d.Raw()
		return err
	})
	return value
}

func readIDs(d *jx.Decoder, add func(uint64)) error {
	if d.Next() == jx.Null {
		return d.Null()
	}
	return d.Arr(func(d *jx.Decoder) error {
		text, err := d.StrBytes()
		if err != nil {
			return errID
		}
		id, err := strconv.ParseUint(string(text), 10, 64)
		if err != nil {
			return errID
		}
		add(id)
		return nil
	})
}

var errID = errors.New(`an id must be a decimal string, such as "17"`)
