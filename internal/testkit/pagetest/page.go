// Package pagetest runs the examples in the manual: each block of code that is marked "console".
//
// A command begins with "$ ". It goes on over lines that are indented by four spaces, and over a
// here-document that ends with END. The lines after it are what it prints. If there are none, it
// need only succeed.
package pagetest

import (
	"regexp"
	"strings"
)

// A step is one command, and the output that the page shows for it.
type step struct{ command, shown string }

var (
	consoleBlock = regexp.MustCompile("(?ms)^```console\n(.*?)^```")
	prompt       = regexp.MustCompile(`(?m)^\$ `)
	wholeCommand = regexp.MustCompile(`^(.*<<'END'\n(?s:.*?)\nEND\n|.*\n(    .*\n)*)`)
	varying      = regexp.MustCompile(`([Vv]ersion|age_ms)(\W{1,2})\d+`)
)

func parse(page string) (blocks [][]step) {
	for _, block := range consoleBlock.FindAllStringSubmatch(page, -1) {
		var steps []step
		for _, text := range prompt.Split(block[1], -1)[1:] {
			command := wholeCommand.FindString(text)
			steps = append(steps, step{command, text[len(command):]})
		}
		blocks = append(blocks, steps)
	}
	return blocks
}

// accepts reports whether a command did what the page shows. It must fail just if the page shows
// the program's error. "…" stands for any text, and spacing, versions and ages may differ.
func (s step) accepts(output string, failed bool) bool {
	if failed != strings.Contains("\n"+s.shown, "\ntidemark: ") {
		return false
	}
	pattern := strings.ReplaceAll(regexp.QuoteMeta(normalize(s.shown)), "…", ".*")
	return s.shown == "" || regexp.MustCompile("^"+pattern+"$").MatchString(normalize(output))
}

func normalize(output string) string {
	return strings.Join(strings.Fields(varying.ReplaceAllString(output, "${1}${2}N")), " ")
}
