package ledger

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

// The oracle knows the true time of every event, and nothing of the ledger's state. It reports each pass of the gate
// whose evidence was read before another change could have written a dependency, or whose authorization is withdrawn.

const oracleWindowMs = 8000

var clockErrorsMs = []int64{40_000, -40_000, 600_000, -600_000, 30 * dayMs, -30 * dayMs}

// modelEvidence is one attested item. All times of the model are true times.
type modelEvidence struct {
	item     *pb.Item
	readAtMs int64
}

type modelChange struct {
	modelEvidence
	index                 uint64
	isPassed, isWithdrawn bool
	// writesUntilMs is the latest result, or the end of the execution window after a pass that has none.
	writesUntilMs int64
}

type claimModel struct {
	*harness
	random                           *rand.Rand
	trueMs                           int64
	validatorErrorMs                 int64
	evidence                         []modelEvidence
	changes                          []*modelChange
	objectedAtMs                     map[string]int64
	answerCounts                     map[pb.ClaimDenial]int
	wrongPasses                      []string
	lateResultCount, skewedPassCount int
}

func newWindowHarness(t testing.TB, version uint32, snapshotIntervalBlocks uint64) *harness {
	fixture := genesistest.New(4, signing.Ed25519Verifier{}, editParameters(func(p *pb.Parameters) {
		p.ExecutionWindowMs, p.SnapshotIntervalBlocks = oracleWindowMs, snapshotIntervalBlocks
	}))
	h := &harness{chain: newChain(fixture), t: t, ledger: New(fixture.Log), restored: New(fixture.Log), verifier: verify.New(fixture.Log)}
	h.blockVersion = version
	h.executeBlock(0)
	return h
}

func (m *claimModel) advanceTime(durationMs int64) {
	m.trueMs += durationMs
	m.runFor(durationMs)
}

func (m *claimModel) setValidatorError(errorMs int64) {
	m.nowMs, m.validatorErrorMs = m.trueMs+errorMs, errorMs
	m.advanceTime(1000)
}

// canPropose reports whether a proposer with the validators' clock is admitted. Ledger time does not follow clocks that are days behind.
func (m *claimModel) canPropose() bool { return m.ledger.GetTimeMs() == m.nowMs }

func (m *claimModel) drawResource() string { return fmt.Sprint("r", m.random.IntN(5)) }

func (m *claimModel) collectEvidence() modelEvidence {
	digest := signing.Hash(fmt.Sprint(m.trueMs))
	attestation := &pb.Attestation{Attestor: "approval-service", Resource: m.drawResource(), IssuedAtMs: m.trueMs, SingleUse: m.random.IntN(4) == 0}
	if m.random.IntN(4) > 0 {
		attestation.DependsOn = []string{m.drawResource()}
	}
	evidence := modelEvidence{item: &pb.Item{Kind: "approval", Digest: digest[:], Attestation: attestation}, readAtMs: m.trueMs}
	m.evidence = append(m.evidence, evidence)
	return evidence
}

func (e *modelEvidence) getResource() string { return e.item.GetAttestation().GetResource() }

func drawRecent[T any](random *rand.Rand, values []T, count int) T {
	return values[len(values)-1-random.IntN(min(len(values), count))]
}

// decideChange returns the index of the decision, or false if the change has used up its attempts or is held for an omission.
func (m *claimModel) decideChange(evidence modelEvidence, vote *pb.Vote, expected pb.Outcome) (uint64, bool) {
	m.queueVote(m.online, m.admitWithEvidence(evidence.getResource(), evidence.item), vote)
	entry := m.executeBlock(0).Entries[0].Entry
	return entry.GetIndex(), entry.GetDecision().GetOutcome() == expected
}

