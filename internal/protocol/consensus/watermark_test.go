package consensus

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// recoveryRole describes a validator relative to a checkpoint that no reachable disk has.
// An old disk and an empty one differ only in the LocalRecord that the host derives.
type recoveryRole struct {
	record LocalRecord
	// isRunning means that the validator has not restarted. A liar claims the same.
	hasSigned, isRunning, isAbsent bool
}

var (
	laggingRoles = []recoveryRole{{isRunning: true}, {record: RecordPresent}, {record: RecordAssumed}, {record: RecordMissing}, {record: RecordCorrupt}, {record: RecordEpochsOnly}}
	signerRoles  = []recoveryRole{
		{hasSigned: true, isAbsent: true},
		{hasSigned: true, record: RecordPresent},
		{hasSigned: true, record: RecordMissing},
		{hasSigned: true, record: RecordCorrupt},
		{hasSigned: true, record: RecordEpochsOnly},
		{hasSigned: true, record: RecordLowerBound},
	}
)

// listMultisets returns each multiset of size elements of roles.
func listMultisets(roles []recoveryRole, size int) [][]recoveryRole {
	if size == 0 {
		return [][]recoveryRole{nil}
	}
	var multisets [][]recoveryRole
	for index, role := range roles {
		for _, rest := range listMultisets(roles[index:], size-1) {
			multisets = append(multisets, append(rest, role))
		}
	}
	return multisets
}

// runRecovery exchanges recovery replies until no further replica recovers. An absent validator's Core is nil.
func runRecovery(roles []recoveryRole, byzantineCount int, endsEpoch bool) []*Core {
	committee, signers, leaders := newTestCommittee(len(roles))
	cores := make([]*Core, len(roles))
	for index, role := range roles {
		if role.isAbsent {
			continue
		}
		cores[index] = New(Config{
			Self: index, Committee: committee, Signer: signers[index], Leaders: leaders, ByzantineCount: byzantineCount,
			BlockInterval: testBlockInterval, LeaderTimeout: testLeaderTimeout, Logger: slog.New(slog.DiscardHandler),
		}, Base{Checkpoint: &pb.Checkpoint{}})
		watermark := Watermark{Local: role.record, IsIncomplete: role.record == RecordCorrupt || role.record == RecordEpochsOnly}
		if role.hasSigned && (role.record == RecordPresent || role.record == RecordEpochsOnly && endsEpoch) {
			watermark.Height = 10
		}
		cores[index].SetWatermark(watermark)
		cores[index].recovery.isComplete = role.isRunning
	}
	for now, hasChanged := time.Hour, true; hasChanged; now += time.Hour {
		hasChanged = false
		for _, core := range cores {
			if core != nil && !core.recovery.isComplete {
				deliverRecoveryReplies(now, core, cores)
				hasChanged = hasChanged || core.recovery.isComplete
			}
		}
	}
	return cores
}

func deliverRecoveryReplies(now time.Duration, receiver *Core, cores []*Core) {
	for index, sender := range cores {
		if sender == nil || sender == receiver {
			continue
		}
		sender.now = now
		sender.sendCertificates(receiver.config.Self, receiver.config.Nonce[:])
		receiver.HandleMessage(now, index, sender.effects[len(sender.effects)-1].(Send).Message)
		receiver.advanceRecovery()
	}
}

// checkNoSignerRecovers returns an error if, in any combination of roles, an honest signer recovers without its checkpoint.
func checkNoSignerRecovers(validatorCount, byzantineCount, liarCount int, endsEpoch bool) error {
	committee, _, _ := newTestCommittee(validatorCount)
	liars := slices.Repeat([]recoveryRole{{isRunning: true}}, liarCount)
	for laggingCount := range validatorCount - committee.GetQuorumSize() + 1 {
		signerSets := listMultisets(signerRoles, validatorCount-laggingCount-liarCount)
		for _, lagging := range listMultisets(laggingRoles, laggingCount) {
			for _, signers := range signerSets {
				roles := slices.Concat(liars, lagging, signers)
				for index, core := range runRecovery(roles, byzantineCount, endsEpoch) {
					if core != nil && roles[index].hasSigned && core.recovery.isComplete {
						return fmt.Errorf("validator %d recovered without a checkpoint that it has signed; roles: %+v", index, roles)
					}
				}
			}
		}
	}
	return nil
}

