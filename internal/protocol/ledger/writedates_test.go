package ledger

import (
	"testing"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// shiftClocks moves the clocks of the validators and the clients, and lets ledger time follow.
func (h *harness) shiftClocks(distanceMs int64) {
	h.t.Helper()
	h.executeBlock(distanceMs)
	h.runFor(1000)
	requireEqual(h.t, "ledger time", h.ledger.GetTimeMs(), h.nowMs)
}

// sendAhead sends a claim or a result of a holder whose clock is aheadMs ahead of the validators'.
func (h *harness) sendAhead(aheadMs int64, kind pb.ClaimKind, index uint64) {
	h.t.Helper()
	h.queueClaims(2, signing.SignClaim(h.Log.ID, h.ClientKey, h.signClaim(kind, proposerName, index).GetClaim(), h.nowMs+aheadMs+60_000))
	requireEqual(h.t, "denial", h.executeBlock(0).Entries[0].Entry.GetClaim().GetDenial(), accepted)
}

func TestSlowValidatorsDateNoWriteBeforeItsPass(t *testing.T) {
	const errorMs = 40_000
	for name, closeClaim := range map[string]func(*harness, uint64){
		"expiry":                  func(h *harness, _ uint64) { h.runFor(oracleWindowMs + 1000) },
		"result of a slow holder": func(h *harness, index uint64) { h.recordResult(resultApplied, index) },
		"failure and withdrawal": func(h *harness, index uint64) {
			h.sendAhead(errorMs, resultFailed, index)
			h.applyAction(h.draftWithdrawal(index))
		},
	} {
		t.Run(name, func(t *testing.T) {
			testBothVersions(t, conflict, func(h *harness, expected pb.ClaimDenial) {
				backup, replica := h.attestItem("primary", "replica"), h.commitDependent("replica")
				backup.Attestation.IssuedAtMs += errorMs
				h.sendAhead(errorMs, pb.ClaimKind_CLAIM_KIND_ACQUIRE, replica)
				closeClaim(h, replica)
				h.shiftClocks(errorMs)
				h.requireClaim(expected, proposerName, h.commitWithEvidence("primary", backup))
				h.applyChanges(h.commitDependent("second", "replica"))
			})
		})
	}
}

func TestClaimUnderSlowClocksLowersNoDate(t *testing.T) {
	const errorMs = 600_000
	for denial, outdateEvidence := range map[pb.ClaimDenial]func(*harness){
		conflict: func(h *harness) { h.applyChanges(h.commitDependent("replica")) },
		pb.ClaimDenial_CLAIM_DENIAL_REFUSED: func(h *harness) {
			h.decideWithEvidence(refused, newItemRejection(1), "primary", h.attestItem("primary"))
		},
	} {
		t.Run(denial.String(), func(t *testing.T) {
			testBothVersions(t, denial, func(h *harness, expected pb.ClaimDenial) {
				h.shiftClocks(2 * errorMs) // A correction cannot go below the log's first time.
				backup := h.attestItem("primary", "replica")
				outdateEvidence(h)
				h.shiftClocks(-errorMs)
				for range 4 { // An objection has four records.
					h.queueClaims(2, h.signClaim(pb.ClaimKind_CLAIM_KIND_ACQUIRE, proposerName, h.commitDependent("primary", "replica")))
					h.executeBlock(0)
				}
				h.shiftClocks(errorMs)
				h.requireClaim(expected, proposerName, h.commitWithEvidence("primary", backup))
				h.applyChanges(h.commitDependent("primary", "replica"))
			})
		})
	}
}

func TestObjectionKeepsItsDateUnderSlowClocks(t *testing.T) {
	const errorMs = 600_000
	testBothVersions(t, pb.ClaimDenial_CLAIM_DENIAL_REFUSED, func(h *harness, expected pb.ClaimDenial) {
		h.shiftClocks(2 * errorMs)
		approval, denial := h.attestItem("orders"), h.attestItem("orders")
		h.shiftClocks(-errorMs)
		h.decideWithEvidence(refused, newItemRejection(1), "orders", denial)
		h.shiftClocks(errorMs)
		h.requireClaim(expected, proposerName, h.commitWithEvidence("orders", approval))
		h.applyChanges(h.commitDependent("orders"))
	})
}

func TestCorrectionHidesNoEvictedWrite(t *testing.T) {
	const errorMs = 600_000
	h := newWindowHarness(t, signing.ProtocolVersion, 1)
	h.shiftClocks(2 * errorMs)
	backup := h.attestItem("primary", "replica")
	h.applyChanges(h.commitDependent("replica"))
	for _, l := range []*Ledger{h.ledger, h.restored} { // Writes of more than maxHistoryKeys keys would have the same effect.
		l.conflicts.history, l.authorizations.ForgottenWritesMs, l.authorizations.EvictedWritesMs = keyTable{}, l.timeMs, l.timeMs
	}
	h.shiftClocks(-errorMs)
	h.shiftClocks(errorMs)
	h.requireClaim(evidenceTooOld, proposerName, h.commitWithEvidence("primary", backup))
	h.applyChanges(h.commitDependent("primary", "replica"))
}

func (h *harness) attestSingleUse(resource string, aheadMs int64) *pb.Item {
	item := h.attestItem(resource)
	item.Attestation.SingleUse, item.Attestation.IssuedAtMs = true, item.GetAttestation().GetIssuedAtMs()+aheadMs
	return item
}

func TestOlderItemDoesNotLetAnApprovalPassTwice(t *testing.T) {
	const aheadMs = 30_000
	testBothVersions(t, conflict, func(h *harness, expected pb.ClaimDenial) {
		approval := h.attestSingleUse("role", aheadMs)
		h.applyChanges(h.commitWithEvidence("role", h.attestSingleUse("other", -1000), approval))
		h.runFor(2000)
		h.requireClaim(expected, proposerName, h.commitWithEvidence("role", approval))
	})
}

func TestApprovalThatVersion4DatedBackPassesNoSecondTime(t *testing.T) {
	h := newWindowHarness(t, version4, 1)
	approval, unused := h.attestSingleUse("role", 1000), h.attestSingleUse("unused", 0)
	h.applyChanges(h.commitWithEvidence("role", h.attestSingleUse("other", -1000), approval))
	h.runFor(2000)
	h.blockVersion = signing.ProtocolVersion
	h.requireClaim(evidenceTooOld, proposerName, h.commitWithEvidence("role", approval))
	h.applyChanges(h.commitWithEvidence("unused", unused), h.commitWithEvidence("role", h.attestSingleUse("role", 0)))
}

// A policy without max_age_ms accepts such an item, and each footprint would have an earlier date for it.
func TestApprovalFromTheFuturePassesOnlyOnceItsDateIsNear(t *testing.T) {
	const aheadMs = 600_000
	h := newWindowHarness(t, signing.ProtocolVersion, 1)
	approval := h.attestSingleUse("role", aheadMs)
	h.requireClaim(evidenceTooOld, proposerName, h.commitWithEvidence("role", approval))
	h.shiftClocks(aheadMs - 60_000)
	h.applyChanges(h.commitWithEvidence("role", approval))
	h.shiftClocks(aheadMs)
	h.requireClaim(conflict, proposerName, h.commitWithEvidence("role", approval))
}

// recordThroughIngress records a result of a holder whose clock is behind, in a ballot of validator 2 that is aheadMs after ledger time.
func (h *harness) recordThroughIngress(index uint64, aheadMs int64) {
	h.t.Helper()
	signed := signing.SignClaim(h.Log.ID, h.ClientKey, h.signClaim(resultApplied, proposerName, index).GetClaim(), h.nowMs+30_000)
	body := &pb.Ballot{Validator: 2, TimestampMs: h.nowMs + aheadMs, Claims: [][]byte{signing.Marshal(signed)}}
	h.extraBallots = append(h.extraBallots, ballot.Sign(h.Log.Committee.Scope, h.Validators[2], body, nil))
	requireEqual(h.t, "denial", h.executeBlock(0).Entries[0].Entry.GetClaim().GetDenial(), accepted)
}

func TestResultOfASlowHolderInAnIdleLogIsDatedByItsIngress(t *testing.T) {
	const lagMs = 900
	testBothVersions(t, conflict, func(h *harness, expected pb.ClaimDenial) {
		replica := h.commitDependent("replica")
		h.requireClaim(accepted, proposerName, replica)
		backup := h.attestItem("primary", "replica")
		backup.Attestation.IssuedAtMs += lagMs / 2
		h.recordThroughIngress(replica, lagMs)
		h.runFor(lagMs)
		h.requireClaim(expected, proposerName, h.commitWithEvidence("primary", backup))
		h.applyChanges(h.commitDependent("second", "replica"))
	})
}

func TestFaultyIngressPostdatesAResultByAtMostTheResponsiveWindow(t *testing.T) {
	h := newWindowHarness(t, signing.ProtocolVersion, 1)
	replica := h.commitDependent("replica")
	h.requireClaim(accepted, proposerName, replica)
	h.recordThroughIngress(replica, dayMs)
	h.runFor(h.Log.Parameters.GetResponsiveWindowMs())
	h.applyChanges(h.commitDependent("primary", "replica"))
}

// A client waits until its clock has passed that of an honest validator, or for 3 s, which ledger time then reflects.
func TestResultOfASlowHolderThroughALyingIngressOutdatesEarlierEvidence(t *testing.T) {
	const lagMs = 900
	for name, recordResult := range map[string]func(*harness, uint64){
		"holder's clock": func(h *harness, index uint64) { h.sendAhead(lagMs, resultApplied, index) },
		"ledger time": func(h *harness, index uint64) {
			h.runFor(h.Log.Parameters.GetResponsiveWindowMs())
			h.recordThroughIngress(index, 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newWindowHarness(t, signing.ProtocolVersion, 1)
			replica := h.commitDependent("replica")
			h.requireClaim(accepted, proposerName, replica)
			backup := h.attestItem("primary", "replica")
			backup.Attestation.IssuedAtMs += lagMs / 2 // The write ends lagMs after ledger time.
			recordResult(h, replica)
			h.runFor(lagMs)
			h.requireClaim(conflict, proposerName, h.commitWithEvidence("primary", backup))
		})
	}
}