// sendClaim gives the holder a wrong clock only while the validators' clocks are right.
func (m *claimModel) sendClaim(kind pb.ClaimKind, change *modelChange) (record *pb.ClaimRecord) {
	holderMs := m.trueMs
	if m.validatorErrorMs == 0 && m.ledger.GetTimeMs() >= m.trueMs && m.random.IntN(4) == 0 {
		holderMs += clockErrorsMs[m.random.IntN(len(clockErrorsMs))]
	} else if m.validatorErrorMs > 0 && m.random.IntN(2) == 0 { // Clocks that are ahead give an upper bound too.
		holderMs = m.nowMs
	}
	signed := m.signClaim(kind, proposerName, change.index)
	m.queueClaims(2, signing.SignClaim(m.Log.ID, m.ClientKey, signed.GetClaim(), holderMs+60_000))
	if entries := m.executeBlock(0).Entries; len(entries) > 0 {
		return entries[0].Entry.GetClaim()
	}
	return nil
}

func (m *claimModel) checkPass(change *modelChange) {
	report := func(format string, arguments ...any) {
		m.wrongPasses = append(m.wrongPasses, fmt.Sprintf("entry %d passes in entry %d, although ", change.index, len(m.entries)-1)+fmt.Sprintf(format, arguments...))
	}
	if change.isWithdrawn || m.objectedAtMs[change.getResource()] > change.readAtMs {
		report("it is withdrawn")
	}
	attestation := change.item.GetAttestation()
	for _, other := range m.changes {
		isDependency := slices.Contains(attestation.GetDependsOn(), other.getResource()) ||
			attestation.GetSingleUse() && other.item.GetAttestation().GetSingleUse() && other.getResource() == change.getResource()
		if other != change && isDependency && other.writesUntilMs > change.readAtMs {
			report("entry %d may write until %d ms after its evidence was read", other.index, other.writesUntilMs-change.readAtMs)
		}
	}
}

func (m *claimModel) claimChange(change *modelChange) {
	record := m.sendClaim(pb.ClaimKind_CLAIM_KIND_ACQUIRE, change)
	if record == nil {
		return
	}
	m.answerCounts[record.GetDenial()]++
	// As a client does, the holder takes alreadyClaimed as a pass unless it has recorded a final result.
	if record.GetDenial() == accepted || record.GetDenial() == alreadyClaimed && change.isPassed {
		m.checkPass(change)
		change.isPassed, change.writesUntilMs = true, m.trueMs+oracleWindowMs
		if m.validatorErrorMs != 0 {
			m.skewedPassCount++
		}
	}
}

func (m *claimModel) recordChange(kind pb.ClaimKind, change *modelChange) {
	if record := m.sendClaim(kind, change); record != nil && record.GetDenial() == accepted {
		if change.writesUntilMs+oracleWindowMs < m.trueMs {
			m.lateResultCount++
		}
		change.isPassed, change.writesUntilMs = kind == pb.ClaimKind_CLAIM_KIND_FAILED, m.trueMs
	}
}

func (m *claimModel) runStep(hasClockErrors bool) {
	m.advanceTime(1 + m.random.Int64N(100))
	step := m.random.IntN(100)
	switch {
	case step < 10 || len(m.evidence) == 0:
		m.collectEvidence()
	case step < 30 || len(m.changes) == 0:
		if evidence := drawRecent(m.random, m.evidence, 3); m.canPropose() {
			if index, isCommitted := m.decideChange(evidence, newEndorsement(""), committed); isCommitted {
				m.changes = append(m.changes, &modelChange{modelEvidence: evidence, index: index})
			}
		}
	case step < 62:
		m.claimChange(drawRecent(m.random, m.changes, 4))
	case step < 82:
		if passed := slices.DeleteFunc(slices.Clone(m.changes), func(change *modelChange) bool { return !change.isPassed }); len(passed) > 0 {
			kinds := []pb.ClaimKind{pb.ClaimKind_CLAIM_KIND_APPLIED, pb.ClaimKind_CLAIM_KIND_FAILED, pb.ClaimKind_CLAIM_KIND_FAILED}
			m.recordChange(kinds[step%len(kinds)], drawRecent(m.random, passed, 4))
		}
	case step < 85:
		if change := drawRecent(m.random, m.changes, 4); !change.isWithdrawn && m.canPropose() {
			m.applyAction(m.draftWithdrawal(change.index))
			change.isWithdrawn = true
		}
	case step < 87:
		if evidence := m.collectEvidence(); m.canPropose() {
			if _, isRefused := m.decideChange(evidence, newItemRejection(1), refused); isRefused {
				m.objectedAtMs[evidence.getResource()] = evidence.readAtMs
			}
		}
	case step < 96:
		m.advanceTime(m.random.Int64N(oracleWindowMs / 2))
	case hasClockErrors && m.validatorErrorMs == 0:
		// Most errors are small, because no signature is admitted during the others.
		m.setValidatorError(clockErrorsMs[m.random.IntN(1+m.random.IntN(len(clockErrorsMs)))^m.random.IntN(2)])
	case hasClockErrors:
		m.setValidatorError(0)
	}
}

