// Package stored tests that data written by released builds opens whole.
//
// Each archive in testdata is the folder of a killed cluster, a backup, and what
// that build said they held. An archive is never made again. To add a release's:
//
//	go test ./test/stored -run Record -record /path/to/COMMIT -record-sql /path/to/sql/COMMIT
package stored
