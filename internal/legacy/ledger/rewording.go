package ledger

import (
	"fmt"
	"strings"

	"github.com/pilgrim-cloud/declog/genesis"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// The variants of a change differ only in fields that its policy lets a proposer choose without an attestor. Each has attempts
// of its own, so the cooldown also counts a client's failed draws on all variants together. Other changes never lower that count.

// maxVariantDraws is the number of failed draws in the cooldown from which no variant of that client is admitted or committed.
const maxVariantDraws = 128

// gatewayLimitFactor multiplies a limit for all callers of one gateway together, whose key can name any caller.
const gatewayLimitFactor = 16

const maxGatewayVariantDraws = gatewayLimitFactor * maxVariantDraws

// variantLimit is the bound on the failed draws of a client, of a caller, or of all callers of a gateway.
type variantLimit struct {
	counterName string
	maxDraws    int
}

// listVariantLimits returns the caller's limit before that of its gateway.
func listVariantLimits(source *pb.Proposal) []variantLimit {
	limits := []variantLimit{{getProposerName(source), maxVariantDraws}}
	if source.GetCaller() != "" {
		limits = append(limits, variantLimit{getGatewayCounterName(source), maxGatewayVariantDraws})
	}
	return limits
}

// hasVariants accepts a nil d. With hasStandingApproval, the attestor signs any content, so the content does not count as attested.
func (l *Ledger) hasVariants(d *domain, hasStandingApproval bool) bool {
	return l.getRules().LimitsVariants && d != nil && d.hasVariants(hasStandingApproval)
}

func (d *domain) hasVariants(hasStandingApproval bool) bool {
	return !d.isResourceAttested || !d.isContentAttested || hasStandingApproval
}

func (v variantLimit) getKey(d *domain, source *pb.Proposal, hasStandingApproval, includesResource bool) signing.Digest {
	var resource, content string
	if includesResource {
		resource = source.GetChange().GetResource()
	}
	if d.isContentAttested && !hasStandingApproval {
		content = source.GetChange().GetContent()
	}
	return signing.Hash("variants", []byte(v.counterName), []byte(d.Name), []byte(resource), []byte(content))
}

// getVariantLimitKey returns the key of limit in the cooldown. A standing approval with a prefix attests any number of names of one resource.
func (l *Ledger) getVariantLimitKey(limit variantLimit, d *domain, source *pb.Proposal, hasStandingApproval bool) signing.Digest {
	return limit.getKey(d, source, hasStandingApproval, d.isResourceAttested && (!hasStandingApproval || !l.getRules().SharesAttemptsOfVariants))
}

// countVariantDraw follows the failed draw of p. A client does not cause the end of a draw by governance.
func (l *Ledger) countVariantDraw(p *proposal, hasStandingApproval bool) {
	if !l.hasVariants(p.domain, hasStandingApproval) || p.isCanary || p.isAborted() {
		return
	}
	l.countFailedVariant(p, hasStandingApproval)
	for _, limit := range listVariantLimits(p.signed.GetProposal()) {
		key := l.getVariantLimitKey(limit, p.domain, p.signed.GetProposal(), hasStandingApproval)
		l.cooldown.exact.addDigest(key, l.getMonotonicTimeMs())
		if int(l.cooldown.getCount(key)) > limit.maxDraws {
			return // This draw could not have committed. In the gateway's count, it would let one caller's burst throttle the others.
		}
	}
}

func (l *Ledger) findReachedVariantLimit(d *domain, source *pb.Proposal, hasStandingApproval bool) (_ variantLimit, isReached bool) {
	if l.hasVariants(d, hasStandingApproval) {
		for _, limit := range listVariantLimits(source) {
			if int(l.cooldown.getCount(l.getVariantLimitKey(limit, d, source, hasStandingApproval))) >= limit.maxDraws {
				return limit, true
			}
		}
	}
	return variantLimit{}, false
}

func (l *Ledger) isAtVariantLimit(d *domain, source *pb.Proposal, hasStandingApproval bool) bool {
	_, isReached := l.findReachedVariantLimit(d, source, hasStandingApproval)
	return isReached
}

// checkVariantLimit evaluates no policy unless the client is at the limit in some domain.
func (l *Ledger) checkVariantLimit(source *pb.Proposal) error {
	for _, d := range l.current.domains {
		limit, isReached := l.findReachedVariantLimit(d, source, false)
		if !isReached {
			continue
		}
		if change, err := genesis.ValidateProposal(source); err == nil && l.log.MatchDomain(change) == d.Domain {
			return fmt.Errorf("%w: %d proposals of %q failed within cooldown_ms, and this change may be a rewording of them, "+
				"because policy %q requires no attestation of both the resource and the whole content", ErrThrottled, limit.maxDraws, strings.TrimSpace(limit.counterName), d.Name)
		}
	}
	return nil
}
