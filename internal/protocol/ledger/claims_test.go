package ledger

import (
	"crypto/rand"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

const (
	proposerName = genesistest.ClientName

	accepted       = pb.ClaimDenial_CLAIM_DENIAL_UNSPECIFIED
	alreadyClaimed = pb.ClaimDenial_CLAIM_DENIAL_ALREADY_CLAIMED
)

func addClaimants(source *pb.Genesis) {
	source.Configuration.Clients = append(source.Configuration.Clients,
		&pb.Client{Name: "executor", PublicKey: genesistest.DeriveKey("executor").GetPublicKey(), Roles: []pb.Role{pb.Role_ROLE_EXECUTOR, pb.Role_ROLE_READER}},
		&pb.Client{Name: "other", PublicKey: genesistest.DeriveKey("other").GetPublicKey(), Roles: []pb.Role{pb.Role_ROLE_PROPOSER, pb.Role_ROLE_OPERATOR}})
}

func newClaimHarness(t testing.TB) *harness {
	return startHarness(t, genesistest.New(4, signing.Ed25519Verifier{}, snapshotEveryBlock, addClaimants))
}

// commitProposal returns the index of a new commit in the firewall domain.
func (h *harness) commitProposal() uint64 {
	h.t.Helper()
	name := fmt.Sprint("change-", len(h.entries))
	h.queueVote(h.online, h.startVoting(name, name), newEndorsement(""))
	h.requireDecision(h.executeBlock(0), committed, 0)
	return uint64(len(h.entries) - 1)
}

func (c *chain) signClaim(kind pb.ClaimKind, client string, indexes ...uint64) *pb.SignedClaim {
	claim := &pb.Claim{Kind: kind, Client: client, ClaimId: "run", EntryIndexes: indexes, Nonce: []byte(rand.Text()[:genesis.ClaimNonceLength])}
	return signing.SignClaim(c.Log.ID, genesistest.DeriveKey(client), claim, c.nowMs+60_000)
}

func (c *chain) queueClaims(validator int, claims ...*pb.SignedClaim) {
	body := &pb.Ballot{Validator: uint32(validator)}
	for _, signed := range claims {
		body.Claims = append(body.Claims, signing.Marshal(signed))
	}
	c.extraBallots = append(c.extraBallots, ballot.Sign(c.Log.Committee.Scope, c.Validators[validator], body, nil))
}

func (h *harness) requireAnswer(expected pb.ClaimDenial, kind pb.ClaimKind, client string, indexes ...uint64) *pb.ClaimRecord {
	h.t.Helper()
	h.queueClaims(2, h.signClaim(kind, client, indexes...))
	result := h.executeBlock(0)
	requireEqual(h.t, "number of rejected claims", len(result.RejectedClaims), 0)
	record := result.Entries[len(result.Entries)-1].Entry.GetClaim()
	requireEqual(h.t, "kind", record.GetClaim().GetKind(), kind)
	requireEqual(h.t, fmt.Sprint("denial of ", indexes), record.GetDenial(), expected)
	return record
}

func (h *harness) requireClaim(expected pb.ClaimDenial, client string, indexes ...uint64) *pb.ClaimRecord {
	h.t.Helper()
	return h.requireAnswer(expected, pb.ClaimKind_CLAIM_KIND_ACQUIRE, client, indexes...)
}

func TestClaimIsGrantedOnceAndAtomically(t *testing.T) {
	h := newClaimHarness(t)
	first, second, third := h.commitProposal(), h.commitProposal(), h.commitProposal()
	h.requireClaim(pb.ClaimDenial_CLAIM_DENIAL_NOT_PERMITTED, "other", second)
	h.requireAnswer(pb.ClaimDenial_CLAIM_DENIAL_NOT_CLAIMED, pb.ClaimKind_CLAIM_KIND_APPLIED, proposerName, second)
	h.requireClaim(accepted, "executor", second)
	requireEqual(t, "denied index", h.requireClaim(alreadyClaimed, proposerName, first, second, third).GetDeniedIndex(), second)
	h.requireClaim(pb.ClaimDenial_CLAIM_DENIAL_NOT_AUTHORIZED, proposerName, first, third+1)
	h.requireClaim(pb.ClaimDenial_CLAIM_DENIAL_NOT_AUTHORIZED, "executor", first, 1<<63)
	h.requireClaim(accepted, proposerName, first, third)
	h.requireClaim(alreadyClaimed, "executor", third)
}

func TestOnlyTheHolderRecordsAResult(t *testing.T) {
	const windowMs, notClaimed = 10_000, pb.ClaimDenial_CLAIM_DENIAL_NOT_CLAIMED
	const applied, failed = pb.ClaimKind_CLAIM_KIND_APPLIED, pb.ClaimKind_CLAIM_KIND_FAILED
	for _, delayMs := range []int64{0, windowMs + 1000} {
		h := startHarness(t, genesistest.New(4, signing.Ed25519Verifier{}, snapshotEveryBlock, addClaimants, editParameters(func(p *pb.Parameters) { p.ExecutionWindowMs = windowMs })))
		first, second, unclaimed := h.commitProposal(), h.commitProposal(), h.commitProposal()
		h.requireClaim(accepted, "executor", first, second)
		h.runFor(delayMs)
		requireEqual(t, "FloorIndex > unclaimed", h.ledger.authorizations.FloorIndex > unclaimed, delayMs > 0)
		h.requireAnswer(notClaimed, applied, proposerName, first, second)
		h.requireAnswer(notClaimed, failed, "other", first, second)
		h.requireAnswer(notClaimed, applied, "executor", second)
		h.requireAnswer(notClaimed, applied, "executor", unclaimed)
		h.requireAnswer(accepted, failed, "executor", first, second)
		h.requireAnswer(accepted, applied, "executor", first, second)
		h.requireAnswer(notClaimed, failed, "executor", first, second)
	}
}

func TestForgedOrReplayedClaimMakesNoEntry(t *testing.T) {
	h := newClaimHarness(t)
	first, second := h.commitProposal(), h.commitProposal()
	original, altered := h.signClaim(pb.ClaimKind_CLAIM_KIND_ACQUIRE, proposerName, first), h.signClaim(pb.ClaimKind_CLAIM_KIND_ACQUIRE, proposerName, first)
	altered.Claim.EntryIndexes = []uint64{second}
	h.queueClaims(0, original)
	requireEqual(t, "number of entries", len(h.executeBlock(0).Entries), 1)
	for expected, signed := range map[error]*pb.SignedClaim{
		ErrDuplicateClaim: original,
		ErrClaimant:       altered,
		ErrInvalidClaim:   h.signClaim(pb.ClaimKind_CLAIM_KIND_ACQUIRE, proposerName, second, second),
		ErrExpired:        signing.SignClaim(h.Log.ID, h.ClientKey, altered.GetClaim(), h.nowMs-1),
	} {
		h.queueClaims(3, signed)
		result := h.executeBlock(0)
		requireEqual(t, "number of entries", len(result.Entries), 0)
		require.ErrorIs(t, result.RejectedClaims[0].Err, expected)
	}
	h.requireClaim(accepted, proposerName, second)
}

func TestWithdrawalBlocksClaimsAndRetries(t *testing.T) {
	require.SkipIfShort(t)
	replaceAttestorKey := func(h *harness, domain string) *pb.SignedAction {
		acceptedByFirewall := listAcceptedAttestors(h.Log, h.Log.FindDomain("firewall"))
		names := slices.DeleteFunc(listAcceptedAttestors(h.Log, h.Log.FindDomain(domain)), func(name string) bool {
			return domain != "firewall" && slices.Contains(acceptedByFirewall, name)
		})
		return h.draftChange(&pb.Operation{Body: &pb.Operation_RegisterAttestor{RegisterAttestor: &pb.Attestor{Name: names[0], PublicKey: genesistest.DeriveKey("new").GetPublicKey()}}})
	}
	for name, test := range map[string]struct {
		expected    pb.ClaimDenial
		draftAction func(*harness) *pb.SignedAction
	}{
		"suspension":                   {pb.ClaimDenial_CLAIM_DENIAL_SUSPENDED, func(h *harness) *pb.SignedAction { return h.draftSuspension("firewall") }},
		"suspension of another domain": {accepted, func(h *harness) *pb.SignedAction { return h.draftSuspension("access") }},
		"label":                        {pb.ClaimDenial_CLAIM_DENIAL_LABELLED, func(h *harness) *pb.SignedAction { return h.draftLabel(1) }},
		"label of another entry":       {accepted, func(h *harness) *pb.SignedAction { return h.draftLabel(2) }},
		"narrower scope":               {pb.ClaimDenial_CLAIM_DENIAL_CLIENT_REVOKED, func(h *harness) *pb.SignedAction { return h.draftChange(newScope("network/*")) }},
		"equal scope":                  {accepted, func(h *harness) *pb.SignedAction { return h.draftChange(newScope("*")) }},
		"attestor":                     {pb.ClaimDenial_CLAIM_DENIAL_ATTESTOR_REVOKED, func(h *harness) *pb.SignedAction { return replaceAttestorKey(h, "firewall") }},
		"attestor of another domain":   {accepted, func(h *harness) *pb.SignedAction { return replaceAttestorKey(h, "deletion") }},
		"client": {pb.ClaimDenial_CLAIM_DENIAL_CLIENT_REVOKED, func(h *harness) *pb.SignedAction {
			return h.draftChange(&pb.Operation{Body: &pb.Operation_RevokeClient{RevokeClient: proposerName}})
		}},
	} {
		for _, isRetry := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, retry %t", name, isRetry), func(t *testing.T) {
				h, expected := newClaimHarness(t), test.expected
				for range 3 {
					h.commitProposal()
				}
				if isRetry {
					h.requireClaim(accepted, "executor", 0, 1)
					expected = max(expected, alreadyClaimed)
				}
				h.queueAction(3, test.draftAction(h)) // It shares the block with the claim.
				if record := h.requireClaim(expected, "executor", 0, 1); test.expected != accepted {
					requireEqual(t, "withdrawal index", record.GetWithdrawalIndex(), h.ledger.frontier.End()-2)
				}
				if isRetry {
					h.requireAnswer(accepted, pb.ClaimKind_CLAIM_KIND_FAILED, "executor", 0, 1)
				}
			})
		}
	}
}

