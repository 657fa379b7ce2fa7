package console

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

const (
	// DefaultDecisionTimeout exceeds the default evidence timeout plus the default decision deadline of a panel and of all validators.
	DefaultDecisionTimeout = 5 * time.Minute
	DefaultReadTimeout     = 20 * time.Second
)

// ClusterFlags are the flags of every command that reaches a cluster as a client.
type ClusterFlags struct {
	ConfigPath string
	Timeout    time.Duration
	// IsForEmergency keeps the client's emergency directory, with which it opens while its key's signer is down.
	// Other commands fail at once then, and name the signer instead of the validators.
	IsForEmergency bool
}

func (f *ClusterFlags) AddFlags(command *cobra.Command, defaultTimeout time.Duration) {
	command.Flags().StringVar(&f.ConfigPath, "config", "", "client configuration `FILE`, such as the client.toml of 'declog dev'")
	command.Flags().DurationVar(&f.Timeout, "timeout", defaultTimeout, "how long to retry and wait")
	cobra.CheckErr(command.MarkFlagRequired("config"))
}

func (f *ClusterFlags) OpenClient() (*client.Client, error) {
	if f.Timeout <= 0 {
		return nil, NewUsageError("--timeout is %s, expected a positive duration", f.Timeout)
	}
	ReduceGarbageCollection()
	config, err := client.ReadConfig(f.ConfigPath)
	if err != nil {
		return nil, err
	}
	if config.RacesConnections = true; !f.IsForEmergency {
		config.EmergencyDirectory = ""
	}
	return client.Open(config)
}

// CallCluster runs call with a client and a context that ends after the timeout.
func (f *ClusterFlags) CallCluster(command *cobra.Command, call func(context.Context, *client.Client) error) error {
	cluster, err := f.OpenClient()
	if err != nil {
		return err
	}
	defer cluster.Close()
	ctx, cancel := context.WithTimeout(command.Context(), f.Timeout)
	defer cancel()
	err = call(ctx, cluster)
	if _, hasCode := errors.AsType[*ExitError](err); !hasCode && errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("no answer within %s: %w", f.Timeout, err)
	}
	return err
}

// NewEntryRunner returns the RunE of a command whose only argument is INDEX|ID.
func (f *ClusterFlags) NewEntryRunner(call func(context.Context, *client.Client, EntrySelector) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		selector, err := ParseEntrySelector(arguments[0])
		if err != nil {
			return err
		}
		return f.CallCluster(command, func(ctx context.Context, cluster *client.Client) error { return call(ctx, cluster, selector) })
	}
}

// FetchConfiguration returns the configuration in force, or fails after the timeout.
func (f *ClusterFlags) FetchConfiguration(ctx context.Context, cluster *client.Client) (*genesis.Log, error) {
	ctx, cancel := context.WithTimeout(ctx, f.Timeout)
	defer cancel()
	state, err := cluster.GetGovernance(ctx)
	return state.Log, err
}

// EntrySelector is the argument INDEX|ID.
type EntrySelector struct {
	index      uint64
	proposalID *signing.Digest
}

func ParseEntrySelector(argument string) (EntrySelector, error) {
	if proposalID, err := signing.ParseDigest(argument); err == nil {
		return EntrySelector{proposalID: &proposalID}, nil
	}
	index, err := strconv.ParseUint(argument, 10, 64)
	if err != nil {
		return EntrySelector{}, NewUsageError("%q is neither an entry index nor a proposal ID of 64 hexadecimal digits", argument)
	}
	return EntrySelector{index: index}, nil
}

// FetchDecision fails with ExitNoDecision if the proposal is pending or the wait timed out.
func (s EntrySelector) FetchDecision(ctx context.Context, cluster *client.Client, wait bool) (decision *verify.Decision, err error) {
	switch {
	case s.proposalID != nil && wait:
		decision, err = cluster.WaitByID(ctx, *s.proposalID)
	case s.proposalID != nil:
		decision, err = cluster.GetByID(ctx, *s.proposalID)
	case wait:
		decision, err = cluster.WaitByIndex(ctx, s.index)
	default:
		decision, err = cluster.GetByIndex(ctx, s.index)
	}
	switch {
	case errors.Is(err, client.ErrPending):
		return nil, &ExitError{Code: ExitNoDecision, Err: err}
	case wait && errors.Is(err, context.DeadlineExceeded):
		return nil, &ExitError{Code: ExitNoDecision, Err: fmt.Errorf("no decision in time: %w", err)}
	}
	return decision, err
}

const DefaultStatusTimeout = 3 * time.Second
