package load

import (
	"cmp"
	"math"
	"slices"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const (
	// A credit that has not changed much is repeated after creditInterval, because a ballot can be lost.
	creditInterval = time.Second
	// activityLifetime is the time for which a credit shows an active or overloaded ingress.
	activityLifetime = 10 * time.Second
	// Shorter times than minRelevantTimeMs cause no credit when they change.
	minRelevantTimeMs = 100
	// minPendingLimit keeps the log usable if the validators lack memory even when idle.
	minPendingLimit = 8
	// maxUnconfirmedDelay lets a client leave a silent ingress after about 1 s.
	maxUnconfirmedDelay = 300 * time.Millisecond
)

// Credits holds the latest pb.Credit of each validator's ballots. Each of its results needs more validators than may
// lie, so liars alone can neither close admission nor open it.
type Credits struct {
	self       int
	credits    []*pb.Credit
	receivedAt []time.Duration
	sequences  []uint64
	// unsent is this validator's credit for its next ballot, and sent that of an earlier one.
	unsent, sent *pb.Credit
	sentAt       time.Duration
}

// NewCredits returns the empty Credits of validator self.
func NewCredits(self, validatorCount int) *Credits {
	return &Credits{
		self: self, credits: make([]*pb.Credit, validatorCount), receivedAt: make([]time.Duration, validatorCount),
		sequences: make([]uint64, validatorCount),
	}
}

// RecordBallot takes the credit of a finalized ballot. It ignores an old one, which any leader can order again.
func (r *Credits) RecordBallot(validator int, sequence uint64, credit *pb.Credit, now time.Duration) {
	if sequence > r.sequences[validator] {
		r.credits[validator], r.receivedAt[validator], r.sequences[validator] = credit, now, sequence
	}
}

// UpdateOwn records this validator's credit, and reports whether a limit that matters has changed too much to wait for
// a ballot.
func (r *Credits) UpdateOwn(credit *pb.Credit, pendingCount int, now time.Duration) (isUrgent bool) {
	for validator, receivedAt := range r.receivedAt {
		if stale := r.credits[validator]; now-receivedAt > activityLifetime &&
			(stale.GetStorageDelayMs() > 0 || stale.GetOverloaded()) {
			r.credits[validator] = &pb.Credit{MaxPending: stale.GetMaxPending(), JudgeTimeMs: stale.GetJudgeTimeMs()}
		}
	}
	r.credits[r.self], r.receivedAt[r.self] = credit, now
	differs := func(getValue func(*pb.Credit) uint32, minValue uint32) bool {
		return differsByQuarter(max(getValue(r.sent), minValue), max(getValue(credit), minValue))
	}
	hasLimitChanged := differs((*pb.Credit).GetMaxPending, minPendingLimit)
	if r.unsent = nil; r.sent == nil || hasLimitChanged || now-r.sentAt >= creditInterval ||
		credit.GetOverloaded() != r.sent.GetOverloaded() ||
		differs((*pb.Credit).GetStorageDelayMs, 0) ||
		differs((*pb.Credit).GetJudgeTimeMs, minRelevantTimeMs) {
		r.unsent = credit
	}
	isNearLimit := int(min(r.sent.GetMaxPending(), credit.GetMaxPending()))/2 < pendingCount
	return r.sent != nil && hasLimitChanged && isNearLimit
}

// TakeUnsent returns the credit for a ballot, or nil if the last one still holds.
func (r *Credits) TakeUnsent(now time.Duration) (credit *pb.Credit) {
	if credit, r.unsent = r.unsent, nil; credit != nil {
		r.sent, r.sentAt = credit, now
	}
	return credit
}

func differsByQuarter(a, b uint32) bool { return max(a, b)-min(a, b) > min(a, b)/4 }

// CommitRule reports whether the endorsements of voters commit a proposal on which others have yet to vote.
type CommitRule func(voters, others validatorset.Set) bool

// GetMaxPending returns the highest limit at which the validators with capacity satisfy canCommit, so validators that
// commits do not need cannot lower it, and neither can faultyCount alone. It ignores the validators in excluded. There
// is no limit if the others cannot commit at all.
func (r *Credits) GetMaxPending(faultyCount int, excluded validatorset.Set, canCommit CommitRule) int {
	voters, others := validatorset.Set{}, validatorset.NewRange(len(r.credits)).Subtract(excluded)
	getLimit := func(validator int) int {
		if r.credits[validator] == nil {
			return math.MaxInt32
		}
		return max(int(r.credits[validator].GetMaxPending()), minPendingLimit)
	}
	reporters := slices.SortedFunc(others.All(), func(a, b int) int { return cmp.Compare(getLimit(a), getLimit(b)) })
	for rank, validator := range slices.Backward(reporters) {
		voters.Add(validator)
		if others.Remove(validator); len(reporters) > faultyCount && canCommit(voters, others) {
			return getLimit(reporters[max(rank, faultyCount)])
		}
	}
	return math.MaxInt32
}

// GetJudgeTime returns the longest judge time that more than faultyCount validators report.
func (r *Credits) GetJudgeTime(faultyCount int) time.Duration {
	times := make([]time.Duration, len(r.credits))
	for validator, credit := range r.credits {
		times[validator] = time.Duration(credit.GetJudgeTimeMs()) * time.Millisecond
	}
	slices.Sort(times)
	return times[len(times)-1-faultyCount]
}

// CountOverloaded returns the number of validators that report an overload.
func (r *Credits) CountOverloaded() (count int) {
	for _, credit := range r.credits {
		if credit.GetOverloaded() {
			count++
		}
	}
	return count
}

// ListStorageDelays returns the delays of the active ingresses in ascending order.
func (r *Credits) ListStorageDelays() []time.Duration {
	return r.listDelaysOf(validatorset.NewRange(len(r.credits)))
}

func (r *Credits) listDelaysOf(validators validatorset.Set) (delays []time.Duration) {
	for validator := range validators.All() {
		if delay := r.getStorageDelay(validator); delay > 0 {
			delays = append(delays, delay)
		}
	}
	slices.Sort(delays)
	return delays
}

func (r *Credits) getStorageDelay(validator int) time.Duration {
	return time.Duration(r.credits[validator].GetStorageDelayMs()) * time.Millisecond
}

// GetMedianStorageDelay returns 0 if no ingress is active. Liars can outnumber the active ingresses,
// so the result exceeds maxUnconfirmedDelay only as far as more than faultyCount reports do.
func (r *Credits) GetMedianStorageDelay(faultyCount int) time.Duration {
	delays, limit := r.ListStorageDelays(), maxUnconfirmedDelay
	if len(delays) > faultyCount {
		limit = max(limit, delays[len(delays)-1-faultyCount])
	}
	return min(getMedian(delays), limit)
}

func getMedian(sortedDelays []time.Duration) time.Duration {
	if len(sortedDelays) == 0 {
		return 0
	}
	return sortedDelays[len(sortedDelays)/2]
}
