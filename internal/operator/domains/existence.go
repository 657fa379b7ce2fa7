package domains

import (
	"slices"
	"sync"

	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

var listShippedObligations = sync.OnceValue(func() (obligations []*pb.Obligation) {
	for _, policy := range ListShippedPolicies() {
		obligations = append(obligations, policy.GetObligations()...)
	}
	return obligations
})

// StateExistence adds justification.ExistenceDependency to an unsigned attestation that has all its other dependencies.
// Unless isStated is set, it does so only if a shipped policy requires each of them for the records in content, because
// those records describe the objects that they depend on.
func StateExistence(attestation *pb.Attestation, kind string, content []byte, isStated bool) {
	names := slices.DeleteFunc(slices.Clone(attestation.GetDependsOn()), func(name string) bool {
		return name == justification.StandingDependency
	})
	if len(names) == 0 || slices.Contains(names, justification.ExistenceDependency) {
		return
	}
	if !isStated {
		required := listShippedDependencies(attestation.GetResource(), kind, content)
		if slices.ContainsFunc(names, func(name string) bool { return !slices.Contains(required, name) }) {
			return
		}
	}
	attestation.DependsOn = append(attestation.DependsOn, justification.ExistenceDependency)
}

// listShippedDependencies ignores the names of the attestors, which a log can replace.
func listShippedDependencies(resource, kind string, content []byte) []string {
	required, policy := &pb.Attestation{Resource: resource}, &pb.Policy{}
	for _, obligation := range listShippedObligations() {
		policy.Obligations = append(policy.Obligations, &pb.Obligation{
			ItemKind: obligation.GetItemKind(), DependsOn: obligation.GetDependsOn(),
			Attestors: []string{required.GetAttestor()},
		})
	}
	justification.AddRequiredDependencies(required, []*pb.Policy{policy}, kind, content)
	return required.GetDependsOn()
}
