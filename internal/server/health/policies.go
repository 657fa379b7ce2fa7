package health

import (
	"fmt"
	"slices"

	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// precedesVersion6 reports whether a ready validator runs an earlier release. Its quorum then does too.
func (c *Cluster) precedesVersion6() bool {
	return slices.ContainsFunc(c.Endpoints, func(endpoint Endpoint) bool {
		return endpoint.Status.GetReady() && endpoint.ProtocolVersion != 0 && endpoint.ProtocolVersion < 6
	})
}

// listPolicyProblems names each defective policy or profile under which validators of an earlier release still commit,
// and each policy that this release has revised. It omits a domain whose state already has its defect as the cause.
func (c *Cluster) listPolicyProblems() (problems []string) {
	for index, domain := range c.Governance.Log.ListDomains() {
		defect, revised := domain.FindDefect(), domains.ListRevisedPolicies([]*pb.Policy{domain.Policy.Source})
		switch isNamed := defect != nil && c.Report.Domains[index].Cause == defect.Error(); {
		case isNamed && domain.Policy.FindDefect() != nil:
		case !isNamed && defect != nil && c.precedesVersion6():
			problems = append(problems, fmt.Sprintf("domain %s still commits until the validators are upgraded, "+
				"although %v; next step: replace it with the command of the validators' release", domain.Name, defect))
		case len(revised) > 0:
			problems = append(problems, fmt.Sprintf("domain %s has the policy of an earlier release, which commits changes "+
				"that revision %d stops; next step: `declog governance apply --shipped-policies` with new --votes",
				domain.Name, revised[0].GetRevision()))
		}
	}
	return problems
}
