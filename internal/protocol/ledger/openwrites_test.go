package ledger

import (
	"fmt"
	"slices"
	"testing"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	resultApplied, resultFailed = pb.ClaimKind_CLAIM_KIND_APPLIED, pb.ClaimKind_CLAIM_KIND_FAILED

	claimExpired, evidenceTooOld = pb.ClaimDenial_CLAIM_DENIAL_EXPIRED, pb.ClaimDenial_CLAIM_DENIAL_EVIDENCE_TOO_OLD
)

// testBothVersions runs a scenario that requires its argument as an answer: a grant in version 4, and denial from version 5 on.
func testBothVersions(t *testing.T, denial pb.ClaimDenial, runScenario func(h *harness, expected pb.ClaimDenial)) {
	for version, expected := range map[uint32]pb.ClaimDenial{version4: accepted, signing.ProtocolVersion: denial} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) { runScenario(newWindowHarness(t, version, 1), expected) })
	}
}

func TestLateResultOutdatesEarlierEvidence(t *testing.T) {
	for name, closeClaim := range map[string]func(*harness, uint64){
		"expiry": func(h *harness, _ uint64) { h.runFor(2 * oracleWindowMs) },
		"withdrawal": func(h *harness, index uint64) {
			h.recordResult(resultFailed, index)
			h.applyAction(h.draftWithdrawal(index))
		},
	} {
		for _, kind := range []pb.ClaimKind{resultApplied, resultFailed} {
			t.Run(fmt.Sprint(name, " ", kind), func(t *testing.T) {
				testBothVersions(t, conflict, func(h *harness, expected pb.ClaimDenial) {
					replica := h.commitDependent("replica")
					h.requireClaim(accepted, proposerName, replica)
					closeClaim(h, replica)
					primary, unrelated := h.commitDependent("primary", "replica"), h.commitDependent("other", "vault")
					h.recordResult(kind, replica)
					h.requireClaim(expected, proposerName, primary)
					h.applyChanges(unrelated, h.commitDependent("second", "replica"))
				})
			})
		}
	}
}

func TestRetryKeepsWritesOpenForAWindow(t *testing.T) {
	testBothVersions(t, conflictUnapplied, func(h *harness, expected pb.ClaimDenial) {
		replica := h.commitDependent("replica")
		h.requireClaim(accepted, proposerName, replica)
		h.recordResult(resultFailed, replica)
		h.runFor(oracleWindowMs - 1000)
		h.requireClaim(alreadyClaimed, proposerName, replica)
		h.runFor(oracleWindowMs - 1000)
		h.requireClaim(expected, proposerName, h.commitDependent("primary", "replica"))
		h.runFor(2000)
		h.applyChanges(h.commitDependent("second", "replica"))
	})
}

func TestRetryAfterTheExecutionWindowIsExpired(t *testing.T) {
	h := newWindowHarness(t, signing.ProtocolVersion, 1)
	replica := h.commitDependent("replica")
	h.runFor(oracleWindowMs - 1000)
	h.requireClaim(accepted, proposerName, replica)
	h.requireClaim(alreadyClaimed, proposerName, replica)
	for range 2 { // The footprint is open the first time, and closed the second.
		h.commitDependent("keeps-the-page")
		h.runFor(oracleWindowMs - 1000)
		h.requireClaim(claimExpired, proposerName, replica)
	}
}

func TestResultWithUnknownWritesOutdatesEveryDependencyOnce(t *testing.T) {
	h := newWindowHarness(t, version4, 1)
	replica := h.commitDependent("replica")
	h.requireClaim(accepted, proposerName, replica)
	for range 3 {
		h.commitDependent("keeps-the-page")
		h.runFor(oracleWindowMs / 2)
	}
	h.blockVersion = signing.ProtocolVersion
	h.executeBlock(0)
	dependent, independent := h.commitDependent("primary", "replica"), h.commitDependent("other")
	h.recordResult(resultFailed, replica)
	h.requireBlocked(conflict, replica, dependent)
	renewed := h.commitDependent("primary", "replica")
	h.requireAnswer(pb.ClaimDenial_CLAIM_DENIAL_NOT_CLAIMED, resultFailed, proposerName, replica)
	h.requireClaim(claimExpired, proposerName, replica)
	h.applyChanges(independent, renewed)
}

func TestUpgradeKeepsClaimsOpenAndOutdatesEarlierEvidence(t *testing.T) {
	h := newWindowHarness(t, version4, 1)
	replica := h.commitDependent("bucket/replica")
	h.requireClaim(accepted, proposerName, replica)
	h.runFor(oracleWindowMs - 1000)
	dependent, independent := h.commitDependent("primary", "vault"), h.commitDependent("other")
	h.blockVersion = signing.ProtocolVersion
	h.requireClaim(evidenceTooOld, proposerName, dependent)
	h.applyChanges(independent)
	h.runFor(oracleWindowMs - 1000)
	names := []string{"bucket/replica", "bucket/*", "bucket/replica/*"}
	for _, name := range names[:2] {
		h.requireBlocked(conflictUnapplied, replica, h.commitDependent("primary", name))
	}
	h.recordResult(resultApplied, replica)
	h.applyChanges(h.commitDependent("primary", names...))
	for shard := range keyShardCount {
		for _, record := range h.ledger.conflicts.openWrites.listUpdates(uint8(shard)) {
			requireEqual(t, "open write", record, keyRecord{key: record.key})
		}
	}
}

func TestUnreportedWritesKeepTheNewestKeys(t *testing.T) {
	const recordCount, keyCount = 20_000, 50
	listKeys := func(entryIndex uint64) []conflictKey {
		return slices.Repeat([]conflictKey{bundle.ComputeFingerprint(fmt.Append(nil, entryIndex))}, keyCount)
	}
	var table, restored unreportedWrites
	for entryIndex := range uint64(recordCount) {
		table.addKeys(entryIndex, listKeys(entryIndex))
	}
	requireEqual(t, "bucket count", len(table.buckets), maxUnreportedBuckets)
	for _, b := range table.buckets {
		require.NoError(t, restored.restoreBucket(*b))
	}
	for entryIndex := range uint64(recordCount) {
		for _, u := range []*unreportedWrites{&table, &restored} {
			keys, isFound := u.findKeys(entryIndex)
			requireEqual(t, "presence", isFound, int(entryIndex) >= recordCount-len(table.locations))
			requireEqual(t, "equal keys", slices.Equal(keys, listKeys(entryIndex)), isFound)
		}
	}
}
