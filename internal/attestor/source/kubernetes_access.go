package source

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/tidwall/gjson"
)

// readRoleRules reads the role that a binding names. A role that does not exist has no rules member, because anyone could define it later.
func (s *kubernetesSource) readRoleRules(ctx context.Context, query Query, binding objectName) (Answer, error) {
	reference := gjson.Get(query.Change.GetContent(), "object.roleRef")
	kind, name := reference.Get("kind").Str, objectName{clusterScope, typeClusterRole, reference.Get("name").Str}
	if kind == "Role" && binding.namespace != clusterScope {
		name.namespace, name.objectType = binding.namespace, typeRole
	} else if kind != "ClusterRole" {
		return Answer{}, fmt.Errorf("%w: object.roleRef.kind is %.200q, expected ClusterRole, or Role in a namespace", ErrInvalidChange, kind)
	}
	facts := record{"resource": query.Change.GetResource(), "kind": kind, "name": name.name, "path": s.formatPath(name), "exists": false}
	if role, err := s.getObject(ctx, name); err == nil {
		facts["exists"], facts["rules"] = true, cmp.Or[any](role.Get("rules").Value(), [0]any{})
	} else if !isNotFound(err) {
		return Answer{}, err
	}
	return buildAnswer(facts, s.listDependencies(name)...)
}

// readPodIsolation reports the directions in which the pods of a network policy have no other that isolates them.
// Another policy counts only if it selects all pods of the namespace or has the same selector.
func (s *kubernetesSource) readPodIsolation(ctx context.Context, query Query, changed objectName) (Answer, error) {
	policies, err := s.listObjects(ctx, changed.namespace, typeNetworkPolicy)
	if err != nil {
		return Answer{}, err
	}
	index := slices.IndexFunc(policies, func(policy gjson.Result) bool { return policy.Get("metadata.name").Str == changed.name })
	if index < 0 {
		return Answer{}, fmt.Errorf("%w: %q does not exist", ErrInvalidChange, s.formatPath(changed))
	}
	selector, soleTypes := policies[index].Get("spec.podSelector"), listPolicyTypes(policies[index])
	for otherIndex, other := range policies {
		otherSelector := other.Get("spec.podSelector")
		if otherIndex != index && !other.Get("metadata.deletionTimestamp").Exists() && (len(otherSelector.Map()) == 0 || otherSelector.Raw == selector.Raw) {
			soleTypes = slices.DeleteFunc(soleTypes, func(policyType string) bool { return slices.Contains(listPolicyTypes(other), policyType) })
		}
	}
	if len(soleTypes) > 0 {
		if isVacated, err := s.isNamespaceVacated(ctx, changed.namespace); err != nil {
			return Answer{}, err
		} else if isVacated {
			soleTypes = nil
		}
	}
	return buildAnswer(record{
		"resource": query.Change.GetResource(), "uid": policies[index].Get("metadata.uid").Str, "pod_selector": selector.Value(), "sole_policy_types": soleTypes,
		"path": s.formatPath(objectName{namespace: changed.namespace, objectType: typeNetworkPolicy}),
	}, s.listDependencies(objectName{changed.namespace, typeNetworkPolicy, "*"})...)
}

// isNamespaceVacated reports whether the namespace has no pod and is terminating, so that the API server accepts no new one.
func (s *kubernetesSource) isNamespaceVacated(ctx context.Context, name string) (bool, error) {
	namespace, err := s.getObject(ctx, objectName{clusterScope, typeNamespace, name})
	if err != nil || namespace.Get("status.phase").Str != "Terminating" {
		return false, err
	}
	pods, err := s.listObjects(ctx, name, typePod)
	return len(pods) == 0, err
}

func listPolicyTypes(policy gjson.Result) (policyTypes []string) {
	for _, policyType := range policy.Get("spec.policyTypes").Array() {
		policyTypes = append(policyTypes, policyType.Str)
	}
	return policyTypes
}
