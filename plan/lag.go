package plan

import (
	"fmt"
	"time"

	"github.com/tidemark/tidemark/placement"
)

const (
	// SettingMaxLag is how far a replica of a growing segment may be behind the
	// furthest, and stay online.
	SettingMaxLag = "max_lag"
	// DefaultMaxLag applies to a table without [SettingMaxLag].
	DefaultMaxLag = 10 * time.Second
)

// MaxLag reads [SettingMaxLag]. With an error it returns the default.
func MaxLag(settings placement.Attrs) (time.Duration, error) {
	text, set := settings[SettingMaxLag]
	if !set {
		return DefaultMaxLag, nil
	}
	lag, err := time.ParseDuration(text)
	if err != nil || lag < time.Millisecond {
		return DefaultMaxLag, fmt.Errorf("%s %q is not a duration of 1ms or more, such as 10s", SettingMaxLag, text)
	}
	return lag, nil
}
