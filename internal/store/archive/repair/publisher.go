package repair

import (
	"time"

	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
)

// digestPublisher keeps the signed digests in the object store current. It replaces an object at most once per
// environment.RetryDelay, so no upload of a segment waits for it, and a rebuild causes few further writes.
//
// Invariant: it signs no digest of an object with zeros for a lost bundle. Whoever can write to the store could
// otherwise restore that object and digest after a refill, without the marker of the loss.
type digestPublisher struct {
	env       *environment.Environment
	losses    *LossDetector
	hasFailed bool
}

func (p *digestPublisher) publishDigests(done func(time.Duration)) bool {
	env, losses := p.env, p.losses
	if env.Signer == nil || !losses.isLoaded {
		return false
	}
	directory, isFound := env.OutdatedDigests.TakeNewest()
	if !isFound {
		return false
	}
	zeroFilled, confirmationCount := losses.zeroFilledSegments, losses.confirmationCount
	var records []byte
	var isChanged bool
	var err error
	env.Scheduler.RunJob(runloop.PoolDisk, func() { records = env.ReadDirectoryDigests(directory) }, func() {
		if losses.confirmationCount != confirmationCount { // records may have a segment that zeroFilled lacks.
			env.OutdatedDigests.AddDirectory(directory)
			done(environment.RetryDelay)
			return
		}
		env.Scheduler.RunJob(runloop.PoolArchive, func() {
			isChanged, err = env.PutSignedDigests(directory, records, zeroFilled)
		}, func() {
			if err != nil && !p.hasFailed {
				env.Logger.Warn("the signed digests of archived objects are not stored yet", "error", err)
			}
			switch p.hasFailed = err != nil; {
			case p.hasFailed:
				env.OutdatedDigests.AddDirectory(directory)
				done(environment.MaxProbeInterval)
			case isChanged:
				done(environment.RetryDelay)
			default:
				done(environment.CheckPause)
			}
		})
	})
	return true
}
