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
	// A report that has changed by a quarter is sent after minReportInterval, and any other after maxReportInterval.
	minReportInterval, maxReportInterval = time.Second, 10 * time.Second
	// idleReportInterval replaces maxReportInterval while no proposal is pending.
	idleReportInterval = 2 * time.Minute
	// reportLifetime applies to the reports of active ingresses. Any other lasts for two idle intervals.
	reportLifetime   = 5 * maxReportInterval / 2
	minUrgentDelayMs = 100
	// minPendingLimit keeps the log usable if the validators lack memory even when idle.
	minPendingLimit = 8
	// maxUnconfirmedDelay lets a client leave a silent ingress after about 1 s.
	maxUnconfirmedDelay = 300 * time.Millisecond
)

// Reports holds the latest pb.LoadReport of each validator.
type Reports struct {
	self       int
	reports    []*pb.LoadReport
	receivedAt []time.Duration
}

// NewReports returns the empty Reports of validator self.
func NewReports(self, validatorCount int) *Reports {
	return &Reports{self: self, reports: make([]*pb.LoadReport, validatorCount), receivedAt: make([]time.Duration, validatorCount)}
}

// RecordReport replaces the report of validator.
func (r *Reports) RecordReport(validator int, report *pb.LoadReport, now time.Duration) {
	r.reports[validator], r.receivedAt[validator] = report, now
}

// UpdateOwn discards expired reports. If the validator must broadcast its own report, it records that and returns true.
func (r *Reports) UpdateOwn(report *pb.LoadReport, isIdle bool, now time.Duration) bool {
	for validator, receivedAt := range r.receivedAt {
		if stale := r.reports[validator]; now-receivedAt > 2*idleReportInterval || now-receivedAt > reportLifetime && (stale.GetStorageDelayMs() > 0 || stale.GetOverloaded()) {
			r.reports[validator] = nil
		}
	}
	previous, age := r.reports[r.self], now-r.receivedAt[r.self]
	hasChanged := differsByQuarter(previous.GetMaxPending(), report.GetMaxPending()) || differsByQuarter(previous.GetStorageDelayMs(), report.GetStorageDelayMs()) ||
		differsByQuarter(previous.GetPinnedKib(), report.GetPinnedKib()) ||
		differsByQuarter(max(previous.GetJudgeTimeMs(), minUrgentDelayMs), max(report.GetJudgeTimeMs(), minUrgentDelayMs))
	// Clients hedge until they learn of a long delay.
	hasDoubled := report.GetStorageDelayMs() >= max(2*previous.GetStorageDelayMs(), minUrgentDelayMs)
	hasLimitHalved := report.GetMaxPending() < previous.GetMaxPending()/2
	isDue := previous == nil || hasDoubled || hasLimitHalved || report.GetOverloaded() != previous.GetOverloaded() || age >= idleReportInterval ||
		!isIdle && age >= maxReportInterval || hasChanged && age >= minReportInterval
	if isDue {
		r.RecordReport(r.self, report, now)
	}
	return isDue
}

func differsByQuarter(a, b uint32) bool { return max(a, b)-min(a, b) > min(a, b)/4 }

// CommitRule reports whether the endorsements of voters commit a proposal on which others have yet to vote.
type CommitRule func(voters, others validatorset.Set) bool

// GetMaxPending returns the highest limit at which the validators with capacity satisfy canCommit, so validators that commits
// do not need cannot lower it, and neither can faultyCount alone. It ignores the validators in excluded.
// There is no limit if the others cannot commit at all.
func (r *Reports) GetMaxPending(faultyCount int, excluded validatorset.Set, canCommit CommitRule) int {
	voters, others := validatorset.Set{}, validatorset.NewRange(len(r.reports)).Subtract(excluded)
	getLimit := func(validator int) int {
		if r.reports[validator] == nil {
			return math.MaxInt32
		}
		return max(int(r.reports[validator].GetMaxPending()), minPendingLimit)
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
func (r *Reports) GetJudgeTime(faultyCount int) time.Duration {
	times := make([]time.Duration, len(r.reports))
	for validator, report := range r.reports {
		times[validator] = time.Duration(report.GetJudgeTimeMs()) * time.Millisecond
	}
	slices.Sort(times)
	return times[len(times)-1-faultyCount]
}

// CountOverloaded returns the number of validators that report an overload.
func (r *Reports) CountOverloaded() (count int) {
	for _, report := range r.reports {
		if report.GetOverloaded() {
			count++
		}
	}
	return count
}

// CountPinnedAbove returns the number of working validators that keep more than byteCount in a hot window with room to spare.
func (r *Reports) CountPinnedAbove(byteCount uint64) (count int) {
	for _, report := range r.reports {
		if uint64(report.GetPinnedKib())<<10 > byteCount {
			count++
		}
	}
	return count
}

// ListStorageDelays returns the delays of the active ingresses in ascending order.
func (r *Reports) ListStorageDelays() []time.Duration {
	return r.listDelaysOf(validatorset.NewRange(len(r.reports)))
}

func (r *Reports) listDelaysOf(validators validatorset.Set) (delays []time.Duration) {
	for validator := range validators.All() {
		if delay := r.getStorageDelay(validator); delay > 0 {
			delays = append(delays, delay)
		}
	}
	slices.Sort(delays)
	return delays
}

func (r *Reports) getStorageDelay(validator int) time.Duration {
	return time.Duration(r.reports[validator].GetStorageDelayMs()) * time.Millisecond
}

// GetMedianStorageDelay returns 0 if no ingress is active. Liars can outnumber the active ingresses,
// so the result exceeds maxUnconfirmedDelay only as far as more than faultyCount reports do.
func (r *Reports) GetMedianStorageDelay(faultyCount int) time.Duration {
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
