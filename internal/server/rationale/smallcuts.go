package rationale

import "time"

const (
	// MaxSmallCutBytes is the size up to which the texts of a ballot may go inline although batches work.
	// It is below what each block refunds to the block quota.
	MaxSmallCutBytes = 1536
	// leaderBytesPerSecond is what such texts may cost the leader, which sends each author's to every validator.
	leaderBytesPerSecond = 16 << 20
	// maxSmallCutQuotaBytes is the usage of the block quota from which no such text goes inline.
	maxSmallCutQuotaBytes = 256 << 10
)

// smallCutLimiter is a token bucket with a burst of one second. The zero value is full after the first second.
//
// A few texts cost less in a block than their batch does in messages, and their votes count one block earlier.
// Only the leader's link limits that.
type smallCutLimiter struct {
	// emptyAt is the time at which the bucket had no tokens.
	emptyAt time.Duration
}

// admitCut reports whether texts of size bytes may go inline, and then charges them.
func (l *smallCutLimiter) admitCut(config Config, size int) bool {
	now, validatorCount := config.GetElapsed(), config.Log.Committee.GetSize()
	cost := time.Duration(size*validatorCount*validatorCount) * time.Second / leaderBytesPerSecond
	usedBytes, _ := config.Outbox.GetAttemptQuota()
	emptyAt := max(l.emptyAt, now-time.Second) + cost
	isAdmitted := config.InlinesSmallCuts && size <= MaxSmallCutBytes && usedBytes < maxSmallCutQuotaBytes &&
		emptyAt <= now
	if isAdmitted {
		l.emptyAt = emptyAt
	}
	return isAdmitted
}
