package durable

import (
	"os"

	"github.com/tidemark/tidemark/internal/pace"
)

// A system call can keep a process's only processor for 20 ms before the runtime
// takes it back. Syncing a large file, and renaming over one, last longer than
// that. So the kernel is given their work beforehand, a step at a time.
const (
	writeStep   = 512 << 10
	uncacheStep = 2 << 20 // the largest piece of a file that the kernel frees whole
)

// eagerWriter sends what is written on to the disk, so that little is left to sync.
type eagerWriter struct {
	file             *os.File
	written, started int64
}

func (w *eagerWriter) Write(p []byte) (int, error) {
	n, err := w.file.Write(p)
	for w.written += int64(n); w.written-w.started >= writeStep; w.started += writeStep {
		startWriting(w.file, w.started, writeStep)
	}
	return n, err
}

// release frees the memory that caches a large file. Its content is untouched.
func release(path string) {
	info, err := os.Lstat(path)
	if err != nil || info.Size() < uncacheStep {
		return
	}
	file, err := os.Open(path)
	if err != nil {
		return
	}
	defer file.Close()
	for offset := int64(0); offset < info.Size(); offset += uncacheStep {
		uncache(file, offset, uncacheStep)
		pace.Yield()
	}
}
