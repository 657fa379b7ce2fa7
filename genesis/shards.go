package genesis

import (
	"fmt"
	"slices"

	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// ShardLayout is the erasure code of the data that one committee stored: any DataCount of Count shards restore it.
type ShardLayout struct{ Count, DataCount int }

// NewShardLayout returns the layout of a committee: one shard per validator, of which t+1 are needed.
func NewShardLayout(validatorCount int) ShardLayout {
	return ShardLayout{Count: validatorCount, DataCount: signing.GetFaultTolerance(validatorCount) + 1}
}

// GetShardIndex returns the shard that the validator with the given index keeps, in this or any later epoch.
// A larger committee repeats shards, and a smaller one drops the last.
func (s ShardLayout) GetShardIndex(validator int) int { return validator % s.Count }

// CountTolerableLosses returns how many of the validators, given by index, can lose their shards in the worst case
// while the others still restore the data. It is negative if all together cannot.
func (s ShardLayout) CountTolerableLosses(validators []int) int {
	copyCounts := make([]int, s.Count)
	for _, validator := range validators {
		copyCounts[s.GetShardIndex(validator)]++
	}
	slices.Sort(copyCounts)
	fatalCount := 0
	for _, copyCount := range copyCounts[:s.Count-s.DataCount+1] {
		fatalCount += copyCount
	}
	return fatalCount - 1
}

// CheckHandover returns an error if the change to next is unsafe while some of l's validators are down or lack history.
// Nobody can tell whether a new node, key or address works, so the unchanged validators must be a quorum of next.
func (l *Log) CheckHandover(next *Log, incomplete validatorset.Set) error {
	unchangedCount := 0
	for index, validator := range l.Validators {
		nextIndex, isFound := next.FindValidatorByKey(validator.GetPublicKey())
		if !isFound || incomplete.Contains(index) {
			continue
		}
		if address := validator.GetPeerAddress(); address == "" || address == next.Validators[nextIndex].GetPeerAddress() {
			unchangedCount++
		}
	}
	if quorumSize := next.Committee.GetQuorumSize(); unchangedCount < quorumSize {
		return fmt.Errorf("%d working validators keep their key and address, but the next committee needs %d to order blocks", unchangedCount, quorumSize)
	}
	return l.CheckRedundancy(next, incomplete)
}

// FindJoinedValidators returns the validators that the previous epoch did not have at their index: new ones, and those
// that took over a departed validator's index. It includes the successors of departed validators, and is empty for genesis.
func (l *Log) FindJoinedValidators() (joined validatorset.Set) {
	if previous := l.FindEpoch(l.GetEpoch() - 1); previous != nil {
		for index, validator := range l.Validators {
			if previousIndex, wasMember := previous.FindValidatorByName(validator.GetName()); !wasMember || previousIndex != index {
				joined.Add(index)
			}
		}
		for previousIndex, validator := range previous.Validators {
			if _, isMember := l.FindValidatorByName(validator.GetName()); !isMember {
				joined.Add(l.GetSuccessorIndex(previousIndex))
			}
		}
	}
	return joined
}

// GetSuccessorIndex returns the validator that completes the handover of the one that had previousIndex and has departed.
func (l *Log) GetSuccessorIndex(previousIndex int) int { return previousIndex % len(l.Validators) }

// CheckJoinedValidators refuses the change to next while a validator that joined in l's epoch is incomplete, because the
// departed validators are no peers in the next epoch. A change that removes that validator is permitted.
// The check applies only until the handover of l's epoch has completed once.
func (l *Log) CheckJoinedValidators(next *Log, incomplete validatorset.Set) error {
	for index := range incomplete.Intersect(l.FindJoinedValidators()).All() {
		name := l.Validators[index].GetName()
		if _, isContinuing := next.FindValidatorByName(name); isContinuing {
			return fmt.Errorf("the handover to %s is not complete, or neither this client's epoch store nor more than f validators have a record of it", name)
		}
	}
	return nil
}

// CheckRedundancy refuses a committee that could not keep the data of earlier epochs. It counts neither on the
// incomplete validators nor on the departing ones, whose disks or keys may be the reason for the change.
func (l *Log) CheckRedundancy(next *Log, incomplete validatorset.Set) error {
	var all, continuing []int
	for index, validator := range next.Validators {
		all = append(all, index)
		if currentIndex, isContinuing := l.FindValidatorByName(validator.GetName()); isContinuing && !incomplete.Contains(currentIndex) {
			continuing = append(continuing, currentIndex)
		}
	}
	// The last entries of the epoch, and its last snapshot, may have reached only a quorum.
	byzantineCount := max(l.ByzantineCount, next.ByzantineCount)
	departingCount := len(l.Validators) - len(continuing)
	if limit := max(l.Committee.GetQuorumSize()-NewShardLayout(len(l.Validators)).DataCount-l.ByzantineCount, 0); departingCount > limit {
		return fmt.Errorf("%d of %d validators would not carry their data into the next epoch, limit is %d with byzantine_count %d",
			departingCount, len(l.Validators), limit, l.ByzantineCount)
	}
	for _, size := range next.Membership.GetEarlierSizes() {
		layout := NewShardLayout(int(size))
		if tolerance := next.Committee.GetFaultTolerance(); layout.CountTolerableLosses(all) < tolerance {
			return fmt.Errorf("%d validators are too few to keep %d shards of the data of an earlier committee of %d after %d losses",
				len(all), layout.DataCount, size, tolerance)
		}
		if layout.CountTolerableLosses(continuing) < byzantineCount {
			return fmt.Errorf("the %d continuing validators would not keep %d shards of the data of a committee of %d if %d of them lie",
				len(continuing), layout.DataCount, size, byzantineCount)
		}
	}
	return nil
}
