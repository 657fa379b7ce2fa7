package evidence

import (
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// setAttempt gives a record its attempt, and with it the panel.
func (s *Service) setAttempt(r *record, attempt *pb.Attempt, proposalID signing.Digest) {
	r.attempt, r.encoding, r.proposalID = attempt, attempt.GetEncoding(), proposalID
	if log := s.config.FindConfiguration(attempt.GetConfigurationSequence()); log != nil {
		r.panel = log.FindDomainByPolicy(attempt.GetPolicyDigest()).FindPanel(attempt.GetPanel())
	}
}

// findBundleHolders returns the holders of a shard that were also sent the bundle.
func (r *record) findBundleHolders() validatorset.Set {
	if r.panel == nil {
		return r.fetch.holders
	}
	return r.fetch.holders.Intersect(r.panel.Members).Subtract(ledger.DecodeSkippedMembers(r.attempt))
}