func TestNoSignerRecoversWithoutItsCheckpoint(t *testing.T) {
	for validatorCount := 2; validatorCount <= 7; validatorCount++ {
		committee, _, _ := newTestCommittee(validatorCount)
		for byzantineCount := range committee.GetFaultTolerance() + 1 {
			for liarCount := range byzantineCount + 1 {
				for _, endsEpoch := range []bool{false, true} {
					t.Run(fmt.Sprintf("N=%d,f=%d,liars=%d,endsEpoch=%t", validatorCount, byzantineCount, liarCount, endsEpoch), func(t *testing.T) {
						if err := checkNoSignerRecovers(validatorCount, byzantineCount, liarCount, endsEpoch); err != nil {
							t.Error(err)
						}
					})
				}
			}
		}
	}
}

func TestRestartedQuorumRecoversWithOneCorruptWatermark(t *testing.T) {
	for validatorCount := 4; validatorCount <= 16; validatorCount++ {
		committee, _, _ := newTestCommittee(validatorCount)
		quorumSize := committee.GetQuorumSize()
		roles := append(make([]recoveryRole, quorumSize), slices.Repeat([]recoveryRole{{isAbsent: true}}, validatorCount-quorumSize)...)
		roles[0].record = RecordEpochsOnly
		// With a greater f, the running peers need not include an honest signer (C1x).
		for byzantineCount := range 2*quorumSize - validatorCount - 1 {
			if !runRecovery(roles, byzantineCount, false)[0].recovery.isComplete {
				t.Errorf("N = %d, f = %d: validator 0 has not recovered", validatorCount, byzantineCount)
			}
		}
	}
}

func TestLateUpgradeInASharedDirectoryReplacesAnAbsentValidator(t *testing.T) {
	for _, peer := range []recoveryRole{{isRunning: true}, {record: RecordPresent}} {
		for index, core := range runRecovery([]recoveryRole{{record: RecordLowerBound}, peer, peer, {isAbsent: true}}, 0, false)[:3] {
			if !core.recovery.isComplete {
				t.Errorf("validator %d has not recovered with the peers %+v", index, peer)
			}
		}
	}
}

func TestUpgradeOnEmptyDisksCatchesUpFromOneSurvivor(t *testing.T) {
	emptied := recoveryRole{record: RecordLowerBound}
	var violation error
	if core := runRecovery([]recoveryRole{emptied, emptied, emptied, {}}, 0, false)[0]; !core.recovery.isComplete {
		violation = core.CheckWitnesses()
	}
	knownbug.ExpectFailure(t, "MF3", violation)
}

func TestLateUpgradeReplacesAnAbsentValidatorWithAByzantineCountOfOne(t *testing.T) {
	roles := []recoveryRole{{record: RecordLowerBound}, {isRunning: true}, {isRunning: true}, {isAbsent: true}}
	knownbug.ExpectFailure(t, "MJ3", runRecovery(roles, 1, false)[0].CheckWitnesses())
}

func TestNewMembersWithoutMarkersRecoverWhileAFounderIsAbsent(t *testing.T) {
	roles := []recoveryRole{{record: RecordMissing}, {record: RecordMissing}, {}, {}, {}, {isAbsent: true}}
	for byzantineCount := range 2 {
		t.Run(fmt.Sprint("f=", byzantineCount), func(t *testing.T) {
			knownbug.ExpectFailure(t, "MJ5", runRecovery(roles, byzantineCount, false)[0].CheckWitnesses())
		})
	}
}
