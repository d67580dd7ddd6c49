package clustertest

import (
	"crypto/sha256"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gofrs/flock"

	"github.com/tidemark/tidemark/internal/testkit"
)

const (
	tidemark    = "github.com/tidemark/tidemark/cmd/tidemark"
	tidemarkSQL = tidemark + "-sql"
)

// Binary returns the tidemark program, built from the source under test with
// the test's own race detector and build tags.
func Binary(t testing.TB) string {
	t.Helper()
	return Build(t)
}

// Build is [Binary] with more flags for go build, such as other tags.
func Build(t testing.TB, flags ...string) string {
	t.Helper()
	return buildOnce(t, tidemark, flags)
}

// SQLBinary is [Binary] for tidemark-sql.
func SQLBinary(t testing.TB) string {
	t.Helper()
	return buildOnce(t, tidemarkSQL, nil)
}

func buildOnce(t testing.TB, program string, flags []string) string {
	t.Helper()
	testkit.Slow(t)
	flags = slices.Concat(ownBuildFlags(), flags)
	once, _ := builds.LoadOrStore(program+strings.Join(flags, "\x00"), sync.OnceValues(func() (string, error) { return build(program, flags) }))
	path, err := once.(func() (string, error))()
	Must(t, err)
	return path
}

// BuildTemporary is [Build] for flags that differ on every run, such as an
// overlay. The program is removed when the test ends.
func BuildTemporary(t testing.TB, flags ...string) string {
	t.Helper()
	testkit.Slow(t)
	path := filepath.Join(t.TempDir(), "tidemark")
	Must(t, compile(tidemark, path, slices.Concat(ownBuildFlags(), flags)))
	return path
}

var builds sync.Map // from a program and flags to a function that builds once

func ownBuildFlags() (flags []string) {
	info, ok := debug.ReadBuildInfo()
	if !ok {
		return nil
	}
	for _, s := range info.Settings {
		if s.Key == "-race" || s.Key == "-tags" || s.Key == "-trimpath" {
			flags = append(flags, s.Key+"="+s.Value)
		}
	}
	return flags
}

// build keeps one program for each checkout and set of flags. Every test
// package runs go build on it in turn, and all but the first find it up to date.
func build(program string, flags []string) (string, error) {
	listed, err := goTool("list", "-deps", "-f", `{{if and .Module .Module.Main}}{{.Dir}}{{end}}`, program)
	if err != nil {
		return "", err
	}
	dirs := slices.DeleteFunc(strings.Split(listed, "\n"), func(dir string) bool { return dir == "" })
	// go test reuses a result unless a file that the test read has changed, and
	// cannot see what go build reads. Listing a folder counts all of its files.
	for _, dir := range dirs {
		if _, err := os.ReadDir(dir); err != nil {
			return "", err
		}
	}
	key := sha256.Sum256(fmt.Append(nil, dirs[len(dirs)-1], flags))
	dir, err := sharedDir(fmt.Sprintf("bin-%x", key[:8]))
	if err != nil {
		return "", err
	}
	lock := flock.New(filepath.Join(dir, "lock"))
	if err := lock.Lock(); err != nil {
		return "", err
	}
	defer lock.Close()
	path := filepath.Join(dir, "tidemark")
	defer removeUnused(filepath.Dir(dir))
	return path, compile(program, path, flags)
}

// removeUnused removes the programs of checkouts that have not been tested
// lately. go build touches a program that it finds up to date.
func removeUnused(shared string) {
	programs, _ := filepath.Glob(filepath.Join(shared, "bin-*", "tidemark"))
	for _, path := range programs {
		if info, err := os.Stat(path); err == nil && time.Since(info.ModTime()) > 48*time.Hour {
			_ = os.Remove(path)
		}
	}
}

func compile(program, path string, flags []string) error {
	_, err := goTool(slices.Concat([]string{"build", "-buildvcs=false", "-o", path}, flags, []string{program})...)
	return err
}

func goTool(args ...string) (string, error) {
	var stderr strings.Builder
	cmd := exec.Command("go", args...)
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("go %s: %w\n%s", args[0], err, &stderr)
	}
	return string(out), nil
}

// sharedDir returns a folder that all of this user's test processes share.
func sharedDir(name string) (string, error) {
	base, err := os.UserCacheDir()
	if err != nil {
		base = filepath.Join(os.TempDir(), fmt.Sprint("cache-", os.Getuid()))
	}
	dir := filepath.Join(base, "tidemark-tests", name)
	return dir, os.MkdirAll(dir, 0o700)
}
