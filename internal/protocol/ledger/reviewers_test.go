package ledger

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// newTeam returns a team of two reviewers, NAME-0 and NAME-1, of whom one resolves the escalations of NAME/*.
func newTeam(name string, edits ...func(*pb.ReviewerTeam)) *pb.Operation {
	team := &pb.ReviewerTeam{Name: name, Threshold: 1, Resources: []string{name + "/*"}}
	for _, reviewer := range []string{name + "-0", name + "-1"} {
		team.Reviewers = append(team.Reviewers, &pb.Reviewer{Name: reviewer, PublicKey: genesistest.DeriveKey(reviewer).GetPublicKey()})
	}
	for _, edit := range edits {
		edit(team)
	}
	return &pb.Operation{Body: &pb.Operation_RegisterTeam{RegisterTeam: team}}
}

func requireTwoReviewers(team *pb.ReviewerTeam) { team.Threshold = 2 }

func setIdentities(team *pb.ReviewerTeam) { team.Reviewers[0].Identities = []string{proposerName} }

func setAffectedNames(list string) func(*pb.Proposal) {
	return func(proposal *pb.Proposal) { proposal.Change.Content = `{"terraform":{"affects":` + list + `}}` }
}

// escalateChange returns the index of a new escalation without a domain.
func (h *harness) escalateChange(resource string, edits ...func(*pb.Proposal)) uint64 {
	h.t.Helper()
	proposal := newProposal(fmt.Sprint("key-", len(h.entries)), resource)
	proposal.Change.Action = "dns.update"
	for _, edit := range edits {
		edit(proposal)
	}
	h.queueEvidence(h.admitAttempt(0, h.newAttempt(proposal, 60_000)))
	requireEqual(h.t, "outcome", h.executeBlock(0).Entries[0].Entry.GetDecision().GetOutcome(), escalated)
	return uint64(len(h.entries) - 1)
}

func (h *harness) signAsReviewers(signed *pb.SignedAction, reviewers ...string) *pb.SignedAction {
	signed.Signatures = nil
	for _, name := range reviewers {
		signature := genesistest.DeriveKey(name).Sign(signing.BuildActionMessage(h.Log.ID, signed.GetAction()))
		signed.Signatures = append(signed.Signatures, &pb.OperatorSignature{Operator: name, Signature: signature})
	}
	return signed
}

func (h *harness) draftReview(index uint64, isApproved bool, team string, reviewers ...string) *pb.SignedAction {
	signed := h.draftResolution(index, isApproved)
	signed.Action.GetResolution().Team = team
	return h.signAsReviewers(signed, reviewers...)
}

func TestTeamResolvesOnlyWithinItsScope(t *testing.T) {
	h := newClaimHarness(t)
	h.applyAction(h.draftChange(newTeam("pay"), newTeam("payroll", requireTwoReviewers)))
	own, foreign := h.escalateChange("pay/a", setAffectedNames(`["access.grant:pay/b","pay/c*"]`)), h.escalateChange("payroll/a")
	for _, index := range []uint64{
		foreign, h.escalateChange("pay"), h.escalateChange("pay*"), h.escalateChange("pay/../payroll/a"),
		h.escalateChange("pay/d", setAffectedNames(`["pay/d","payroll/a"]`)),
		h.escalateChange("pay/e", setAffectedNames(`["access.grant:*"]`)),
		h.escalateChange("pay/f", setAffectedNames(`["pay/`+strings.Repeat("f", 9000)+`"]`)),
	} {
		for _, isApproved := range []bool{true, false} {
			h.requireRejected(h.draftReview(index, isApproved, "pay", "pay-0"), `outside the scope of team "pay"`)
		}
	}
	h.requireRejected(h.draftReview(foreign, true, "payroll", "pay-0", "payroll-0"), `"pay-0" is not a reviewer of team "payroll"`)
	h.requireRejected(h.draftReview(foreign, true, "payroll", "payroll-0"), "expected 2")
	h.requireRejected(h.draftReview(foreign, true, "payroll", "payroll-0", "payroll-0"), "repeated")
	h.requireRejected(h.draftReview(foreign, true, "", "pay-0", "pay-1"), "is not an operator")
	h.requireRejected(h.draftReview(foreign, true, "unknown", "pay-0", "pay-1"), "is not registered")
	renamed := h.draftReview(foreign, true, "pay")
	renamed.Action.GetResolution().Proposal = h.draftResolution(own, true).GetAction().GetResolution().GetProposal()
	h.requireRejected(h.signAsReviewers(renamed, "pay-0"), "about another change")

	// One signature covers both members of the group, and resolves only the one in the scope.
	ownMember, foreignMember := h.draftReview(own, true, "pay"), h.draftReview(foreign, true, "pay")
	signing.LinkGroup([]*pb.Action{ownMember.GetAction(), foreignMember.GetAction()})
	foreignMember.Signatures = h.signAsReviewers(ownMember, "pay-1").GetSignatures()
	h.requireRejected(foreignMember, "outside the scope")
	h.applyAction(ownMember)
	h.requireClaim(accepted, proposerName, uint64(len(h.entries)-1))
	require.ErrorIs(t, h.rejectAction(h.draftResolution(own, false)), governance.ErrSuperseded)
	h.applyAction(h.draftReview(foreign, true, "payroll", "payroll-1", "payroll-0"))
}

