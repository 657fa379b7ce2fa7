package checker

import (
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// applyOperations returns the configuration that docs/operations/governance.md prescribes after a change.
func applyOperations(current *pb.Configuration, operations []*pb.Operation) *pb.Configuration {
	next := proto.CloneOf(current)
	for _, operation := range operations {
		applyOperation(next, proto.CloneOf(operation))
	}
	return next
}

func applyOperation(c *pb.Configuration, operation *pb.Operation) {
	switch body := operation.GetBody().(type) {
	case *pb.Operation_SetPolicy:
		c.Policies = replaceElement(c.Policies, body.SetPolicy, (*pb.Policy).GetDomain)
	case *pb.Operation_InstallProfile:
		c.Profiles = replaceElement(c.Profiles, body.InstallProfile, (*pb.Profile).GetDomain)
	case *pb.Operation_RegisterClient:
		c.Clients = replaceElement(c.Clients, body.RegisterClient, (*pb.Client).GetName)
	case *pb.Operation_RevokeClient:
		c.Clients = deleteElement(c.Clients, body.RevokeClient)
	case *pb.Operation_ScopeClient:
		for _, client := range c.Clients {
			if client.GetName() == body.ScopeClient.GetClient() {
				client.Resources = body.ScopeClient.GetResources()
			}
		}
	case *pb.Operation_RegisterAttestor:
		c.Attestors = replaceElement(c.Attestors, body.RegisterAttestor, (*pb.Attestor).GetName)
	case *pb.Operation_RevokeAttestor:
		c.Attestors = deleteElement(c.Attestors, body.RevokeAttestor)
	case *pb.Operation_PlaceHold:
		c.LegalHolds = replaceElement(c.LegalHolds, body.PlaceHold, (*pb.LegalHold).GetName)
	case *pb.Operation_ReleaseHold:
		c.LegalHolds = deleteElement(c.LegalHolds, body.ReleaseHold)
	case *pb.Operation_Quarantine:
		setQuarantined(c, body.Quarantine, true)
	case *pb.Operation_Release:
		setQuarantined(c, body.Release, false)
	case *pb.Operation_SetJudgeVersion:
		for _, validator := range c.Validators {
			if validator.GetLineage() == body.SetJudgeVersion.GetLineage() {
				validator.JudgeVersion = body.SetJudgeVersion.GetVersion()
			}
		}
	case *pb.Operation_SetOperators:
		c.Operators = &pb.OperatorSet{Threshold: body.SetOperators.GetThreshold()}
		for _, member := range body.SetOperators.GetMembers() {
			c.Operators.Members = append(c.Operators.Members, member.GetOperator())
		}
	case *pb.Operation_SetParameters:
		proto.Merge(c.Parameters, body.SetParameters)
	case *pb.Operation_FinalizeVersion:
		c.ProtocolVersion = body.FinalizeVersion.GetVersion()
		c.MinVerifierVersion = body.FinalizeVersion.GetMinVerifierVersion()
	case *pb.Operation_SetMembership:
		c.Validators, c.ByzantineCount = nil, body.SetMembership.GetByzantineCount()
		for _, member := range body.SetMembership.GetMembers() {
			c.Validators = append(c.Validators, member.GetValidator())
		}
	}
}

func setQuarantined(c *pb.Configuration, name string, isQuarantined bool) {
	for _, validator := range c.Validators {
		if validator.GetName() == name || validator.GetLineage() == name {
			validator.Quarantined = isQuarantined
		}
	}
}

// replaceElement appends element if no other has its name.
func replaceElement[T any](elements []T, element T, getName func(T) string) []T {
	position := slices.IndexFunc(elements, func(other T) bool { return getName(other) == getName(element) })
	if position < 0 {
		return append(elements, element)
	}
	elements[position] = element
	return elements
}

func deleteElement[T interface{ GetName() string }](elements []T, name string) []T {
	return slices.DeleteFunc(elements, func(element T) bool { return element.GetName() == name })
}
