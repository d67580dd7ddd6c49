//go:build !linux

package durable

import "os"

func startWriting(*os.File, int64, int64) {}
