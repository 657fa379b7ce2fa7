package index

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"
	"time"

	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	// maxLeafSegments segments are sorted in memory.
	maxLeafSegments = 4
	// Each validator starts its leaves at another phase of leafInterval, so that they do not all spend CPU time at once.
	leafInterval = 5 * time.Second
	// requestCharge is the part of the repair rate that one read of a shard counts as. The default rate allows 256 reads per second,
	// which is a third of what a validator serves at a latency of 20 ms.
	requestCharge = 2560 << 10
)

type posting struct {
	// head is the first 8 bytes of term, which spares most comparisons a cache miss.
	head  uint64
	term  string
	index uint64
}

func comparePostings(a, b posting) int {
	if a.head != b.head {
		return cmp.Compare(a.head, b.head)
	}
	return cmp.Or(strings.Compare(a.term, b.term), cmp.Compare(a.index, b.index))
}

// leafBuild makes a run from entries.
type leafBuild struct {
	runWriter
	// unread is the end of the run's entries.
	unread   format.NumberRange
	postings []posting
}

func (b *leafBuild) addEntry(keys [][]byte) {
	b.addPostings(keys)
	b.unread.First++
}

func (b *leafBuild) addPostings(keys [][]byte) {
	for _, key := range keys {
		if term := makeTerm(key); term != "" {
			var head [8]byte
			copy(head[:], term)
			b.postings = append(b.postings, posting{binary.BigEndian.Uint64(head[:]), term, b.unread.First})
		}
		if key[0] == resourceTag {
			b.addPostings(listParentKeys(key[1:]))
		}
	}
}

func (b *leafBuild) encodePostings() {
	slices.SortFunc(b.postings, comparePostings)
	for _, p := range slices.Compact(b.postings) {
		b.addEntries([]byte(p.term), p.index)
	}
	b.postings = nil
}

func (x *Indexer) newWriter(segments, entries format.NumberRange, headerRoot []byte) runWriter {
	return runWriter{manifests: x.manifests, maxTableBytes: x.maxTableBytes, run: &run{directoryKey: formatRunKey(x.rootKey, segments), segments: segments, entries: entries, headerRoot: headerRoot}}
}

// planLeaf returns the newest unindexed segments, so that a backfill delays no new segment.
func (x *Indexer) planLeaf() format.NumberRange {
	retained := x.getRetained()
	gap := retained
	for _, stored := range slices.Backward(x.runs) {
		if stored.segments.End < gap.End {
			gap.First = max(gap.First, stored.segments.End)
			break
		}
		gap.End = min(gap.End, stored.segments.First)
	}
	for _, target := range listTargets(retained) {
		if !gap.IsEmpty() && target.Contains(gap.End-1) {
			return gap.Intersect(target).Intersect(getAlignedRange(gap.End-1, maxLeafSegments))
		}
	}
	return format.NumberRange{}
}

// buildLeaves indexes the segments that no run has.
func (x *Indexer) buildLeaves(finish finishFunc) bool {
	b, startedAt := x.leaf, x.env.Scheduler.GetElapsed()
	switch {
	case b == nil:
		return x.isLoaded() && startedAt >= x.leafAt && x.startLeaf(finish)
	case !b.unread.IsEmpty():
		x.source.ReadKeys(b.unread, b.addEntry, func(requestCount int, err error) {
			if err != nil && x.leaf == b { // An unreadable segment must not delay the newer ones.
				x.leaf = nil
			}
			duration := x.env.Scheduler.GetElapsed() - startedAt
			finish(max(environment.StepPause, environment.GetTransferTime(uint64(requestCount)*requestCharge, x.env.RepairRate)-duration), err)
		})
	default:
		x.runJob(func() error {
			b.encodePostings()
			return b.finishRun(x.env.Bucket)
		}, func(err error) {
			if x.leaf != b {
				x.addGarbage(b.run.directoryKey)
			} else if err == nil {
				x.leaf = nil
				x.installRun(b.run, false)
			}
			finish(environment.StepPause, err)
		})
	}
	return true
}

func (x *Indexer) startLeaf(finish finishFunc) bool {
	segments := x.planLeaf()
	if segments.IsEmpty() {
		now, phase := x.env.Scheduler.GetElapsed(), leafInterval*time.Duration(x.env.Self)/time.Duration(x.env.Log.Committee.GetSize())
		x.leafAt = now + leafInterval - (now+phase)%leafInterval
		return false
	}
	x.source.FindSegment(segments.First, func(first *pb.Segment, firstErr error) {
		x.source.FindSegment(segments.End-1, func(last *pb.Segment, err error) {
			if err = cmp.Or(firstErr, err); err == nil && x.countUnindexed(segments) == countNumbers(segments) {
				entries := format.NumberRange{First: first.GetFirstIndex(), End: last.GetEndIndex()}
				x.leaf = &leafBuild{runWriter: x.newWriter(segments, entries, format.GetHeaderRoot(last)), unread: entries}
			}
			finish(0, err)
		})
	})
	return true
}
