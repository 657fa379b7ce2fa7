package index

import (
	"bytes"
	"cmp"
	"errors"
	"io/fs"
	"slices"
	"syscall"
	"time"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/objectstore"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	// deletionDelay lets the lookups in a replaced run finish.
	deletionDelay = 5 * time.Second
	// maxDeletedObjects objects are deleted after one listing.
	maxDeletedObjects = 1000
)

type garbageDirectory struct {
	key      string
	deleteAt time.Duration
}

// isDamage reports whether a read has failed because of the object. EIO reports a bad sector.
func isDamage(err error) bool { return objectstore.IsLoss(err) || errors.Is(err, syscall.EIO) }

// findLoadable returns a position in unloaded, or -1. A run waits while this validator's catalog lacks some of its segments.
func (x *Indexer) findLoadable() int {
	return slices.IndexFunc(x.unloaded, func(key string) bool { return parseRunKey(key).End <= x.getRetained().End })
}

func (x *Indexer) isLoaded() bool { return x.isListed && x.findLoadable() < 0 }

// loadRuns installs the runs that earlier processes have stored.
func (x *Indexer) loadRuns(finish finishFunc) bool {
	if !x.isListed {
		x.listDirectories(finish)
		return true
	}
	position := x.findLoadable()
	if position < 0 {
		return false
	}
	key := x.unloaded[position]
	finishLoad := func(err error) {
		if err == nil {
			x.unloaded = slices.Delete(x.unloaded, position, position+1)
			if !x.isInUse(key) {
				x.addGarbage(key)
			}
		}
		finish(0, err)
	}
	if x.countUnindexed(parseRunKey(key)) == 0 {
		finishLoad(nil)
		return true
	}
	var loaded *run
	x.runJob(func() error {
		manifest, err := x.env.Bucket.Get(formatManifestKey(key))
		if loaded = x.manifests.openManifest(key, manifest); isDamage(err) {
			return nil
		}
		return err
	}, func(err error) {
		if loaded == nil {
			finishLoad(err)
		} else {
			x.installIfSealed(loaded, finishLoad)
		}
	})
	return true
}

// installIfSealed ignores a run of another history, such as one that a restored backup has replaced.
func (x *Indexer) installIfSealed(loaded *run, done func(error)) {
	x.source.FindSegment(loaded.segments.End-1, func(last *pb.Segment, err error) {
		if err == nil && bytes.Equal(format.GetHeaderRoot(last), loaded.headerRoot) {
			x.installRun(loaded, !x.env.IsReadOnly)
		}
		done(err)
	})
}

// listDirectories also finds the runs of former validators, which a shared or inherited object store can have.
// They are deleted and not loaded, because their owner may have lied.
func (x *Indexer) listDirectories(finish finishFunc) {
	var own, orphaned []string
	x.runJob(func() (err error) {
		for _, rootKey := range x.listFormerRootKeys() {
			keys, err := x.env.Bucket.List(rootKey)
			if orphaned = append(orphaned, keys...); err != nil {
				return err
			}
		}
		own, err = x.env.Bucket.List(x.rootKey)
		return err
	}, func(err error) {
		if x.isListed = err == nil; x.isListed {
			isForeign := func(key string) bool { return parseRunKey(key).IsEmpty() }
			x.unloaded = slices.DeleteFunc(own, isForeign)
			slices.SortStableFunc(x.unloaded, func(a, b string) int { return cmp.Compare(countNumbers(parseRunKey(b)), countNumbers(parseRunKey(a))) })
			for _, key := range slices.DeleteFunc(orphaned, isForeign) {
				x.addGarbage(key)
			}
		}
		finish(0, err)
	})
}

func (x *Indexer) listFormerRootKeys() (rootKeys []string) {
	for epoch := uint64(genesis.Epoch); epoch < x.env.Log.GetEpoch(); epoch++ {
		for _, validator := range x.env.Log.FindEpoch(epoch).Validators {
			if _, isMember := x.env.Log.FindValidatorByName(validator.GetName()); !isMember {
				rootKeys = append(rootKeys, formatRootKey(x.env, validator))
			}
		}
	}
	slices.Sort(rootKeys)
	return slices.Compact(rootKeys)
}

// addGarbage deletes a directory after deletionDelay, unless it is in use by then.
func (x *Indexer) addGarbage(key string) {
	x.garbage = append(x.garbage, garbageDirectory{key, x.env.Scheduler.GetElapsed() + deletionDelay})
}

func findRun(runs []*storedRun, directoryKey string) *storedRun {
	if position := slices.IndexFunc(runs, func(r *storedRun) bool { return r.directoryKey == directoryKey }); position >= 0 {
		return runs[position]
	}
	return nil
}

func (x *Indexer) isInUse(directoryKey string) bool {
	return findRun(x.runs, directoryKey) != nil ||
		slices.ContainsFunc(x.merges, func(m *merge) bool { return m.run.directoryKey == directoryKey }) ||
		x.leaf != nil && x.leaf.run.directoryKey == directoryKey
}

// deleteGarbage deletes the manifest first, so that no later process loads a partly deleted run. Of a damaged run it deletes nothing else.
func (x *Indexer) deleteGarbage(finish finishFunc) bool {
	if len(x.garbage) == 0 || x.garbage[0].deleteAt > x.env.Scheduler.GetElapsed() {
		return false
	}
	key := x.garbage[0].key
	if x.garbage = x.garbage[1:]; x.isInUse(key) {
		// Another build of the same segments has the directory now. Its listing deletes the tables of the earlier one.
		if stored := findRun(x.runs, key); stored != nil {
			stored.needsListing = true
		} else {
			x.addGarbage(key)
		}
		return false
	}
	isDone := findRun(x.damaged, key) != nil
	x.runJob(func() (err error) {
		if err = deleteObject(x.env.Bucket, formatManifestKey(key)); err == nil && !isDone {
			isDone, err = deleteDirectory(x.env.Bucket, key)
		}
		return err
	}, func(err error) {
		if err != nil || !isDone {
			x.addGarbage(key)
		}
		finish(0, err)
	})
	return true
}

func deleteDirectory(bucket objectstore.Bucket, directoryKey string) (isDone bool, err error) {
	keys, err := bucket.List(directoryKey)
	for position := 0; err == nil && position < min(len(keys), maxDeletedObjects); position++ {
		err = deleteObject(bucket, keys[position])
	}
	if err != nil || len(keys) > maxDeletedObjects {
		return false, err
	}
	_ = bucket.Delete(directoryKey) // Only a file system has directories, and an empty one does no harm.
	return true, nil
}

func deleteObject(bucket objectstore.Bucket, key string) error {
	if err := bucket.Delete(key); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
