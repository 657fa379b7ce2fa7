package audit

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
)

// SampleConfidence is the confidence of Sample.MaxFailingFraction.
const SampleConfidence = 0.99

// Sample is the result of an audit of random entries from FirstIndex to below NextIndex.
type Sample struct {
	Progress
	// Count is the number of sampled entries, and VerifiedCount of those that verified in full.
	Count         uint64  `json:"sampled"`
	VerifiedCount uint64  `json:"verified"`
	Confidence    float64 `json:"confidence"`
	// MaxFailingFraction bounds the fraction of the range's unredacted entries that would fail. It is 1 if a sampled one did.
	MaxFailingFraction float64 `json:"max_failing_fraction"`
}

// RunSample verifies the full certificates of count distinct entries from firstIndex to below EndIndex, or of all if there are fewer.
// Validators cannot predict them.
func (s Sweep) RunSample(parent context.Context, logID string, firstIndex, count uint64) (*Sample, error) {
	if s.EndIndex <= firstIndex {
		return nil, fmt.Errorf("no entry below index %d can be sampled, because the first retained index is %d", s.EndIndex, firstIndex)
	}
	indexes := drawIndexes(firstIndex, s.EndIndex, count)
	sample := &Sample{Progress: *newProgress(logID, firstIndex), Count: uint64(len(indexes)), Confidence: SampleConfidence, MaxFailingFraction: 1}
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(parent)
	group.SetLimit(s.Parallelism)
	for _, index := range indexes {
		if ctx.Err() != nil {
			break
		}
		group.Go(func() error {
			own := s // hasExpired changes its receiver.
			c := own.startIndexCheck(ctx, index)
			<-c.done
			hasExpired := c.isUnread() && own.hasExpired(ctx, index)
			mutex.Lock()
			defer mutex.Unlock()
			if hasExpired {
				sample.ExpiredCount++
			} else {
				sample.recordCheck(c)
			}
			return errors.Join(s.Observe(&sample.Progress), sample.checkFailureCount())
		})
	}
	if err := errors.Join(group.Wait(), context.Cause(parent)); err != nil {
		return nil, err
	}
	slices.Sort(sample.Redacted)
	sample.NextIndex, sample.VerifiedCount = s.EndIndex, sample.Count-sample.ExpiredCount-uint64(len(sample.Failures)+len(sample.Redacted))
	if len(sample.Failures) == 0 {
		sample.MaxFailingFraction = 1 - math.Pow(1-SampleConfidence, 1/float64(sample.VerifiedCount))
	}
	return sample, nil
}

// drawIndexes returns a uniform sample without replacement, by Floyd's algorithm, in ascending order.
func drawIndexes(firstIndex, endIndex, count uint64) []uint64 {
	isDrawn := map[uint64]bool{}
	for limit := endIndex - min(count, endIndex-firstIndex); limit < endIndex; limit++ {
		index := firstIndex + rand.Uint64N(limit-firstIndex+1)
		if isDrawn[index] {
			index = limit
		}
		isDrawn[index] = true
	}
	return slices.Sorted(maps.Keys(isDrawn))
}
