package server

// A disk can return other bytes than it was given, and leave no stamp. To hash whole files would cost a lookup far more than
// its own work. So DuckDB logs what it reads, and just those blocks are checked before a result is sent.

import (
	"context"
	"errors"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/tidemark/tidemark/internal/sql/duck"
)

const blockBytes = 64 << 10

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// blockSums has the checksum of each block of what is written to it.
type blockSums struct {
	sums []uint32
	size int64
}

func (b *blockSums) Write(bytes []byte) (int, error) {
	for rest := bytes; len(rest) > 0; {
		filled := int(b.size % blockBytes)
		if filled == 0 {
			b.sums = append(b.sums, 0)
		}
		last, n := &b.sums[len(b.sums)-1], min(len(rest), blockBytes-filled)
		*last = crc32.Update(*last, castagnoli, rest[:n])
		b.size += int64(n)
		rest = rest[n:]
	}
	return len(bytes), nil
}

// checkReads outlasts a request that was cancelled, since its worker may answer later ones from what it has cached.
func (e *engine) checkReads(ctx context.Context, conn *duck.Conn, replicas []*replica) error {
	ctx = context.WithoutCancel(ctx)
	return conn.CheckReads(func(reads []duck.Read) error {
		if len(reads) == 0 {
			return nil
		}
		byFile, buffer := map[string][]duck.Read{}, make([]byte, blockBytes)
		for _, read := range reads {
			byFile[read.File] = append(byFile[read.File], read)
		}
		return e.verify(ctx, func(r *replica) (err error) {
			for _, p := range r.pieces {
				err = errors.Join(err, p.checkBlocks(byFile[filepath.Base(p.path)], buffer))
			}
			return err
		}, replicas...)
	})
}

func (p piece) checkBlocks(reads []duck.Read, buffer []byte) error {
	if len(reads) == 0 {
		return nil
	}
	sound := p.blocks.Load()
	var blocks []int64
	for _, read := range reads {
		for i := read.Offset / blockBytes; i*blockBytes < min(read.Offset+read.Length, sound.size); i++ {
			blocks = append(blocks, i)
		}
	}
	slices.Sort(blocks)
	file, err := os.Open(p.path)
	if err != nil {
		return err
	}
	defer file.Close()
	for _, i := range slices.Compact(blocks) {
		n, err := file.ReadAt(buffer[:min(blockBytes, sound.size-i*blockBytes)], i*blockBytes)
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		if crc32.Checksum(buffer[:n], castagnoli) != sound.sums[i] {
			p.checked.Store(nil) // For the queries that are reading it.
			return errChanged
		}
	}
	return nil
}
