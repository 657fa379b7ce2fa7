// Package domains holds the shipped policies: access grants, firewall edits and data deletions.
package domains

import (
	"embed"
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/prototext"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// Names of the shipped domains.
const (
	Access   = "access"
	Firewall = "firewall"
	Deletion = "deletion"
)

// Kinds of the evidence items that the shipped obligations require.
const (
	KindApproval     = "approval"
	KindIdentity     = "identity"
	KindReachability = "reachability"
	KindBackup       = "backup"
	KindRole         = "role"
	KindRuleSet      = "rule-set"
	KindHoldStatus   = "hold-status"
	KindPolicyHash   = "policy-hash"
)

//go:embed policies/*.txtpb
var policyFiles embed.FS

// ListPolicies returns a new copy of the shipped policies.
func ListPolicies() []*pb.Policy {
	var policies []*pb.Policy
	for _, domain := range []string{Access, Firewall, Deletion} {
		policy := &pb.Policy{}
		text, err := policyFiles.ReadFile("policies/" + domain + ".txtpb")
		if err == nil {
			err = prototext.Unmarshal(text, policy)
		}
		if err != nil {
			panic(fmt.Sprintf("embedded policy %q: %v", domain, err))
		}
		policies = append(policies, policy)
	}
	return policies
}

// ListAttestors returns the sorted names of the attestors that the shipped policies trust.
func ListAttestors() []string {
	var names []string
	for _, policy := range ListPolicies() {
		for _, obligation := range policy.GetObligations() {
			names = append(names, obligation.GetAttestors()...)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}