// V5-317.
func TestTeamScopeNeedsTheAffectedKubernetesNames(t *testing.T) {
	h := newClaimHarness(t)
	h.applyAction(h.draftChange(newTeam("pay")))
	escalateWithNames := func(resource, list string) uint64 {
		return h.escalateChange(resource, func(proposal *pb.Proposal) {
			proposal.Change.Action, proposal.Change.Content = "kubernetes.update", `{"kubernetes":{"affects":`+list+`}}`
		})
	}
	for number, list := range []string{`["kubernetes.delete:payroll/a"]`, `["pay/b","payroll/a"]`, `["pay"]`, `["pay/%2e%2e/payroll"]`} {
		index := escalateWithNames(fmt.Sprint("pay/", number), list)
		for _, isApproved := range []bool{true, false} {
			h.requireRejected(h.draftReview(index, isApproved, "pay", "pay-0"), `outside the scope of team "pay"`)
		}
	}
	h.applyAction(h.draftReview(escalateWithNames("pay/a", `["kubernetes.delete:pay","kubernetes.delete:pay/b","pay/c"]`), true, "pay", "pay-0"))
}

func TestReviewerSignsNoOtherAction(t *testing.T) {
	h := newClaimHarness(t)
	h.applyAction(h.draftChange(newTeam("pay", func(team *pb.ReviewerTeam) { team.Resources = []string{"*"} })))
	commit := h.commitProposal()
	for _, signed := range []*pb.SignedAction{
		h.draftChange(newTeam("other")), h.draftSuspension("firewall"), h.draftLabel(commit), h.draftWithdrawal(commit),
		{Action: h.buildRestriction("", "pay/a")}, h.draftRelease(h.placeRestriction("pay/b")),
	} {
		h.requireRejected(h.signAsReviewers(signed, "pay-0", "pay-1"), "is not an operator")
	}
}

func TestReviewerCannotApproveOwnProposal(t *testing.T) {
	h := newClaimHarness(t)
	h.applyAction(h.draftChange(newGateway(), newTeam("client", setIdentities), newTeam("caller")))
	for team, index := range map[string]uint64{
		"client": h.escalateChange("client/a"),
		"caller": h.escalateChange("caller/a", func(proposal *pb.Proposal) { proposal.Caller = "caller-0" }),
	} {
		h.requireRejected(h.draftReview(index, true, team, team+"-0"), "cannot approve it")
		h.applyAction(h.draftReview(index, true, team, team+"-1"))
	}
	h.applyAction(h.draftReview(h.escalateChange("client/b"), false, "client", "client-0"))
}