func TestSuspensionWithdrawsOnlyEarlierAuthorizationsForGood(t *testing.T) {
	h := newClaimHarness(t)
	escalate := func() uint64 {
		name := fmt.Sprint("escalation-", len(h.entries))
		h.startVoting(name, name)
		return uint64(len(h.entries) - 1)
	}
	approve := func(escalation uint64) uint64 {
		h.applyAction(h.draftResolution(escalation, true))
		return uint64(len(h.entries) - 1)
	}
	earlier := h.commitProposal()
	h.applyAction(h.draftSuspension("firewall"))
	escalation, labelledBefore, labelledAfter := escalate(), escalate(), escalate()
	h.requireClaim(pb.ClaimDenial_CLAIM_DENIAL_NOT_AUTHORIZED, proposerName, escalation)
	h.applyAction(h.draftLabel(labelledBefore))
	approval, withdrawn := approve(escalation), []uint64{approve(labelledBefore), approve(labelledAfter)}
	h.applyAction(h.draftLabel(labelledAfter))
	for _, index := range withdrawn {
		h.requireClaim(pb.ClaimDenial_CLAIM_DENIAL_LABELLED, proposerName, index)
	}
	h.requireClaim(accepted, proposerName, approval)
	h.requireClaim(alreadyClaimed, proposerName, approval)

	h.resumeFirewall()
	h.requireClaim(accepted, proposerName, h.commitProposal())
	h.requireClaim(pb.ClaimDenial_CLAIM_DENIAL_SUSPENDED, proposerName, earlier)
	h.applyAction(h.draftSuspension("firewall"))
	h.requireClaim(pb.ClaimDenial_CLAIM_DENIAL_SUSPENDED, proposerName, approval)
}

