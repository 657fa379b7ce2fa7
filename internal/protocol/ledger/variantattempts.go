package ledger

import (
	"fmt"
	"slices"
	"strings"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// A rewording is another draw from the judges, so the variants of one proposer on one resource share max_attempts_per_change,
// and those of all callers of a gateway gatewayLimitFactor times as many. Across unattested resources, only maxVariantDraws applies.
// A proposal holds an attempt from its admission on, or a burst would reveal the verdicts on all its variants.
//
//	failed draws  failed and pending draws  a new variant
//	at the limit                            escalates, like a change at its own limit
//	below it      at the limit              is not admitted until a pending one ends
//	below it      below it                  takes votes

// variantAttempts is the state of one limit. key stands for its variants in the cooldown and in Ledger.drawsByVariant.
type variantAttempts struct {
	key      signing.Digest
	maxCount int
}

// listVariantAttempts returns nil unless the change has variants.
func (d *domain) listVariantAttempts(source *pb.Proposal, hasStandingApproval bool) (attempts []variantAttempts) {
	if !d.hasVariants(hasStandingApproval) {
		return nil
	}
	// An attestor may sign each spelling of a resource, as a standing approval with a prefix does.
	resource := justification.NormalizeName(bundle.ListSpellings(strings.Trim(source.GetChange().GetResource(), " ")).Alias)
	for _, limit := range listVariantLimits(source) {
		key := limit.getKey(d, source, hasStandingApproval, false)
		key = signing.Hash("variant-attempts", key[:], []byte(resource))
		attempts = append(attempts, variantAttempts{key, int(d.log.Parameters.GetMaxAttemptsPerChange()) * (limit.maxDraws / maxVariantDraws)})
	}
	return attempts
}

// listPendingVariantKeys returns the keys under which a proposal holds an attempt.
// Any later attempt may turn out to have a standing approval.
func (d *domain) listPendingVariantKeys(source *pb.Proposal) (keys []signing.Digest) {
	for _, attempts := range slices.Concat(d.listVariantAttempts(source, true), d.listVariantAttempts(source, false)) {
		if !slices.Contains(keys, attempts.key) {
			keys = append(keys, attempts.key)
		}
	}
	return keys
}

// countPendingVariant takes a proposal that takes votes. delta is 1 at its admission, and -1 at its end.
func (l *Ledger) countPendingVariant(p *proposal, delta int) {
	if !p.isCanary && !p.isObservation() {
		l.untracked.variants = append(l.untracked.variants, variantDelta{p, delta})
	}
}

// listLimitedAttempts is listVariantAttempts for a proposal that the limits apply to. d may be nil.
func (l *Ledger) listLimitedAttempts(d *domain, source *pb.Proposal, hasStandingApproval bool) []variantAttempts {
	if d == nil || !d.hasVariants(hasStandingApproval) || l.isObserved(d) ||
		l.findBypassReason(d) != pb.EscalationReason_ESCALATION_REASON_UNSPECIFIED || l.log.FindClient(source.GetClient()).HasRole(pb.Role_ROLE_CANARY) {
		return nil
	}
	return d.listVariantAttempts(source, hasStandingApproval)
}

func (l *Ledger) hasUsedVariantAttempts(d *domain, source *pb.Proposal, hasStandingApproval bool) bool {
	return slices.ContainsFunc(l.listLimitedAttempts(d, source, hasStandingApproval), func(attempts variantAttempts) bool {
		return int(l.cooldown.getCount(attempts.key)) >= attempts.maxCount
	})
}

// checkPendingVariants applies to every attempt before its proposal is available, because an ingress can omit a standing approval from the
// summary of the first. p is nil for a new proposal.
func (l *Ledger) checkPendingVariants(p *proposal, d *domain, source *pb.Proposal, hasStandingApproval bool) error {
	if p != nil && (p.available != nil || !p.needsVotes() || p.isBeyondAttemptLimit) || p == nil && l.hasUsedVariantAttempts(d, source, hasStandingApproval) {
		return nil
	}
	for _, attempts := range l.listLimitedAttempts(d, source, hasStandingApproval) {
		isFull := func() bool {
			l.countVariants()
			count := int(l.cooldown.getCount(attempts.key)) + l.drawsByVariant[attempts.key]
			return count > attempts.maxCount || count == attempts.maxCount && p == nil
		}
		if !isFull() {
			continue
		}
		if l.authenticateOlderThan(0); isFull() { // Forged attempts must not count.
			return fmt.Errorf("%w: %d proposals of %q that this change may reword are pending or have failed, "+
				"and policy %q has no attestation of both its resource and its whole content", ErrTooManyVariants, attempts.maxCount, getProposerName(source), d.Name)
		}
	}
	return nil
}

// countFailedVariant follows the failed draw of p. The votes do not tell a missing obligation from a judge's rejection without an item.
func (l *Ledger) countFailedVariant(p *proposal, hasStandingApproval bool) {
	if p.isBeyondAttemptLimit {
		return
	}
	for _, attempts := range p.domain.listVariantAttempts(p.signed.GetProposal(), hasStandingApproval) {
		l.cooldown.exact.addDigest(attempts.key, l.getMonotonicTimeMs())
	}
}