func TestTeamOverridesNoRestrictionRuleOrRevocation(t *testing.T) {
	h := newClaimHarness(t)
	h.applyAction(h.draftChange(newTeam("pay")))
	h.applyAction(h.draftSuspension("firewall"))
	held, orphaned := h.escalateChange("pay/held"), h.escalateChange("pay/a")
	exposed := h.escalateChange("pay/firewall", func(proposal *pb.Proposal) {
		proposal.Change.Action = "firewall.add_rule"
		proposal.Change.Content = strings.NewReplacer("10.0.0.0/24", "0.0.0.0/0", "443", "22").Replace(proposal.Change.Content)
	})
	h.placeRestriction("pay/held")
	h.requireRejected(h.draftReview(held, true, "pay", "pay-0"), "restricts")
	h.requireRejected(h.draftReview(exposed, true, "pay", "pay-0"), "no approval overrides")
	h.applyAction(h.draftChange(&pb.Operation{Body: &pb.Operation_RevokeClient{RevokeClient: proposerName}}))
	h.requireRejected(h.draftReview(orphaned, true, "pay", "pay-0"), "not a registered proposer")
	for _, index := range []uint64{held, exposed, orphaned} {
		h.applyAction(h.draftReview(index, false, "pay", "pay-0"))
	}
}

func TestDenialByATeamFeedsNoDriftTest(t *testing.T) {
	h := newClaimHarness(t)
	h.applyAction(h.draftChange(newTeam("pay")))
	id := h.startVoting("key", "pay/a")
	h.queueVote(newSpan(0, 2), id, newEndorsement(""))
	h.queueVote(newSpan(2, 4), id, newAbstention(pb.AbstentionReason_ABSTENTION_REASON_UNCERTAIN))
	h.runFor(h.Log.Parameters.GetDecisionDeadlineMs() + 1000)
	monitorStates := fmt.Sprint(h.ledger.buildMonitorStates())
	h.applyAction(h.draftReview(1, false, "pay", "pay-0"))
	requireEqual(t, "drift monitors", fmt.Sprint(h.ledger.buildMonitorStates()), monitorStates)
	h.applyAction(h.draftLabel(1))
	requireEqual(t, "an operator's label changes the drift monitors", fmt.Sprint(h.ledger.buildMonitorStates()) != monitorStates, true)
}

func TestChangeOfATeamWithdrawsItsApprovals(t *testing.T) {
	const withdrawn = pb.ClaimDenial_CLAIM_DENIAL_REVIEWER_REVOKED
	for name, test := range map[string]struct {
		expected  pb.ClaimDenial
		operation *pb.Operation
	}{
		"revoked":          {withdrawn, &pb.Operation{Body: &pb.Operation_RevokeTeam{RevokeTeam: "pay"}}},
		"signer removed":   {withdrawn, newTeam("pay", func(team *pb.ReviewerTeam) { team.Reviewers = team.Reviewers[1:] })},
		"key replaced":     {withdrawn, newTeam("pay", func(team *pb.ReviewerTeam) { team.Reviewers[0].PublicKey = genesistest.DeriveKey("new").GetPublicKey() })},
		"narrower scope":   {withdrawn, newTeam("pay", func(team *pb.ReviewerTeam) { team.Resources = []string{"pay/b"} })},
		"higher threshold": {withdrawn, newTeam("pay", requireTwoReviewers)},
		"other removed":    {accepted, newTeam("pay", func(team *pb.ReviewerTeam) { team.Reviewers = team.Reviewers[:1] })},
		"wider scope":      {accepted, newTeam("pay", func(team *pb.ReviewerTeam) { team.Resources = []string{"*"} })},
		"other team":       {accepted, newTeam("payroll", requireTwoReviewers)},
	} {
		t.Run(name, func(t *testing.T) {
			h := newClaimHarness(t)
			h.applyAction(h.draftChange(newTeam("pay")))
			h.applyAction(h.draftReview(h.escalateChange("pay/a"), true, "pay", "pay-0"))
			h.applyAction(h.draftResolution(h.escalateChange("pay/c"), true))
			h.applyAction(h.draftChange(test.operation))
			h.requireClaim(test.expected, proposerName, 2)
			h.requireClaim(accepted, proposerName, 4)
		})
	}
}

