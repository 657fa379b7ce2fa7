package voting

import (
	"time"

	"github.com/pilgrim-cloud/declog/signing"
)

// latePushDelay is the time after the availability of an attempt for which its shard is assumed to be in transit.
const latePushDelay = time.Second

func (v *Voter) hasDurableShard(t *task) bool {
	return t.shardSyncNumber != 0 && v.config.Syncer.IsSynced(t.shardSyncNumber)
}

// CountMissingShards counts the pending attempts whose shard this validator should have on its disk, but has not:
// those that it has acknowledged, as before the loss of a disk, and the available ones whose push is not in transit.
// overdueCount leaves out the pushes that it has missed within missedTimeout.
func (v *Voter) CountMissingShards(missedTimeout time.Duration) (count, overdueCount uint64) {
	now := v.config.GetElapsed()
	for _, t := range v.orderedTasks { // A parked task has a durable shard.
		if t.isRemoved || t.admitted == nil || v.hasDurableShard(t) {
			continue
		}
		if t.admitted.IsAvailable() && t.pushDueAt == 0 {
			t.pushDueAt = now + latePushDelay
		}
		if t.admitted.StoredBy.Contains(v.config.Self) || t.admitted.IsAvailable() && (!t.expectsPush || now >= t.pushDueAt) {
			if count++; !v.hasMissedPush(t) || now >= t.pushDueAt+missedTimeout {
				overdueCount++
			}
		}
	}
	return count, overdueCount
}

// hasMissedPush reports whether a validator that was up to date has no part in the quorum that stores the attempt.
func (v *Voter) hasMissedPush(t *task) bool {
	return t.expectsPush && t.admitted != nil && !t.admitted.StoredBy.Contains(v.config.Self)
}

// listMissedShards maps a shard root to true if hasMissedPush holds for each of the attempts that lacks that shard.
func (v *Voter) listMissedShards(attemptIDs []signing.Digest) map[signing.Digest]bool {
	roots := map[signing.Digest]bool{}
	for _, id := range attemptIDs {
		if t := v.tasks[id]; t != nil && t.admitted != nil && !v.hasDurableShard(t) {
			root := signing.Digest(t.admitted.Header.GetEncoding().GetShardRoot())
			wasMissed, isListed := roots[root]
			roots[root] = (wasMissed || !isListed) && v.hasMissedPush(t)
		}
	}
	return roots
}

// AwaitsEvidence reports whether the latest call of TakeMissingEvidence counted a bundle.
func (v *Voter) AwaitsEvidence() bool { return len(v.fallbacks.missing) > 0 }
