package command

import (
	"errors"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/lab/fleet"
	"github.com/tidemark/tidemark/internal/lab/fleet/tally"
)

func init() { register("lab", newFleetCommand) }

func newFleetCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "fleet", Short: "Run a large fleet on many machines, each of which checks its own share"}
	cmd.AddCommand(newFleetUpCommand(), newFleetPlayCommand(), newFleetReportCommand(), newFleetLocalCommand())
	return cmd
}

// machineCommand gives cmd the flags that place a machine in a scene.
func machineCommand(cmd *cobra.Command, run func(m *fleet.Machine, args []string) error) *cobra.Command {
	var cfg fleet.Config
	f := cmd.Flags()
	f.StringVar(&cfg.Scene, "scene", "", "the scene file")
	f.IntVar(&cfg.Index, "index", 0, "this machine's place in the scene, from 0")
	f.StringVar(&cfg.Hosts, "hosts", fleet.Loopback, "each machine's name, with %d for its index; with any other than this, nodes listen on every address, without TLS")
	f.StringVar(&cfg.Data, "data", "", "folder for the nodes' data")
	f.StringVar(&cfg.Scratch, "scratch", "", "folder for logs and recordings, which must outlast a loss of power")
	f.StringVar(&cfg.Out, "out", "", "folder for the summaries")
	quiet := f.Bool("quiet", false, "print no progress")
	for _, name := range []string{"scene", "index", "data", "scratch", "out"} {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if cfg.Progress = labProgress(cmd); *quiet {
			cfg.Progress = func(string) {}
		}
		m, err := fleet.Open(cmd.Context(), cfg)
		if err != nil {
			return err
		}
		return run(m, args)
	}
	return cmd
}

func newFleetUpCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "up", Short: "Start this machine's nodes, and keep them running", Args: cobra.NoArgs}
	found := cmd.Flags().Bool("found", false, "this is the fleet's first start: found the store, and load the placement")
	return machineCommand(cmd, func(m *fleet.Machine, _ []string) error { return m.Up(cmd.Context(), *found) })
}

func addCueFlags(cmd *cobra.Command) *fleet.Cue {
	cue := new(fleet.Cue)
	cmd.Flags().DurationVar(&cue.Lead, "lead", 5*time.Second, "time from the writer's start to the run's, in which the queries are generated")
	cmd.Flags().Float64Var(&cue.Share, "share", 1, "send this share of the run's queries and echoes")
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if !(cue.Share > 0 && cue.Share <= 100) || cue.Lead < 0 {
			return errors.New("--share must be above 0 and at most 100, and --lead not negative")
		}
		return nil
	}
	return cue
}

func newFleetPlayCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "play RUN", Short: "Make this machine's part of a run, check it, and write its summary", Args: cobra.ExactArgs(1)}
	cue := addCueFlags(cmd)
	return machineCommand(cmd, func(m *fleet.Machine, args []string) error {
		cue.Run = args[0]
		return m.Play(cmd.Context(), *cue)
	})
}

func newFleetReportCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "report FOLDER RUN", Short: "Join the machines' summaries into a verdict on each target", Args: cobra.ExactArgs(2)}
	seconds := cmd.Flags().Bool("seconds", false, "also print each second")
	cmd.RunE = func(cmd *cobra.Command, args []string) error { return reportFleet(cmd, args[0], args[1], *seconds) }
	return cmd
}

func reportFleet(cmd *cobra.Command, dir, run string, seconds bool) error {
	all, err := tally.Read(dir, run)
	if err != nil {
		return err
	}
	whole := tally.Join(all)
	if err := whole.Print(cmd.OutOrStdout(), seconds); err != nil {
		return err
	}
	if slices.ContainsFunc(whole.Verdicts(), func(v tally.Verdict) bool { return !v.Met }) || len(whole.Spoilers()) > 0 {
		return errors.New("the run " + run + " does not show every target met")
	}
	return nil
}

func newFleetLocalCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "local SCENE FOLDER RUN...", Short: "Make runs with every machine on this one, in a new folder, and report them", Args: cobra.MinimumNArgs(3)}
	cue := addCueFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) (missed error) {
		local, err := fleet.StartLocal(cmd.Context(), args[0], args[1], cmd.ErrOrStderr())
		if err != nil {
			return err
		}
		defer local.Close()
		for _, cue.Run = range args[2:] {
			if err := local.Play(cmd.Context(), *cue); err != nil {
				return err
			}
			missed = errors.Join(missed, reportFleet(cmd, local.Out(), cue.Run, false))
		}
		return missed
	}
	return cmd
}
