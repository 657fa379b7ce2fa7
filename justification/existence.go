package justification

import (
	"slices"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// ExistenceDependency, in depends_on, states that the item's other dependencies exist, and that the item rests on the
// absence of nothing in them. Without it, every approved Terraform creation or update outdates an item
// that has a dependency.
const ExistenceDependency = "#exists"

// describedDependencies has, by item kind, the template in depends_on of a shipped policy. A record of that kind
// describes the object that the template names, so that object exists.
var describedDependencies = map[string]string{
	"role":          "{role}",
	"backup":        "{location}/..",
	"rule-set":      "{resource}#public",
	"pod-isolation": "kubernetes/{path}/*",
	"role-rules":    "kubernetes/{path}",
	"volume-backup": "kubernetes/{path}",
}

// StateExistence adds ExistenceDependency to an unsigned attestation, after AddRequiredDependencies.
// Unless isStated is set, it does so only if a shipped policy requires each dependency for the records in content.
func StateExistence(attestation *pb.Attestation, kind string, content []byte, isStated bool) {
	described := &pb.Attestation{Resource: attestation.GetResource()}
	if template, isShipped := describedDependencies[kind]; isShipped && !isStated {
		obligation := &pb.Obligation{ItemKind: kind, DependsOn: []string{template}, Attestors: []string{""}}
		AddRequiredDependencies(described, []*pb.Policy{{Obligations: []*pb.Obligation{obligation}}}, kind, content)
	}
	hasDependency := false
	for _, name := range attestation.GetDependsOn() {
		if name == StandingDependency {
			continue
		}
		if name == ExistenceDependency || !isStated && !slices.Contains(described.GetDependsOn(), name) {
			return
		}
		hasDependency = true
	}
	if hasDependency {
		attestation.DependsOn = append(attestation.DependsOn, ExistenceDependency)
	}
}
