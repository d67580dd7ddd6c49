package postgres

// Nothing writes, so a savepoint keeps only the settings and which portals are open, and lets a failed transaction go on.

import (
	"maps"
	"slices"
)

const mostSavepoints = 1024

type savepoint struct {
	name          string
	now, onCommit map[string]string
	// opened is the [session.opened] of its time.
	opened int
}

// nameIn returns the one name that is left of a command. It is cut to PostgreSQL's length.
func nameIn(words []string) (string, error) {
	if len(words) != 1 {
		return "", fail(syntaxError, "this statement ends with one name")
	}
	name := unquote(words[0])
	return string([]byte(name[:min(len(name), 63)])), nil // It must not keep the whole message.
}

func (s *session) savepoint(words []string) error {
	name, err := nameIn(words)
	t := &s.settings.transaction
	switch {
	case err != nil:
		return err
	case s.status == idle:
		return fail(noTransaction, "SAVEPOINT can only be used in transaction blocks")
	case len(t.savepoints) == mostSavepoints:
		return fail(limitExceeded, "a transaction may have %d savepoints: release some", mostSavepoints)
	}
	t.savepoints = append(t.savepoints, savepoint{name, maps.Clone(s.settings.now), maps.Clone(s.settings.onCommit), s.opened})
	return nil
}

// findSavepoint returns the place of the newest with some name.
func (s *session) findSavepoint(words []string) (int, error) {
	if len(words) > 1 {
		cut(&words, "savepoint")
	}
	name, err := nameIn(words)
	if err != nil {
		return 0, err
	}
	if s.status == idle {
		return 0, fail(noTransaction, "savepoints can only be used in transaction blocks")
	}
	for i, point := range slices.Backward(s.settings.transaction.savepoints) {
		if point.name == name {
			return i, nil
		}
	}
	return 0, fail(unknownSavepoint, "savepoint %q does not exist", name)
}

func (s *session) release(words []string) error {
	at, err := s.findSavepoint(words)
	if t := &s.settings.transaction; err == nil {
		t.savepoints = t.savepoints[:at]
	}
	return err
}

// rollBackTo keeps the transaction's version and its level.
func (s *session) rollBackTo(words []string) error {
	at, err := s.findSavepoint(words)
	if err != nil {
		return err
	}
	t := &s.settings.transaction
	t.savepoints = t.savepoints[:at+1]
	s.settings.now, s.settings.onCommit = maps.Clone(t.savepoints[at].now), maps.Clone(t.savepoints[at].onCommit)
	s.settings.now[isolation] = t.isolation
	s.closeWhere(func(p *portal) bool { return p.ran && p.serial > t.savepoints[at].opened })
	s.status = inTransaction
	return nil
}
