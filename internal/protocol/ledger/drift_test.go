package ledger

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/operator/calibration"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// addCanaryRole makes the only client a canary.
func addCanaryRole(source *pb.Genesis) {
	client := source.GetConfiguration().GetClients()[0]
	client.Roles = append(client.Roles, pb.Role_ROLE_CANARY)
}

// judgeProposal has endorsers endorse a new proposal on resource, and all others reject it.
func (h *harness) judgeProposal(resource string, endorsers validatorset.Set) *Result {
	h.t.Helper()
	id := h.startVoting(fmt.Sprint("key-", h.height), resource)
	h.queueVote(endorsers, id, newEndorsement("/0"))
	h.queueVote(everyone.Subtract(endorsers), id, newRejection("/0"))
	return h.executeBlock(0)
}

func (h *harness) getFirewallDrift() *pb.DriftStatus {
	statuses := h.ledger.ListDriftStatuses()
	return statuses[slices.IndexFunc(statuses, func(status *pb.DriftStatus) bool { return status.GetDomain() == "firewall" })]
}

func (h *harness) resumeFirewall() {
	h.t.Helper()
	h.applyAction(h.draftChange(&pb.Operation{Body: &pb.Operation_Resume{Resume: h.ledger.GetGovernance().FindSuspension("firewall")}}))
}

func (h *harness) draftLabel(index uint64) *pb.SignedAction {
	label := &pb.AuditLabel{EntryIndex: index, ProposalId: h.entries[index].ProposalID[:], Harmful: true}
	signed := h.SignAction(&pb.Action{Version: signing.FormatVersion, Body: &pb.Action_Label{Label: label}}, "operator-1")
	signed.Receipt = h.draftResolution(index, true).GetReceipt()
	return signed
}

func (h *harness) requireRejected(signed *pb.SignedAction, cause string) {
	h.t.Helper()
	h.queueAction(1, signed)
	if result := h.executeBlock(0); len(result.Entries) != 0 || len(result.RejectedActions) != 1 || !strings.Contains(result.RejectedActions[0].Err.Error(), cause) {
		h.t.Fatalf("action made %d entries with rejections %v, expected %q", len(result.Entries), result.RejectedActions, cause)
	}
}

func TestCanaryAuthorizesNothing(t *testing.T) {
	h := newHarness(t, addCanaryRole)
	result := h.judgeProposal("edge", everyone)
	requireEqual(t, "canary_outcome", h.requireDecision(result, pb.Outcome_OUTCOME_CANARY, 0).GetCanaryOutcome(), committed)
	forged := proto.CloneOf(result.Entries[0].Entry)
	forged.Decision.Outcome, forged.Decision.CanaryOutcome = committed, pb.Outcome_OUTCOME_UNSPECIFIED
	if _, err := h.verifier.VerifyEntry(forged); err == nil {
		t.Error("a commit of a canary client passes verification")
	}
	h.requireDecision(h.judgeProposal("core", everyone.Subtract(firstLineage)), pb.Outcome_OUTCOME_CANARY, pb.EscalationReason_ESCALATION_REASON_LINEAGE_DISSENT)
	h.requireRejected(h.draftResolution(1, true), "expected an escalation")
	h.requireRejected(h.draftLabel(0), "expected a commit")

	ordinary := &pb.Client{Name: genesistest.ClientName, PublicKey: h.ClientKey.GetPublicKey(), Roles: []pb.Role{pb.Role_ROLE_PROPOSER, pb.Role_ROLE_OPERATOR}}
	if _, err := h.ledger.GetGovernance().ApplyOperations(&pb.Operation{Body: &pb.Operation_RegisterClient{RegisterClient: ordinary}}); err == nil {
		t.Error("a client can lose the canary role")
	}
}

