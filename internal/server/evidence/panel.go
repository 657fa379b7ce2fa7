package evidence

import (
	"math/rand/v2"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// spareCheckerCount checkers may be faulty or slow before an attempt has to wait for the other readers' checks.
const spareCheckerCount = 2

// checkerRotationMs is the range of expiries that have the same first checker. The attempts of a burst therefore
// have the same checkers, which verify their attestations in one batch.
const checkerRotationMs = 32

// IsChecker reports whether validator checks the attempt without being asked. An attempt needs f+1 checks and
// has f+3 checkers where the committee allows. They are members of panel, unless that is nil, and among those
// consecutive in the leader order, which alternates lineages.
func IsChecker(log *genesis.Log, panel *policy.Panel, attempt *pb.Attempt, validator int) bool {
	if panel != nil && !panel.Members.Contains(validator) {
		return false
	}
	rotation := uint64(attempt.GetSignedProposal().GetExpiresAtMs() / checkerRotationMs)
	first := int(rand.NewPCG(rotation, 0).Uint64() % uint64(len(log.Leaders)))
	remainingCount := log.ByzantineCount + 1 + spareCheckerCount
	for offset := 0; offset < len(log.Leaders) && remainingCount > 0; offset++ {
		candidate := log.Leaders[(first+offset)%len(log.Leaders)]
		if candidate == validator {
			return true
		}
		if panel == nil || panel.Members.Contains(candidate) {
			remainingCount--
		}
	}
	return false
}

// setAttempt gives a record its attempt, and with it the panel and this validator's duty to check.
func (s *Service) setAttempt(r *record, attempt *pb.Attempt, proposalID signing.Digest) {
	r.attempt, r.encoding, r.proposalID = attempt, attempt.GetEncoding(), proposalID
	if log := s.config.FindConfiguration(attempt.GetConfigurationSequence()); log != nil {
		r.panel = log.FindDomainByPolicy(attempt.GetPolicyDigest()).FindPanel(attempt.GetPanel())
	}
	r.needsCheck = r.needsCheck || IsChecker(s.config.Log, r.panel, attempt, s.config.Self)
}

// findBundleHolders returns the holders of a shard that were also sent the bundle.
func (r *record) findBundleHolders() validatorset.Set {
	if r.panel == nil {
		return r.fetch.holders
	}
	return r.fetch.holders.Intersect(r.panel.Members)
}
