package bench

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/clock"
	"github.com/pilgrim-cloud/declog/verify"
)

const (
	// randomReadInterval is the time between two reads of one random reader.
	randomReadInterval = time.Second
	// The followers record the age and the identity of each followerSampleInterval-th entry.
	followerSampleInterval = 251
)

// readLoad follows the log and fetches random receipts while the submissions run.
type readLoad struct {
	// logSize is a lower bound of the log's size.
	logSize                   atomic.Uint64
	followedCount, errorCount atomic.Uint64

	mutex                   sync.Mutex
	latencies, followerLags []time.Duration
	entries                 []entryReference
}

// listOwnReaders returns this generator's share of the indexes below count. A controller has none.
func (l Load) listOwnReaders(count int) (indexes []int) {
	firstGenerator := 0
	if l.ReadingGeneratorCount > 0 {
		firstGenerator = l.GeneratorCount - l.ReadingGeneratorCount
	} else if l.HasController {
		firstGenerator = 1
	}
	for index := range count {
		if firstGenerator+index%max(l.GeneratorCount-firstGenerator, 1) == l.GeneratorIndex {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (l Load) isReadingGenerator() bool {
	return l.ReadingGeneratorCount > 0 && l.GeneratorIndex >= l.GeneratorCount-l.ReadingGeneratorCount
}

// start runs this generator's followers and readers, each with its own client. The returned function stops them.
func (l *readLoad) start(ctx context.Context, options Options) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	if options.isReadingGenerator() { // It has no decisions of its own that show the size of the log.
		group.Go(func() {
			for clock.Sleep(ctx, randomReadInterval) {
				if logSize, err := options.Client.GetLogSize(ctx); err == nil {
					l.logSize.Store(logSize)
				}
			}
		})
	}
	for _, index := range options.listOwnReaders(options.FollowerCount + options.ReaderCount) {
		identity := options.Keys.Clients[index%len(options.Keys.Clients)]
		group.Go(func() {
			reader, err := client.New(options.Client.GetLog(), identity.Name, identity.Key, options.Client.GetEndpoints())
			if err != nil {
				l.errorCount.Add(1)
				return
			}
			defer reader.Close()
			if index < options.FollowerCount {
				l.followLog(ctx, reader)
			} else {
				l.readRandomEntries(ctx, reader)
			}
			l.errorCount.Add(reader.GetCounters().VerificationFailures)
		})
	}
	return func() {
		cancel()
		group.Wait()
	}
}

func (l *readLoad) followLog(ctx context.Context, reader *client.Client) {
	for decision, err := range reader.FollowLog(ctx, l.logSize.Load()) {
		if err == nil && l.followedCount.Add(1)%followerSampleInterval == 0 {
			l.recordRead(&l.followerLags, time.UnixMilli(decision.Entry.GetLedgerTimeMs()), decision)
		} else if err != nil && ctx.Err() == nil {
			l.errorCount.Add(1)
		}
	}
}

func (l *readLoad) readRandomEntries(ctx context.Context, reader *client.Client) {
	var firstIndex uint64
	for scheduled := time.Now().Add(rand.N(randomReadInterval)); clock.Sleep(ctx, time.Until(scheduled)); scheduled = scheduled.Add(randomReadInterval) {
		logSize := l.logSize.Load()
		if logSize <= firstIndex {
			continue
		}
		index := firstIndex + rand.N(logSize-firstIndex)
		if decision, err := reader.GetByIndex(ctx, index); err == nil {
			l.recordRead(&l.latencies, scheduled, decision)
			continue
		} else if errors.Is(err, client.ErrNotFound) {
			firstIndex = reader.SurveyValidators(ctx).GetFirstRetainedIndex()
		}
		if index >= firstIndex && ctx.Err() == nil {
			l.errorCount.Add(1)
		}
	}
}

// recordRead appends the time since startTime to durations.
func (l *readLoad) recordRead(durations *[]time.Duration, startTime time.Time, decision *verify.Decision) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	*durations, l.entries = append(*durations, time.Since(startTime)), append(l.entries, newEntryReference(decision))
}

func (l *readLoad) fillReport(report *Report) {
	report.FollowerLagP99Ms = getPercentileMs(l.followerLags, 99)
	report.FollowedEntries, report.ReadErrors = l.followedCount.Load(), l.errorCount.Load()
	report.RandomReads, report.ReadP99Ms = uint64(len(l.latencies)), getPercentileMs(l.latencies, 99)
}
