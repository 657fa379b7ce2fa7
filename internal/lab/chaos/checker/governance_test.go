package checker

import (
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/lab/chaos/history"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// The indexes of the entries of buildGovernedLog.
const (
	firstCommit = iota
	profileChange
	pinnedCommit
	laterCommit
	suspension
	suspendedEscalation
	resolution
	resumption
	resumedCommit
	scopeChange
	revokedEscalation
	scopeRemoval
	endedEscalation
	membershipChange
	secondEpochCommit
)

func (b *logBuilder) getState() governance.State {
	return governance.State{Log: b.Log, Suspensions: b.suspensions}
}

func (b *logBuilder) appendAction(t *testing.T, draft *pb.SignedAction) {
	t.Helper()
	state, record, err := b.getState().Apply(b.SignAction(draft.GetAction(), "operator-0", "operator-1"), uint64(len(b.entries)), startMs)
	require.NoError(t, err)
	b.appendEntry(&pb.Entry{Governance: record})
	next := *b.Fixture
	next.Log = state.Log
	b.Fixture, b.suspensions = &next, state.Suspensions
}

func (b *logBuilder) appendChange(t *testing.T, operations ...*pb.Operation) {
	t.Helper()
	draft, err := b.getState().DraftChange("", operations...)
	require.NoError(t, err)
	b.appendAction(t, draft)
}

// appendSigned appends an action without applying it.
func (b *logBuilder) appendSigned(action *pb.Action) {
	b.appendEntry(&pb.Entry{Governance: &pb.Governance{Action: action, Signatures: b.SignAction(action, "operator-0", "operator-2").GetSignatures()}})
}

// appendPending appends a commit that was admitted like the entry at index.
func (b *logBuilder) appendPending(index int) *pb.Decision {
	entry, earlier := b.appendCommit(), b.entries[index]
	entry.Configuration, entry.Decision.FirstHeight, entry.Decision.ProfileDigest = earlier.Configuration, earlier.Height, earlier.Decision.ProfileDigest
	return entry.Decision
}

func abort(decision *pb.Decision, reason pb.EscalationReason) {
	decision.Outcome, decision.EscalationReason = pb.Outcome_OUTCOME_ESCALATED, reason
}

func newScope(resources ...string) *pb.Operation {
	return &pb.Operation{Body: &pb.Operation_ScopeClient{ScopeClient: &pb.ClientScope{Client: genesistest.ClientName, Resources: resources}}}
}

func buildGovernedLog(t *testing.T) *logBuilder {
	b, domain := &logBuilder{Fixture: fixture}, fixture.Log.ListDomains()[0]
	b.appendCommit()
	profile := proto.CloneOf(domain.Rule.Profile)
	profile.Lineages[7].RejectionBudget = 0
	b.appendChange(t, &pb.Operation{Body: &pb.Operation_InstallProfile{InstallProfile: profile}})
	disputed := buildVotes(validatorset.NewRange(threshold), validatorset.New(63))
	disputed.Citations[len(disputed.Citations)-1].ConfirmedBy = encodeRange(threshold)
	b.appendPending(firstCommit).Votes = disputed
	unanimous := buildVotes(validatorset.NewRange(64), validatorset.Set{}) // A rejection budget of 0 requires the whole lineage.
	b.appendCommit().Decision.Votes = unanimous

	draft, err := b.getState().DraftSuspension("", domain.Name)
	require.NoError(t, err)
	b.appendAction(t, draft)
	escalated := b.appendCommit().Decision
	abort(escalated, pb.EscalationReason_ESCALATION_REASON_SUSPENDED)
	b.appendSigned(&pb.Action{Body: &pb.Action_Resolution{Resolution: &pb.Resolution{EscalationIndex: suspendedEscalation, Proposal: escalated.SignedProposal.Proposal}}})
	b.appendChange(t, &pb.Operation{Body: &pb.Operation_Resume{Resume: b.suspensions[0]}})
	b.appendCommit().Decision.Votes = proto.CloneOf(unanimous)

	b.appendChange(t, newScope("other-*"))
	abort(b.appendPending(resumedCommit), pb.EscalationReason_ESCALATION_REASON_REVOKED)
	b.appendChange(t, newScope("resource-*"))

	abort(b.appendCommit().Decision, pb.EscalationReason_ESCALATION_REASON_EPOCH_ENDED)
	next, record := b.ReplaceValidator(63, 71, membershipChange)
	b.appendEntry(&pb.Entry{Governance: record})
	b.entries[endedEscalation].Height, b.Fixture = b.entries[membershipChange].Height, next
	b.appendCommit()
	return b
}

// requireExample requires a violation of promise that contains text.
func requireExample(t *testing.T, h *history.History, promise Promise, text string) {
	t.Helper()
	for _, verdict := range requireViolation(t, h, promise).Verdicts {
		if verdict.Promise == promise && !slices.ContainsFunc(verdict.Examples, func(example string) bool { return strings.Contains(example, text) }) {
			t.Errorf("violations of %s are %q, expected %q", promise, verdict.Examples, text)
		}
	}
}

func TestCommitThatMeetsOnlyTheStatedMinimumIsAViolation(t *testing.T) {
	b := buildGovernedLog(t)
	b.entries[resumedCommit].Decision.Votes = buildVotes(validatorset.NewRange(63), validatorset.Set{})
	requireExample(t, b.buildHistory(), WithinBudgets, "lineage-7 endorses with weight 7, and its minimum is 8")
}

func TestGovernedLogPasses(t *testing.T) {
	report := requireViolation(t, buildGovernedLog(t).buildHistory(), "")
	if report.EpochCount != 2 || report.Outcomes["governance configured"] != 5 {
		t.Errorf("report has %d epochs and the entries %v, expected 2 epochs and 5 configurations", report.EpochCount, report.Outcomes)
	}
	if found := report.Suspensions[0]; found.EndMs-found.StartMs != (resumption-suspension)*1000 || found.IsByDrift {
		t.Errorf("suspension is %+v, expected one by an operator from entry %d to %d", found, suspension, resumption)
	}
}

func TestWrongGovernanceIsAViolation(t *testing.T) {
	require.SkipIfShort(t)
	type entries = []*pb.Entry
	commit := func(entry *pb.Entry) {
		entry.Decision.Outcome, entry.Decision.EscalationReason = pb.Outcome_OUTCOME_COMMITTED, 0
	}
	for _, test := range []struct {
		expected Promise
		text     string
		edit     func(entries)
	}{
		{Governed, "signatures of 1 operators, expected 2", func(e entries) { e[profileChange].Governance.Signatures[1] = e[profileChange].Governance.Signatures[0] }},
		{Governed, "signatures of 0 operators, expected 1", func(e entries) { e[suspension].Governance.Signatures = nil }},
		{Governed, "signatures of 0 operators, expected 2", func(e entries) { e[resolution].Governance.Action.GetResolution().Approved = true }},
		{Governed, "installs configuration 7, expected 1", func(e entries) { e[profileChange].Governance.Action.GetChange().Sequence = 7 }},
		{Governed, "than its operations give", func(e entries) { e[profileChange].Governance.Installed.Configuration.ByzantineCount++ }},
		{Governed, "installs an invalid configuration", func(e entries) {
			e[profileChange].Governance.Action.GetChange().Operations[0].GetInstallProfile().Threshold = 42
		}},
		{Governed, "of configuration 0, which is not in force", func(e entries) { e[suspension].Governance.Action.GetSuspension().Sequence = 0 }},
		{Governed, "no open escalation", func(e entries) { e[resolution].Governance.Action.GetResolution().EscalationIndex = laterCommit }},
		{Governed, "no open escalation", func(e entries) {
			e[resumedCommit].Decision, e[resumedCommit].Governance = nil, e[resolution].Governance
		}},
		{Governed, "which decides another proposal", func(e entries) { e[resolution].Governance.Action.Body = &pb.Action_Label{Label: &pb.AuditLabel{}} }},
		{Certified, "no earlier entry allows that", func(e entries) { e[laterCommit].Decision.WaivedLineage = "lineage-0" }},
		{Certified, "without the operators' signatures", func(e entries) {
			e[resolution].Governance.Action.Body = &pb.Action_Outage{Outage: &pb.Outage{Lineage: "lineage-0", Domains: []string{"firewall"}, Waived: true}}
		}},
		{Certified, "entry 8 waives lineage", func(e entries) {
			e[resolution].Governance.Action.Body = &pb.Action_Waiver{Waiver: &pb.Waiver{Lineage: "lineage-0", ExpiresAtMs: e[resumedCommit].LedgerTimeMs}}
			e[resumedCommit].Decision.WaivedLineage = "lineage-0"
		}},
		{Governed, "names configuration 0", func(e entries) { e[laterCommit].Configuration = nil }},
		{Governed, "names configuration 1", func(e entries) { e[pinnedCommit].Configuration = e[laterCommit].Configuration }},
		{WithinBudgets, "without a profile in force", func(e entries) { e[laterCommit].Decision.ProfileDigest = e[firstCommit].Decision.ProfileDigest }},
		{WithinBudgets, "without a profile in force", func(e entries) { e[secondEpochCommit].Decision.ProfileDigest = e[laterCommit].Decision.ProfileDigest }},
		{WithinBudgets, "its budget is 0", func(e entries) { e[laterCommit].Decision.Votes = e[pinnedCommit].Decision.Votes }},
		{SuspensionHolds, "entry 5 is committed", func(e entries) { commit(e[suspendedEscalation]) }},
		{SuspensionHolds, "entry 8 is committed", func(e entries) { e[resumedCommit].Decision.FirstHeight = e[laterCommit].Height }},
		{SuspensionHolds, "suspension that was not in force", func(e entries) { abort(e[resumedCommit].Decision, pb.EscalationReason_ESCALATION_REASON_SUSPENDED) }},
		{SuspensionHolds, "lifts a suspension", func(e entries) { e[resumption].Governance.Action.GetChange().Operations[0].GetResume().EntryIndex++ }},
		{AccessControlled, "lost its key or permission", func(e entries) { commit(e[revokedEscalation]) }},
		{AccessControlled, "lacks the signature", func(e entries) { e[revokedEscalation].Decision.FirstHeight = e[scopeChange].Height }},
		{AccessControlled, "revocation that the log does not hold", func(e entries) { abort(e[pinnedCommit].Decision, pb.EscalationReason_ESCALATION_REASON_REVOKED) }},
		{EpochsSeparate, "has epoch 1, expected 2", func(e entries) { e[secondEpochCommit].Epoch = 1 }},
		{EpochsSeparate, "votes of epoch 1 in epoch 2", func(e entries) { e[secondEpochCommit].Decision.FirstHeight = e[scopeRemoval].Height }},
		{EpochsSeparate, "which its block does not end", func(e entries) { e[endedEscalation].Height-- }},
		{OrderedReads, "lower height or ledger time", func(e entries) { e[laterCommit].LedgerTimeMs = startMs }},
	} {
		t.Run(test.text, func(t *testing.T) {
			b := buildGovernedLog(t)
			for index, entry := range b.entries {
				b.entries[index] = proto.CloneOf(entry)
			}
			test.edit(b.entries)
			requireExample(t, b.buildHistory(), test.expected, test.text)
		})
	}
}

func TestCheckpointsBelongToTheirEpoch(t *testing.T) {
	b := buildGovernedLog(t)
	h := b.buildHistory()
	addCheckpoint(h, uint64(len(b.entries)), h.FinalReads[0].Root[:], quorumSize)
	requireExample(t, h, EpochsSeparate, "a checkpoint of epoch 1 covers 15 entries")

	withRetiredKey := *b.Fixture
	withRetiredKey.Validators = fixture.Validators
	h = b.buildHistory()
	addEpochCheckpoint(h, &withRetiredKey, uint64(len(b.entries)), h.FinalReads[0].Root[:], validatorCount)
	requireExample(t, h, Certified, "the signature of validator 63 is invalid")

	b.entries = b.entries[:laterCommit]
	requireExample(t, b.buildHistory(), Certified, "no entry begins its epoch 2")
}

func TestReceiptOfAnotherActionIsAViolation(t *testing.T) {
	h := buildGovernedLog(t).buildHistory()
	h.Actions[0].Receipt = h.Actions[1].Receipt
	requireExample(t, h, Governed, "received the receipt of entry 4")
}

func TestQuarantineRemovesPendingVotes(t *testing.T) {
	b := &logBuilder{Fixture: fixture}
	b.appendCommit()
	pending := b.appendCommit()
	b.entries = b.entries[:1]
	b.appendChange(t, &pb.Operation{Body: &pb.Operation_Quarantine{Quarantine: "validator-9"}})
	b.appendEntry(pending).Decision.FirstHeight = 1
	requireExample(t, b.buildHistory(), Certified, "have weight 48")
}

func TestOnlyARevokedClientIsDenied(t *testing.T) {
	other := &pb.Client{Name: "other", PublicKey: genesistest.DeriveKey("other").GetPublicKey(), Roles: []pb.Role{pb.Role_ROLE_PROPOSER}}
	for deniedAtMs, expected := range map[int64]Promise{500: "", 10_900: "", 11_100: AccessControlled, 12_500: ""} {
		b := &logBuilder{Fixture: fixture}
		b.appendCommit()
		b.appendChange(t, &pb.Operation{Body: &pb.Operation_RegisterClient{RegisterClient: other}})
		for range 10 {
			b.appendCommit()
		}
		b.appendChange(t, &pb.Operation{Body: &pb.Operation_RevokeClient{RevokeClient: other.Name}})
		h := b.buildHistory()
		h.Submissions = append(h.Submissions, &history.Submission{Client: other.Name, SentMs: startMs + deniedAtMs, EndedMs: startMs + deniedAtMs, Result: history.Denied})
		requireViolation(t, h, expected)
	}
}

func TestDrawsOfOneChangeAreLimited(t *testing.T) {
	maxCount := int(fixture.Log.Parameters.GetMaxAttemptsPerChange())
	for drawCount, expected := range map[int]Promise{maxCount: "", maxCount + 1: NoSecondDraw} {
		entries := buildEntries()
		for _, entry := range entries[1 : 1+drawCount] {
			proposal := entry.Decision.SignedProposal.Proposal
			proposal.Change.Resource = "repeated"
			entry.Decision.SignedProposal = fixture.SignProposal(proposal, 0)
			refuse(entry.Decision)
		}
		requireViolation(t, buildHistory(entries), expected)
	}
}

func TestDrawBeyondTheLimitMayOnlyRefuseAnAuthorizedChange(t *testing.T) {
	for name, test := range map[string]struct {
		item                   *pb.ItemSummary
		isApplied, isCommitted bool
		expected               Promise
	}{
		"newer than its source": {item: &pb.ItemSummary{IsBound: true, SourceChecksum: 1, IssuedAtMs: 11}},
		"newer than all":        {item: &pb.ItemSummary{IsBound: true, SourceChecksum: 3, IssuedAtMs: 21}},
		"same time":             {item: &pb.ItemSummary{IsBound: true, SourceChecksum: 2, IssuedAtMs: 20}, expected: NoSecondDraw},
		"other resource":        {item: &pb.ItemSummary{SourceChecksum: 1, IssuedAtMs: 21}, expected: NoSecondDraw},
		"applied":               {item: &pb.ItemSummary{IsBound: true, IssuedAtMs: 21}, isApplied: true, expected: NoSecondDraw},
		"committed":             {item: &pb.ItemSummary{IsBound: true, IssuedAtMs: 21}, isCommitted: true, expected: NoSecondDraw},
	} {
		t.Run(name, func(t *testing.T) {
			b := &logBuilder{Fixture: fixture}
			appendDraw := func(items ...*pb.ItemSummary) *pb.Decision {
				decision := b.appendCommit().GetDecision()
				decision.SignedProposal.Proposal.Change.Resource = "repeated"
				decision.SignedProposal = fixture.SignProposal(decision.GetSignedProposal().GetProposal(), 0)
				decision.EvidenceSummary = EncodeMessage(&pb.EvidenceSummary{Items: items})
				return decision
			}
			appendDraw(&pb.ItemSummary{IsBound: true, SourceChecksum: 1, IssuedAtMs: 10}, &pb.ItemSummary{IsBound: true, SourceChecksum: 2, IssuedAtMs: 20})
			for range fixture.Log.Parameters.GetMaxAttemptsPerChange() {
				refuse(appendDraw())
			}
			if test.isApplied {
				b.appendEntry(&pb.Entry{Claim: &pb.ClaimRecord{Claim: &pb.Claim{Kind: pb.ClaimKind_CLAIM_KIND_APPLIED, ClaimId: "holder", EntryIndexes: []uint64{0}}}})
			}
			if last := appendDraw(test.item); !test.isCommitted {
				refuse(last)
			}
			requireViolation(t, b.buildHistory(), test.expected)
		})
	}
}
