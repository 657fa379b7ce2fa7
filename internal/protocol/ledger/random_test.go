package ledger

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// setShortTimeouts makes every timer and limit take effect within a few blocks.
func setShortTimeouts(p *pb.Parameters) {
	p.MaxProposalLifetimeMs, p.CooldownMs, p.ResponsiveWindowMs = 6_000, 8_000, 1_000
	p.EvidenceTimeoutMs, p.JudgeTimeoutMs, p.DecisionDeadlineMs = 1_500, 1_000, 2_500
	p.LeaderTimeoutMs = 250
	p.MaxAttemptsPerChange, p.MaxPendingPerIngress = 2, 4
}

// randomLoad queues retries, conflicts, replays and all kinds of statements on a small set of keys and changes.
type randomLoad struct {
	*harness
	random  *rand.Rand
	history []*pb.Attempt
	// completeBallots, if set, runs once the statements of a block are queued.
	completeBallots func()
}

func (r *randomLoad) drawSet(probability float64) (set validatorset.Set) {
	for validator := range r.Validators {
		if r.random.Float64() < probability {
			set.Add(validator)
		}
	}
	return set
}

func (r *randomLoad) queueRandomAttempt() {
	if len(r.history) > 0 && r.random.IntN(4) == 0 {
		r.queueAttempt(r.random.IntN(3), r.history[len(r.history)-1-r.random.IntN(min(len(r.history), 10))])
		return
	}
	key := int(r.height/8) + r.random.IntN(6)
	proposal := newProposal(fmt.Sprint(key), fmt.Sprint((key+r.random.IntN(12)/11)%5))
	if key%11 == 0 {
		proposal.Change.Action = "dns.update"
	}
	r.panelNumber = uint32(len(r.history) % 9)
	attempt := r.newAttempt(proposal, r.random.Int64N(7)*1_000)
	if len(r.history)%3 == 0 {
		attempt.SkippedMembers = validatorset.New(len(r.history)%16, len(r.history)%7).Encode()
	}
	if r.random.IntN(8) == 0 {
		attempt = forgeAttempt(attempt)
	}
	r.history = append(r.history, attempt)
	r.queueAttempt(r.random.IntN(3), attempt)
}

func (r *randomLoad) queueRandomStatements(attempt *Attempt) {
	id, location := attempt.ID, fmt.Sprint("L", r.random.IntN(12))
	switch r.random.IntN(9) {
	case 0, 1:
		r.queueStatement(r.drawSet(0.8), id, ballot.Statement{Stored: true, Checked: !isForged(attempt.Header)})
	case 2, 3:
		r.queueVote(r.drawSet(r.random.Float64()), id, newEndorsement(location))
	case 4:
		r.queueVote(r.drawSet(r.random.Float64()/3), id, newRejection(location))
	case 5:
		r.queueVote(r.drawSet(0.2), id, newAbstention(pb.AbstentionReason(r.random.IntN(4))))
	case 6:
		r.queueConfirmations(r.drawSet(0.1), id)
	}
}

func (r *randomLoad) executeRandomBlock() *Result {
	if r.random.IntN(15) == 0 {
		r.online = r.drawSet([]float64{1, 1, 0.9, 0.6}[r.random.IntN(4)])
	}
	for range r.random.IntN(3) {
		r.queueRandomAttempt()
	}
	for attempt := range r.ledger.ListAttempts() {
		r.queueRandomStatements(attempt)
	}
	if r.completeBallots != nil {
		r.completeBallots()
	}
	return r.executeBlock([]int64{0, 20, 20, 100, 100, 300, 300, 1_200}[r.random.IntN(8)])
}

// TestRandomHistories relies on the harness, which compares each block with a restored ledger and verifies each entry.
func TestRandomHistories(t *testing.T) {
	require.SkipIfShort(t)
	fixture := newFixture(16, editParameters(setShortTimeouts))
	observed := map[string]bool{}
	for seed := range uint64(20) {
		load := &randomLoad{harness: startHarness(t, fixture), random: rand.New(rand.NewPCG(seed, 0))}
		pending, decidedAtMs := map[signing.Digest]bool{}, map[signing.Digest]int64{}
		for range 250 {
			result := load.executeRandomBlock()
			for _, id := range result.Admitted {
				pending[id] = true
			}
			for _, id := range result.Closed {
				delete(pending, id)
			}
			for attempt := range load.ledger.ListAttempts() {
				requireEqual(t, "report of a pending attempt", pending[attempt.ID], true)
			}
			requireEqual(t, "count of admitted, unclosed attempts", len(pending), len(load.ledger.attempts))
			for _, entry := range result.Entries {
				if previousMs, exists := decidedAtMs[entry.KeyID]; exists && load.ledger.GetTimeMs()-previousMs < 6_000 {
					t.Fatalf("seed %d: key was decided at %d ms and again at %d ms", seed, previousMs, load.ledger.GetTimeMs())
				}
				decidedAtMs[entry.KeyID] = load.ledger.GetTimeMs()
				observed[fmt.Sprint(entry.Entry.GetDecision().GetOutcome(), entry.Entry.GetDecision().GetEscalationReason())] = true
			}
			if len(result.NeedConfirmation) > 0 {
				observed["confirmation request"] = true
			}
			if len(load.ledger.dormant) > 0 {
				observed["dormant proposal"] = true
			}
		}
		load.requireDrained()
	}
	if len(observed) != 9 {
		t.Errorf("histories reached %q, expected 7 kinds of decision, a confirmation request and a dormant proposal", slices.Sorted(maps.Keys(observed)))
	}
}

