package index

import (
	"crypto/sha256"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	// A target is copied from peers if it lacks minCopiedSegments and 1/copyDivisor of its segments. Otherwise a build is cheaper.
	minCopiedSegments = 16
	copyDivisor       = 64
	copyInterval      = time.Minute
	// manifestBytesPerTable is an estimate for the read quota.
	manifestBytesPerTable = 64
)

func (x *Indexer) needsCopy(target format.NumberRange) bool {
	return x.countUnindexed(target) >= max(minCopiedSegments, countNumbers(target)/copyDivisor)
}

// copyRuns installs the manifests that more than f peers have sent, of whom one is honest. repairRuns then fetches the tables.
func (x *Indexer) copyRuns(finish finishFunc) bool {
	now := x.env.Scheduler.GetElapsed()
	if len(x.uncopied) == 0 && now >= x.copyAt && x.isLoaded() {
		x.uncopied = listTargets(x.getRetained())
	}
	if x.uncopied = slices.DeleteFunc(x.uncopied, func(target format.NumberRange) bool { return !x.needsCopy(target) }); len(x.uncopied) == 0 {
		return false
	}
	target, neededCount := x.uncopied[0], x.env.Log.ByzantineCount+1
	x.uncopied, x.copyAt = x.uncopied[1:], now+copyInterval
	var confirmed *run
	senderCounts := map[[sha256.Size]byte]int{}
	x.source.QueryPeers(&pb.IndexObjectRequest{Segments: target.Encode()}, neededCount, func(manifest []byte, report func(bool)) {
		var digest [sha256.Size]byte
		x.env.Scheduler.RunJob(runloop.PoolDisk, func() { digest = sha256.Sum256(manifest) }, func() {
			if senderCounts[digest]++; senderCounts[digest] == neededCount {
				confirmed = decodeManifest(formatRunKey(x.rootKey, target), manifest)
			}
			report(confirmed != nil)
		})
	}, func(isAccepted bool) {
		if isAccepted && x.needsCopy(target) {
			x.installIfSealed(confirmed, func(err error) {
				if stored := findRun(x.runs, confirmed.directoryKey); stored != nil {
					stored.isCopying = stored.needsListing
				}
				finish(0, err)
			})
		} else {
			finish(0, nil)
		}
	})
	return true
}

// fetchTable passes done a peer's object that has the digest in the manifest, or nil.
func (x *Indexer) fetchTable(r *run, position int, done func(object []byte)) {
	var verified []byte
	request := &pb.IndexObjectRequest{Segments: r.segments.Encode(), TablePosition: new(uint32(position))}
	x.source.QueryPeers(request, 1, func(object []byte, report func(bool)) {
		var isCorrect bool
		x.env.Scheduler.RunJob(runloop.PoolDisk, func() { isCorrect = hashTable(object) == r.tables[position].digest }, func() {
			if isCorrect {
				verified = object
			}
			report(isCorrect)
		})
	}, func(bool) { done(verified) })
}

// ServeObject passes done the requested object of a verified run, or nil. It returns the bytes that the requester is charged.
func (x *Indexer) ServeObject(request *pb.IndexObjectRequest, done func(object []byte)) (byteCount int) {
	runPosition := slices.IndexFunc(x.runs, func(r *storedRun) bool {
		return r.segments == format.DecodeRange(request.GetSegments()) && r.isVerified()
	})
	if runPosition < 0 || request.TablePosition != nil && int(request.GetTablePosition()) >= len(x.runs[runPosition].tables) {
		done(nil)
		return 0
	}
	served, position := x.runs[runPosition].run, int(request.GetTablePosition())
	var object []byte
	if request.TablePosition == nil {
		x.env.Scheduler.RunJob(runloop.PoolArchive, func() { object = served.encodeManifest() }, func() { done(object) })
		return (1 + len(served.tables)) * manifestBytesPerTable
	}
	x.env.Scheduler.RunJob(runloop.PoolArchive, func() {
		if stored, err := x.env.Bucket.Get(served.formatTableKey(position)); err == nil && hashTable(stored) == served.tables[position].digest {
			object = stored
		}
	}, func() {
		if object == nil {
			x.addSuspect(served, position)
		}
		done(object)
	})
	return int(served.tables[position].size)
}
