package index

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
)

const (
	maxActiveLookups = runloop.LookupWorkers
	// maxUnselectiveLookups bounds the needless lookups when the first run fills a page.
	maxUnselectiveLookups = 6
	// maxSelectiveLookups exceeds the runs of three years at peak load.
	maxSelectiveLookups = 64
	// lookupTimeout does not include the wait for a worker, so that a high load never turns lookups into scans.
	lookupTimeout = 2 * time.Second
)

// Index runs the lookups in the runs that the Indexer has published. Only PlanLookups is safe for concurrent use.
type Index struct {
	env   *environment.Environment
	cache tableCache
	// runs is in order of preference. Two can have the same entry.
	runs atomic.Pointer[[]*run]
	// reportFailure receives each table that a lookup could not read.
	reportFailure func(failed *run, position int)

	waiting []queuedLookup
	// While overdueCount of the activeCount lookups have exceeded lookupTimeout, the others fail at once.
	activeCount, overdueCount int
}

type queuedLookup struct {
	*Lookup
	done func()
}

// PlanLookups returns the lookups for a prefix of entries. It returns none if query has no term, or no run has the first entry.
func (x *Index) PlanLookups(query Query, entries format.NumberRange) (lookups []*Lookup) {
	runs, maxCount := *x.runs.Load(), maxUnselectiveLookups
	if query.IsSelective() {
		maxCount = maxSelectiveLookups
	}
	for query != (Query{}) && !entries.IsEmpty() && len(lookups) < maxCount {
		position := slices.IndexFunc(runs, func(r *run) bool { return r.entries.Contains(entries.First) })
		if position < 0 {
			break
		}
		lookups = append(lookups, &Lookup{run: runs[position], query: query, firstIndex: entries.First})
		entries.First = runs[position].entries.End
	}
	return lookups
}

// RunLookups runs done once each of lookups, which must not be empty, has succeeded or failed.
func (x *Index) RunLookups(lookups []*Lookup, done func()) {
	outstandingCount := len(lookups)
	for _, lookup := range lookups {
		x.waiting = append(x.waiting, queuedLookup{lookup, func() {
			if outstandingCount--; outstandingCount == 0 {
				done()
			}
		}})
	}
	x.startWaiting()
}

func (x *Index) startWaiting() {
	for len(x.waiting) > 0 && (x.activeCount < maxActiveLookups || x.overdueCount > 0) {
		next := x.waiting[0]
		if x.waiting = slices.Delete(x.waiting, 0, 1); x.overdueCount > 0 {
			next.done()
		} else {
			x.startLookup(next)
		}
	}
}

func (x *Index) startLookup(lookup queuedLookup) {
	var found candidates
	var failedPosition int
	var isFinished, isOverdue bool
	x.activeCount++
	x.env.Scheduler.RunAfter(lookupTimeout, func() {
		if isOverdue = !isFinished; isOverdue {
			x.overdueCount++
			lookup.done()
			x.startWaiting()
		}
	})
	x.env.Scheduler.RunJob(runloop.PoolLookup, func() { found, failedPosition = lookup.findCandidates(x.env.Bucket, x.cache) }, func() {
		if x.activeCount--; failedPosition >= 0 {
			x.reportFailure(lookup.run, failedPosition)
		}
		if isFinished = true; isOverdue {
			x.overdueCount--
		} else {
			lookup.result = found
			lookup.done()
		}
		lookup = queuedLookup{} // The timer must not keep the search's data alive.
		x.startWaiting()
	})
}
