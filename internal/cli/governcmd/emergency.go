package governcmd

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/emergency"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/operator/audit"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

func NewEmergencyCommand(app *console.Application) *cobra.Command {
	return console.NewParentCommand("emergency", "Let operators authorize one change without the log",
		`Draft an authorization, let m operators run 'declog governance sign' on it, and give it to its executor: to
'declog gate --emergency', or into a gateway's directory. It passes once, and is appended when the log is reachable.`,
		newEmergencyDraftCommand(app), newEmergencySyncCommand(app))
}

type emergencyDraftCommand struct {
	cluster                                   console.ClusterFlags
	requestPath, executor, reason, outputPath string
	keyPaths                                  []string
	validity                                  time.Duration
}

func newEmergencyDraftCommand(app *console.Application) *cobra.Command {
	d := emergencyDraftCommand{cluster: console.ClusterFlags{IsForEmergency: true}}
	command := &cobra.Command{
		Use:   "draft (PROPOSAL [--executor NAME] | --request FILE) --reason TEXT --output FILE --config C [--key K]...",
		Short: "Write an expiring authorization of one change for one executor",
		Long: `Draft the authorization of a proposal file's change, for a gate, or of a request file's call, for a gateway.
It needs no quorum. If no validator answers, --config needs an emergency_directory that has been synchronized.`,
		Example: "  declog emergency draft change.json --reason 'incident 42' --output emergency.json " +
			"--config client.toml --key operator-0.key",
		Args: func(command *cobra.Command, arguments []string) error {
			if d.requestPath != "" {
				return cobra.NoArgs(command, arguments)
			}
			return cobra.ExactArgs(1)(command, arguments)
		},
		RunE: func(command *cobra.Command, arguments []string) error {
			if d.validity < time.Millisecond || d.validity > genesis.MaxEmergencyValidity {
				return console.NewUsageError(
					"--valid-for is %v, expected 1ms to %v",
					d.validity,
					genesis.MaxEmergencyValidity,
				)
			}
			return d.writeDraft(command, app, arguments)
		},
	}
	d.cluster.AddFlags(command, console.DefaultStatusTimeout)
	flags := command.Flags()
	flags.StringVar(&d.requestPath, "request", "", "authorize the call in this `FILE`, which a gateway's answer names")
	flags.StringVar(
		&d.executor,
		"executor",
		"",
		"`NAME` of the gate, as 'emergency sync' prints it (default: that of --config)",
	)
	flags.StringVar(&d.reason, "reason", "", "`TEXT` that the entry records for auditors")
	flags.StringVar(&d.outputPath, "output", "", "write the authorization to `FILE`")
	flags.StringArrayVar(&d.keyPaths, "key", nil, "sign with this operator `KEY`; repeat it for each operator")
	flags.DurationVar(
		&d.validity,
		"valid-for",
		30*time.Minute,
		"time from now until the authorization expires, at most 4h",
	)
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("reason"), command.MarkFlagRequired("output")))
	command.MarkFlagsMutuallyExclusive("request", "executor")
	return command
}

func (d *emergencyDraftCommand) writeDraft(command *cobra.Command, app *console.Application, arguments []string) error {
	directory, err := d.cluster.OpenEmergencyDirectory()
	if err != nil && !errors.Is(err, emergency.ErrDisabled) {
		return err
	}
	request, err := d.readRequest(directory, arguments)
	if err != nil {
		return err
	}
	var log *genesis.Log
	err = d.cluster.CallCluster(command, func(ctx context.Context, cluster *client.Client) error {
		log, err = findLatestConfiguration(ctx, cluster, directory)
		return err
	})
	if err != nil {
		return err
	}
	draft, err := emergency.Draft(log, request, d.reason, d.validity)
	if err != nil {
		return err
	}
	if err := signDraft(command.Context(), draft, d.keyPaths); err != nil {
		return err
	}
	return saveDraft(app, draft, d.outputPath)
}

// readRequest takes a nil directory if --config has none.
func (d *emergencyDraftCommand) readRequest(
	directory *emergency.Directory, arguments []string,
) (*pb.EmergencyAuthorization, error) {
	if d.requestPath != "" {
		return emergency.ReadRequest(d.requestPath)
	}
	change, err := client.ReadProposalChange(arguments[0])
	switch separator := strings.LastIndexByte(d.executor, '/'); {
	case err != nil:
		return nil, err
	case separator > 0:
		clientName, directoryID := d.executor[:separator], d.executor[separator+1:]
		return &pb.EmergencyAuthorization{Change: change, Client: clientName, DirectoryId: directoryID}, nil
	case d.executor != "":
		return nil, console.NewUsageError("--executor is %q, expected CLIENT/ID as 'declog emergency sync' prints it",
			d.executor)
	case directory == nil:
		return nil, console.NewUsageError("expected --executor, because %s has no emergency_directory",
			d.cluster.ConfigPath)
	}
	return directory.NewRequest(change), nil
}

// findLatestConfiguration needs more than f validators, or else directory, which may be nil.
func findLatestConfiguration(
	ctx context.Context, cluster *client.Client, directory *emergency.Directory,
) (*genesis.Log, error) {
	state, err := cluster.GetReportedGovernance(ctx)
	if directory != nil {
		stored, _, storedErr := directory.ReadConfiguration()
		if storedErr == nil && (err != nil || stored.Sequence >= state.Log.Sequence) {
			return stored, nil
		}
	}
	if err != nil {
		return nil, fmt.Errorf("read the operators, for which the executor's --config needs no validator: %w", err)
	}
	return state.Log, nil
}

func newEmergencySyncCommand(app *console.Application) *cobra.Command {
	var flags console.ClusterFlags
	var follows bool
	command := &cobra.Command{
		Use:   "sync --config C [--follow]",
		Short: "Store the current operators in a gate's emergency directory, and append its records to the log",
		Long: `Print the name of the executor, store the configuration in force, and append each pass and result that the
log lacks. Run it with --follow as a service beside each gate that accepts emergency authorizations.
A gateway needs none.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			directory, err := flags.OpenEmergencyDirectory()
			if err != nil {
				return err
			}
			var mutex sync.Mutex
			printEntry := func(entry *verify.Decision) {
				mutex.Lock()
				defer mutex.Unlock()
				app.PrintText("appended entry %d: %s", entry.Index, console.EscapeText(entry.Describe()))
				if app.JSONOutput { // A closed output must not stop the appends.
					_ = console.WriteJSON(app.Stdout, audit.SummarizeDecision(entry))
				}
			}
			if app.PrintText("executor: %s", console.EscapeText(directory.GetExecutor())); app.JSONOutput {
				if err := console.WriteJSON(
					app.Stdout,
					map[string]string{"executor": directory.GetExecutor()},
				); err != nil {
					return err
				}
			}
			return flags.CallCluster(command, func(ctx context.Context, cluster *client.Client) error {
				if follows {
					directory.Follow(command.Context(), cluster, printEntry, func(err error) {
						mutex.Lock()
						defer mutex.Unlock()
						_ = app.PrintNote(err.Error() + "; retrying")
					})
					return nil
				}
				state, err := cluster.GetGovernance(ctx)
				if err != nil {
					return err
				}
				saveErr := directory.SaveConfiguration(state.Log)
				entries, err := directory.AppendRecords(ctx, cluster)
				for _, entry := range entries {
					printEntry(entry)
				}
				return errors.Join(saveErr, err)
			})
		},
	}
	flags.AddFlags(command, console.DefaultReadTimeout)
	command.Flags().BoolVar(
		&follows,
		"follow",
		false,
		"repeat both steps until interrupted, also while the log is down",
	)
	return command
}
