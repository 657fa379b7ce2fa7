package ingress

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// HasUndecidedBundle reports whether the evidence matches the proposal, and no entry is known to have its key.
// It blocks, and is safe for concurrent use.
func (in *Ingress) HasUndecidedBundle(request *pb.SubmitRequest) bool {
	proposal := request.GetSignedProposal().GetProposal()
	if index, err := in.config.Keys.findDecision(proposal); index != nil || errors.Is(err, ErrKeyConflict) {
		return false
	}
	_, err := bundle.Open(request.GetEvidence(), proposal.GetManifestDigest(), in.config.Log.Parameters.GetMaxBundleBytes())
	return err == nil
}

// MayBeOrdered reports whether Prepare has neither found the proposal's decision nor refused it.
func (s *Submission) MayBeOrdered() bool { return s.decidedIndex == nil && s.refusal == nil }

// RefuseUnlessDecided keeps a submission from being ordered. Submit then answers with its decision, or with refusal.
func (s *Submission) RefuseUnlessDecided(refusal error) { s.refusal, s.encoded = refusal, nil }

// confirmRefusal follows the search of the archive, and answers with the refusal only if the proposal is neither pending nor decided.
// An earlier attempt may have passed what this one fails. The lookup follows the check of the ledger, so a decision in between is seen.
func (in *Ingress) confirmRefusal(submission *Submission, waiter Waiter) (cancel func()) {
	submission.Permit.Release()
	submission.Permit = nil
	if in.config.Finalized.IsPending(submission.ProposalID) || in.HasProposal(submission.ProposalID) {
		waiter.OnDone(0, fmt.Errorf("%w: an earlier submission of the proposal is pending, so wait for its decision; this one is not admissible: %s",
			ErrUnavailable, submission.refusal.Error()))
		return func() {}
	}
	var index *uint64
	var err error
	cancelCurrent := func() { submission.isCanceled = true }
	in.config.Scheduler.RunJob(runloop.PoolDisk, func() { index, err = in.config.Keys.findProposal(submission.ProposalID) }, func() {
		switch {
		case submission.isCanceled:
		case index == nil:
			waiter.OnDone(0, cmp.Or(err, submission.refusal))
		default:
			submission.decidedIndex = index
			cancelCurrent = in.submit(submission, waiter)
		}
	})
	return func() { cancelCurrent() }
}
