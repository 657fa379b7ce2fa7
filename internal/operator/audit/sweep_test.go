package audit

import (
	"context"
	"errors"
	"iter"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

// mockSource is a log of committed entries.
type mockSource struct {
	size, firstRetainedIndex uint64
	timeMs                   int64
	// lostIndexes have no full certificate, and forkedIndexes one of another entry.
	lostIndexes, forkedIndexes []uint64
	isSilent                   bool
}

func (m mockSource) GetByIndex(_ context.Context, index uint64) (*verify.Decision, error) {
	if index >= m.size || index < m.firstRetainedIndex {
		return nil, errors.New("no such entry")
	}
	return &verify.Decision{Index: index, Outcome: pb.Outcome_OUTCOME_COMMITTED, Entry: &pb.Entry{Index: index, LedgerTimeMs: m.timeMs}}, nil
}

func (m mockSource) ReadLog(ctx context.Context, firstIndex uint64) iter.Seq2[*verify.Decision, error] {
	return func(yield func(*verify.Decision, error) bool) {
		if m.isSilent {
			<-ctx.Done()
			yield(nil, ctx.Err())
			return
		}
		for index := firstIndex; index < m.size && yield(m.GetByIndex(ctx, index)); {
			index++
		}
	}
}

func (m mockSource) GetFullCertificate(ctx context.Context, listed *verify.Decision) (*verify.Decision, error) {
	if slices.Contains(m.lostIndexes, listed.Index) {
		return nil, errors.New("evidence is unavailable")
	}
	full, err := m.GetByIndex(ctx, listed.Index)
	if slices.Contains(m.forkedIndexes, listed.Index) {
		full.Entry.Height = 1
	}
	return full, err
}

func newSweep(source mockSource) Sweep {
	return Sweep{
		Source: source, EndIndex: 1000, FirstRetainedIndex: source.firstRetainedIndex,
		Parallelism: 4, Timeout: time.Minute, Observe: func(*Progress) error { return nil },
	}
}

func listFailedIndexes(progress *Progress) (indexes []uint64) {
	for _, failure := range progress.Failures {
		indexes = append(indexes, failure.Index)
	}
	return indexes
}

func TestSweepResumesAndCountsEachEntryOnce(t *testing.T) {
	progress, errInterrupted := &Progress{FirstIndex: 3, NextIndex: 3}, errors.New("interrupted")
	sweep := newSweep(mockSource{size: 50, lostIndexes: []uint64{5, 30}, forkedIndexes: []uint64{7}})
	sweep.Observe = func(progress *Progress) error {
		if progress.NextIndex == 20 {
			return errInterrupted
		}
		return nil
	}
	if err := sweep.Run(t.Context(), progress); !errors.Is(err, errInterrupted) || !slices.Equal(listFailedIndexes(progress), []uint64{5, 7}) {
		t.Fatalf("first run gave %+v and error %v, expected the failures 5 and 7", progress, err)
	}
	err := newSweep(mockSource{size: 50, lostIndexes: []uint64{30}, forkedIndexes: []uint64{7}}).Run(t.Context(), progress)
	if err != nil || progress.NextIndex != 50 || progress.Outcomes["committed"] != 45 || !slices.Equal(listFailedIndexes(progress), []uint64{7, 30}) {
		t.Errorf("second run gave %+v and error %v, expected 45 verified entries and the failures 7 and 30", progress, err)
	}
}

func TestSweepEndsIfNoValidatorServesTheLog(t *testing.T) {
	sweep, progress := newSweep(mockSource{isSilent: true}), &Progress{}
	sweep.Timeout = time.Millisecond
	if err := sweep.Run(t.Context(), progress); err == nil || !strings.Contains(err.Error(), "no validator served the log") || progress.NextIndex != 0 {
		t.Errorf("run gave %+v and error %v, expected a timeout without progress", progress, err)
	}
}

func TestSweepDoesNotResumeOnAShorterOrDifferentLog(t *testing.T) {
	progress := &Progress{}
	if err := newSweep(mockSource{size: 10}).Run(t.Context(), progress); err != nil {
		t.Fatal(err)
	}
	for _, source := range []mockSource{{size: 5}, {size: 20, timeMs: 1}} {
		if err := newSweep(source).Run(t.Context(), progress); err == nil || progress.NextIndex != 10 {
			t.Errorf("%+v: error is %v at index %d, expected an error at index 10", source, err, progress.NextIndex)
		}
	}
}

func TestSweepResumesAfterRetentionDeletedItsLastEntry(t *testing.T) {
	for _, firstRetainedIndex := range []uint64{10, 15, 30} {
		progress := &Progress{}
		if err := newSweep(mockSource{size: 10, forkedIndexes: []uint64{7}}).Run(t.Context(), progress); err != nil {
			t.Fatal(err)
		}
		expectedFailures := slices.Clone(progress.Failures)
		for range 2 {
			err := newSweep(mockSource{size: 30, firstRetainedIndex: firstRetainedIndex}).Run(t.Context(), progress)
			if expiredCount := firstRetainedIndex - 10; err != nil || progress.NextIndex != 30 || progress.ExpiredCount != expiredCount ||
				progress.Outcomes["committed"] != 29-expiredCount || !slices.Equal(progress.Failures, expectedFailures) {
				t.Errorf("run gave %+v and error %v, expected 30 entries, %d expired ones and the failures %v", progress, err, expiredCount, expectedFailures)
			}
		}
	}
}

func TestSweepComparesItsLastEntryIfThatIsTheFirstRetained(t *testing.T) {
	progress := &Progress{}
	if err := newSweep(mockSource{size: 10}).Run(t.Context(), progress); err != nil {
		t.Fatal(err)
	}
	if err := newSweep(mockSource{size: 20, firstRetainedIndex: 9, timeMs: 1}).Run(t.Context(), progress); err == nil {
		t.Error("error is nil, expected one for the different entry at index 9")
	}
}

// A deletion of 10 entries follows the start of the sweep. Validators report only later that further entries have lost their ballots.
func TestSweepSkipsOnlyTheEntriesThatValidatorsReportAsExpired(t *testing.T) {
	for scannedIndex, expectedFailures := range map[uint64][]uint64{13: nil, 11: {11, 12}} {
		sweep, progress, nextReport := newSweep(mockSource{size: 50, firstRetainedIndex: 10, lostIndexes: []uint64{10, 11, 12}}), &Progress{}, uint64(10)
		sweep.FirstRetainedIndex, sweep.FetchFirstRetainedIndex = 0, func(context.Context) (reported uint64) {
			reported, nextReport = nextReport, scannedIndex
			return reported
		}
		err := sweep.Run(t.Context(), progress)
		if err != nil || progress.ExpiredCount != scannedIndex || progress.Outcomes["committed"] != 37 || !slices.Equal(listFailedIndexes(progress), expectedFailures) {
			t.Errorf("the sweep gave %+v and error %v, expected %d expired entries, 37 verified ones and the failures %d", progress, err, scannedIndex, expectedFailures)
		}
	}
}

func TestSampleBoundsFailuresOnlyIfItFoundNone(t *testing.T) {
	sample, err := newSweep(mockSource{size: 1000}).RunSample(t.Context(), "", 0, 459)
	if err != nil || sample.VerifiedCount != 459 || sample.MaxFailingFraction > 0.01 || sample.MaxFailingFraction < 0.0099 {
		t.Errorf("sample is %+v with error %v, expected a bound just below 1%%", sample, err)
	}
	sample, err = newSweep(mockSource{size: 1000, lostIndexes: []uint64{899, 900, 999}}).RunSample(t.Context(), "", 900, 459)
	if err != nil || sample.Count != 100 || sample.MaxFailingFraction != 1 || len(sample.Failures) != 2 {
		t.Errorf("sample is %+v with error %v, expected all 100 entries, 2 failures and no bound", sample, err)
	}
}

func TestSampleIsUniform(t *testing.T) {
	var counts [10]int
	for range 10_000 {
		for _, index := range drawIndexes(5, 15, 3) {
			counts[index-5]++
		}
	}
	if slices.Min(counts[:]) < 2650 || slices.Max(counts[:]) > 3350 { // 7.6 standard deviations.
		t.Errorf("counts are %d, expected about 3000 each", counts)
	}
}

func TestSampleOfADeletedRangeIsAnError(t *testing.T) {
	sweep := newSweep(mockSource{})
	sweep.EndIndex = 10
	_, err := sweep.RunSample(t.Context(), "log", 20, 5)
	require.ErrorContains(t, err, "the first retained index is 20")
}