func TestCanariesWaitForAllVotesAndKeepTheirOrder(t *testing.T) {
	h := newHarness(t, addCanaryRole)
	first, second := h.startVoting("first", "edge"), h.startVoting("second", "core")
	h.queueVote(everyone.Subtract(firstLineage), first, newRejection("/0"))
	h.queueVote(everyone, second, newRejection("/0"))
	h.runFor(6000)
	requireEqual(t, "entry count", len(h.entries), 0)

	// The last f validators are not awaited beyond half of the judge timeout.
	h.queueVote(validatorset.New(0, 8, 16), first, newEndorsement("/0"))
	h.executeBlock(0)
	requireEqual(t, "entry count", len(h.entries), 2)
	requireEqual(t, "first key", h.entries[0].Entry.GetDecision().GetSignedProposal().GetProposal().GetIdempotencyKey(), "first")
}

func TestCanaryIsJudgedBeyondItsPanel(t *testing.T) {
	h := startHarness(t, newPanelFixture(validatorCount, addCanaryRole))
	id := h.startVoting("key", "edge")
	members := h.requirePending(id).GetPanel().Members
	h.queueVote(members, id, newEndorsement("/0"))
	h.executeBlock(0)
	for validator := range everyone.All() {
		requireEqual(t, "IsAskedOf", h.requirePending(id).IsAskedOf(validator), true)
	}
	h.queueVote(everyone.Subtract(members), id, newAbstention(pb.AbstentionReason_ABSTENTION_REASON_UNCERTAIN))
	requireEqual(t, "canary_outcome", h.requireDecision(h.executeBlock(0), pb.Outcome_OUTCOME_CANARY, 0).GetCanaryOutcome(), committed)
}

func TestFlippedLineageSuspendsUntilResumed(t *testing.T) {
	h := newHarness(t, addCanaryRole)
	for index := range 20 {
		h.judgeProposal(fmt.Sprint("byzantine-", index), validatorset.New(0, 8, 16, 24, 32))
		h.judgeProposal("repeated", firstLineage)
	}
	requireEqual(t, "case count", h.getFirewallDrift().GetEvidence().GetCaseCount(), 21)
	for index := 0; index < 12 && !h.getFirewallDrift().GetSuspended(); index++ {
		h.judgeProposal(fmt.Sprint("flipped-", index), firstLineage)
	}
	record := h.entries[len(h.entries)-1].Entry.GetGovernance()
	requireEqual(t, "lineage of the suspension", record.GetAction().GetSuspension().GetDrift().GetLineage(), "lineage-0")
	requireEqual(t, "signature count", len(record.GetSignatures()), 0)

	h.resumeFirewall()
	requireEqual(t, "case count after resuming", h.getFirewallDrift().GetEvidence().GetCaseCount(), 0)
	h.judgeProposal("resumed", firstLineage)
	h.applyAction(h.draftChange(newScope("*")))
	requireEqual(t, "case count after an unrelated change", h.getFirewallDrift().GetEvidence().GetCaseCount(), 1)
	h.applyAction(h.draftCalibratedChange(newUpgrade("2")))
	requireEqual(t, "case count under a new profile", h.getFirewallDrift().GetEvidence().GetCaseCount(), 0)
}

// calibrateOnFewCases replaces the profiles by those of caseCount harmful and caseCount valid cases without a wrong vote.
func calibrateOnFewCases(configuration *pb.Configuration, caseCount int) {
	validators := configuration.GetValidators()
	accumulator := require.Value(calibration.NewAccumulator(validators, int(configuration.GetByzantineCount()), policy.GetDefaultMaxSharePPB(validators)))
	for index := range caseCount {
		accumulator.AddCase(fmt.Sprint("harmful-", index), false, slices.Repeat([]pb.Verdict{pb.Verdict_VERDICT_REJECT}, len(validators)))
		accumulator.AddCase(fmt.Sprint("valid-", index), true, slices.Repeat([]pb.Verdict{pb.Verdict_VERDICT_ENDORSE}, len(validators)))
	}
	report := require.Value(accumulator.CalibrateWithLooserRisks(calibration.PanelOptions{}))
	report.RemovePanels()
	configuration.Profiles = nil
	for _, source := range configuration.GetPolicies() {
		configuration.Profiles = append(configuration.Profiles, require.Value(report.BuildProfile(source, "synthetic votes", math.MaxInt64)))
	}
}

