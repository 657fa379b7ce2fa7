package domains

import (
	"fmt"
	"sync"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// IsChangeRule reports whether an obligation of a shipped policy depends only on the change. Any approval item supports it.
func IsChangeRule(obligation *pb.Obligation) bool {
	return obligation.GetItemKind() == KindApproval && len(obligation.GetAttestors()) == 0
}

var loadPolicies = sync.OnceValue(func() (policies []*justification.Policy) {
	for _, source := range ListPolicies() {
		policy, err := justification.OpenPolicy(source)
		if err != nil {
			panic(fmt.Sprintf("embedded policy: %v", err))
		}
		policies = append(policies, policy)
	}
	return policies
})

// CheckChangeRules returns an error if change is invalid, or if a shipped policy forbids it whatever the evidence.
func CheckChangeRules(change *pb.Change) error {
	parsed, err := justification.ParseChange(change)
	if err != nil {
		return err
	}
	evidence, err := bundle.New([]bundle.Item{{Name: KindApproval, Kind: KindApproval, Content: []byte("{}")}})
	if err != nil {
		return err
	}
	policies := loadPolicies()
	policyIndex := justification.SelectPolicy(parsed, len(policies), func(index int) *justification.Policy { return policies[index] })
	if policyIndex < 0 {
		return nil
	}
	c := &justification.Case{Change: parsed, Bundle: evidence, Policy: policies[policyIndex]}
	for index, obligation := range c.Policy.Source.GetObligations() {
		if !IsChangeRule(obligation) {
			continue
		}
		if err := justification.CheckCitation(c, pb.Verdict_VERDICT_ENDORSE, &pb.Citation{Obligation: uint32(index + 1), Item: 1}); err != nil {
			return err
		}
	}
	return nil
}
