package checker

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"math/big"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/chaos/history"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// members is a set of validator indexes, one bit each. Its operations return new sets.
type members struct{ bits *big.Int }

func decodeMembers(bitmap []byte) members {
	bigEndian := slices.Clone(bitmap)
	slices.Reverse(bigEndian)
	return members{new(big.Int).SetBytes(bigEndian)}
}

func newMembers(indexes ...int) members {
	set := members{new(big.Int)}
	for _, index := range indexes {
		set.bits.SetBit(set.bits, index, 1)
	}
	return set
}

func (m members) contains(index int) bool { return m.bits.Bit(index) == 1 }

func (m members) union(other members) members { return members{new(big.Int).Or(m.bits, other.bits)} }

func (m members) intersect(other members) members {
	return members{new(big.Int).And(m.bits, other.bits)}
}

func (m members) subtract(other members) members {
	return members{new(big.Int).AndNot(m.bits, other.bits)}
}

// committee is the checker's own reading of genesis.
type committee struct {
	logID          history.Digest
	validators     []*pb.Validator
	byzantineCount int
	quorumSize     int
	everyone       members
	lineages       map[string]members
	totalWeight    uint64
	// rules is keyed by profile digest.
	rules map[string]*rule
}

// rule is one domain's commit rule.
type rule struct {
	*committee
	profile *pb.Profile
	policy  *pb.Policy
}

func newCommittee(encodedGenesis []byte) (*committee, error) {
	genesis := &pb.Genesis{}
	if err := proto.Unmarshal(encodedGenesis, genesis); err != nil {
		return nil, err
	}
	configuration := genesis.GetConfiguration()
	size := len(configuration.GetValidators())
	c := &committee{
		logID: hashParts("genesis", encodedGenesis), validators: configuration.GetValidators(),
		byzantineCount: int(configuration.GetByzantineCount()), quorumSize: (size+(size-1)/3)/2 + 1,
		everyone: newMembers(), lineages: map[string]members{}, rules: map[string]*rule{},
	}
	for index, validator := range c.validators {
		if len(validator.GetPublicKey()) != ed25519.PublicKeySize {
			return nil, fmt.Errorf("validator %d has no Ed25519 key", index)
		}
		lineage := newMembers(index)
		if others, isKnown := c.lineages[validator.GetLineage()]; isKnown {
			lineage = lineage.union(others)
		}
		c.lineages[validator.GetLineage()], c.everyone = lineage, c.everyone.union(lineage)
	}
	c.totalWeight = c.sumWeight(c.everyone)
	for _, profile := range configuration.GetProfiles() {
		if err := c.addRule(profile, configuration.GetPolicies()); err != nil {
			return nil, fmt.Errorf("profile of domain %s: %w", profile.GetDomain(), err)
		}
	}
	return c, nil
}

func (c *committee) addRule(profile *pb.Profile, policies []*pb.Policy) error {
	position := slices.IndexFunc(policies, func(policy *pb.Policy) bool {
		return isEqualDigest(hashParts("policy", EncodeMessage(policy)), profile.GetPolicyDigest())
	})
	if position < 0 {
		return errors.New("its policy is not in genesis")
	}
	for _, budgets := range profile.GetLineages() {
		lineage, isKnown := c.lineages[budgets.GetLineage()]
		if !isKnown {
			return fmt.Errorf("lineage %s has no validator", budgets.GetLineage())
		}
		if c.sumWeight(lineage)*1e9 > profile.GetMaxLineageSharePpb()*c.totalWeight {
			return fmt.Errorf("lineage %s exceeds the share budget, and the checker does not scale weights", budgets.GetLineage())
		}
	}
	if threshold := profile.GetThreshold(); 3*threshold <= 2*c.totalWeight || threshold > c.totalWeight {
		return fmt.Errorf("threshold is %d, expected more than two thirds of %d", threshold, c.totalWeight)
	}
	if err := c.checkPanels(profile.GetPanels()); err != nil {
		return err
	}
	digest := hashParts("profile", EncodeMessage(profile))
	c.rules[string(digest[:])] = &rule{committee: c, profile: profile, policy: policies[position]}
	return nil
}

