package ingress

import (
	"errors"

	"github.com/pilgrim-cloud/declog/bundle"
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

// RefuseUnlessDecided keeps a submission from being ordered. It returns nil if the archive may have the decision:
// Submit then answers with that, or with refusal.
func (s *Submission) RefuseUnlessDecided(refusal error) error {
	switch {
	case s.isKeyUnchecked:
		return errRestoringEntries
	case s.isComplete():
		return refusal
	}
	s.refusal, s.encoded = refusal, nil
	return nil
}
