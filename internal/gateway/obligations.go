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
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

// checkCurrentFacts returns errEnded if new evidence fails an obligation that the evidence of decision met.
// A retry can come days after that evidence, and the log knows nothing of a hold that a source of record has placed since.
func (e *exchange) checkCurrentFacts(ctx context.Context, decision *verify.Decision) error {
	if findDomain(decision) == nil {
		return nil
	} else if err := e.collectEvidence(ctx); err != nil {
		return err
	}
	unmet := listUnmetObligations(decision, e.evidence, computeExpiryMs(decision))
	if len(unmet) > 0 && decision.Outcome == pb.Outcome_OUTCOME_ESCALATED { // Operators may approve a change that misses an obligation.
		if original, err := e.cluster.GetBundle(ctx, decision); err == nil {
			for _, waived := range listUnmetObligations(decision, original, decision.Entry.GetDecision().GetSignedProposal().GetExpiresAtMs()) {
				unmet = slices.DeleteFunc(unmet, func(current justification.UnmetObligation) bool { return current.Number == waived.Number })
			}
		} else if !errors.Is(err, client.ErrRedacted) {
			return fmt.Errorf("read the evidence of escalation %d: %w", decision.Index, err)
		}
	}
	if len(unmet) > 0 {
		return fmt.Errorf("%w: obligation %s is no longer met", errEnded, unmet[0].Name)
	}
	return nil
}

// findDomain returns nil if no policy covered the change.
func findDomain(decision *verify.Decision) *genesis.Domain {
	return decision.Configuration.FindDomainByPolicy(decision.Entry.GetDecision().GetPolicyDigest())
}

func listUnmetObligations(decision *verify.Decision, evidence *bundle.Bundle, expiresAtMs int64) []justification.UnmetObligation {
	change, _ := justification.ParseChange(decision.GetProposal().GetChange()) // The verification of decision has parsed it.
	return justification.ListUnmetObligations(&justification.Case{Change: change, Bundle: evidence, Policy: findDomain(decision).Policy, ExpiresAtMs: expiresAtMs})
}

// computeExpiryMs returns the expiry that a proposal would get now under the parameters of decision.
func computeExpiryMs(decision *verify.Decision) int64 {
	return time.Now().UnixMilli() + decision.Configuration.Parameters.GetMaxProposalLifetimeMs()/2
}
