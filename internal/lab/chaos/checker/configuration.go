package checker

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/lab/chaos/history"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// configuration is the checker's own reading of genesis, or of what a governance entry installed.
type configuration struct {
	origin
	source         *pb.Configuration
	validators     []*pb.Validator
	byzantineCount int
	quorumSize     int
	everyone       members
	quarantined    members
	// lineages leaves out the quarantined validators.
	lineages map[string]members
	clients  map[string]*pb.Client
	// rules holds the profiles that fit the validators and a policy, by digest.
	rules map[string]*rule
}

// origin says where a configuration begins.
type origin struct {
	logID history.Digest
	epoch uint64
	// reference is how entries name the configuration. It is nil for genesis.
	reference *pb.ConfigurationReference
	// firstIndex is the index after the entry that installed it.
	firstIndex    uint64
	height        uint64
	installedAtMs int64
}

func decodeGenesis(encoded []byte) (*configuration, error) {
	genesis := &pb.Genesis{}
	if err := proto.Unmarshal(encoded, genesis); err != nil {
		return nil, err
	}
	return newConfiguration(origin{logID: hashParts("genesis", encoded), epoch: 1}, genesis.GetConfiguration())
}

// newConfiguration also returns a configuration with an error. It then lacks the rule concerned.
func newConfiguration(start origin, source *pb.Configuration) (c *configuration, err error) {
	size := len(source.GetValidators())
	c = &configuration{
		origin: start, source: source, validators: source.GetValidators(),
		byzantineCount: int(source.GetByzantineCount()), quorumSize: (size+(size-1)/3)/2 + 1,
		everyone: newMembers(), quarantined: newMembers(),
		lineages: map[string]members{}, clients: map[string]*pb.Client{}, rules: map[string]*rule{},
	}
	var attributes [][]byte
	for index, validator := range c.validators {
		member := newMembers(index)
		c.everyone = c.everyone.union(member)
		attributes = append(attributes, EncodeMessage(&pb.Validator{
			Name: validator.GetName(), Lineage: validator.GetLineage(), Weight: validator.GetWeight(),
			Sources: validator.GetSources(), JudgeVersion: validator.GetJudgeVersion(),
		}))
		if validator.GetWeight() == 0 {
			return c, fmt.Errorf("validator %d has weight 0", index)
		}
		if validator.GetQuarantined() {
			c.quarantined = c.quarantined.union(member)
			continue
		}
		if others, isKnown := c.lineages[validator.GetLineage()]; isKnown {
			member = member.union(others)
		}
		c.lineages[validator.GetLineage()] = member
	}
	for _, client := range source.GetClients() {
		c.clients[client.GetName()] = client
	}
	committeeDigest := hashParts("committee", attributes...)
	for _, profile := range source.GetProfiles() {
		position := slices.IndexFunc(source.GetPolicies(), func(policy *pb.Policy) bool {
			return isEqualDigest(hashParts("policy", EncodeMessage(policy)), profile.GetPolicyDigest())
		})
		if position < 0 || !isEqualDigest(committeeDigest, profile.GetCommitteeDigest()) || !c.quarantined.equals(decodeMembers(profile.GetQuarantined())) {
			continue
		}
		domainRule, err := newRule(c, profile, source.GetPolicies()[position])
		if err != nil {
			return c, fmt.Errorf("profile of domain %s: %w", profile.GetDomain(), err)
		}
		digest := hashParts("profile", EncodeMessage(profile))
		c.rules[string(digest[:])] = domainRule
	}
	return c, nil
}

func (c *configuration) countMembers(set members) (count int) {
	for index := range c.validators {
		if set.contains(index) {
			count++
		}
	}
	return count
}

func (c *configuration) verifySignature(publicKey, signature []byte, kind string, epoch uint64, parts ...[]byte) bool {
	message := hashParts("signature/"+kind, append([][]byte{c.logID[:], binary.BigEndian.AppendUint64(nil, epoch)}, parts...)...)
	return len(publicKey) == ed25519.PublicKeySize && ed25519.Verify(publicKey, message[:], signature)
}

// verifyQuorum checks that an ordering quorum signed the certificate's header.
func (c *configuration) verifyQuorum(certificate *pb.QuorumCertificate) error {
	signers, signatures := decodeMembers(certificate.GetSigners()), certificate.GetSignatures()
	if count := c.countMembers(signers); count < c.quorumSize || len(signatures) != count*ed25519.SignatureSize {
		return fmt.Errorf("it has %d signers and %d signature bytes, expected at least %d signers", count, len(signatures), c.quorumSize)
	}
	blockID, ballotDigests := HashBlock(certificate), certificate.GetBallotDigests()
	for index, validator := range c.validators {
		if !signers.contains(index) {
			continue
		}
		parts := [][]byte{blockID[:]}
		var ballotDigest [sha256.Size]byte
		if ballotDigests = ballotDigests[copy(ballotDigest[:], ballotDigests):]; ballotDigest != [sha256.Size]byte{} {
			parts = append(parts, ballotDigest[:])
		}
		if !c.verifySignature(validator.GetPublicKey(), signatures[:ed25519.SignatureSize], "block-vote", c.epoch, parts...) {
			return fmt.Errorf("the signature of validator %d is invalid", index)
		}
		signatures = signatures[ed25519.SignatureSize:]
	}
	return nil
}

// countSigningOperators returns the number of distinct operators with a valid signature on the action.
func (c *configuration) countSigningOperators(record *pb.Governance) (count int) {
	actionID := HashAction(record.GetAction())
	for _, operator := range c.source.GetOperators().GetMembers() {
		if slices.ContainsFunc(record.GetSignatures(), func(signature *pb.OperatorSignature) bool {
			return signature.GetOperator() == operator.GetName() && c.verifySignature(operator.GetPublicKey(), signature.GetSignature(),
				"action", 0, actionID[:], record.GetAction().GetChange().GetConfigurationDigest())
		}) {
			count++
		}
	}
	return count
}

// findProposerKey returns nil unless the proposal's client may propose its change.
func (c *configuration) findProposerKey(proposal *pb.Proposal) []byte {
	client, resource := c.clients[proposal.GetClient()], proposal.GetChange().GetResource()
	isInScope := len(client.GetResources()) == 0 || slices.ContainsFunc(client.GetResources(), func(pattern string) bool { return selectsResource(pattern, resource) })
	if !isInScope || !slices.Contains(client.GetRoles(), pb.Role_ROLE_PROPOSER) {
		return nil
	}
	return client.GetPublicKey()
}

// hasRevoked reports whether c takes away the proposer's key or permission, or the key of an attestor, that pinned has.
func (c *configuration) hasRevoked(pinned *configuration, proposal *pb.Proposal) bool {
	return !bytes.Equal(c.findProposerKey(proposal), pinned.findProposerKey(proposal)) ||
		slices.ContainsFunc(pinned.source.GetAttestors(), func(earlier *pb.Attestor) bool {
			return !slices.ContainsFunc(c.source.GetAttestors(), func(attestor *pb.Attestor) bool { return proto.Equal(attestor, earlier) })
		})
}
