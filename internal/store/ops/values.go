package ops

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/go-faster/jx"

	"github.com/tidemark/tidemark/internal/strictjson"
)

// maxShared bounds a parser's table of repeated names.
const maxShared = 1 << 14

// cause carries an error in this package's words out through the decoder's
// callbacks, which wrap it in their own.
type cause struct{ error }

// plain returns err in words that suit the writer.
func plain(err error) error {
	if c, ok := errors.AsType[cause](err); ok {
		return c.error
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return errors.New("the JSON ends too soon")
	}
	return err
}

// rawText returns a string's bytes, which last until the next read.
func (p *Parser) rawText() ([]byte, error) {
	text, err := strictjson.Text(&p.dec)
	if err != nil {
		return nil, err
	}
	return text, checkText(text)
}

func (p *Parser) text() (string, error) {
	text, err := p.rawText()
	return string(text), err
}

var errEmpty = errors.New("empty")

func (p *Parser) name() (string, error) {
	name, err := p.text()
	if err == nil && name == "" {
		err = errEmpty
	}
	return name, err
}

// sharedName is name for those that repeat, such as a server's.
func (p *Parser) sharedName() (string, error) {
	text, err := p.rawText()
	if err != nil {
		return "", err
	}
	if len(text) == 0 {
		return "", errEmpty
	}
	name, ok := p.shared[string(text)]
	if !ok {
		if name = string(text); p.shared != nil && len(p.shared) < maxShared {
			p.shared[name] = name
		}
	}
	return name, nil
}

func (p *Parser) integer(least, most int64) (int64, error) {
	number, err := strictjson.Number(&p.dec)
	if err != nil {
		return 0, err
	}
	// Placement files come from data frames, which write 52.0 in any column that has a gap.
	return strictjson.Integer(bytes.TrimSuffix(number, []byte(".0")), least, most)
}

// each calls item at each element of an array.
func (p *Parser) each(item func() error) error {
	if err := strictjson.Want(&p.dec, jx.Array); err != nil {
		return err
	}
	return p.dec.Arr(func(*jx.Decoder) error {
		if err := item(); err != nil {
			return cause{err}
		}
		return nil
	})
}

func (p *Parser) names(read func() (string, error)) ([]string, error) {
	p.list = p.list[:0]
	err := p.each(func() error {
		name, err := read()
		if err != nil {
			return fmt.Errorf("item %d: %w", len(p.list), plain(err))
		}
		p.list = append(p.list, name)
		return nil
	})
	return slices.Clone(p.list), err
}

// settings reads an object of strings or numbers. Null reads as empty.
func (p *Parser) settings() (map[string]string, error) {
	if err := strictjson.Want(&p.dec, jx.Object); err != nil {
		return nil, err
	}
	settings := map[string]string{}
	return settings, p.dec.Obj(func(d *jx.Decoder, key string) (err error) {
		if _, twice := settings[key]; twice {
			return cause{fmt.Errorf("setting %.100q: it is given twice", key)}
		}
		switch d.Next() {
		case jx.Null:
			settings[key], err = "", d.Null()
		case jx.Number:
			var n jx.Num
			if n, err = d.Num(); err == nil {
				settings[key], err = n.String(), checkText(n)
			}
		default:
			settings[key], err = p.text()
		}
		if err == nil {
			err = checkSetting(key, settings[key])
		}
		if err != nil {
			return cause{fmt.Errorf("setting %.100q: %w", key, plain(err))}
		}
		return nil
	})
}
