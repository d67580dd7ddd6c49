package postgres

// This file runs the statements that concern only the connection.

import (
	"context"
	"slices"
	"strings"
)

// status is a transaction's, as ReadyForQuery gives it.
type status byte

const idle, inTransaction, failed status = 'I', 'T', 'E'

var (
	enders     = []string{"commit", "end", "rollback", "abort"}
	localVerbs = append([]string{"", "begin", "start", "set", "reset", "show", "discard", "deallocate", "savepoint", "release", "declare", "fetch", "move", "close", "unlisten"}, enders...)
)

// verb is "" for an empty statement.
func (c command) verb() string {
	if len(c.words) == 0 {
		return ""
	}
	return c.words[0]
}

func (c command) isLocal() bool {
	return slices.Contains(localVerbs, c.verb()) || c.sessionCall() != nil
}

// mayRun refuses all but the end of a transaction that has failed.
func (s *session) mayRun(c command) error {
	if s.status == failed && !slices.Contains(enders, c.verb()) {
		return fail(failedTransaction, "current transaction is aborted, commands ignored until end of transaction block")
	}
	return nil
}

// runLocal runs one that gives no rows, and returns its tag.
func (s *session) runLocal(ctx context.Context, c command) (tag string, _ error) {
	switch words := c.words; {
	case cut(&words, "begin"), cut(&words, "start transaction"):
		return "BEGIN", s.begin(ctx, words)
	case cut(&words, "commit"), cut(&words, "end"):
		return s.end(words, s.status != failed)
	case cut(&words, "savepoint"):
		return "SAVEPOINT", s.savepoint(words)
	case cut(&words, "release"):
		return "RELEASE", s.release(words)
	case cut(&words, "rollback to"), cut(&words, "rollback work to"), cut(&words, "rollback transaction to"):
		return "ROLLBACK", s.rollBackTo(words)
	case cut(&words, "declare"):
		return "DECLARE CURSOR", s.declare(ctx, c, words)
	case cut(&words, "close"):
		return s.closeCursor(words)
	case cut(&words, "unlisten"): // LISTEN is refused, so there is nothing to end.
		return "UNLISTEN", nil
	case cut(&words, "rollback"), cut(&words, "abort"):
		return s.end(words, false)
	case cut(&words, "set"):
		return "SET", s.setCommand(ctx, words)
	case cut(&words, "reset all"):
		s.settings.reset()
		return "RESET", nil
	case cut(&words, "reset"):
		return "RESET", s.setCommand(ctx, []string{settingIn(words), "to", "default"})
	case cut(&words, "discard all"):
		s.settings.reset()
		clear(s.statements)
		s.closeWhere(func(p *portal) bool { return p.hold })
		return "DISCARD ALL", nil
	case cut(&words, "deallocate all"), cut(&words, "deallocate prepare all"):
		clear(s.statements)
		return "DEALLOCATE ALL", nil
	case (cut(&words, "deallocate prepare") || cut(&words, "deallocate")) && len(words) == 1:
		delete(s.statements, unquote(words[0]))
		return "DEALLOCATE", nil
	}
	return "", fail(notSupported, "%.100s is not supported", strings.TrimSpace(c.sql))
}

func (s *session) begin(ctx context.Context, words []string) error {
	_ = cut(&words, "work") || cut(&words, "transaction")
	if err := s.setModes(ctx, words, isolation); err != nil {
		return err
	}
	if s.status == idle {
		s.status = inTransaction
	}
	return nil
}

func (s *session) end(words []string, commit bool) (tag string, _ error) {
	if _ = cut(&words, "work") || cut(&words, "transaction"); len(words) > 0 {
		return "", fail(notSupported, "chained and prepared transactions are not supported")
	}
	tag = "COMMIT"
	if !commit {
		tag = "ROLLBACK"
	}
	s.settings.end(commit)
	s.status = idle
	s.closeResults()
	return tag, nil
}

func (s *session) setCommand(ctx context.Context, words []string) error {
	if cut(&words, "transaction") {
		return s.setModes(ctx, words, isolation)
	}
	if cut(&words, "session characteristics as transaction") {
		return s.setModes(ctx, words, defaultIsolation)
	}
	local := !cut(&words, "session") && cut(&words, "local")
	var name string
	switch {
	case cut(&words, "time zone"):
		name = timeZone
	case cut(&words, "names"):
		name = "client_encoding"
	case len(words) > 2 && (words[1] == "to" || words[1] == "="):
		name, words = settingIn(words[:1]), words[2:]
	default:
		return fail(notSupported, "this form of SET is not supported: write SET name TO value")
	}
	var value string
	for _, word := range words {
		value += unquote(word)
	}
	if cut(&words, "default") || name == timeZone && cut(&words, "local") {
		value = s.settings.initial[name]
	}
	return s.set(ctx, name, value, local)
}

// settingIn returns the one that SHOW or RESET names.
func settingIn(words []string) string {
	switch name := strings.Join(words, " "); name {
	case "":
		return ""
	case "time zone":
		return timeZone
	case "transaction isolation level":
		return "transaction_isolation"
	default:
		return strings.ToLower(unquote(name))
	}
}
