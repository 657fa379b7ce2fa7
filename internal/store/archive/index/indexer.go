package index

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// taskRetryDelay follows a failed step of a task.
const taskRetryDelay = 5 * time.Second

// Source is the history that an Indexer indexes. Its methods are called on the loop, and run done there.
type Source interface {
	FindSegment(number uint64, done func(*pb.Segment, error))
	// ReadKeys calls addEntry, in a job, for each entry of a prefix of entries. requestCount counts its reads of object stores.
	ReadKeys(entries format.NumberRange, addEntry func(keys [][]byte), done func(requestCount int, err error))
	// QueryPeers asks parallelCount other validators at a time, each at most once, until verify accepts an answer.
	QueryPeers(request *pb.IndexObjectRequest, parallelCount int, verify func(data []byte, report func(isAccepted bool)), done func(isAccepted bool))
}

// storedRun is a run that lookups use.
//
//	State       Condition                      Next
//	unverified  needsListing, or has suspects  repairRuns restores its tables from peers, or else makes it damaged
//	verified    neither                        a merge replaces it; a failed read or the scrub makes it unverified
//	damaged     in Indexer.damaged             its segments count as unindexed; it is deleted once other runs have them
type storedRun struct {
	*run
	byteCount    uint64
	needsListing bool
	// isCopying is set until a run whose manifest came from peers has all its tables, whose absence is no fault until then.
	isCopying bool
	// suspects has the positions of the tables that may be missing or corrupt.
	suspects []int
}

func (r *storedRun) isVerified() bool { return !r.needsListing && len(r.suspects) == 0 }

// finishFunc ends a step. The next step of the same task follows after pause.
type finishFunc func(pause time.Duration, err error)

// task is one kind of background work. Tasks run concurrently, so that one which fails or hangs delays no other.
type task struct {
	// startStep reports whether it has started a step, which calls finish once.
	startStep func(finish finishFunc) bool
	isBusy    bool
	failure   environment.FailureTracker
}

// Indexer makes this validator's runs converge to listTargets. All its durable state is in the object store. It is confined to the loop.
//
// Invariants:
//
//  1. The segments of runs, and those of leaf and merges, are disjoint, and each lies within one target.
//  2. Every other directory below rootKey is in damaged, unloaded or garbage.
//  3. Index sees runs and damaged as of the last publishRuns, and never a run that is being built.
//  4. Each task has at most one step in progress.
//
// States:
//
//	State of a directory  Listed in       Next state
//	unloaded              unloaded        installed, by loadRuns; otherwise garbage
//	building              leaf or merges  installed; garbage, if an installed run or retention overlaps it
//	installed             runs            damaged, see storedRun; garbage, once it is replaced or has expired
//	damaged               damaged         garbage, once other runs have its retained segments
//	garbage               garbage         deleted after deletionDelay, unless it is in use again
type Indexer struct {
	Index         *Index
	env           *environment.Environment
	source        Source
	manifests     manifestSigner
	rootKey       string
	maxTableBytes int
	tasks         []*task

	// runs is in ascending order.
	runs, damaged []*storedRun
	// unloaded has the directories from earlier processes, the longest run first. It is valid once isListed is set.
	unloaded []string
	isListed bool
	garbage  []garbageDirectory

	leaf   *leafBuild
	merges []*merge
	// leafAt is the earliest start of the next leaf.
	leafAt time.Duration
	// uncopied has the targets that peers are asked for. It is filled again at copyAt.
	uncopied []format.NumberRange
	copyAt   time.Duration
	// listAt is the time from which a lost table counts as a new fault, and not as a part of the one under repair.
	listAt time.Duration
	// scrubPosition counts through the tables of all runs.
	scrubPosition uint64
	scrubAt       time.Duration
}

// NewIndexer returns an Indexer whose Index is empty until StartTasks has loaded the stored runs.
func NewIndexer(env *environment.Environment, source Source) *Indexer {
	x := &Indexer{
		env: env, source: source, manifests: manifestSigner{env}, rootKey: formatRootKey(env, env.Log.ListPeers()[env.Self]), maxTableBytes: maxTableBytes,
		scrubPosition: uint64(binary.BigEndian.Uint32(env.Nonce[:])), // Frequent restarts then leave no table out.
	}
	x.Index = &Index{env: env, cache: newTableCache(), reportFailure: x.addSuspect}
	for _, startStep := range []func(finishFunc) bool{x.loadRuns, x.repairRuns, x.copyRuns, x.buildLeaves, x.mergeRuns, x.deleteGarbage} {
		x.tasks = append(x.tasks, &task{startStep: startStep})
	}
	if env.IsReadOnly {
		x.tasks = x.tasks[:1]
	}
	x.publishRuns()
	return x
}

func formatRootKey(env *environment.Environment, owner *pb.Validator) string {
	return format.FormatLogKey(env.Log.ID) + "/index" + format.FormatOwnerSuffix(owner)
}