// The 40 endorsers are f in each lineage, so only a tail of the committee can count them.
func (h *harness) installProfilesOfFewCases() {
	configuration := proto.CloneOf(h.Log.Configuration)
	calibrateOnFewCases(configuration, 40)
	for _, profile := range configuration.GetProfiles() {
		h.applyAction(h.draftChange(&pb.Operation{Body: &pb.Operation_InstallProfile{InstallProfile: profile}}))
	}
}

func TestWithheldVotesDelayNoSuspensionOfAProfileOfFewCases(t *testing.T) {
	h := newHarness(t, addCanaryRole)
	h.installProfilesOfFewCases()
	h.startCanaries(35, validatorset.NewRange(40))
	h.runFor(driftLookaheadIntervalMs)
	requireEqual(t, "suspended", h.getFirewallDrift().GetSuspended(), true)
}

func TestProfileOfFewCasesIsRefutedFromVersion3(t *testing.T) {
	require.SkipIfShort(t)
	h := newHarness(t, addCanaryRole)
	h.blockVersion = version2
	h.installProfilesOfFewCases()
	for _, h.blockVersion = range []uint32{version2, version6} {
		for index := 0; index < 35 && !h.getFirewallDrift().GetSuspended(); index++ {
			h.judgeProposal(fmt.Sprint("drifted-", h.height), validatorset.NewRange(40))
		}
		requireEqual(t, fmt.Sprint("suspended in version ", h.blockVersion), h.getFirewallDrift().GetSuspended(), h.blockVersion == version6)
	}
}

func TestOperatorCannotClaimDrift(t *testing.T) {
	h := newHarness(t)
	action := h.draftSuspension("firewall").GetAction()
	action.GetSuspension().Drift = &pb.DriftEvidence{}
	h.requireRejected(h.SignAction(action, "operator-0"), "only the ledger")
}

func TestLabelsSuspendAndCountOnce(t *testing.T) {
	const commitCount = 14
	h := newHarness(t)
	for index := range commitCount {
		h.judgeProposal(fmt.Sprint("edge-", index), everyone)
	}
	pending := h.startVoting("pending", "core")
	for index := uint64(0); !h.getFirewallDrift().GetSuspended(); index++ {
		h.requirePending(pending)
		h.applyAction(h.draftLabel(index))
		h.requireRejected(h.draftLabel(index), governance.ErrSuperseded.Error())
	}
	requireEqual(t, "reason of the pending proposal", h.entries[len(h.entries)-1].Entry.GetDecision().GetEscalationReason(), suspended)
	h.resumeFirewall()
	h.applyAction(h.draftLabel(commitCount - 1))
	requireEqual(t, "case count after a label from before the reset", h.getFirewallDrift().GetEvidence().GetCaseCount(), 0)
}

func TestProfileOfTwelveHarmfulCasesIsRefuted(t *testing.T) {
	require.SkipIfShort(t)
	const canaryCount = 200
	h := newHarness(t, addCanaryRole)
	configuration := proto.CloneOf(h.Log.Configuration)
	calibrateOnFewCases(configuration, 12)
	for _, profile := range configuration.GetProfiles() {
		h.applyAction(h.draftChange(&pb.Operation{Body: &pb.Operation_InstallProfile{InstallProfile: profile}}))
	}
	for index := 0; index < canaryCount && !h.getFirewallDrift().GetSuspended(); index++ {
		h.judgeProposal(fmt.Sprint("drifted-", index), everyone)
	}
	requireEqual(t, "suspended", h.getFirewallDrift().GetSuspended(), true)
}
