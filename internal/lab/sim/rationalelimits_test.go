package sim

import (
	"crypto/sha256"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/server/replica"
	"github.com/pilgrim-cloud/declog/internal/server/runloop"
	"github.com/pilgrim-cloud/declog/internal/store/archive"
)

func TestVotesKeepTheirRationalesInALongOutageOfTheObjectStore(t *testing.T) {
	var readErr error
	runScenario(t, func(s *simulation) {
		s.startClusterWithRationales(4, 0)
		for _, n := range s.nodes[1:] {
			n.judgeLatency += 200 * time.Millisecond // Each entry has the vote of validator 0.
		}
		store := s.nodes[0].process.store
		restart := s.stopBuckets(s.nodes[:1])
		require.NoError(t, store.GetRationaleSpool().Put("000000000000-part", make([]byte, tinyHotBytes/4)))
		s.sealEntries(10)
		s.runFor(10 * time.Second)
		probe := s.submit(requestOptions{})
		s.runUntilAnswered()
		_, readErr = store.GetRationale(sha256.Sum256([]byte(formatRationale(0, probe.proposalID))))
		restart()
	})
	knownbug.ExpectFailure(t, "OA10", readErr)
}

func TestUnsealedRationalesSurviveTheRemovalOfTheSuccessor(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startClusterWithRationales(10, 0)
		departed, successor := s.nodes[9], s.nodes[0]
		for _, n := range s.nodes[:9] {
			n.judgeLatency += 200 * time.Millisecond // The next entry has the vote of departed.
		}
		s.checkCommitResumes()
		decision := s.checker.entries[len(s.checker.entries)-1]
		require.Value(departed.process.store.GetRationale(sha256.Sum256([]byte(formatRationale(9, decision.ProposalID)))))
		successor.retire()
		s.operator.changeMembership(nil, []*node{departed})
		s.runUntilChanged()
		s.operator.changeMembership(nil, []*node{successor})
		s.runUntilHandedOver()
		s.runFor(time.Minute)
		if !slices.ContainsFunc(s.nodes[1:9], func(n *node) bool { return n.hasArchivedRationale(decision, 9) }) {
			s.failf("no validator has the rationale of %v on entry %d", departed, decision.Index)
		}
		departed.retire()
	})
}

func TestSpooledRationalesAreHandedOver(t *testing.T) {
	runScenario(t, func(s *simulation) {
		spares := s.startClusterWithRationales(4, 1)
		decisions := s.checker.entries
		s.stopBuckets(s.nodes[:1])
		stopLoad := s.startSteadyLoad(archiveLoadInterval)
		s.runUntilEvicted(s.nodes[:1])
		stopLoad()
		s.operator.changeMembership(spares, s.nodes[:1])
		s.runUntilHandedOver()
		s.nodes[0].retire()
		s.checkRationales(decisions, s.nodes[0], spares)
	})
}

// slowUploadFault makes the first upload of a handed-over part fail after 30 s.
type slowUploadFault struct {
	runloop.Scheduler
	archive.Bucket
	hasFailed bool
}

func (f *slowUploadFault) Put(key string, content []byte) error {
	if strings.HasSuffix(key, "-restored") && !f.hasFailed {
		f.hasFailed = true
		return errors.New("the upload has timed out")
	}
	return f.Bucket.Put(key, content)
}

func (f *slowUploadFault) RunJob(pool runloop.Pool, work, done func()) {
	var delay time.Duration
	f.Scheduler.RunJob(pool, func() {
		hadFailed := f.hasFailed
		if work(); f.hasFailed && !hadFailed {
			delay = 30 * time.Second
		}
	}, func() { f.RunAfter(delay, done) })
}

func TestHandoverOutlastsASlowUploadOfTheSuccessor(t *testing.T) {
	runScenario(t, func(s *simulation) {
		spares, fault := s.startClusterWithFastJudge(), &slowUploadFault{}
		spares[0].editConfig = func(_ *process, config *replica.Config) {
			fault.Scheduler, fault.Bucket = config.Scheduler, config.Bucket
			config.Scheduler, config.Bucket = fault, fault
		}
		decisions := s.checker.entries
		s.operator.changeMembership(spares, s.nodes[:1])
		s.runUntil(repairTimeout, pollInterval, spares[0].findStatusError)
		s.nodes[0].retire()
		if s.runFor(time.Minute); !fault.hasFailed {
			s.failf("no upload has failed")
		}
		s.checkRationales(decisions, s.nodes[0], spares)
	})
}
