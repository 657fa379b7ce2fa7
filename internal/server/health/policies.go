package health

import (
	"fmt"

	"github.com/pilgrim-cloud/declog/internal/operator/domains"
)

// listPolicyProblems names each policy in force that this release has revised, because the earlier revision can commit a forbidden change.
func (c *Cluster) listPolicyProblems() (problems []string) {
	for _, revised := range domains.ListRevisedPolicies(c.Governance.Log.Configuration.GetPolicies()) {
		problems = append(problems, fmt.Sprintf("domain %s has the policy of an earlier release, which commits changes that revision %d stops; "+
			"next step: `declog governance apply --shipped-policies` with new --votes", revised.GetDomain(), revised.GetRevision()))
	}
	return problems
}
