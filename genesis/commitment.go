package genesis

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"github.com/transparency-dev/merkle/compact"
	"github.com/transparency-dev/merkle/proof"
	"github.com/transparency-dev/merkle/rfc6962"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// commitment is a configuration's header with the trees behind it.
type commitment struct {
	header  *pb.ConfigurationHeader
	clients *recordTree[*pb.Client]
	routes  *recordTree[*pb.Route]
	teams   *recordTree[*pb.ReviewerTeam]
}

func hashHeader(header *pb.ConfigurationHeader) signing.Digest {
	return signing.Hash("configuration-header", signing.Marshal(header))
}

// hashConfiguration keeps the operators outside the header, so that an earlier rotation is proved without its header.
func hashConfiguration(headerDigest []byte, operators *pb.OperatorSet) signing.Digest {
	return signing.Hash("configuration", headerDigest, signing.Marshal(operators))
}

func hashAttestors(attestors []*pb.Attestor) signing.Digest {
	return signing.Hash("attestors", signing.Marshal(&pb.Configuration{Attestors: attestors}))
}

func (l *Log) buildCommitment() *commitment {
	return commitToConfiguration(l.Sequence, l.Membership, l.Configuration)
}

// commitToConfiguration accepts a configuration that is invalid, but not one with more validators than the membership.
func commitToConfiguration(sequence uint64, membership *pb.Membership, configuration *pb.Configuration) *commitment {
	c := &commitment{
		clients: newRecordTree(configuration.GetClients(), (*pb.Client).GetName),
		routes:  newRecordTree(listRoutes(configuration), (*pb.Route).GetAction),
		teams:   newRecordTree(configuration.GetReviewerTeams(), (*pb.ReviewerTeam).GetName),
	}
	attestorsDigest := hashAttestors(configuration.GetAttestors())
	domainsDigest := signing.Hash("domains", signing.Marshal(&pb.Configuration{
		Policies: configuration.GetPolicies(), Profiles: configuration.GetProfiles(), ObservedDomains: configuration.GetObservedDomains(),
	}))
	c.header = &pb.ConfigurationHeader{
		Sequence: sequence, Quarantined: policy.FindQuarantined(configuration.GetValidators()).Encode(),
		AttestorsDigest: attestorsDigest[:], DomainsDigest: domainsDigest[:],
		ClientCount: uint64(len(c.clients.records)), ClientRoot: c.clients.root,
		RouteCount: uint64(len(c.routes.records)), RouteRoot: c.routes.root,
		TeamCount: uint64(len(c.teams.records)), TeamRoot: c.teams.root,
		MembershipDigest: IdentifyMembership(membership), ExemptionsDigest: IdentifyExemptions(configuration.GetExemptions()),
		ClientGroupsDigest: identifyClientGroups(configuration.GetClientGroups()),

		EmergencyActionsDigest: identifyEmergencyActions(configuration.GetEmergencyActions()),
	}
	if holds := configuration.GetLegalHolds(); len(holds) > 0 {
		digest := signing.Hash("legal-holds", signing.Marshal(&pb.Configuration{LegalHolds: holds}))
		c.header.LegalHoldsDigest = digest[:]
	}
	for index, validator := range configuration.GetValidators() {
		if validator.GetJudgeVersion() != membership.GetValidators()[index].GetJudgeVersion() && findJudgeVersion(c.header, validator.GetLineage()) == nil {
			c.header.JudgeVersions = append(c.header.JudgeVersions, &pb.JudgeVersion{Lineage: validator.GetLineage(), Version: validator.GetJudgeVersion()})
		}
	}
	return c
}

func findJudgeVersion(header *pb.ConfigurationHeader, lineage string) *pb.JudgeVersion {
	for _, version := range header.GetJudgeVersions() {
		if version.GetLineage() == lineage {
			return version
		}
	}
	return nil
}

