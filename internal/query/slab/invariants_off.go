//go:build !invariants

package slab

func spoil([]byte) {}

func checkUntouched([]byte) {}
