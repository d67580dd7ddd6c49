package durable

import "os"

// Scratch makes a file in dir that has no name, so that even a crash leaves
// nothing behind. Closing it frees its space.
func Scratch(dir string) (*os.File, error) {
	file, err := os.CreateTemp(dir, "scratch-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		_ = file.Close()
		return nil, err
	}
	return file, nil
}
