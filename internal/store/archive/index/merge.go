package index

import (
	"bytes"
	"cmp"
	"container/heap"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/objectstore"
)

// mergeReadBytes is the memory that a merge needs for each input.
const mergeReadBytes = 512 << 10

// mergeSizes are the segment counts of the intermediate runs of a backfill. They limit a merge to about 64 inputs.
var mergeSizes = []uint64{128, 4096, 65_536, maxRunSegments}

// merge makes one run from adjacent ones, without their expired entries.
type merge struct {
	runWriter
	inputs []*mergeInput
}

type mergeInput struct {
	cursor
	// nextKey is at most the key of the first row that the output lacks, and exceeds all that it has.
	nextKey []byte
}

// inputHeap is a heap.Interface that orders inputs by term, and then by their position in the log.
type inputHeap []*mergeInput

func (h inputHeap) Len() int { return len(h) }

func (h inputHeap) Less(i, j int) bool {
	order := bytes.Compare(h[i].getTerm(), h[j].getTerm())
	return order < 0 || order == 0 && h[i].run.segments.First < h[j].run.segments.First
}

func (h inputHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }

func (h *inputHeap) Push(input any) { *h = append(*h, input.(*mergeInput)) }

func (h *inputHeap) Pop() (last any) {
	*h, last = (*h)[:len(*h)-1], (*h)[len(*h)-1]
	return last
}

// mergeTable uploads the next table, and after the last the manifest. It blocks. A failed call can be repeated.
func (m *merge) mergeTable(bucket objectstore.Bucket) (isFinished bool, err error) {
	if err := m.uploadTables(bucket); err != nil {
		return false, err
	}
	var pending inputHeap
	for _, input := range m.inputs {
		defer input.closeTable()
		if input.seekKey(input.nextKey); input.err != nil {
			return false, input.err
		} else if input.key != nil {
			heap.Push(&pending, input)
		}
	}
	for len(pending) > 0 {
		if len(m.unsent) > 0 {
			return false, m.uploadTables(bucket)
		}
		input := pending[0]
		m.addEntries(input.getTerm(), input.getIndexesFrom(m.run.entries.First)...)
		input.nextKey = append(append(input.nextKey[:0], input.key...), 0)
		switch input.advanceRow(); {
		case input.err != nil:
			return false, input.err
		case input.key == nil:
			heap.Pop(&pending)
		default:
			heap.Fix(&pending, 0)
		}
	}
	err = m.finishRun(bucket)
	return err == nil, err
}

// planMerges adds a merge for each part of a target that verified runs cover, unless it is one run already.
func (x *Indexer) planMerges() {
	catalog := x.env.GetCatalog()
	firstNumber, firstIndex := catalog.GetFirstRetained()
	for _, target := range listTargets(format.NumberRange{First: firstNumber, End: catalog.GetSealedCount()}) {
		for _, size := range mergeSizes {
			for runs := x.selectRuns(target); len(runs) > 0; {
				segments := getAlignedRange(max(runs[0].segments.First, target.First), size).Intersect(target)
				inputs := x.selectRuns(segments)
				if x.isMergeable(segments, inputs, firstNumber) {
					x.addMerge(segments, inputs, firstIndex)
				}
				for len(runs) > 0 && runs[0].segments.First < segments.End {
					runs = runs[1:]
				}
			}
		}
	}
}

func (x *Indexer) isMergeable(segments format.NumberRange, inputs []*storedRun, firstNumber uint64) bool {
	covered := format.NumberRange{First: max(inputs[0].segments.First, firstNumber), End: inputs[len(inputs)-1].segments.End}
	return covered == segments && inputs[0].segments != segments && x.countUnindexed(segments) == 0 &&
		!slices.ContainsFunc(inputs, func(input *storedRun) bool { return !input.isVerified() }) &&
		!slices.ContainsFunc(x.merges, func(m *merge) bool { return !m.run.segments.Intersect(segments).IsEmpty() })
}

func (x *Indexer) addMerge(segments format.NumberRange, inputs []*storedRun, firstIndex uint64) {
	last := inputs[len(inputs)-1]
	m := &merge{runWriter: x.newWriter(segments, format.NumberRange{First: max(inputs[0].entries.First, firstIndex), End: last.entries.End}, last.headerRoot)}
	for _, input := range inputs {
		m.inputs = append(m.inputs, &mergeInput{cursor: cursor{bucket: x.env.Bucket, run: input.run, minReadBytes: mergeReadBytes}})
	}
	x.merges = append(x.merges, m)
}

// mergeRuns advances the smallest merge, so that new runs do not accumulate during a large one. It takes at most half of a core.
func (x *Indexer) mergeRuns(finish finishFunc) bool {
	if !x.isLoaded() {
		return false
	}
	if x.planMerges(); len(x.merges) == 0 {
		return false
	}
	m := slices.MinFunc(x.merges, func(a, b *merge) int { return cmp.Compare(countNumbers(a.run.segments), countNumbers(b.run.segments)) })
	isFinished, startedAt := false, x.env.Scheduler.GetElapsed()
	x.runJob(func() (err error) {
		isFinished, err = m.mergeTable(x.env.Bucket)
		return err
	}, func(err error) {
		for _, input := range m.inputs {
			if input.err != nil {
				x.addSuspect(input.run, input.position)
				input.err = nil
			}
		}
		if position := slices.Index(x.merges, m); position < 0 {
			x.addGarbage(m.run.directoryKey)
		} else if isFinished {
			x.merges = slices.Delete(x.merges, position, position+1)
			x.installRun(m.run, false)
		}
		finish(min(x.env.Scheduler.GetElapsed()-startedAt, time.Second), err)
	})
	return true
}
