package durable

import "os"

const writeStep = 512 << 10

// eagerWriter sends what is written on to the disk, so that little is left to sync.
// A long system call can keep a process's only processor for 20 ms.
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
