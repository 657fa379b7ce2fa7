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
	reportLifetime                       = 5 * maxReportInterval / 2
	minUrgentDelayMs                     = 100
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
func (r *Reports) UpdateOwn(report *pb.LoadReport, now time.Duration) bool {
	for validator, receivedAt := range r.receivedAt {
		if now-receivedAt > reportLifetime {
			r.reports[validator] = nil
		}
	}
	previous, age := r.reports[r.self], now-r.receivedAt[r.self]
	hasChanged := differsByQuarter(previous.GetMaxPending(), report.GetMaxPending()) || differsByQuarter(previous.GetStorageDelayMs(), report.GetStorageDelayMs())
	// Clients hedge until they learn of a long delay.
	hasDoubled := report.GetStorageDelayMs() >= max(2*previous.GetStorageDelayMs(), minUrgentDelayMs)
	isDue := previous == nil || hasDoubled || report.GetOverloaded() != previous.GetOverloaded() || age >= maxReportInterval || hasChanged && age >= minReportInterval
	if isDue {
		r.RecordReport(r.self, report, now)
	}
	return isDue
}

func differsByQuarter(a, b uint32) bool { return max(a, b)-min(a, b) > min(a, b)/4 }

// GetMaxPending returns the lowest limit of a set of validators that commits depend on: more than twice faultyCount, or more than
// faultyCount with as many of one lineage, or with all of it. Liars and a few slow validators of other lineages thus cannot lower it.
// It ignores the validators in excluded.
func (r *Reports) GetMaxPending(validators []*pb.Validator, faultyCount int, excluded validatorset.Set) int {
	reporters, lineageSizes, limitedCounts := make([]int, 0, len(r.reports)), map[string]int{}, map[string]int{}
	for validator, report := range r.reports {
		if report != nil && !excluded.Contains(validator) {
			reporters = append(reporters, validator)
			lineageSizes[validators[validator].GetLineage()]++
		}
	}
	slices.SortFunc(reporters, func(a, b int) int { return cmp.Compare(r.reports[a].GetMaxPending(), r.reports[b].GetMaxPending()) })
	isLineageLimited := false
	for rank, validator := range reporters {
		lineage := validators[validator].GetLineage()
		limitedCounts[lineage]++
		isLineageLimited = isLineageLimited || limitedCounts[lineage] >= min(faultyCount+1, lineageSizes[lineage])
		if rank >= 2*faultyCount || rank >= faultyCount && isLineageLimited {
			return max(int(r.reports[validator].GetMaxPending()), minPendingLimit)
		}
	}
	return math.MaxInt32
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
