package load

import (
	"math"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/validatorset"
)

const (
	minPreferredCount = 3
	spareCount        = 12
	// An ingress should get ingressRate proposals per second; more would save little CPU time and lengthen the tail.
	// It sends each packed byte about 35 times, so maxIngressByteRate fills half of a 400 MB/s link.
	// Both are for up to referenceValidatorCount validators, and fall in proportion to the recipients beyond that.
	ingressRate             = 80
	maxIngressByteRate      = 5.5e6
	referenceValidatorCount = 64
	// An ingress is slow once its storage delay has exceeded the median by half and by minExcessDelay for minSlowTime.
	// It then gets no load, so only exclusionTime ends that state.
	minExcessDelay = 20 * time.Millisecond
	minSlowTime    = 1500 * time.Millisecond
	exclusionTime  = time.Minute
	// A validator beyond maxNearRoundTrip is in another region.
	maxNearRoundTrip = 15 * time.Millisecond
)

// Steering selects the ingresses that a validator recommends. All validators start from the same order,
// and see about the same load and faults, so their hints mostly agree. See journal/decisions/steering.md.
type Steering struct {
	order          []int
	preferredCount int
	rate, byteRate float64
	// preferred holds the last selection, and distant the validators in other regions.
	preferred, distant validatorset.Set
	// slowTimes holds by validator for how long it has been slow, and exclusionTimes what remains of its exclusionTime.
	slowTimes, exclusionTimes [validatorset.MaxValidators]time.Duration
}

// NewSteering prefers the validators that come last in the rotation of leaders.
func NewSteering(leaders []int) *Steering {
	steering := &Steering{}
	for _, validator := range slices.Backward(leaders) {
		if !slices.Contains(steering.order, validator) {
			steering.order = append(steering.order, validator)
		}
	}
	return steering
}

// UpdateDistances takes the round-trip time to each validator. The time 0 leaves a distance unchanged.
func (s *Steering) UpdateDistances(getRoundTrip func(validator int) time.Duration) {
	for _, validator := range s.order {
		if roundTrip := getRoundTrip(validator); roundTrip > maxNearRoundTrip {
			s.distant.Add(validator)
		} else if roundTrip > 0 {
			s.distant.Remove(validator)
		}
	}
}

// SelectIngresses prefers at least minCount validators, if there are as many, and returns this region's share of them.
// It takes those in avoided last.
func (s *Steering) SelectIngresses(sample Sample, credits *Credits, avoided validatorset.Set, minCount int) (preferred, spare []uint32) {
	updateAverage(&s.rate, float64(sample.ClusterStoredCount)/sample.Interval.Seconds(), sample.Interval, time.Second)
	updateAverage(&s.byteRate, float64(sample.ClusterPackedBytes)/sample.Interval.Seconds(), sample.Interval, time.Second)
	sendFactor := max(float64(len(s.order))/referenceValidatorCount, 1)
	fullLoadCount := sendFactor * max(s.rate/ingressRate, s.byteRate/maxIngressByteRate)
	neededCount := max(int(math.Ceil(fullLoadCount)), minCount, minPreferredCount)
	s.preferredCount = min(max(s.preferredCount, neededCount), neededCount+neededCount/4, len(s.order)) // With hysteresis.

	avoided = avoided.Union(s.findSlowIngresses(sample, credits))
	var usable, others []uint32
	for _, validator := range s.order {
		if avoided.Contains(validator) {
			others = append(others, uint32(validator))
		} else {
			usable = append(usable, uint32(validator))
		}
	}
	usable = append(usable, others[:min(max(minPreferredCount-len(usable), 0), len(others))]...)
	preferredCount := min(s.preferredCount, len(usable))
	if near := slices.DeleteFunc(slices.Clone(usable), func(validator uint32) bool { return s.distant.Contains(int(validator)) }); len(near) >= minPreferredCount {
		usable, preferredCount = near, max(preferredCount*len(near)/len(usable), minPreferredCount)
	}
	s.preferred = validatorset.Set{}
	for _, validator := range usable[:preferredCount] {
		s.preferred.Add(int(validator))
	}
	listedCount, self := min(preferredCount+spareCount, len(usable)), uint32(credits.self)
	if spare = usable[preferredCount:listedCount]; slices.Contains(usable[listedCount:], self) {
		spare = append(spare, self) // A new client is already connected to this validator.
	}
	return usable[:preferredCount], spare
}

// findSlowIngresses adds none during an overload, in which the delays follow the clients.
// Only the preferred ingresses set the median. Liars can be most of those, so it excludes at most half of the validators.
func (s *Steering) findSlowIngresses(sample Sample, credits *Credits) (slow validatorset.Set) {
	for _, validator := range s.order {
		if s.exclusionTimes[validator] -= sample.Interval; s.exclusionTimes[validator] > 0 {
			slow.Add(validator)
		}
	}
	median := getMedian(credits.listDelaysOf(s.preferred))
	for _, validator := range s.order {
		if s.slowTimes[validator] += sample.Interval; sample.IsClusterOverloaded || median == 0 || credits.getStorageDelay(validator) <= median+max(median/2, minExcessDelay) {
			s.slowTimes[validator] = 0
		}
		if s.slowTimes[validator] >= minSlowTime && slow.Count() < len(s.order)/2 {
			s.exclusionTimes[validator] = exclusionTime
			slow.Add(validator)
		}
	}
	return slow
}