// requireDrained requires that an idle ledger forgets everything.
func (h *harness) requireDrained() {
	h.t.Helper()
	h.online = validatorset.NewRange(len(h.Validators))
	h.runFor(20_000 + MaxDeadlineFactor*h.Log.Parameters.GetDecisionDeadlineMs())
	l := h.ledger
	for name, size := range map[string]int{
		"proposals": len(l.proposals), "pending": len(l.pending), "dormant": len(l.dormant), "drawsByChange": len(l.drawsByChange),
		"attempts": len(l.attempts), "attemptsByIngress": int(slices.Max(l.attemptsByIngress)),
		"timers": len(l.unauthenticated) + len(slices.Collect(l.ListAttempts())) + len(slices.Collect(l.evidenceTimers.listValues())) + l.confirmationTimers.Len() + l.wideningTimers.Len(), "decidedKeys": l.decidedKeys.countKeys(), "cooldown": l.cooldown.exact.countKeys(),
		"rationaleBlocks": len(l.rationaleBlocks),
		"positions":       l.positions.byteCount + len(l.positions.blocks) + len(l.positions.pinned),
	} {
		requireEqual(h.t, "size of "+name, size, 0)
	}
}

// FuzzExecute orders an arbitrary, correctly signed ballot body and arbitrary statements of one faulty validator.
func FuzzExecute(f *testing.F) {
	fixture := newFixture(12, editParameters(setShortTimeouts))
	seed := startHarness(f, fixture)
	id := seed.admitAttempt(0, seed.newAttempt(newProposal("key", "network"), 5_000))
	seed.queueAttempt(0, seed.newAttempt(newProposal("other", "other"), 1_000))
	seed.queueVote(newSpan(0, 1), id, newEndorsement("/approved"))
	signed := seed.signBallot(0, 99, seed.nowMs)
	decoded, err := ballot.Decode(signed)
	require.ErrorIs(f, err, nil)
	f.Add(signed.GetBody(), decoded.GetStatements())
	f.Fuzz(func(t *testing.T, body, statements []byte) {
		h := startHarness(t, fixture)
		id := h.admitAttempt(0, h.newAttempt(newProposal("key", "network"), 5_000))
		records, _ := new(ballot.Reader).Read(statements)
		digest := ballot.HashAttemptIDs(slices.Repeat([]signing.Digest{id}, len(records)))
		for _, body := range [][]byte{body, signing.Marshal(&pb.Ballot{Version: signing.FormatVersion, Statements: statements, AttemptIdsDigest: digest[:]})} {
			h.extraBallots = append(h.extraBallots, &pb.SignedBallot{Body: body, Signature: h.Validators[0].Sign(ballot.BuildMessage(h.Log.Committee.Scope, body))})
		}
		h.queueEvidence(id)
		h.executeBlock(20)
		requireEqual(t, "ledger time", h.ledger.GetTimeMs(), h.nowMs)
		h.queueVote(newSpan(1, 12), id, newEndorsement(""))
		h.requireDecision(h.executeBlock(20), committed, 0)
	})
}

func FuzzDecodeBatch(f *testing.F) {
	seed := newChain(newFixture(4))
	seed.queueAttempt(0, seed.newAttempt(newProposal("key", "network"), 1_000))
	header, payload := seed.buildBlock(0)
	f.Add(payload)
	f.Fuzz(func(t *testing.T, payload []byte) {
		batch := DecodeBatch(payload)
		result := New(seed.Log).Execute(header, batch)
		requireEqual(t, "entry count", len(result.Entries), 0)
		if reported := len(result.Admitted) + len(result.Ignored); reported > len(batch.Attempts) {
			t.Fatalf("result reports %d attempts, but the batch has %d", reported, len(batch.Attempts))
		}
	})
}

// TestRandomClaimHistories relies on the harness as TestRandomHistories does. Its logged digests let one compare two implementations.
func TestRandomClaimHistories(t *testing.T) {
	require.SkipIfShort(t)
	observed := map[pb.ClaimDenial]bool{}
	for seed := range uint64(4) {
		h, random := newClaimHarness(t), rand.New(rand.NewPCG(seed, 0))
		drawName := func() string {
			return fmt.Sprint(random.IntN(12), []string{"", "/x", "/*", "#part"}[random.IntN(4)])
		}
		var answers []byte
		commits := []uint64{h.commitDependent("first")}
		for range 300 {
			index := commits[len(commits)-1-random.IntN(min(len(commits), 6))]
			switch step := random.IntN(30); {
			case step == 0:
				resource := drawName()
				h.decideWithEvidence(refused, newItemRejection(1), resource, h.attestItem(resource))
			case step < 10:
				commits = append(commits, h.commitDependent(drawName(), drawName(), drawName()))
			default:
				h.queueClaims(2, h.signClaim(pb.ClaimKind(1+step%3), proposerName, index))
				record := h.executeBlock(0).Entries[0].Entry.GetClaim()
				observed[record.GetDenial()], answers = true, fmt.Appendln(answers, record.GetDenial(), record.GetBlockingIndex(), record.GetWithdrawalIndex())
			}
		}
		t.Logf("seed %d: the digest of the answers is %s", seed, signing.Hash("answers", answers))
	}
	if !observed[accepted] || !observed[conflict] || !observed[conflictUnapplied] {
		t.Errorf("the answers are %v, expected a grant and both kinds of conflict", observed)
	}
}
