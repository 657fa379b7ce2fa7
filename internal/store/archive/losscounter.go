package archive

import (
	"strconv"

	"github.com/pilgrim-cloud/declog/internal/server/runloop"
)

// lossCountKey is in the spool of rationales.
const lossCountKey = "bucket-loss-count"

// lossCounter stores the number of losses of the object store in the data directory. ArchiveProgress is saved only with
// the next snapshot, and after a restart a partly repaired object store passes the probe.
type lossCounter struct {
	env      *environment
	count    uint64
	isSaving bool
}

// loadLossCounter falls back to savedCount if the file is absent or unreadable.
func loadLossCounter(env *environment, savedCount uint64) *lossCounter {
	encoded, _ := env.Store.GetRationaleSpool().Get(lossCountKey)
	count, _ := strconv.ParseUint(string(encoded), 10, 32)
	return &lossCounter{env: env, count: max(count, savedCount)}
}

func (c *lossCounter) recordLoss() {
	if c.count++; !c.isSaving {
		c.saveCount()
	}
}

func (c *lossCounter) saveCount() {
	c.isSaving = true
	count := c.count
	var err error
	c.env.Scheduler.RunJob(runloop.PoolDisk, func() { err = c.env.Store.GetRationaleSpool().Put(lossCountKey, strconv.AppendUint(nil, count, 10)) }, func() {
		if c.isSaving = err != nil || count != c.count; c.isSaving {
			c.env.Scheduler.RunAfter(retryDelay, c.saveCount)
		}
	})
}
