package parquetfile

// The library's decoder believes its input. It makes a list of any stated length, and recurses to any depth. Go recovers from neither.

import (
	"bytes"
	"errors"
	"io"

	"github.com/parquet-go/parquet-go/encoding/thrift"
)

// mostDepth is far above that of any of the format's structs.
const mostDepth = 64

var (
	compact  = new(thrift.CompactProtocol)
	errShape = errors.New("it has a shape that Parquet's metadata never has")
)

// unmarshal first skips over everything, which makes no list, and shows that each has the items that it states.
func unmarshal(b []byte, into any) error {
	if err := decodeFlat(bytes.NewReader(b), new(struct{})); err != nil {
		return err
	}
	return thrift.Unmarshal(compact, b, into)
}

// decodeFlat reads into a struct that has no list or string.
func decodeFlat(r io.Reader, into any) error {
	return thrift.NewDecoder(&shallow{thriftReader: compact.NewReader(r), open: []int32{1}}).Decode(into)
}

// thriftReader can be embedded, though it has a method named Reader.
type thriftReader = thrift.Reader

// shallow bounds how deep values are nested.
type shallow struct {
	thriftReader
	// open has, for each level, how many structs are yet to end.
	open []int32
}

func (s *shallow) enter(kind thrift.Type, count int32) error {
	if kind == thrift.STRUCT && count > 0 {
		s.open = append(s.open, count)
	}
	if kind == thrift.SET || kind == thrift.MAP || len(s.open) > mostDepth {
		return errShape
	}
	return nil
}

func (s *shallow) ReadField() (thrift.Field, error) {
	field, err := s.thriftReader.ReadField()
	if err != nil {
		return field, err
	}
	if last := len(s.open) - 1; field.Type == thrift.STOP {
		if s.open[last]--; s.open[last] == 0 {
			s.open = s.open[:last]
		}
	}
	return field, s.enter(field.Type, 1)
}

func (s *shallow) ReadList() (thrift.List, error) {
	list, err := s.thriftReader.ReadList()
	if err != nil {
		return list, err
	}
	if list.Type == thrift.LIST {
		return list, errShape
	}
	return list, s.enter(list.Type, list.Size)
}
