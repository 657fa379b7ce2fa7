// Executor follows a declog log and runs a command for each change that the log authorizes and that it can claim.
//
//	executor -config client.toml -cursor cursor.json COMMAND [ARGUMENT...]
//
// The command reads the change as JSON from standard input. After a crash it can run again for the same change,
// so it must be idempotent in the member proposal_id. examples/executor/README.md has the details.
package main

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"iter"
	"log/slog"
	"os"
	"os/exec"
	"os/signal"
	"strconv"
	"syscall"
	"time"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/verify"
)

// maxUnsavedEntries bounds the skipped entries that a restart reads again.
const maxUnsavedEntries = 1000

// recordTimeout bounds the wait for the entry of a result, which also delays a shutdown.
const recordTimeout = time.Minute

type executor struct {
	configPath, cursorPath string
	options                verify.GateOptions
	command                []string
	// firstIndex is nil unless the cursor may be created.
	firstIndex *uint64
}

func main() {
	var e executor
	flag.StringVar(&e.configPath, "config", "", "client configuration `file`; the client needs the reader and executor roles")
	flag.StringVar(&e.cursorPath, "cursor", "", "`file` that holds the index of the next entry")
	flag.Func("first-index", "create a missing cursor at this `index`; changes from there on may have been applied already", func(text string) error {
		index, err := strconv.ParseUint(text, 10, 64)
		e.firstIndex = &index
		return err
	})
	flag.BoolVar(&e.options.AcceptResolution, "accept-resolution", false, "also apply escalations that the operators approved")
	flag.BoolVar(&e.options.AllowSimulation, "allow-simulation", false, "accept a log with simulated judges")
	flag.Parse()
	if e.command = flag.Args(); e.configPath == "" || e.cursorPath == "" || len(e.command) == 0 {
		fmt.Fprintln(os.Stderr, "usage: executor -config FILE -cursor FILE COMMAND [ARGUMENT...]")
		flag.PrintDefaults()
		os.Exit(2)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := e.followLog(ctx)
	stop()
	if !errors.Is(err, context.Canceled) {
		slog.Error("executor stopped", "error", err)
		os.Exit(1)
	}
}

// followLog applies changes in log order until ctx ends or one fails. It never returns nil.
func (e *executor) followLog(ctx context.Context) error {
	config, err := client.ReadConfig(e.configPath)
	if err != nil {
		return err
	}
	cluster, err := client.Open(config)
	if err != nil {
		return err
	}
	defer cluster.Close()
	position, err := readCursor(e.cursorPath, cluster.GetLog().ID.String())
	switch isMissing := errors.Is(err, fs.ErrNotExist); {
	case isMissing && e.firstIndex != nil:
		position = cursor{LogID: cluster.GetLog().ID.String(), NextIndex: *e.firstIndex}
	case isMissing: // Starting at 0 after the loss of a cursor would apply recent changes again.
		return fmt.Errorf("%w; -first-index creates it", err)
	case err != nil:
		return err
	}
	position.ClaimID = cmp.Or(position.ClaimID, "executor-"+rand.Text())
	e.options.ClaimID = position.ClaimID
	// An unwritable cursor must fail before a change is applied.
	if err := writeCursor(e.cursorPath, position); err != nil {
		return err
	}
	for decision, err := range cluster.FollowLog(ctx, position.NextIndex) {
		if err != nil {
			return err
		}
		isApplied, err := e.applyDecision(ctx, cluster, decision)
		if err != nil {
			return fmt.Errorf("entry %d: %w", decision.Index, err)
		}
		if isApplied || decision.Index-position.NextIndex >= maxUnsavedEntries {
			position.NextIndex = decision.Index + 1
			if err := writeCursor(e.cursorPath, position); err != nil {
				return err
			}
		}
		if ctx.Err() != nil {
			break
		}
	}
	return ctx.Err()
}

// applyDecision runs the command to its end, also during a shutdown, if it can claim decision. It records the result.
func (e *executor) applyDecision(ctx context.Context, cluster *client.Client, decision *verify.Decision) (isApplied bool, err error) {
	switch _, err := cluster.ClaimChanges(ctx, e.options, decision); {
	case errors.Is(err, verify.ErrNotCommitted):
		return false, nil
	case errors.Is(err, verify.ErrExpired), errors.Is(err, verify.ErrResolution), errors.Is(err, verify.ErrClaimed), errors.Is(err, verify.ErrWithdrawn),
		errors.Is(err, verify.ErrPartialPlan), errors.Is(err, verify.ErrUnprovenWaiver), errors.Is(err, verify.ErrRestricted), errors.Is(err, verify.ErrConflict):
		slog.Warn("change is not applied", "index", decision.Index, "reason", err)
		return false, nil
	case errors.Is(err, verify.ErrFutureDated):
		if isCorrected, readErr := hasLaterPastEntry(cluster.ReadLog(ctx, decision.Index+1)); !isCorrected {
			return false, errors.Join(err, readErr)
		}
		slog.Warn("change is not applied, because ledger time was corrected after its entry", "index", decision.Index, "reason", err)
		return false, nil
	case err != nil:
		return false, err
	}
	commandErr := e.runCommand(decision)
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), recordTimeout)
	defer cancel()
	_, err = cluster.RecordResult(ctx, e.options.ClaimID, commandErr == nil, "", decision.Index)
	return commandErr == nil, errors.Join(commandErr, err)
}

// hasLaterPastEntry reports whether one of the entries after a future-dated one is not after the local time. Ledger time was then wrong.
// Otherwise the local clock may be behind, and skipping would lose valid changes.
func hasLaterPastEntry(laterEntries iter.Seq2[*verify.Decision, error]) (bool, error) {
	for later, err := range laterEntries {
		if err != nil || later.Entry.GetLedgerTimeMs() <= time.Now().UnixMilli() {
			return err == nil, err
		}
	}
	return false, nil
}

func (e *executor) runCommand(decision *verify.Decision) error {
	change := decision.GetProposal().GetChange()
	input, err := json.Marshal(map[string]any{
		"index": decision.Index, "proposal_id": decision.ProposalID.String(),
		"action": change.GetAction(), "resource": change.GetResource(), "content": json.RawMessage(change.GetContent()),
	})
	if err != nil {
		return err
	}
	command := exec.Command(e.command[0], e.command[1:]...)
	command.Stdin, command.Stdout, command.Stderr = bytes.NewReader(append(input, '\n')), os.Stdout, os.Stderr
	if err := command.Run(); err != nil {
		return fmt.Errorf("command %s: %w", e.command[0], err)
	}
	return nil
}
