package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/justification"
	"github.com/pilgrim-cloud/declog/verify"
)

// checkCurrentFacts returns errEnded if new evidence fails or contradicts an obligation, unless the evidence of decision did so in the same way.
// A retry can come days after that evidence, and the log knows nothing of a hold that a source of record has placed since.
func (e *exchange) checkCurrentFacts(ctx context.Context, decision *verify.Decision) error {
	if findDomain(decision) == nil {
		return nil
	} else if err := e.collectEvidence(ctx); err != nil {
		return err
	}
	failed := listFailedObligations(decision, e.evidence, computeExpiryMs(decision))
	if len(failed) == 0 {
		return nil
	}
	// Operators may approve a change that misses an obligation, and judges one with a contrary record.
	if original, err := e.cluster.GetBundle(ctx, decision); err == nil {
		waived := listFailedObligations(decision, original, decision.Entry.GetDecision().GetSignedProposal().GetExpiresAtMs())
		failed = slices.DeleteFunc(failed, func(current failedObligation) bool { return slices.Contains(waived, current) })
	} else if !errors.Is(err, client.ErrRedacted) {
		return fmt.Errorf("read the evidence of entry %d: %w", decision.Index, err)
	}
	if len(failed) > 0 {
		return fmt.Errorf("%w: obligation %s is no longer met", errEnded, failed[0].name)
	}
	return nil
}

// findDomain returns nil if no policy covered the change.
func findDomain(decision *verify.Decision) *genesis.Domain {
	return decision.Configuration.FindDomainByPolicy(decision.Entry.GetDecision().GetPolicyDigest())
}

func buildCase(decision *verify.Decision, evidence *bundle.Bundle, expiresAtMs int64) *justification.Case {
	change, _ := justification.ParseChange(decision.GetProposal().GetChange()) // The verification of decision has parsed it.
	return &justification.Case{Change: change, Bundle: evidence, Policy: findDomain(decision).Policy, ExpiresAtMs: expiresAtMs}
}

type failedObligation struct {
	name string
	// isContradicted marks a contrary record, such as a denial, which can stand beside a supporting one.
	isContradicted bool
	// approver and decision are members of that record, so that a waiver covers no other denial. Its other members can change with each collection.
	approver, decision string
}

func listFailedObligations(decision *verify.Decision, evidence *bundle.Bundle, expiresAtMs int64) (failed []failedObligation) {
	c := buildCase(decision, evidence, expiresAtMs)
	for _, unmet := range justification.ListUnmetObligations(c) {
		failed = append(failed, failedObligation{name: unmet.Name})
	}
	for _, record := range justification.ListObjectingRecords(c) {
		failed = append(failed, failedObligation{
			name: record.Obligation.GetName(), isContradicted: true, approver: record.Value.Get("approver").String(), decision: record.Value.Get("decision").String(),
		})
	}
	return failed
}

// computeExpiryMs returns the expiry that a proposal would get now under the parameters of decision.
func computeExpiryMs(decision *verify.Decision) int64 {
	return time.Now().UnixMilli() + decision.Configuration.Parameters.GetMaxProposalLifetimeMs()/2
}