// runClaimHistory upgrades from firstVersion to lastVersion after a third of the steps. It judges only the passes from then on.
func runClaimHistory(t *testing.T, seed uint64, firstVersion, lastVersion uint32, hasClockErrors bool) *claimModel {
	const stepCount = 450
	m := &claimModel{
		harness: newWindowHarness(t, firstVersion, 23), random: rand.New(rand.NewPCG(seed, 0)), trueMs: startTimeMs,
		objectedAtMs: map[string]int64{}, answerCounts: map[pb.ClaimDenial]int{},
	}
	for step := range stepCount {
		if step == stepCount/3 && firstVersion != lastVersion {
			m.setValidatorError(0)
			// Version 4 may have lowered the date of an objection, which no later version can restore.
			m.blockVersion, m.wrongPasses = lastVersion, nil
			if hasClockErrors {
				clear(m.objectedAtMs)
			}
		}
		m.runStep(hasClockErrors)
	}
	return m
}

func TestNoClaimPassesOnOutdatedEvidenceInTrueTime(t *testing.T) {
	require.SkipIfShort(t)
	const seedCount = 12
	for _, versions := range [][2]uint32{{version4, version4}, {version4, signing.ProtocolVersion}, {signing.ProtocolVersion, signing.ProtocolVersion}} {
		for _, hasClockErrors := range []bool{false, true} {
			t.Run(fmt.Sprintf("versions %v, clock errors %t", versions, hasClockErrors), func(t *testing.T) {
				t.Parallel()
				var wrongPasses []string
				var lateResultCount, skewedPassCount int
				answerCounts := map[pb.ClaimDenial]int{}
				for seed := range uint64(seedCount) {
					m := runClaimHistory(t, seed, versions[0], versions[1], hasClockErrors)
					for _, description := range m.wrongPasses {
						wrongPasses = append(wrongPasses, fmt.Sprintf("seed %d: %s", seed, description))
					}
					for denial, count := range m.answerCounts {
						answerCounts[denial] += count
					}
					lateResultCount, skewedPassCount = lateResultCount+m.lateResultCount, skewedPassCount+m.skewedPassCount
				}
				t.Logf("%d wrong passes, %d late results, %d passes under wrong clocks, answers %v", len(wrongPasses), lateResultCount, skewedPassCount, answerCounts)
				if expectsWrongPasses := versions[1] == version4; expectsWrongPasses != (len(wrongPasses) > 0) {
					t.Errorf("the oracle finds %d wrong passes, expected some only in version 4:\n%s", len(wrongPasses), strings.Join(wrongPasses, "\n"))
				}
				const minCount = 10
				if min(answerCounts[accepted], answerCounts[alreadyClaimed], answerCounts[conflict], answerCounts[conflictUnapplied], lateResultCount) < minCount ||
					hasClockErrors && skewedPassCount < minCount {
					t.Errorf("expected at least %d grants, retries, conflicts of each kind, late results and passes under wrong clocks", minCount)
				}
			})
		}
	}
}
