package evidence

import (
	"encoding/binary"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// spareCheckerCount checkers may be faulty or slow before an attempt has to wait for the other readers' checks.
const spareCheckerCount = 2

// IsChecker reports whether validator checks the attempt without being asked. An attempt needs f+1 checks and
// has f+3 checkers where the committee allows. They are members of panel, unless that is nil, and among those
// consecutive in the leader order, which alternates lineages.
func IsChecker(log *genesis.Log, panel *policy.Panel, attemptID signing.Digest, validator int) bool {
	candidates := log.Leaders
	if panel != nil {
		if !panel.Members.Contains(validator) {
			return false
		}
		candidates = make([]int, 0, validatorset.MaxValidators)
		for _, leader := range log.Leaders {
			if panel.Members.Contains(leader) {
				candidates = append(candidates, leader)
			}
		}
	}
	first := int(binary.BigEndian.Uint32(attemptID[:]) % uint32(len(candidates)))
	for offset := range log.ByzantineCount + 1 + spareCheckerCount {
		if candidates[(first+offset)%len(candidates)] == validator {
			return true
		}
	}
	return false
}

// setAttempt gives a record its attempt, and with it the panel and this validator's duty to check.
func (s *Service) setAttempt(r *record, attempt *pb.Attempt) {
	r.attempt, r.encoding = attempt, attempt.GetEncoding()
	if log := s.config.FindConfiguration(attempt.GetConfigurationSequence()); log != nil {
		if domain := log.FindDomainByPolicy(attempt.GetPolicyDigest()); domain != nil && domain.Rule != nil {
			r.panel = domain.Rule.SelectPanel(signing.HashProposal(attempt.GetSignedProposal().GetProposal()))
		}
	}
	r.needsCheck = r.needsCheck || IsChecker(s.config.Log, r.panel, r.id, s.config.Self)
}

// findBundleHolders returns the holders of a shard that were also sent the bundle.
func (r *record) findBundleHolders() validatorset.Set {
	if r.panel == nil {
		return r.fetch.holders
	}
	return r.fetch.holders.Intersect(r.panel.Members)
}
