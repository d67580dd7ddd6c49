// Command shapes times a router on queries with real rows, and checks every answer.
//
//	go build -C experiments -o ../shapes ./shapes
//	./shapes [--only REGEXP] [--runs 3] [--core 4] OLD-BUILD NEW-BUILD
//
// Each build gets a cluster, and they take turns at each shape. All use the last build's stubs, which return canned
// rows. A line gives the router's processor time for one answer, waits, the rate, and the peak of its memory.
// The last lines give each build's median time, as a share of the first's. floor.c.txt has the floors.
package main

import (
	"fmt"
	"log"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/spf13/pflag"
)

var (
	only     = pflag.String("only", "", "run the shapes whose names match this; by default, those of up to 100 servers")
	runs     = pflag.Int("runs", 3, "turns of each build at each shape")
	span     = pflag.Duration("span", 2*time.Second, "of a turn, unless the shape needs longer")
	core     = pflag.String("core", "", "the routers' cores, as for taskset; by default they get one processor, on any core")
	seed     = pflag.Int("seed", 1, "of the rows")
	profiles = pflag.String("profiles", "", "a folder for the last build's CPU profiles")
)

func main() {
	pflag.Parse()
	if pflag.NArg() == 0 {
		log.Fatal("name one or more builds of tidemark")
	}
	wanted := regexp.MustCompile(*only)
	chosen := slices.DeleteFunc(append(shapes(), skipping()...), func(s shape) bool { return !wanted.MatchString(s.name) || *only == "" && s.servers > 100 })
	var fleets []*fleet
	for _, build := range pflag.Args() {
		f := start(build, pflag.Arg(pflag.NArg()-1), chosen)
		defer f.stop()
		f.addTimedTables(chosen)
		fleets = append(fleets, f)
	}
	fleets[len(fleets)-1].profiles = *profiles

	var summary strings.Builder
	first := map[string]time.Duration{}
	for _, s := range chosen {
		fmt.Fprintf(&summary, "%-22s", s.name)
		for i, times := range inTurn(fleets, s) {
			if len(times) == 0 {
				fmt.Fprintf(&summary, " %-22s", "refused")
				continue
			}
			slices.Sort(times)
			median, name := times[len(times)/2], strings.TrimSuffix(strings.TrimSuffix(s.name, "-arrow"), "-all")
			if i == 0 || first[name] == 0 {
				first[name] = median
			}
			fmt.Fprintf(&summary, " %-22s", fmt.Sprintf("%.3f ms (%.3f)", ms(median), ms(median)/ms(first[name])))
		}
		summary.WriteByte('\n')
	}
	load, _ := os.ReadFile("/proc/loadavg") // It is only a remark.
	fmt.Printf("\n%sload: %s", &summary, load)
}

// inTurn returns, for each fleet, the processor time for an answer in each turn that had any.
func inTurn(fleets []*fleet, s shape) [][]time.Duration {
	times := make([][]time.Duration, len(fleets))
	for range *runs {
		for i, f := range fleets {
			if t := f.measure(s); len(t.answers) > 0 {
				times[i] = append(times[i], t.cpuEach())
			}
		}
	}
	return times
}

func ms(d time.Duration) float64 { return d.Seconds() * 1000 }