// expandHeader returns the header's configuration without clients, attestors and domains.
func (l *Log) expandHeader(header *pb.ConfigurationHeader, membership *pb.Membership, operators *pb.OperatorSet) (*pb.Configuration, error) {
	if !bytes.Equal(header.GetMembershipDigest(), IdentifyMembership(membership)) {
		return nil, fmt.Errorf("membership_digest is not that of epoch %d", membership.GetEpoch())
	}
	quarantined, err := validatorset.Decode(header.GetQuarantined(), len(membership.GetValidators()))
	if err != nil {
		return nil, fmt.Errorf("quarantined: %w", err)
	}
	configuration := l.buildEpochConfiguration(membership)
	configuration.Operators = operators
	for index, original := range membership.GetValidators() {
		validator := proto.CloneOf(original)
		validator.Quarantined = quarantined.Contains(index)
		if version := findJudgeVersion(header, validator.GetLineage()); version != nil {
			validator.JudgeVersion = version.GetVersion()
		}
		configuration.Validators = append(configuration.Validators, validator)
	}
	return configuration, nil
}

// listRoutes returns the routes in ascending order of action. After genesis, a domain has at most one profile.
func listRoutes(configuration *pb.Configuration) []*pb.Route {
	profileDigests := map[string][]byte{}
	for _, profile := range configuration.GetProfiles() {
		digest := signing.HashProfile(profile)
		profileDigests[profile.GetDomain()] = digest[:]
	}
	targets := map[string][]*pb.RouteTarget{}
	for _, source := range configuration.GetPolicies() {
		digest := signing.HashPolicy(source)
		for _, action := range slices.Compact(slices.Sorted(slices.Values(source.GetActions()))) {
			targets[action] = append(targets[action], &pb.RouteTarget{
				PolicyDigest: digest[:], ProfileDigest: profileDigests[source.GetDomain()], Observed: slices.Contains(configuration.GetObservedDomains(), source.GetDomain()),
			})
		}
	}
	var routes []*pb.Route
	for _, action := range slices.Sorted(maps.Keys(targets)) {
		routes = append(routes, &pb.Route{Action: action, Targets: targets[action]})
	}
	return routes
}

// recordTree is an RFC 6962 tree of named messages.
type recordTree[T proto.Message] struct {
	records []T
	indexes map[string]uint64
	nodes   map[compact.NodeID][]byte
	root    []byte
}

func newRecordTree[T proto.Message](records []T, getName func(T) string) *recordTree[T] {
	tree := &recordTree[T]{records: records, indexes: map[string]uint64{}, nodes: map[compact.NodeID][]byte{}}
	leaves := (&compact.RangeFactory{Hash: rfc6962.DefaultHasher.HashChildren}).NewEmptyRange(0)
	// Append and GetRootHash fail only for a corrupt range, or one that does not begin at 0.
	for index, record := range records {
		tree.indexes[getName(record)] = uint64(index)
		_ = leaves.Append(hashRecord(record), func(id compact.NodeID, hash []byte) { tree.nodes[id] = hash })
	}
	tree.root, _ = leaves.GetRootHash(nil)
	return tree
}

func hashRecord(record proto.Message) []byte {
	return rfc6962.DefaultHasher.HashLeaf(signing.Marshal(record))
}

// proveRecord returns zero values if no record has the name.
func (t *recordTree[T]) proveRecord(name string) (record T, leafProof *pb.LeafProof) {
	index, isFound := t.indexes[name]
	if !isFound {
		return record, nil
	}
	// Inclusion and Rehash fail only for an index outside the tree, or a wrong number of hashes.
	nodes, _ := proof.Inclusion(index, uint64(len(t.records)))
	hashes := make([][]byte, len(nodes.IDs))
	for position, id := range nodes.IDs {
		hashes[position] = t.nodes[id]
	}
	hashes, _ = nodes.Rehash(hashes, rfc6962.DefaultHasher.HashChildren)
	return t.records[index], &pb.LeafProof{Index: index, Hashes: hashes}
}

func verifyRecord(record proto.Message, leafProof *pb.LeafProof, count uint64, root []byte) error {
	for _, hash := range leafProof.GetHashes() { // The Merkle library accepts hashes of any length.
		if _, err := signing.DecodeDigest(hash); err != nil {
			return err
		}
	}
	actual, err := proof.RootFromInclusionProof(rfc6962.DefaultHasher, leafProof.GetIndex(), count, hashRecord(record), leafProof.GetHashes())
	if err == nil && (leafProof == nil || !bytes.Equal(actual, root)) {
		err = fmt.Errorf("it is not leaf %d of the configuration", leafProof.GetIndex())
	}
	return err
}
