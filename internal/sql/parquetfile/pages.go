package parquetfile

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"strings"
)

type (
	pageHeader struct {
		CompressedSize int32 `thrift:"3,required"`
		// CRC is zero if the writer gave none.
		CRC    int32      `thrift:"4,optional"`
		Data   dataHeader `thrift:"5,optional"`
		DataV2 dataHeader `thrift:"8,optional"`
	}
	dataHeader struct {
		NumValues int32 `thrift:"1,required"`
	}
)

// CheckPages holds each page of a file against its checksum, if it has one. DuckDB does not, and most damaged pages still decode.
func CheckPages(ctx context.Context, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	foot, err := ReadFooter(file, info.Size())
	if err != nil {
		return err
	}
	p := pages{file: io.NewSectionReader(file, 0, info.Size()), buffer: bufio.NewReader(nil)}
	for _, group := range foot.RowGroups {
		for i := range group.Columns {
			chunk := &group.Columns[i].MetaData
			if err := p.checkChunk(ctx, chunk); err != nil {
				return fmt.Errorf("its column %q: %w", strings.Join(chunk.PathInSchema, "."), err)
			}
		}
	}
	return nil
}

// pages reads a file through a buffer.
type pages struct {
	file   *io.SectionReader
	buffer *bufio.Reader
}

func (p pages) offset() int64 {
	read, _ := p.file.Seek(0, io.SeekCurrent) // It only reports a number.
	return read - int64(p.buffer.Buffered())
}

func (p pages) checkChunk(ctx context.Context, chunk *chunkMetadata) error {
	start := chunk.DataPageOffset
	// Some writers give an offset of zero for a page that they do not have.
	if at := chunk.DictionaryPageOffset; at >= int64(len(Magic)) && (at < start || start == 0) {
		start = at
	}
	if _, err := p.file.Seek(start, io.SeekStart); err != nil {
		return err
	}
	p.buffer.Reset(p.file)
	for left := chunk.NumValues; left > 0 && p.offset()-start < chunk.TotalCompressedSize && ctx.Err() == nil; {
		at := p.offset()
		values, err := p.checkNext()
		if err != nil {
			return fmt.Errorf("the page at byte %d is damaged: %w", at, err)
		}
		left -= values
	}
	return ctx.Err()
}

func (p pages) checkNext() (values int64, _ error) {
	var header pageHeader
	if err := decodeFlat(p.buffer, &header); err != nil {
		return 0, err
	}
	sum := crc32.NewIEEE()
	if _, err := io.CopyN(sum, p.buffer, int64(header.CompressedSize)); err != nil {
		return 0, err
	}
	if header.CRC != 0 && uint32(header.CRC) != sum.Sum32() {
		return 0, errors.New("its bytes do not have the checksum that its writer gave them")
	}
	return int64(header.Data.NumValues) + int64(header.DataV2.NumValues), nil
}
