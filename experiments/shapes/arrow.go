package main

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/tidemark/tidemark/internal/query/columns"
	"github.com/tidemark/tidemark/internal/query/columns/arrowtest"
)

// asArrow has the servers and the router send columns. A first build that cannot is compared by its JSON.
func asArrow(s shape) shape {
	s.name += "-arrow"
	s.body = strings.Replace(s.body, `"payload":{`, `"format":"arrow","payload":{"arrow":true,`, 1)
	return s
}

func (c *checker) arrowAnswer(body []byte) error {
	verdict, err := columns.Metadata(body, columns.Key)
	if !bytes.HasPrefix(verdict, []byte(`{"status":"complete"`)) {
		return cmp.Or(err, errors.New("not complete"))
	}
	hash := xxh3.Hash(body[8+binary.LittleEndian.Uint32(body[4:]):]) // of all after the schema
	if _, known := c.passed.Load(hash); known {
		return nil
	}
	var a answer
	_, rows, err := arrowtest.Read(body)
	if err := cmp.Or(err, json.Unmarshal(rows, &a.Result)); err != nil {
		return err
	}
	if err := c.rows(a); err != nil {
		return err
	}
	c.passed.Store(hash, true)
	return nil
}