// newClaimHarnessInVersion begins with a block of the given version.
func newClaimHarnessInVersion(t testing.TB, version uint32) *harness {
	fixture := genesistest.New(4, signing.Ed25519Verifier{}, snapshotEveryBlock, addClaimants)
	h := &harness{chain: newChain(fixture), t: t, ledger: New(fixture.Log), restored: New(fixture.Log), verifier: verify.New(fixture.Log)}
	h.blockVersion = version
	h.executeBlock(0)
	return h
}

func TestSuspensionWithdrawsAnApprovalWhoseContentMatchesNoDomain(t *testing.T) {
	for _, test := range []struct {
		approvalVersion, suspensionVersion uint32
		// suspensionNumber is the 1-based number of the suspension that withdraws the approval, or 0.
		suspensionNumber uint64
	}{{version2, version3, 0}, {version2, version4, 1}, {version3, version3, 2}, {version3, signing.ProtocolVersion, 2}, {signing.ProtocolVersion, signing.ProtocolVersion, 2}} {
		h, source := newClaimHarnessInVersion(t, test.approvalVersion), newProposal("key", "network")
		source.Change.Content = `{"direction":"egress"}`
		h.queueEvidence(h.admitAttempt(0, h.newAttempt(source, 60_000)))
		h.requireDecision(h.executeBlock(0), escalated, pb.EscalationReason_ESCALATION_REASON_UNCALIBRATED)
		approval := h.approveEscalation(0)
		h.blockVersion = test.suspensionVersion
		h.applyAction(h.draftSuspension("access"))
		h.applyAction(h.draftSuspension("firewall"))
		if test.suspensionNumber == 0 { // A replay of version 3 must give its original result.
			h.requireClaim(accepted, proposerName, approval)
		} else {
			requireEqual(t, "withdrawal index", h.requireClaim(pb.ClaimDenial_CLAIM_DENIAL_SUSPENDED, proposerName, approval).GetWithdrawalIndex(), approval+test.suspensionNumber)
		}
		isVersion3 := h.entries[approval].Entry.GetHeight() >= h.ledger.GetFirstVersion3Height()
		_, withdrawalIndex := FindWithdrawal(h.current, h.entries[approval].Entry, []*pb.Entry{h.entries[approval+1].Entry, h.entries[approval+2].Entry}, isVersion3)
		requireEqual(t, "withdrawal by the second suspension", withdrawalIndex != nil && *withdrawalIndex == approval+2, test.suspensionNumber == 2)
	}
}