// StartTasks starts the background work that is due. On a read-only validator, that is only the loading of stored runs.
func (x *Indexer) StartTasks() {
	if x.getRetained().IsEmpty() || x.env.Signer == nil && !x.env.IsReadOnly {
		return
	}
	x.dropExpired()
	for _, t := range x.tasks {
		if !t.isBusy {
			t.isBusy = t.startStep(func(pause time.Duration, err error) { x.finishStep(t, pause, err) })
		}
	}
}

func (x *Indexer) finishStep(t *task, pause time.Duration, err error) {
	wasReported := t.failure.DescribeLasting() != ""
	if t.failure.RecordResult(x.env.Scheduler.GetElapsed(), err); !wasReported && t.failure.DescribeLasting() != "" {
		x.env.Logger.Warn("the search index cannot be updated", "error", err)
	}
	if err != nil {
		pause = taskRetryDelay
	}
	x.env.Scheduler.RunAfter(pause, func() {
		t.isBusy = false
		x.StartTasks()
	})
}

func (x *Indexer) runJob(work func() error, done func(error)) {
	var err error
	x.env.Scheduler.RunJob(runloop.PoolArchive, func() { err = work() }, func() { done(err) })
}

// FillStatus sets the fields of status that describe the search index.
func (x *Indexer) FillStatus(status *pb.ArchiveStatus) {
	retained := x.getRetained()
	status.UnindexedSegments = countNumbers(retained)
	for _, stored := range x.runs {
		if status.IndexBytes += stored.byteCount; stored.isVerified() {
			status.UnindexedSegments -= countNumbers(stored.segments.Intersect(retained))
		}
	}
	for _, t := range x.tasks {
		status.IndexError = cmp.Or(status.IndexError, t.failure.DescribeLasting())
	}
}

func (x *Indexer) getRetained() format.NumberRange {
	catalog := x.env.GetCatalog()
	firstNumber, _ := catalog.GetFirstRetained()
	return format.NumberRange{First: firstNumber, End: catalog.GetSealedCount()}
}

// selectRuns returns the runs that have any of segments.
func (x *Indexer) selectRuns(segments format.NumberRange) []*storedRun {
	first, _ := slices.BinarySearchFunc(x.runs, segments.First+1, func(r *storedRun, number uint64) int { return cmp.Compare(r.segments.End, number) })
	end, _ := slices.BinarySearchFunc(x.runs, segments.End, func(r *storedRun, number uint64) int { return cmp.Compare(r.segments.First, number) })
	return x.runs[first:max(first, end)]
}

// countUnindexed counts the retained ones of segments that no run has.
func (x *Indexer) countUnindexed(segments format.NumberRange) uint64 {
	segments = segments.Intersect(x.getRetained())
	count := countNumbers(segments)
	for _, stored := range x.selectRuns(segments) {
		count -= countNumbers(stored.segments.Intersect(segments))
	}
	return count
}

// installRun replaces the runs and builds that overlap added. needsListing is set unless this process has just uploaded it, or could not repair it.
func (x *Indexer) installRun(added *run, needsListing bool) {
	isOverlapping := func(other *run) bool { return !other.segments.Intersect(added.segments).IsEmpty() }
	x.dropBuilds(isOverlapping)
	stored := &storedRun{run: added, needsListing: needsListing}
	for _, t := range added.tables {
		stored.byteCount += uint64(t.size)
	}
	x.runs = append(x.dropRuns(x.runs, isOverlapping), stored)
	slices.SortFunc(x.runs, func(a, b *storedRun) int { return cmp.Compare(a.segments.First, b.segments.First) })
	x.publishRuns()
}

// dropExpired leaves a partly expired run to mergeRuns, which rewrites it.
func (x *Indexer) dropExpired() {
	firstNumber, runCount := x.getRetained().First, len(x.runs)+len(x.damaged)
	x.dropBuilds(func(r *run) bool { return r.segments.First < firstNumber })
	x.runs = x.dropRuns(x.runs, func(r *run) bool { return r.segments.End <= firstNumber })
	x.damaged = x.dropRuns(x.damaged, func(r *run) bool { return x.countUnindexed(r.segments) == 0 })
	if len(x.runs)+len(x.damaged) < runCount {
		x.publishRuns()
	}
}

func (x *Indexer) dropRuns(runs []*storedRun, isDropped func(*run) bool) []*storedRun {
	return slices.DeleteFunc(runs, func(stored *storedRun) bool {
		isDiscarded := x.discardIf(stored.run, isDropped)
		if isDiscarded {
			x.Index.cache.removeRun(stored.run)
		}
		return isDiscarded
	})
}

func (x *Indexer) dropBuilds(isDropped func(*run) bool) {
	x.merges = slices.DeleteFunc(x.merges, func(m *merge) bool { return x.discardIf(m.run, isDropped) })
	if x.leaf != nil && x.discardIf(x.leaf.run, isDropped) {
		x.leaf = nil
	}
}

func (x *Indexer) discardIf(r *run, isDropped func(*run) bool) bool {
	if !isDropped(r) {
		return false
	}
	x.addGarbage(r.directoryKey)
	return true
}

func (x *Indexer) publishRuns() {
	var runs []*run
	for _, stored := range slices.Concat(x.runs, x.damaged) {
		runs = append(runs, stored.run)
	}
	x.Index.runs.Store(&runs)
}
