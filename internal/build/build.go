// Package build names the build of Tidemark that a process runs, so that an operator can follow an upgrade.
package build

import (
	"runtime/debug"
	"strings"
	"sync"
)

const (
	module = "github.com/tidemark/tidemark"
	// longest bounds what a member keeps of another node's word.
	longest = 80
)

// Release is the number of the release that this source is, or will become. The changelog lists them.
const Release = "0.8"

// release is set by deploy/release, to match the archive's name.
var release string

// Name is the release, or else the module's version: its tag, or one made from the commit.
// In a program that embeds Tidemark, it is the version of Tidemark that the program requires.
func Name() string { return name() }

var name = sync.OnceValue(func() string {
	info, ok := debug.ReadBuildInfo()
	if release != "" || !ok {
		return release
	}
	for _, m := range append(info.Deps, &info.Main) {
		if m.Path == module {
			return m.Version
		}
	}
	return ""
})

// Heard returns what to keep of the name that another node gave for its build.
func Heard(name string) string { return strings.ToValidUTF8(name[:min(len(name), longest)], "") }
