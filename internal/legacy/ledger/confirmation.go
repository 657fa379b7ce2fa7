package ledger

import (
	"bytes"
	"slices"

	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const (
	// confirmationDelayMs gives the votes that are still to come time to make a confirmation request unnecessary.
	confirmationDelayMs = 100
	// confirmationRepeatMs is the interval between requests for one proposal.
	confirmationRepeatMs = 1000
	// urgentConfirmationRepeatMs replaces it before a confirmation deadline. A validator answers a request with a limited number of confirmations.
	urgentConfirmationRepeatMs = 100
)

// awaitConfirmations reports whether the tally's result must wait, because the confirmation of ordered votes would change it,
// and then requests confirmations. A commit waits until the rejections that would prevent it are confirmed or refuted, which any
// f+1 honest readers of the bundle do in one exchange. Any other result waits only once, for responsive_window_ms.
func (l *Ledger) awaitConfirmations(p *proposal, tally policy.Tally, result policy.Result) (isWaiting bool) {
	if !l.getRules().AwaitsConfirmations || !p.dependsOnConfirmations(tally, result) {
		return false
	}
	isFirstRequest := p.confirmationDeadlineMs == 0
	if isFirstRequest {
		p.confirmationDeadlineMs = l.steadyMs + l.log.Parameters.GetResponsiveWindowMs()
	}
	nextRequestMs := min(l.steadyMs+urgentConfirmationRepeatMs, p.confirmationDeadlineMs)
	if l.steadyMs >= p.confirmationDeadlineMs {
		if result.Outcome != pb.Outcome_OUTCOME_COMMITTED || p.domain.Rule.EvaluateTally(p.confirmRejections(tally)).Outcome == result.Outcome {
			return false
		}
		nextRequestMs = l.steadyMs + confirmationRepeatMs
	}
	if isFirstRequest || p.confirmAtMs <= l.steadyMs {
		l.setConfirmationTimer(p, nextRequestMs)
		l.result.NeedConfirmation = append(l.result.NeedConfirmation, p.available.ID)
	}
	return true
}

// awaitsRedactedEvidence reports whether an overdue wait for confirmations may never end, because no validator obtains a redacted bundle again.
func (l *Ledger) awaitsRedactedEvidence(p *proposal) bool {
	return l.steadyMs >= p.confirmationDeadlineMs && l.isPastDeadline(p) && slices.ContainsFunc(l.redactedBundles, func(redacted *pb.RedactedBundle) bool {
		return bytes.Equal(redacted.GetManifestDigest(), p.signed.GetProposal().GetManifestDigest())
	})
}

// confirmRejections returns the tally once every rejection that is not refuted is valid.
func (p *proposal) confirmRejections(tally policy.Tally) policy.Tally {
	tally.Rejecters = tally.Rejecters.Union(p.votes.rejectedBy.Subtract(p.findRefuted()))
	tally.Outstanding, tally.Abstainers = tally.Outstanding.Subtract(tally.Rejecters), tally.Abstainers.Subtract(tally.Rejecters)
	return tally
}

// dependsOnConfirmations reports whether the tally has another outcome or reason once all endorsements, or all rejections, are valid.
func (p *proposal) dependsOnConfirmations(tally policy.Tally, result policy.Result) bool {
	endorsed, rejected := tally, p.confirmRejections(tally)
	endorsed.Endorsers = p.votes.endorsedBy
	// Another reason alone does not justify a wait for confirmations that were requested before.
	ignoresReason := p.confirmAtMs != 0 && p.confirmationDeadlineMs == 0
	changesResult := func(confirmed policy.Tally) bool {
		other := p.domain.Rule.EvaluateTally(confirmed)
		return other.Outcome != result.Outcome || other.Reason != result.Reason && !ignoresReason
	}
	return endorsed.Endorsers != tally.Endorsers && changesResult(endorsed) || rejected.Rejecters != tally.Rejecters && changesResult(rejected)
}

// setConfirmationTimer replaces the proposal's timer. A confirmAtMs of 0 cancels it.
func (l *Ledger) setConfirmationTimer(p *proposal, confirmAtMs int64) {
	p.confirmAtMs = confirmAtMs
	l.confirmationTimers.setTimer(p, &p.confirmationTimer, confirmAtMs)
}

// needsConfirmation reports whether unconfirmed citations matter to a proposal whose tally says to wait.
func (l *Ledger) needsConfirmation(p *proposal, tally policy.Tally) bool {
	rule, endorsedBy, rejectedBy := p.domain.Rule, p.votes.endorsedBy, p.votes.rejectedBy
	if tally.Endorsers == endorsedBy && tally.Rejecters == rejectedBy {
		return false
	}
	confirmed := tally
	confirmed.Endorsers = endorsedBy
	if rule.EvaluateTally(confirmed).Outcome != pb.Outcome_OUTCOME_UNSPECIFIED {
		return true
	}
	confirmed.Rejecters, confirmed.Outstanding = rejectedBy, tally.Outstanding.Subtract(rejectedBy)
	if rule.EvaluateTally(confirmed).Outcome != pb.Outcome_OUTCOME_UNSPECIFIED {
		return true
	}
	// Rejections that rule out a commit count only if they are valid before the endorsements suffice.
	confirmed.Endorsers, confirmed.Outstanding = validatorset.NewRange(len(l.validators)).Subtract(rejectedBy), validatorset.Set{}
	return tally.Rejecters != rejectedBy && rule.EvaluateTally(confirmed).Outcome != pb.Outcome_OUTCOME_COMMITTED
}
