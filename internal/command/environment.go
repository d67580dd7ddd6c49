package command

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/pflag"
)

// namesCluster annotates the --stores of a command for which that and --dir are two ways to name a cluster.
const namesCluster = "names-cluster"

func variableOf(flag string) string {
	return "TIDEMARK_" + strings.ToUpper(strings.ReplaceAll(flag, "-", "_"))
}

// flagsFromEnvironment fills each flag not given from its TIDEMARK_ variable.
func flagsFromEnvironment(flags *pflag.FlagSet) error {
	ignored, err := overruledVariables(flags)
	flags.VisitAll(func(f *pflag.Flag) {
		variable := variableOf(f.Name)
		if value, ok := os.LookupEnv(variable); ok && !f.Changed && !slices.Contains(ignored, f.Name) && !listsWhatItCounts(f, value) {
			if bad := flags.Set(f.Name, value); bad != nil {
				err = errors.Join(err, fmt.Errorf("%s: %w", variable, bad))
			}
		}
	})
	return err
}

// listsWhatItCounts reports whether a variable has a cluster's URLs, for other commands, where this one's flag is a count of nodes.
func listsWhatItCounts(f *pflag.Flag, value string) bool {
	return (f.Name == "stores" || f.Name == "routers") && f.Value.Type() == "int" && strings.Contains(value, "://")
}

// overruledVariables keeps a command to one cluster. If one was typed, it returns the flags whose variables could name another.
func overruledVariables(flags *pflag.FlagSet) ([]string, error) {
	stores := flags.Lookup("stores")
	if stores == nil {
		return nil, nil
	}
	if _, ok := stores.Annotations[namesCluster]; !ok {
		return nil, nil
	}
	if stores.Changed || flags.Changed("dir") {
		return []string{"dir", "stores", "routers"}, nil
	}
	for _, other := range []string{"stores", "routers"} {
		inUse := flags.Lookup(other) != nil && !flags.Changed(other)
		if inUse && os.Getenv(variableOf("dir")) != "" && os.Getenv(variableOf(other)) != "" {
			return nil, fmt.Errorf("TIDEMARK_DIR and %s each name a cluster: unset one, or give --dir or --stores", variableOf(other))
		}
	}
	return nil, nil
}