// forgetAuthorizations gives both ledgers the state that follows a snapshot of format version 1.
func (h *harness) forgetAuthorizations() {
	for _, l := range []*Ledger{h.ledger, h.restored} {
		l.authorizations.pages = nil
		l.restoreAuthorizations(nil)
	}
}

func TestAuthorizationOfVersion1CannotBeClaimed(t *testing.T) {
	h := newClaimHarness(t)
	before := h.commitProposal()
	h.forgetAuthorizations()
	after := h.commitProposal()
	for _, client := range []string{"other", "executor", proposerName} {
		h.requireClaim(pb.ClaimDenial_CLAIM_DENIAL_EXPIRED, client, before)
	}
	h.requireClaim(pb.ClaimDenial_CLAIM_DENIAL_EXPIRED, proposerName, before, after)
	h.requireClaim(accepted, proposerName, after)
}

func TestLabelOfVersion1WithdrawsALaterApproval(t *testing.T) {
	h := newClaimHarness(t)
	h.applyAction(h.draftSuspension("firewall"))
	const labelledBefore, labelledAfter, unlabelled = 1, 2, 3
	for _, name := range []string{"a", "b", "c"} {
		h.startVoting(name, name)
	}
	// Before forgetAuthorizations, this leaves the same key as either label of version 1.
	labelAsValid := func(index uint64) {
		draft := h.draftLabel(index)
		draft.GetAction().GetLabel().Harmful = false
		signed := h.SignAction(draft.GetAction(), "operator-1")
		signed.Receipt = draft.GetReceipt()
		h.applyAction(signed)
	}
	labelAsValid(labelledBefore)
	h.forgetAuthorizations()
	labelAsValid(labelledAfter)
	for escalation, expected := range map[uint64]pb.ClaimDenial{labelledBefore: pb.ClaimDenial_CLAIM_DENIAL_LABELLED, labelledAfter: accepted, unlabelled: accepted} {
		h.applyAction(h.draftResolution(escalation, true))
		h.requireClaim(expected, proposerName, uint64(len(h.entries)-1))
	}
}

