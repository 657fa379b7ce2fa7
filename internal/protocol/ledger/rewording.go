package ledger

import (
	"fmt"

	"github.com/pilgrim-cloud/declog/genesis"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// The variants of a change differ only in fields that its policy lets a proposer choose without an attestor. Each has attempts
// of its own, so the cooldown also counts a client's failed draws on all variants together. Other changes never lower that count.

// maxVariantDraws is the number of failed draws in the cooldown from which no variant of that client is admitted or committed.
const maxVariantDraws = 128

// getVariantKey reports false if the change has no variants. d may be nil.
// With hasStandingApproval, the attestor signs any content, so the content does not count as attested.
func (l *Ledger) getVariantKey(d *domain, source *pb.Proposal, hasStandingApproval bool) (key signing.Digest, hasVariants bool) {
	if d == nil || d.isResourceAttested && d.isContentAttested && !hasStandingApproval || !l.getRules().LimitsVariants {
		return key, false
	}
	var resource, content string
	if d.isResourceAttested {
		resource = source.GetChange().GetResource()
	}
	if d.isContentAttested && !hasStandingApproval {
		content = source.GetChange().GetContent()
	}
	return signing.Hash("variants", []byte(getProposerName(source)), []byte(d.Name), []byte(resource), []byte(content)), true
}

// countVariantDraw follows the failed draw of p. A client does not cause the end of a draw by governance.
func (l *Ledger) countVariantDraw(p *proposal, hasStandingApproval bool) {
	if key, hasVariants := l.getVariantKey(p.domain, p.signed.GetProposal(), hasStandingApproval); hasVariants && !p.isCanary && !p.isAborted() {
		l.cooldown.exact.addDigest(key, l.getMonotonicTimeMs())
	}
}

func (l *Ledger) isAtVariantLimit(d *domain, source *pb.Proposal, hasStandingApproval bool) bool {
	key, hasVariants := l.getVariantKey(d, source, hasStandingApproval)
	return hasVariants && l.cooldown.getCount(key) >= maxVariantDraws
}

// checkVariantLimit evaluates no policy unless the client is at the limit in some domain.
func (l *Ledger) checkVariantLimit(source *pb.Proposal) error {
	for _, d := range l.current.domains {
		if !l.isAtVariantLimit(d, source, false) {
			continue
		}
		if change, err := genesis.ValidateProposal(source); err == nil && l.log.MatchDomain(change) == d.Domain {
			return fmt.Errorf("%w: %d proposals of %q failed within cooldown_ms, and this change may be a rewording of them, "+
				"because policy %q requires no attestation of both the resource and the whole content", ErrThrottled, maxVariantDraws, getProposerName(source), d.Name)
		}
	}
	return nil
}
