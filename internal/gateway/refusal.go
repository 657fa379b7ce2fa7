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
	if !e.isInCooldown(refusal) {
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
	var causes []string
	isReported := map[string]bool{} // One missing item fails every obligation that would cite it.
	for _, unmet := range justification.ListUnmetObligations(buildCase(refusal, e.evidence, computeExpiryMs(refusal))) {
		if cause := fmt.Sprintf("%.*v", maxQuotedLength, unmet.Cause); !isReported[cause] {
			description := strings.TrimSuffix(findDomain(refusal).Policy.Source.GetObligations()[unmet.Number-1].GetDescription(), ".")
			isReported[cause], causes = true, append(causes, fmt.Sprintf("obligation %s (%s) is not met: %s", unmet.Name, description, cause))
		}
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
