package main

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
	// defaultDecisionTimeout exceeds the default evidence timeout plus the default decision deadline of a panel and of all validators.
	defaultDecisionTimeout = 5 * time.Minute
	defaultReadTimeout     = 20 * time.Second
)

// clusterFlags are the flags of every command that reaches a cluster as a client.
type clusterFlags struct {
	configPath string
	timeout    time.Duration
}

func (f *clusterFlags) addFlags(command *cobra.Command, defaultTimeout time.Duration) {
	command.Flags().StringVar(&f.configPath, "config", "", "client configuration `FILE`, such as the client.toml of 'declog dev'")
	command.Flags().DurationVar(&f.timeout, "timeout", defaultTimeout, "how long to retry and wait")
	cobra.CheckErr(command.MarkFlagRequired("config"))
}

func (f *clusterFlags) openClient() (*client.Client, error) {
	if f.timeout <= 0 {
		return nil, newUsageError("--timeout is %s, expected a positive duration", f.timeout)
	}
	reduceGarbageCollection()
	config, err := client.ReadConfig(f.configPath)
	if err != nil {
		return nil, err
	}
	return client.Open(config)
}

// callCluster runs call with a client and a context that ends after the timeout.
func (f *clusterFlags) callCluster(command *cobra.Command, call func(context.Context, *client.Client) error) error {
	cluster, err := f.openClient()
	if err != nil {
		return err
	}
	defer cluster.Close()
	ctx, cancel := context.WithTimeout(command.Context(), f.timeout)
	defer cancel()
	err = call(ctx, cluster)
	if _, hasCode := errors.AsType[*exitError](err); !hasCode && errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("no answer within %s: %w", f.timeout, err)
	}
	return err
}

// newEntryRunner returns the RunE of a command whose only argument is INDEX|ID.
func (f *clusterFlags) newEntryRunner(call func(context.Context, *client.Client, entrySelector) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		selector, err := parseEntrySelector(arguments[0])
		if err != nil {
			return err
		}
		return f.callCluster(command, func(ctx context.Context, cluster *client.Client) error { return call(ctx, cluster, selector) })
	}
}

// fetchConfiguration returns the configuration in force, or fails after the timeout.
func (f *clusterFlags) fetchConfiguration(ctx context.Context, cluster *client.Client) (*genesis.Log, error) {
	ctx, cancel := context.WithTimeout(ctx, f.timeout)
	defer cancel()
	state, err := cluster.GetGovernance(ctx)
	return state.Log, err
}

// entrySelector is the argument INDEX|ID.
type entrySelector struct {
	index      uint64
	proposalID *signing.Digest
}

func parseEntrySelector(argument string) (entrySelector, error) {
	if proposalID, err := signing.ParseDigest(argument); err == nil {
		return entrySelector{proposalID: &proposalID}, nil
	}
	index, err := strconv.ParseUint(argument, 10, 64)
	if err != nil {
		return entrySelector{}, newUsageError("%q is neither an entry index nor a proposal ID of 64 hexadecimal digits", argument)
	}
	return entrySelector{index: index}, nil
}

// fetchDecision fails with exitNoDecision if the proposal is pending or the wait timed out.
func (s entrySelector) fetchDecision(ctx context.Context, cluster *client.Client, wait bool) (decision *verify.Decision, err error) {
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
		return nil, &exitError{code: exitNoDecision, err: err}
	case wait && errors.Is(err, context.DeadlineExceeded):
		return nil, &exitError{code: exitNoDecision, err: fmt.Errorf("no decision in time: %w", err)}
	}
	return decision, err
}
