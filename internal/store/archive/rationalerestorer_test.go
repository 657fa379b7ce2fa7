package archive

import (
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/server/runloop"
)

// partGuardScheduler makes each use of restoration.parts panic while a job owns them.
type partGuardScheduler struct {
	runloop.Scheduler
	restoration *rationaleRestoration
}

func (s partGuardScheduler) RunJob(pool runloop.Pool, work, done func()) {
	parts := s.restoration.parts
	s.restoration.parts = map[string]*heldPart{"": nil}
	s.Scheduler.RunJob(pool, func() {
		s.restoration.parts = parts
		work()
	}, done)
}

func TestLoopReadsNoPartWhileAJobStoresThem(t *testing.T) {
	t.Parallel()
	v := newDispersedCluster(t, 4)
	service, err := v.services[1], ErrUnavailable
	restorer, env := *service.rationaleRestorer, &environment{Config: service.env.Config}
	restoration := &rationaleRestoration{rationaleRestorer: &restorer, segment: service.env.getCatalog()[0], parts: map[string]*heldPart{}, done: func(result error) { err = result }}
	restorer.env, env.Scheduler = env, partGuardScheduler{v, restoration}
	env.catalog.Store(service.env.catalog.Load())
	require.NoError(t, v.services[2].env.Bucket.Delete(v.services[2].env.formatPageKey(0, 0))) // The part then needs the last answer.
	restoration.requestPage(0)
	v.runFor(5 * time.Second)
	require.NoError(t, err)
}