func TestRedactionSurvivesSnapshotsAndIsNotRepeated(t *testing.T) {
	h, digest := newClaimHarness(t), signing.Hash("item")
	decision := &pb.Decision{SignedProposal: &pb.SignedProposal{Proposal: &pb.Proposal{ManifestDigest: digest[:]}}, Encoding: &pb.Encoding{ShardRoot: digest[:]}}
	action := require.Value(h.ledger.GetGovernance().DraftRedaction("", [][]byte{digest[:]}, &pb.Entry{Decision: decision})).GetAction()
	require.ErrorIs(t, h.rejectAction(h.SignAction(action, "operator-0")), governance.ErrUnauthorized)
	signed := h.SignAction(action, "operator-0", "operator-1")
	h.applyAction(signed)
	h.applyAction(h.draftChange(newScope("*")))
	require.ErrorIs(t, h.rejectAction(signed), governance.ErrSuperseded)
	if state := h.restored.GetGovernance(); state.FindRedactedItem(digest[:]) == nil || len(state.RedactedBundles) != 1 {
		t.Error("the restored ledger lacks the redaction")
	}
}

// appendSyntheticCommits appends count commits of 1,000 clients, each followed by two other entries, and advances time by 0.5 ms for each.
func appendSyntheticCommits(l *Ledger, count int) {
	l.result = &Result{}
	for number := range 3 * count {
		entry := &pb.Entry{Index: l.frontier.End()}
		if number%3 == 0 {
			change := &pb.Change{Action: "firewall.add_rule", Resource: fmt.Sprint("firewall/production-", entry.GetIndex()%10_000)}
			proposal := &pb.Proposal{Client: fmt.Sprint("client-", entry.GetIndex()%1000), Change: change}
			entry.Decision = &pb.Decision{Outcome: committed, Domain: "firewall", SignedProposal: &pb.SignedProposal{Proposal: proposal}}
			approval := &pb.ItemSummary{Number: 1, IssuedAtMs: l.timeMs - 60_000, IsBound: true, SingleUse: true}
			items := []*pb.ItemSummary{approval, {Number: 2, IssuedAtMs: l.timeMs - int64(number), IsBound: true, SourceChecksum: 2}}
			if number%9 == 0 { // A deletion has a third item, and its backup has three dependencies.
				items = append(items, &pb.ItemSummary{Number: 3, IssuedAtMs: l.timeMs - 100_000, IsBound: true, SourceChecksum: 3, Dependencies: []byte("location subtreeancestor")})
			}
			entry.LedgerTimeMs, entry.Decision.EvidenceSummary = l.timeMs, signing.Marshal(&pb.EvidenceSummary{Items: items})
			l.addFootprint(footprint{entryIndex: entry.GetIndex(), changeKey: bundle.ComputeFingerprint(fmt.Append(nil, entry.GetIndex()))}, entry, l.log.Parameters, nil)
			l.recordCutoff(entry.GetIndex(), l.log)
			l.trackCommit(entry, l.log)
		}
		l.appendLeaf(entry, []byte{0}, signing.Digest{}, signing.Digest{})
	}
	l.timeMs, l.steadyMs = l.timeMs+int64(count/2), l.steadyMs+int64(count/2)
	l.trackAuthorizations()
}

