package parquetfile

import (
	"bytes"
	"errors"
	"os"
	"slices"
)

func (f *Footer) hasGeoNote() bool {
	return slices.ContainsFunc(f.Notes, func(n note) bool { return n.Key == "geo" })
}

// HideGeoNote renames, in a copy of the footer's file, the note by which GeoParquet marks columns of bytes as geometries.
// DuckDB would write those in its own byte order, and its switch for that is for a whole database.
func (f *Footer) HideGeoNote(copied *os.File, size int64) error {
	if !f.hasGeoNote() {
		return nil
	}
	// Thrift puts a length before a key, and the notes after all other names and values.
	if at := bytes.LastIndex(f.Raw, []byte("\x03geo")); at >= 0 {
		if _, err := copied.WriteAt([]byte("\x03off"), size-int64(len(f.Raw)-at)); err != nil {
			return err
		}
	}
	after, err := ReadFooter(copied, size)
	if err == nil && after.hasGeoNote() {
		return errors.New("it has GeoParquet's metadata in a form that is not read")
	}
	return err
}
