package archive

import (
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
)

// catchUpGuard keeps a replica whose window is full of irreplaceable shards from catching up, as after a restart.
// A replica uploads only once it has caught up, so here a successful write to the object store ends the pause.
type catchUpGuard struct {
	env                   *environment.Environment
	isProbing, isWritable bool
}

// checkBucket reports whether the object store has accepted a write since the replica last participated, and otherwise tries one.
func (g *catchUpGuard) checkBucket() bool {
	if g.isWritable || g.isProbing {
		return g.isWritable
	}
	g.isProbing = true
	var err error
	g.env.Scheduler.RunJob(runloop.PoolArchive, func() {
		err = g.env.Bucket.Put(format.FormatLogKey(g.env.Log.ID)+"/write-probe"+g.env.FormatOwnSuffix(), g.env.Log.ID[:])
	}, func() {
		g.isWritable = err == nil
		g.env.Scheduler.RunAfter(environment.RetryDelay, func() { g.isProbing = false })
	})
	return false
}
