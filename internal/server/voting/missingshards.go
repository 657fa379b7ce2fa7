package voting

import "time"

// latePushDelay is the time after the availability of an attempt for which its shard is assumed to be in transit.
const latePushDelay = time.Second

func (v *Voter) hasDurableShard(t *task) bool {
	return t.shardSyncNumber != 0 && v.config.Syncer.IsSynced(t.shardSyncNumber)
}

// CountMissingShards counts the pending attempts whose shard this validator should have on its disk, but has not:
// those that it has acknowledged, as before the loss of a disk, and the available ones whose push is not in transit.
func (v *Voter) CountMissingShards() (count uint64) {
	now := v.config.GetElapsed()
	for _, t := range v.orderedTasks { // A parked task has a durable shard.
		if t.isRemoved || t.admitted == nil || v.hasDurableShard(t) {
			continue
		}
		if t.admitted.IsAvailable() && t.pushDueAt == 0 {
			t.pushDueAt = now + latePushDelay
		}
		if t.admitted.StoredBy.Contains(v.config.Self) || t.admitted.IsAvailable() && (!t.expectsPush || now >= t.pushDueAt) {
			count++
		}
	}
	return count
}

// AwaitsEvidence reports whether the latest call of TakeMissingEvidence counted a bundle.
func (v *Voter) AwaitsEvidence() bool { return len(v.fallbacks.missing) > 0 }
