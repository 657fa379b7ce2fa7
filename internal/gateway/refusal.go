package gateway

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

const (
	rationaleTimeout = 3 * time.Second
	maxQuotedLength  = 600
)

// answerRefusal repeats a refusal while the facts are the same, so that retries use none of the change's attempts.
func (e *exchange) answerRefusal(ctx context.Context, refusal *verify.Decision) error {
	if !e.hasSubmitted(refusal) {
		if isCurrent, err := e.isRefusalCurrent(ctx, refusal); err != nil {
			return fmt.Errorf("compare the evidence with that of refusal %d: %w", refusal.Index, err)
		} else if !isCurrent {
			return errEnded
		}
	}
	e.refusedFacts.Add(refusal.Index, hashFacts(e.evidence.Manifest))
	return newEntryAnswer(statusRefused, refusal, "%s", e.explainRefusal(ctx, refusal))
}

func (e *exchange) isRefusalCurrent(ctx context.Context, refusal *verify.Decision) (bool, error) {
	if !isInCooldown(refusal) {
		return false, nil
	}
	facts, isCached := e.refusedFacts.Get(refusal.Index)
	if !isCached {
		manifest, err := e.cluster.GetManifest(ctx, refusal)
		if errors.Is(err, client.ErrRedacted) {
			return false, nil
		} else if err != nil {
			return false, err
		}
		facts = hashFacts(manifest)
	}
	if err := e.collectEvidence(ctx); err != nil || facts != hashFacts(e.evidence.Manifest) {
		return false, err
	}
	current, err := e.cluster.GetRecentConfiguration(ctx)
	return err == nil && current.FindDomainByPolicy(refusal.Entry.GetDecision().GetPolicyDigest()) != nil, err
}

// hashFacts covers the attested items without their times.
func hashFacts(manifest *pb.Manifest) signing.Digest {
	var parts [][]byte
	for _, item := range manifest.GetItems() {
		if attestation := item.GetAttestation(); attestation != nil {
			parts = append(parts, []byte(attestation.GetAttestor()), []byte(item.GetKind()), item.GetDigest())
		}
	}
	return signing.Hash("gateway-facts", parts...)
}

// explainRefusal names the unmet obligations, or else quotes a judge.
func (e *exchange) explainRefusal(ctx context.Context, refusal *verify.Decision) string {
	policy := refusal.Configuration.FindDomainByPolicy(refusal.Entry.GetDecision().GetPolicyDigest()).Policy
	change, _ := justification.ParseChange(e.call.change) // The verification of refusal has parsed it.
	var causes []string
	for _, unmet := range justification.ListUnmetObligations(&justification.Case{Change: change, Bundle: e.evidence, Policy: policy, ExpiresAtMs: getExpiryMs(refusal)}) {
		description := strings.TrimSuffix(policy.Source.GetObligations()[unmet.Number-1].GetDescription(), ".")
		causes = append(causes, fmt.Sprintf("obligation %s (%s) is not met: %.*v", unmet.Name, description, maxQuotedLength, unmet.Cause))
	}
	if len(causes) > 0 {
		return strings.Join(causes, "; ")
	}
	ctx, cancel := context.WithTimeout(ctx, rationaleTimeout)
	defer cancel()
	if rationale, err := e.cluster.FindRationale(ctx, refusal, refusal.Rejecters); err == nil {
		firstParagraph, _, _ := strings.Cut(strings.TrimSpace(rationale), "\n\n")
		return fmt.Sprintf("%s; a judge's rationale: %.*q", refusal.Describe(), maxQuotedLength, firstParagraph)
	}
	return refusal.Describe()
}

// getExpiryMs returns the expiry that a proposal would get now under the parameters of decision.
func getExpiryMs(decision *verify.Decision) int64 {
	return time.Now().UnixMilli() + decision.Configuration.Parameters.GetMaxProposalLifetimeMs()/2
}