func (c *committee) sumWeight(set members) (weight uint64) {
	for index, validator := range c.validators {
		if set.contains(index) {
			weight += uint64(validator.GetWeight())
		}
	}
	return weight
}

func (c *committee) countMembers(set members) (count int) {
	for index := range c.validators {
		if set.contains(index) {
			count++
		}
	}
	return count
}

// verifyCheckpoint checks that an ordering quorum signed the certificate's header.
func (c *committee) verifyCheckpoint(certificate *pb.QuorumCertificate) error {
	signers, signatures := decodeMembers(certificate.GetSigners()), certificate.GetSignatures()
	if count := c.countMembers(signers); count < c.quorumSize || len(signatures) != count*ed25519.SignatureSize {
		return fmt.Errorf("it has %d signers and %d signature bytes, expected at least %d signers", count, len(signatures), c.quorumSize)
	}
	blockID := HashBlock(certificate)
	message := hashParts("signature/block-vote", c.logID[:], binary.BigEndian.AppendUint64(nil, certificate.GetHeader().GetEpoch()), blockID[:])
	for index, validator := range c.validators {
		if !signers.contains(index) {
			continue
		}
		if !ed25519.Verify(validator.GetPublicKey(), message[:], signatures[:ed25519.SignatureSize]) {
			return fmt.Errorf("the signature of validator %d is invalid", index)
		}
		signatures = signatures[ed25519.SignatureSize:]
	}
	return nil
}

// findValidVoters returns the voters each of whose required citations more than f validators checked.
func (r *rule) findValidVoters(votes *pb.VoteTable) (endorsers, rejecters members) {
	covered := slices.Repeat([]members{newMembers()}, len(r.policy.GetObligations()))
	rejecters = newMembers()
	for _, row := range votes.GetCitations() {
		citers, obligation := decodeMembers(row.GetCitedBy()), int(row.GetCitation().GetObligation())
		switch {
		case r.countMembers(citers.union(decodeMembers(row.GetConfirmedBy()))) <= r.byzantineCount:
		case row.GetVerdict() == pb.Verdict_VERDICT_REJECT:
			rejecters = rejecters.union(citers)
		case row.GetVerdict() == pb.Verdict_VERDICT_ENDORSE && obligation >= 1 && obligation <= len(covered):
			covered[obligation-1] = covered[obligation-1].union(citers)
		}
	}
	rejectedBy := decodeMembers(votes.GetRejectedBy())
	endorsers = decodeMembers(votes.GetEndorsedBy()).subtract(rejectedBy)
	for _, citers := range covered {
		endorsers = endorsers.intersect(citers)
	}
	return endorsers, rejecters.intersect(rejectedBy)
}

func (r *rule) checkThreshold(endorsers members) error {
	if weight := r.sumWeight(endorsers); weight < r.profile.GetThreshold() {
		return fmt.Errorf("valid endorsements have weight %d, and the threshold is %d", weight, r.profile.GetThreshold())
	}
	return nil
}

func (r *rule) checkLineageBudgets(endorsers, rejecters members) error {
	for _, budgets := range r.profile.GetLineages() {
		lineage := r.lineages[budgets.GetLineage()]
		rejecting, abstaining := r.sumWeight(lineage.intersect(rejecters)), r.sumWeight(lineage.subtract(endorsers).subtract(rejecters))
		if rejecting > budgets.GetRejectionBudget() || abstaining > budgets.GetAbstentionBudget() {
			return fmt.Errorf("lineage %s rejects with weight %d and abstains with %d, and its budgets are %d and %d",
				budgets.GetLineage(), rejecting, abstaining, budgets.GetRejectionBudget(), budgets.GetAbstentionBudget())
		}
	}
	return nil
}
