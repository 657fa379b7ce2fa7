package sim

import (
	"runtime/debug"
	"strings"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/server/replica"
	"github.com/pilgrim-cloud/declog/signing"
)

// stallingScheduler never runs a job that the function callerName starts once isStalled is set.
type stallingScheduler struct {
	runloop.Scheduler
	isStalled  *bool
	callerName string
}

func (s stallingScheduler) RunJob(pool runloop.Pool, work, done func()) {
	if !*s.isStalled || !strings.Contains(string(debug.Stack()), s.callerName) {
		s.Scheduler.RunJob(pool, work, done)
	}
}

func TestStalledDiskIsReportedAndItsBufferIsBounded(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4})
		target, isStalled := s.getLeader(s.getTerm()+2), false
		var failure error
		target.editConfig = func(_ *process, config *replica.Config) {
			config.Scheduler, config.Fail = stallingScheduler{config.Scheduler, &isStalled, "(*Syncer).startSync"}, func(err error) { failure = err }
		}
		target.kill()
		target.start()
		target.runUntilRepaired()
		isStalled = true
		s.runFor(7 * time.Second)
		if status := target.process.replica.GetStatus(); !strings.Contains(status.GetUnreadyCause(), "disk") || failure != nil {
			s.failf("unready_cause is %q and the failure is %v, expected a stalled disk and no failure", status.GetUnreadyCause(), failure)
		}
		target.process.store.AppendRationale(signing.Digest{}, make([]byte, 96<<20))
		if s.runFor(time.Second); failure == nil {
			s.failf("%v still buffers writes", target)
		}
	})
}

func TestStalledSafetyFileIsReported(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4})
		target, isStalled := s.getLeader(s.getTerm()+2), false
		var failure error
		target.editConfig = func(_ *process, config *replica.Config) {
			config.Scheduler, config.Fail = stallingScheduler{config.Scheduler, &isStalled, "(*safetyWriter).startWrite("}, func(err error) { failure = err }
		}
		target.kill()
		target.start()
		target.runUntilRepaired()
		isStalled = true
		s.submit(requestOptions{ingress: s.getLeader(s.getTerm())})
		s.runFor(7 * time.Second)
		if status := target.process.replica.GetStatus(); !strings.Contains(status.GetUnreadyCause(), "watermark_directory") || failure != nil {
			s.failf("unready_cause is %q and the failure is %v, expected a stalled safety file and no failure", status.GetUnreadyCause(), failure)
		}
		s.runFor(7 * time.Second)
		if names := s.getLeader(s.getTerm()).process.replica.GetStatus().GetUnresponsiveValidators(); len(names) != 1 {
			s.failf("the unresponsive validators are %v, expected only %v", names, target)
		}
	})
}
