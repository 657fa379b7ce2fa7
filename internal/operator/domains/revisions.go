package domains

import (
	"slices"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// releasedDigests holds, by domain, the digest of the policy that commit f8f4870 shipped.
var releasedDigests = map[string]string{
	Access:   "f95649951fcc99651572958b02936acb26f1d3c711c540f93787e26670961343",
	Firewall: "fe960b3b5fb415b1e2bc3e43bd65afd036c26752cc3fe6a97f7d283bd86efe66",
	Deletion: "6396e67786f949ef6443e3f6945ee1ffd950648ee340d18567b16ba00027f455",
}

// ListRevisedPolicies returns the current revision of each of the given policies that an earlier release shipped.
// A policy that operators wrote or edited has none, because the shipped one would drop their rules.
func ListRevisedPolicies(installed []*pb.Policy) []*pb.Policy {
	isReleased := func(source *pb.Policy) bool {
		return signing.HashPolicy(source).String() == releasedDigests[source.GetDomain()]
	}
	return slices.DeleteFunc(ListPolicies(), func(shipped *pb.Policy) bool {
		return isReleased(shipped) || !slices.ContainsFunc(installed, func(source *pb.Policy) bool {
			return source.GetDomain() == shipped.GetDomain() && isReleased(source)
		})
	})
}
