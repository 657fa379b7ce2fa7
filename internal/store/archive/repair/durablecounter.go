package repair

import (
	"strconv"

	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
)

// lossCountKey, in the spool of rationales, has the number of losses of the object store, because a partly repaired one passes the probe after a restart.
const lossCountKey = "bucket-loss-count"

// durableCounter stores an increasing number in the data directory, because ArchiveProgress is saved only with the next snapshot.
type durableCounter struct {
	env      *environment.Environment
	key      string
	Count    uint64
	isSaving bool
}

// loadDurableCounter falls back to savedCount if the file is absent or unreadable.
func loadDurableCounter(env *environment.Environment, key string, savedCount uint64) *durableCounter {
	encoded, _ := env.Store.GetRationaleSpool().Get(key)
	count, _ := strconv.ParseUint(string(encoded), 10, 32)
	return &durableCounter{env: env, key: key, Count: max(count, savedCount)}
}

func (c *durableCounter) raiseCount(count uint64) {
	if count <= c.Count {
		return
	}
	if c.Count = count; !c.isSaving {
		c.saveCount()
	}
}

func (c *durableCounter) saveCount() {
	c.isSaving = true
	count := c.Count
	var err error
	c.env.Scheduler.RunJob(runloop.PoolDisk, func() { err = c.env.Store.GetRationaleSpool().Put(c.key, strconv.AppendUint(nil, count, 10)) }, func() {
		if c.isSaving = err != nil || count != c.Count; c.isSaving {
			c.env.Scheduler.RunAfter(environment.RetryDelay, c.saveCount)
		}
	})
}
