package consensus

import (
	"fmt"
	"iter"
	"log/slog"
	"math/bits"
	"slices"
	"testing"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// recoveryRole describes a validator relative to a checkpoint that no reachable disk has.
type recoveryRole struct {
	file safetyFileState
	// isRunning means that the validator has not restarted. A liar claims the same.
	hasSigned, isRunning, isAbsent bool
}

var (
	laggingRoles = []recoveryRole{{file: filePresent, isRunning: true}, {file: filePresent}, {file: fileNew}, {file: fileAbsent}}
	signerRoles  = []recoveryRole{
		{hasSigned: true, isAbsent: true},
		{hasSigned: true, file: filePresent},
		{hasSigned: true, file: fileOfLaterEpoch},
		{hasSigned: true, file: fileAbsent},
	}
)

// listMultisets returns each multiset of size elements of roles.
func listMultisets[Role any](roles []Role, size int) [][]Role {
	if size == 0 {
		return [][]Role{nil}
	}
	var multisets [][]Role
	for index, role := range roles {
		for _, rest := range listMultisets(roles[index:], size-1) {
			multisets = append(multisets, append(rest, role))
		}
	}
	return multisets
}

// runRecovery exchanges recovery replies until no further replica recovers. An absent validator's Core is nil.
func runRecovery(roles []recoveryRole, byzantineCount int) []*Core {
	committee, signers, leaders := newTestCommittee(len(roles))
	cores, builder := make([]*Core, len(roles)), &scriptedReplica{signers: signers}
	parent := &pb.QuorumCertificate{Header: &pb.BlockHeader{Version: signing.ProtocolVersion, Epoch: committee.Epoch, Round: 10, Height: 10}}
	parent.Signers, parent.Signatures = builder.signAll(committee.BuildBlockVoteMessage(signing.HashBlockHeader(parent.Header)), leaders...)
	for index, role := range roles {
		if role.isAbsent {
			continue
		}
		cores[index] = New(Config{
			Self: index, Committee: committee, Signer: signers[index], Leaders: leaders, ByzantineCount: byzantineCount,
			BlockInterval: testBlockInterval, LeaderTimeout: testLeaderTimeout, Logger: slog.New(slog.DiscardHandler),
		}, Base{Checkpoint: &pb.Checkpoint{}})
		switch {
		case role.file == fileOfLaterEpoch:
			cores[index].RestoreSafetyFile(&pb.SafetyState{Epoch: committee.Epoch + 1, VotedView: view{round: 1}.encode()})
		case role.file == filePresent && role.hasSigned:
			cores[index].RestoreSafetyFile(&pb.SafetyState{Epoch: committee.Epoch, VotedView: view{round: 11}.encode(), Certificates: &pb.CertificateSet{HighestCertificate: parent}})
		case role.file == filePresent:
			cores[index].RestoreSafetyFile(stateWithoutVotes)
		case role.file == fileNew:
			cores[index].RestoreSafetyFile(&pb.SafetyState{})
		}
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
// One without a safety file may recover with the certificate of that block, which keeps it from voting on another chain.
func checkNoSignerRecovers(validatorCount, byzantineCount, liarCount int) error {
	committee, _, _ := newTestCommittee(validatorCount)
	liars := slices.Repeat([]recoveryRole{{isRunning: true}}, liarCount)
	for laggingCount := range validatorCount - committee.GetQuorumSize() + 1 {
		signerSets := listMultisets(signerRoles, validatorCount-laggingCount-liarCount)
		for _, lagging := range listMultisets(laggingRoles, laggingCount) {
			for _, signers := range signerSets {
				roles := slices.Concat(liars, lagging, signers)
				for index, core := range runRecovery(roles, byzantineCount) {
					if core != nil && roles[index].hasSigned && core.recovery.isComplete && (core.highest.getHeight() < 10 || roles[index].file != fileAbsent) {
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
				t.Run(fmt.Sprintf("N=%d,f=%d,liars=%d", validatorCount, byzantineCount, liarCount), func(t *testing.T) {
					if err := checkNoSignerRecovers(validatorCount, byzantineCount, liarCount); err != nil {
						t.Error(err)
					}
				})
			}
		}
	}
}

// listRecoveryFacts yields every input of decideRecovery for one committee.
func listRecoveryFacts(committee *signing.Committee, byzantineCount int) iter.Seq[recoveryFacts] {
	return func(yield func(recoveryFacts) bool) {
		f := recoveryFacts{validatorCount: committee.GetSize(), quorumSize: committee.GetQuorumSize(), faultTolerance: committee.GetFaultTolerance(), byzantineCount: byzantineCount}
		for flags := range 1 << 7 {
			f.file, f.isReadOnly, f.lacksBlocks = safetyFileState(flags&3), flags&4 != 0, flags&8 != 0
			f.isBelowMinHeight, f.isMinHeightUnread, f.hasAwaitedFounders = flags&16 != 0, flags&32 != 0, flags&64 != 0
			for f.replyCount = range f.validatorCount {
				for f.witnessCount = range f.replyCount + 1 {
					for f.recoveredCount = range f.witnessCount + 1 {
						if !yield(f) {
							return
						}
					}
				}
			}
		}
	}
}

// countCertainSigners returns the least number of the first witnessCount validators that any quorum contains, by enumeration.
func countCertainSigners(committee *signing.Committee, witnessCount int) int {
	least := witnessCount
	for signers := range uint(1) << committee.GetSize() {
		if bits.OnesCount(signers) >= committee.GetQuorumSize() {
			least = min(least, bits.OnesCount(signers&(1<<witnessCount-1)))
		}
	}
	return least
}

func TestRecoveryDecisionForEveryInput(t *testing.T) {
	for validatorCount := 1; validatorCount <= 10; validatorCount++ {
		committee, _, _ := newTestCommittee(validatorCount)
		var signerCounts []int
		for witnessCount := range validatorCount + 1 {
			signerCounts = append(signerCounts, countCertainSigners(committee, witnessCount))
		}
		for byzantineCount := range committee.GetFaultTolerance() + 1 {
			for f := range listRecoveryFacts(committee, byzantineCount) {
				witnessCount, silentCount := f.witnessCount, validatorCount-1-f.replyCount
				if f.file == fileNew || f.file == filePresent {
					witnessCount++
				}
				hasHonestSigner := witnessCount >= f.quorumSize || silentCount <= byzantineCount && signerCounts[witnessCount] > byzantineCount
				isProhibited := f.isReadOnly || f.file == fileOfLaterEpoch || f.lacksBlocks || f.isBelowMinHeight
				isUncertain := f.isMinHeightUnread || f.file == fileNew && silentCount > 0 && !f.hasAwaitedFounders
				isExpected := hasHonestSigner && !isProhibited && (!isUncertain || f.recoveredCount > f.faultTolerance)
				if decision := decideRecovery(f); (decision == maySign) != isExpected {
					t.Fatalf("the decision for %+v is %d; maySign is expected: %t", f, decision, isExpected)
				}
			}
		}
	}
}
