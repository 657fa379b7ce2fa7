package index

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
)

// scrubRate, in bytes per second, verifies the index of three years at peak load in a month.
const scrubRate = 2 << 20

func (x *Indexer) addSuspect(failed *run, position int) {
	for _, stored := range x.runs {
		if stored.run == failed && !slices.Contains(stored.suspects, position) {
			stored.suspects = append(stored.suspects, position)
		}
	}
}

// repairRuns verifies the unverified runs, the newest first, and otherwise scrubs the tables.
func (x *Indexer) repairRuns(finish finishFunc) bool {
	if position := slices.IndexFunc(x.runs, func(r *storedRun) bool { return r.needsListing }); position >= 0 {
		x.listTables(x.runs[position], finish)
		return true
	}
	for _, stored := range slices.Backward(x.runs) {
		if len(stored.suspects) > 0 {
			x.verifyTable(stored, stored.suspects[0], finish)
			return true
		}
	}
	return x.isLoaded() && x.env.Scheduler.GetElapsed() >= x.scrubAt && x.scrubTable(finish)
}

// scrubTable spreads a pass over the scrub interval.
func (x *Indexer) scrubTable(finish finishFunc) bool {
	tableCount := 0
	for _, stored := range x.runs {
		tableCount += len(stored.tables)
	}
	if tableCount == 0 {
		return false
	}
	x.scrubPosition = (x.scrubPosition + 1) % uint64(tableCount)
	position, runs := int(x.scrubPosition), x.runs
	for ; position >= len(runs[0].tables); runs = runs[1:] {
		position -= len(runs[0].tables)
	}
	readTime := environment.GetTransferTime(uint64(runs[0].tables[position].size), min(cmp.Or(x.env.ScrubRate, scrubRate), scrubRate))
	x.scrubAt = x.env.Scheduler.GetElapsed() + max(readTime, x.env.ScrubInterval/time.Duration(tableCount))
	x.verifyTable(runs[0], position, finish)
	return true
}

// restoreManifest blocks.
func (x *Indexer) restoreManifest(r *run) error {
	key, manifest := formatManifestKey(r.directoryKey), x.manifests.signManifest(r)
	if object, err := x.env.Bucket.Get(key); bytes.Equal(object, manifest) || err != nil && !isDamage(err) {
		return err
	}
	return x.env.Bucket.Put(key, manifest)
}

// listTables makes the missing tables of stored suspects, and deletes the objects that its manifest lacks.
func (x *Indexer) listTables(stored *storedRun, finish finishFunc) {
	var missing []int
	x.runJob(func() error {
		keys, err := x.env.Bucket.List(stored.directoryKey)
		if err != nil {
			return err
		}
		isExpected := map[string]bool{formatManifestKey(stored.directoryKey): true}
		for position := range stored.tables {
			key := stored.formatTableKey(position)
			if _, isListed := slices.BinarySearch(keys, key); !isListed {
				missing = append(missing, position)
			}
			isExpected[key] = true
		}
		for _, key := range keys {
			if !isExpected[key] {
				_ = x.env.Bucket.Delete(key) // What remains is deleted with the run.
			}
		}
		return x.restoreManifest(stored.run)
	}, func(err error) {
		if err == nil {
			stored.needsListing, stored.suspects = false, append(stored.suspects, missing...)
			slices.Sort(stored.suspects)
			stored.suspects = slices.Compact(stored.suspects)
		}
		x.discardIfDropped(stored)
		finish(0, err)
	})
}

// discardIfDropped follows an upload, which may have ended after the deletion of its directory.
func (x *Indexer) discardIfDropped(stored *storedRun) {
	if !slices.Contains(x.runs, stored) {
		x.addGarbage(stored.directoryKey)
	}
}

// verifyTable replaces a missing or corrupt table with a peer's. If no peer has it, the run is damaged.
func (x *Indexer) verifyTable(stored *storedRun, position int, finish finishFunc) {
	finishTable := func(pause time.Duration, err error) {
		if err == nil {
			stored.suspects = slices.DeleteFunc(stored.suspects, func(suspect int) bool { return suspect == position })
			stored.isCopying = stored.isCopying && !stored.isVerified()
		}
		x.discardIfDropped(stored)
		finish(pause, err)
	}
	var isIntact bool
	x.runJob(func() error {
		object, err := x.env.Bucket.Get(stored.formatTableKey(position))
		switch isIntact = err == nil && hashTable(object) == stored.tables[position].digest; {
		case err != nil && !isDamage(err):
			return err
		case !isIntact: // A listing then shows the damage. If the deletion fails, the next read does.
			_ = x.env.Bucket.Delete(stored.formatTableKey(position))
		case position == 0:
			return x.restoreManifest(stored.run)
		}
		return nil
	}, func(err error) {
		if err != nil || isIntact {
			finishTable(0, err)
			return
		}
		if x.addSuspect(stored.run, position); x.env.Scheduler.GetElapsed() >= x.listAt && !stored.isCopying {
			x.env.Logger.Warn("a table of the search index is missing or corrupt; checking all runs", "key", stored.formatTableKey(position))
			for _, other := range x.runs {
				other.needsListing = true
			}
		}
		x.fetchTable(stored.run, position, func(object []byte) {
			if x.listAt = x.env.Scheduler.GetElapsed() + environment.MaxProbeInterval; object == nil {
				x.markDamaged(stored)
				finish(0, nil)
				return
			}
			x.runJob(func() error { return x.env.Bucket.Put(stored.formatTableKey(position), object) }, func(err error) {
				finishTable(environment.GetTransferTime(uint64(len(object)), x.env.RepairRate), err)
			})
		})
	})
}

func (x *Indexer) markDamaged(stored *storedRun) {
	if position := slices.Index(x.runs, stored); position >= 0 {
		x.runs, x.damaged = slices.Delete(x.runs, position, position+1), append(x.damaged, stored)
		x.dropBuilds(func(r *run) bool { return !r.segments.Intersect(stored.segments).IsEmpty() })
		x.addGarbage(stored.directoryKey)
		x.publishRuns()
	}
}
