package command

import (
	"strings"
	"testing"
)

func TestAFlagMeansWhatWasTypedOrIsRefused(t *testing.T) {
	const refused = "refused"
	for _, test := range []struct{ command, flag, typed, want string }{
		{"query", "partitions", "010,08,0,000,100", "[10,8,0,0,100]"},
		{"query", "min-version", "0100", "100"},
		{"apply", "if-version", "010", "10"},
		{"export", "at", "010", "10"},
		{"lab bench", "stores", "010", "10"},
		{"query", "keys", "007,\"a\nb\"", "[007,\"a\nb\"]"},
		{"query", "keys", "\"\na\n\"", "[\"\na\n\"]"},
		{"query", "keys", "007,\"a\nb\"\n", refused},
		{"query", "keys", "\na", refused},
		{"query", "keys", "a\n", refused},
		{"query", "keys", "a\r", refused},
		{"query", "keys", "\"a\r\nb\"", refused},
		{"query", "keys", "a\nb", refused},
		{"query", "keys", "a\r\nb,c\r\n", refused},
		{"query", "keys", "\ufeffa", refused},
		{"query", "prefer", "a=1\nb=2", refused},
		{"router", "stores", "http://a\nhttp://b", refused},
	} {
		cmd, _, err := withPlainFlags(NewRoot()).Find(strings.Fields(test.command))
		if err != nil {
			t.Fatal(err)
		}
		got := refused
		if value := cmd.Flags().Lookup(test.flag).Value; value.Set(test.typed) == nil {
			got = value.String()
		}
		if got != test.want {
			t.Errorf("%s --%s %q is %q, want %q", test.command, test.flag, test.typed, got, test.want)
		}
	}
}