func TestAuthorizationStateIsBoundedByTheExecutionWindow(t *testing.T) {
	require.SkipIfShort(t)
	const windowMs = 10_000
	l := startHarness(t, newFixture(4, addClaimants, editParameters(func(p *pb.Parameters) { p.ExecutionWindowMs = windowMs }))).ledger
	executor := l.log.FindClient("executor")
	for range 60 {
		appendSyntheticCommits(l, 2000)
		shared := l.buildSnapshot()
		oldest := l.frontier.End() - min(l.frontier.End(), 6*windowMs)
		if denial, _ := l.findDenial(executor, oldest); denial != accepted {
			t.Fatalf("entry %d is within its window, but has the denial %v", oldest, denial)
		}
		l.authorizations.pages.markClaimed(oldest+3, l.getMonotonicTimeMs())
		l.withdrawLabelled(oldest+6, l.frontier.End())
		_, _, err := Restore(l.log, shared.Parts) // It fails if a part has been modified.
		require.NoError(t, err)
	}
	denial, _ := l.findDenial(executor, 3)
	requireEqual(t, "denial of a pruned claim", denial, pb.ClaimDenial_CLAIM_DENIAL_EXPIRED)
	if pageCount, groupCount := len(l.authorizations.pages), len(l.authorizations.Groups); pageCount > 3 || groupCount > 1030 {
		t.Errorf("the state has %d pages and %d groups, expected at most 3 and 1030", pageCount, groupCount)
	}

	claimedIndex := l.frontier.End() - 3
	l.authorizations.pages.markClaimed(claimedIndex, l.getMonotonicTimeMs())
	l.timeMs, l.steadyMs = l.timeMs+windowMs+1, l.steadyMs+windowMs+1
	appendSyntheticCommits(l, 0)
	requireEqual(t, "pages of an idle log", len(l.authorizations.pages), 0)
	appendSyntheticCommits(l, 1)
	denial, _ = l.findDenial(executor, claimedIndex)
	requireEqual(t, "denial of a pruned claim in a recreated page", denial, pb.ClaimDenial_CLAIM_DENIAL_EXPIRED)
	denial, _ = l.findDenial(executor, claimedIndex+3)
	requireEqual(t, "denial of a new commit in a recreated page", denial, accepted)
}

// BenchmarkClaims measures one validator with the state of an hour at 2,000 commits/s. Claims are spread over that hour.
func BenchmarkClaims(b *testing.B) {
	const commitCount, claimsPerBlock = 7_200_000, 100
	fixture := genesistest.New(4, signing.Ed25519Verifier{}, addClaimants, editParameters(func(p *pb.Parameters) { p.ExecutionWindowMs *= 2 }))
	c, l := newChain(fixture), New(fixture.Log)
	l.timeMs = c.nowMs
	for range commitCount / 2000 {
		appendSyntheticCommits(l, 2000)
	}
	c.nowMs = l.timeMs
	l.buildSnapshot()
	var verifyTime, executeTime, snapshotTime time.Duration
	var claimCount uint64
	for b.Loop() {
		var claims []*pb.SignedClaim
		for range claimsPerBlock {
			claims, claimCount = append(claims, c.signClaim(pb.ClaimKind_CLAIM_KIND_ACQUIRE, "executor", claimCount*7919%commitCount*3)), claimCount+1
		}
		c.queueClaims(0, claims...)
		header, payload := c.buildBlock(50)
		start := time.Now()
		batch := DecodeBatch(payload)
		batch.VerifySignatures(l.log)
		verifiedAt := time.Now()
		result := l.Execute(header, batch)
		verifyTime, executeTime = verifyTime+verifiedAt.Sub(start), executeTime+time.Since(verifiedAt)
		requireEqual(b, "denial", result.Entries[claimsPerBlock-1].Entry.GetClaim().GetDenial(), accepted)
	}
	start := time.Now()
	snapshot := l.buildSnapshot()
	snapshotTime = time.Since(start)
	b.ReportMetric(float64(verifyTime.Microseconds())/float64(claimCount), "verify-us/claim")
	b.ReportMetric(float64(executeTime.Microseconds())/float64(claimCount), "execute-us/claim")
	b.ReportMetric(snapshotTime.Seconds()*1000, "snapshot-ms")
	b.ReportMetric(float64(len(slices.Concat(snapshot.Parts...)))/1e6, "snapshot-MB")
}
