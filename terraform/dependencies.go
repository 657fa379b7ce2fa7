package terraform

import (
	"errors"
	"fmt"
	"strings"

	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// shippedDependencies has the depends_on of each shipped domain. Each names an existing object, which no exempt write changes.
var shippedDependencies = map[string]string{domains.Access: "{role}", domains.Deletion: "{location}/..", domains.Firewall: "{resource}#public"}

// ErrExemptDependency means that a policy requires evidence that an exempt change can outdate.
var ErrExemptDependency = errors.New("an exempt change cannot outdate evidence")

// checkDependencies returns ErrExemptDependency if a dependency that one of policies requires, other than a shipped one, can name an exempt resource.
func (w *Workspace) checkDependencies(policies []*pb.Policy) error {
	for _, policy := range policies {
		for _, obligation := range policy.GetObligations() {
			for _, template := range obligation.GetDependsOn() {
				if shippedDependencies[policy.GetDomain()] == template {
					continue
				}
				for _, references := range w.references {
					if references.isExempt && !references.resource.isStateOnly() && references.mayMatchDependency(template) {
						return references.resource.wrapError(fmt.Errorf("%w, but obligation %s of domain %s depends on %q, which can name the resource; "+
							"remove its exemption, or begin the dependency with a constant that excludes it", ErrExemptDependency, obligation.GetName(), policy.GetDomain(), template))
					}
				}
			}
		}
	}
	return nil
}

// mayMatchDependency compares the resource with the constant prefix of template, as it would be compared with a restriction.
func (r *resourceReferences) mayMatchDependency(template string) bool {
	pattern, _, _ := strings.Cut(template, "#")
	if strings.HasSuffix(pattern, "/..") { // It also depends on each enclosing resource.
		pattern = pattern[:strings.IndexByte(pattern, '/')] + "{"
	}
	if prefix, _, hasMember := strings.Cut(pattern, "{"); hasMember {
		pattern = prefix + "*"
	}
	return r.findRestrictedReference(&pb.RestrictionRecord{Restriction: &pb.Restriction{Resource: pattern}}) != ""
}

func listPolicies(state governance.State) []*pb.Policy {
	if state.Log == nil {
		return nil
	}
	return state.Log.Configuration.GetPolicies()
}