func TestInvalidTeamIsRefused(t *testing.T) {
	h := newClaimHarness(t)
	for expected, edit := range map[string]func(*pb.ReviewerTeam){
		`"pay*" ends inside a name`: func(team *pb.ReviewerTeam) {
			team.Resources = []string{"terraform/module.pay.*", "arn:aws:sqs:*", "pay*"}
		},
		`"bucket/pay.*" ends inside a name`: func(team *pb.ReviewerTeam) { team.Resources = []string{"bucket/pay.*"} },
		"resources has 0 patterns":          func(team *pb.ReviewerTeam) { team.Resources = nil },
		"threshold is 0 of 2":               func(team *pb.ReviewerTeam) { team.Threshold = 0 },
		"threshold is 3 of 2":               func(team *pb.ReviewerTeam) { team.Threshold = 3 },
		"is listed twice":                   func(team *pb.ReviewerTeam) { team.Reviewers[1] = team.Reviewers[0] },
		"same public key as reviewer":       func(team *pb.ReviewerTeam) { team.Reviewers[1].PublicKey = team.Reviewers[0].PublicKey },
		"same public key as client":         func(team *pb.ReviewerTeam) { team.Reviewers[1].PublicKey = h.ClientKey.GetPublicKey() },
		"expected the exact name":           func(team *pb.ReviewerTeam) { team.Reviewers[1].Identities = []string{"github:*"} },
	} {
		if _, err := h.ledger.GetGovernance().DraftChange("", newTeam("pay", edit)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}

// newGateway adds the gateway role to the proposer.
func newGateway() *pb.Operation {
	roles := []pb.Role{pb.Role_ROLE_PROPOSER, pb.Role_ROLE_GATEWAY}
	client := &pb.Client{Name: proposerName, PublicKey: genesistest.DeriveKey(proposerName).GetPublicKey(), Roles: roles}
	return &pb.Operation{Body: &pb.Operation_RegisterClient{RegisterClient: client}}
}

func TestVersion3RefusesTheGatewayRole(t *testing.T) {
	h := newClaimHarnessInVersion(t, version3)
	h.requireRejected(h.draftChange(newGateway()), "the gateway role needs a block of version 4")
	h.blockVersion = signing.ProtocolVersion
	h.applyAction(h.draftChange(newGateway()))
	requireEqual(t, "sequence of the configuration in force", h.ledger.GetGovernance().Log.Sequence, 1)
	h.admitAttempt(0, h.newUncalibratedCall("agent", 0))
}

func TestVersion3RefusesTeamsAndDropsTheTeamOfAResolution(t *testing.T) {
	h := newClaimHarnessInVersion(t, version3)
	h.requireRejected(h.draftChange(newTeam("pay")), "reviewer teams need a block of version 4")
	first, second := h.escalateChange("pay/a"), h.escalateChange("pay/b")
	extended := h.draftResolution(first, true)
	extended.Action.GetResolution().Team = "pay"
	h.queueAction(1, extended)
	requireEqual(t, "team of the operators' resolution", h.executeBlock(0).Entries[0].Entry.GetGovernance().GetAction().GetResolution().GetTeam(), "")
	h.blockVersion = signing.ProtocolVersion
	h.applyAction(h.draftChange(newTeam("pay")))
	h.applyAction(h.draftReview(second, true, "pay", "pay-0"))
}

// escalateFirewallChange returns the index of an escalation of pay/a that endorserCount validators endorse, and on which the others abstain.
func (h *harness) escalateFirewallChange(endorserCount int) uint64 {
	h.t.Helper()
	id := h.startVoting(fmt.Sprint("key-", len(h.entries)), "pay/a")
	h.queueVote(newSpan(0, endorserCount), id, newEndorsement(""))
	h.queueVote(newSpan(endorserCount, len(h.Validators)), id, newAbstention(uncertain))
	requireEqual(h.t, "outcome", h.executeBlock(0).Entries[0].Entry.GetDecision().GetOutcome(), escalated)
	return uint64(len(h.entries) - 1)
}

// Version 4 accepts each approval, so only the checks of version 5 can refuse it.
func TestTeamApprovesOnlyWhatTheEntryProvesEligible(t *testing.T) {
	setFirewallAction := func(proposal *pb.Proposal) { proposal.Change.Action = "firewall.add_rule" }
	replaceAttestor := func(h *harness, name string) {
		h.applyAction(h.draftChange(&pb.Operation{Body: &pb.Operation_RegisterAttestor{RegisterAttestor: &pb.Attestor{Name: name, PublicKey: genesistest.DeriveKey("new").GetPublicKey()}}}))
	}
	registerProposer := func(key string) *pb.Operation {
		client := &pb.Client{Name: proposerName, PublicKey: genesistest.DeriveKey(key).GetPublicKey(), Roles: []pb.Role{pb.Role_ROLE_PROPOSER}}
		return &pb.Operation{Body: &pb.Operation_RegisterClient{RegisterClient: client}}
	}
	for name, test := range map[string]struct {
		expected string
		escalate func(h *harness) uint64
	}{
		"endorsed":        {"", func(h *harness) uint64 { return h.escalateFirewallChange(1) }},
		"no policy":       {"", func(h *harness) uint64 { return h.escalateChange("pay/a..b/%2e") }},
		"nobody endorses": {"does not show that it meets", func(h *harness) uint64 { return h.escalateFirewallChange(0) }},
		"suspended": {"does not show that it meets", func(h *harness) uint64 {
			h.applyAction(h.draftSuspension("firewall"))
			return h.escalateChange("pay/a", setFirewallAction)
		}},
		"further member": {"does not show that it meets", func(h *harness) uint64 {
			return h.escalateChange("pay/a", setFirewallAction, func(proposal *pb.Proposal) {
				proposal.Change.Content = strings.Replace(proposal.Change.Content, "{", `{"a":1,`, 1)
			})
		}},
		"earlier policy": {"under the current policy", func(h *harness) uint64 {
			index, revised := h.escalateFirewallChange(1), proto.CloneOf(h.Log.FindDomain("firewall").Policy.Source)
			revised.Revision++
			h.applyAction(h.draftCalibratedChange(&pb.Operation{Body: &pb.Operation_SetPolicy{SetPolicy: revised}}))
			return index
		}},
		"attempt limit": {"the reason attempt_limit", func(h *harness) uint64 {
			for range h.Log.Parameters.GetMaxAttemptsPerChange() {
				h.escalateFirewallChange(1)
			}
			return h.escalateChange("pay/a", setFirewallAction)
		}},
		"replaced key": {"no longer has the key", func(h *harness) uint64 {
			index := h.escalateChange("pay/a")
			h.applyAction(h.draftChange(registerProposer("new")))
			return index
		}},
		"replaced attestor": {"revoked the key of an attestor", func(h *harness) uint64 {
			index, attestor := h.escalateFirewallChange(1), h.Log.FindDomain("firewall").Policy.Source.GetObligations()[0].GetAttestors()[0]
			replaceAttestor(h, attestor)
			h.applyAction(h.draftChange(newTeam("other")))
			return index
		}},
		"attestor replaced earlier": {"", func(h *harness) uint64 {
			replaceAttestor(h, h.Log.FindDomain("firewall").Policy.Source.GetObligations()[0].GetAttestors()[0])
			return h.escalateFirewallChange(1)
		}},
		"identity in another team": {"cannot approve it", func(h *harness) uint64 {
			h.applyAction(h.draftChange(newTeam("other", func(team *pb.ReviewerTeam) {
				team.Reviewers[0] = &pb.Reviewer{Name: "pay-0", PublicKey: genesistest.DeriveKey("pay-0").GetPublicKey(), Identities: []string{strings.ToUpper(proposerName)}}
			})))
			return h.escalateChange("pay/a")
		}},
		"denied by the operators": {"the operators have denied", func(h *harness) uint64 {
			h.applyAction(h.draftResolution(h.escalateChange("pay/a"), false))
			return h.escalateChange("pay/a")
		}},
		"rewording of a denied change": {"the operators have denied", func(h *harness) uint64 {
			h.applyAction(h.draftResolution(h.escalateChange("pay/a"), false))
			return h.escalateChange("pay/a/", func(proposal *pb.Proposal) { proposal.Change.Content = `{"reason":"again"}` })
		}},
		"denial of another resource": {"", func(h *harness) uint64 {
			h.applyAction(h.draftResolution(h.escalateChange("pay/b"), false))
			return h.escalateChange("pay/a")
		}},
		"denied by a team": {"", func(h *harness) uint64 {
			h.applyAction(h.draftReview(h.escalateChange("pay/a"), false, "pay", "pay-1"))
			return h.escalateChange("pay/a")
		}},
	} {
		for _, version := range []uint32{version4, signing.ProtocolVersion} {
			t.Run(fmt.Sprint(name, " in version ", version), func(t *testing.T) {
				h := newClaimHarnessInVersion(t, version)
				h.applyAction(h.draftChange(newTeam("pay")))
				index := test.escalate(h)
				if test.expected == "" || version == version4 {
					h.applyAction(h.draftReview(index, true, "pay", "pay-0"))
					return
				}
				h.requireRejected(h.draftReview(index, true, "pay", "pay-0"), test.expected)
				h.applyAction(h.draftReview(index, false, "pay", "pay-0"))
			})
		}
	}
}

func TestWildcardEvadesNoDenial(t *testing.T) {
	h := newClaimHarness(t)
	h.applyAction(h.draftChange(newTeam("pay")))
	h.applyAction(h.draftResolution(h.escalateChange("pay/eu/b"), false))
	for resource, isBound := range map[string]bool{
		"pay/eu/b/": true, "pay/eu/b*": true, "pay/eu/b/*": true, "pay/eu/?": true, "pay/*": true, "pay/e*/b": true,
		"pay/us/*": false, "pay/eu/c": false, "pay/eu/c/*": false,
	} {
		requireEqual(t, "IsBoundByDenial of "+resource, IsBoundByDenial(&pb.Change{Resource: resource}, &pb.Change{Resource: "pay/eu/b"}), isBound)
		if review := h.draftReview(h.escalateChange(resource), true, "pay", "pay-0"); isBound {
			h.requireRejected(review, "the operators have denied")
		} else {
			h.applyAction(review)
		}
	}
}

func TestNoSpellingOfAParentSegmentIsInAScope(t *testing.T) {
	h := newClaimHarness(t)
	h.applyAction(h.draftChange(newTeam("pay")))
	for _, name := range []string{"pay/%2e%2e/b", `pay/..\b`, "pay/.%2E%2fb", "pay/%252e%252e/b", "pay/..;/b", "pay/a%5c..", "pay/..#b"} {
		affected := setAffectedNames(fmt.Sprintf("[%q]", name))
		for _, index := range []uint64{h.escalateChange(name), h.escalateChange("pay/a", affected)} {
			h.requireRejected(h.draftReview(index, true, "pay", "pay-0"), "outside the scope")
		}
	}
}

func TestEscalationThatOmitsACitedItemSaysSo(t *testing.T) {
	hold, ticket := newFact("hold", "held", "edge", 1_000), newNote("ticket", "approved")
	splitVotes := append(slices.Repeat([]*pb.Vote{newEndorsement("")}, validatorCount/2), newAbstention(uncertain))
	for _, test := range []struct {
		version  uint32
		items    []*pb.Item
		expected pb.EscalationReason
	}{
		{signing.ProtocolVersion, []*pb.Item{ticket}, pb.EscalationReason_ESCALATION_REASON_EVIDENCE_OMITTED},
		{signing.ProtocolVersion, []*pb.Item{hold, ticket}, pb.EscalationReason_ESCALATION_REASON_DEADLINE},
		{version4, []*pb.Item{ticket}, pb.EscalationReason_ESCALATION_REASON_DEADLINE},
	} {
		h := startInVersion(t, newFixture(validatorCount), test.version)
		requireEqual(t, "outcome", h.decideWithItems(genesistest.ClientName, []*pb.Item{hold, ticket}, newCitingRejection(0, 1)).GetOutcome(), refused)
		requireEqual(t, "reason", h.decideWithItems(genesistest.ClientName, test.items, splitVotes...).GetEscalationReason(), test.expected)
	}
}

func TestDeniedWildcardBindsTheNamesInItsDirectory(t *testing.T) {
	for resource, isBound := range map[string]bool{"pay/eu/b": true, "pay/eu/orders/1": true, "pay/eu/c/*": true, "pay/*": true, "pay/us/b": false} {
		requireEqual(t, "IsBoundByDenial of "+resource, IsBoundByDenial(&pb.Change{Resource: resource}, &pb.Change{Resource: "pay/eu/*"}), isBound)
	}
}
