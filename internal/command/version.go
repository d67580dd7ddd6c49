package command

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/build"
)

func init() { register("", newVersionCommand) }

func newVersionCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "version", Short: "Print this program's release and build", Args: cobra.NoArgs}
	out := addOutputFlag(cmd)
	cmd.RunE = func(*cobra.Command, []string) error {
		version, platform := build.Name(), runtime.GOOS+"/"+runtime.GOARCH
		return out.print(map[string]string{"release": build.Release, "version": version, "go": runtime.Version(), "platform": platform},
			fmt.Sprintf("tidemark %s (release %s, %s, %s)\n", version, build.Release, runtime.Version(), platform))
	}
	return cmd
}
