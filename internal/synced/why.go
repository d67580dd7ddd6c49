package synced

import "strings"

// mostWhyBytes leaves room in a setting for the rest of a mark.
const mostWhyBytes = 500

// Shorten keeps both ends of a cause, since what to do comes last.
func Shorten(why string) string {
	if len(why) > mostWhyBytes {
		why = why[:mostWhyBytes/2] + " ... " + why[len(why)-mostWhyBytes/2:]
	}
	return strings.NewReplacer("\n", "; ", "\ufffd", "?").Replace(strings.ToValidUTF8(why, "")) // The store refuses U+FFFD.
}

// Fitted cuts a mark's cause until a setting holds it. JSON may spell a byte in six.
func (m Mark) Fitted() Mark {
	for len(m.String()) > 2*mostWhyBytes && m.Why != "" {
		m.Why = strings.ToValidUTF8(m.Why[:len(m.Why)/2], "")
	}
	return m
}
