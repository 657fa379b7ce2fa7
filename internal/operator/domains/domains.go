// Package domains holds the shipped policies: by default access grants, firewall edits and data deletions, and on request tool calls and Kubernetes objects.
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

// Names of the extra domains, which a log has only if its operators add them.
const (
	ToolCall       = "tool-call"
	RoleBinding    = "role-binding"
	NetworkPolicy  = "network-policy"
	VolumeDeletion = "volume-deletion"
	DeletionStep   = "deletion-step"
)

// PolicyRegistry attests KindPolicyHash. Earlier revisions of the shipped policies require that item, and generated evidence still has it.
const PolicyRegistry = "policy-registry"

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
	KindRoleRules    = "role-rules"
	KindVolumeBackup = "volume-backup"
	KindVolumeHolds  = "volume-holds"
)

//go:embed policies/*.txtpb
var policyFiles embed.FS

// ListPolicies returns a new copy of the policies that a log has by default.
func ListPolicies() []*pb.Policy { return readPolicies(Access, Firewall, Deletion) }

// ListExtraDomains returns the names of the other shipped policies.
func ListExtraDomains() []string {
	return []string{ToolCall, RoleBinding, NetworkPolicy, VolumeDeletion, DeletionStep}
}

// ListExtraPolicies returns a new copy of the policy of each named extra domain.
func ListExtraPolicies(names ...string) ([]*pb.Policy, error) {
	for _, name := range names {
		if !slices.Contains(ListExtraDomains(), name) {
			return nil, fmt.Errorf("extra domain is %q, expected one of %q", name, ListExtraDomains())
		}
	}
	return readPolicies(slices.DeleteFunc(ListExtraDomains(), func(name string) bool { return !slices.Contains(names, name) })...), nil
}

func readPolicies(names ...string) (policies []*pb.Policy) {
	for _, domain := range names {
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

// ListAttestors returns the names of the attestors that any revision of the default policies trusts, or one of extraPolicies.
func ListAttestors(extraPolicies ...*pb.Policy) []string {
	return append(ListTrustedAttestors(append(ListPolicies(), extraPolicies...)), PolicyRegistry)
}

// ListTrustedAttestors returns the sorted names of the attestors that policies name.
func ListTrustedAttestors(policies []*pb.Policy) (names []string) {
	for _, policy := range policies {
		for _, obligation := range policy.GetObligations() {
			names = append(names, obligation.GetAttestors()...)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}
