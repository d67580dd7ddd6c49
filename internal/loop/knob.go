package loop

import (
	"os"
	"strconv"
)

// Knob reads a switch between rival designs from the environment.
func Knob(name string, usual int) int {
	if n, err := strconv.Atoi(os.Getenv("RIVAL_" + name)); err == nil {
		return n
	}
	return usual
}

var (
	hold = Knob("HOLD", 0)
	reno = Knob("RENO", 0)
	part = Knob("PART", 1000)
)
