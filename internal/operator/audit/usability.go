package audit

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

// maxExaminedExecutions bounds the search for another use of single-use evidence.
const maxExaminedExecutions = 100

// findFinalResult takes the result of ListExecution, and returns nil unless that has ended.
func findFinalResult(execution []*verify.Decision) *verify.Decision {
	if position := slices.IndexFunc(execution, func(entry *verify.Decision) bool { return genesis.IsFinalResult(entry.GetClaim()) }); position >= 0 {
		return execution[position]
	}
	return nil
}

// describeUnusability returns why an authorization without a final result cannot pass the gate, apart from a withdrawal, or "".
func describeUnusability(ctx context.Context, cluster *client.Client, authorization *verify.Decision) (_ string, err error) {
	if IsExpired(authorization) {
		return fmt.Sprintf("Entry %d expired at %s, so it no longer passes the gate.", authorization.Index, authorization.GetExecuteBy().Format(time.RFC3339)), nil
	}
	if err := authorization.CheckExecutable(verify.GateOptions{AcceptResolution: true, AllowSimulation: true}, time.Now()); err != nil {
		return fmt.Sprintf("Entry %d does not pass the gate: %v.", authorization.Index, err), nil
	}
	decided := authorization
	if resolution := authorization.GetAction().GetResolution(); resolution != nil {
		if decided, err = cluster.GetByIndex(ctx, resolution.GetEscalationIndex()); err != nil {
			return "", err
		}
	}
	result, err := fetchOtherUse(ctx, cluster, authorization, decided)
	if result == nil {
		return "", err
	}
	return fmt.Sprintf("Entry %d records another execution of this change, which has used its single-use evidence, so entry %d does not pass the gate.", result.Index, authorization.Index), nil
}

// fetchOtherUse returns the result of an equal change that is not older than a single-use item of decided, or nil.
func fetchOtherUse(ctx context.Context, cluster *client.Client, authorization, decided *verify.Decision) (*verify.Decision, error) {
	manifest, err := cluster.GetManifest(ctx, decided)
	if errors.Is(err, client.ErrRedacted) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	var timesMs []int64
	for _, item := range manifest.GetItems() {
		if item.GetAttestation().GetSingleUse() {
			timesMs = append(timesMs, item.GetAttestation().GetIssuedAtMs())
		}
	}
	if len(timesMs) == 0 {
		return nil, nil
	}
	change, attestedAtMs, examinedCount := decided.GetProposal().GetChange(), slices.Min(timesMs), 0
	firstTimeMs := max(attestedAtMs-2*authorization.Configuration.Parameters.GetExecutionWindowMs(), 0) // A claim stays open for a window after its last pass.
	for other, err := range cluster.Search(ctx, &pb.SearchQuery{Resource: change.GetResource(), FirstTimeMs: firstTimeMs}, 0) {
		if errors.Is(err, client.ErrIncompleteSearch) || errors.Is(err, client.ErrInvalid) {
			break
		} else if err != nil {
			return nil, err
		}
		if !IsAuthorization(other) || other.Index == authorization.Index || other.CheckChange(change) != nil {
			continue
		}
		if examinedCount++; examinedCount > maxExaminedExecutions {
			return nil, fmt.Errorf("the search stopped at entry %d, after %d equal changes", other.Index, maxExaminedExecutions)
		}
		execution, err := cluster.ListExecution(ctx, other)
		if result := findFinalResult(execution); err != nil || result != nil && result.Entry.GetLedgerTimeMs() >= attestedAtMs {
			return result, err
		}
	}
	return nil, nil
}
