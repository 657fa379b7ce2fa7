package sim

import (
	"testing"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// After a membership change, an empty disk can start only from a snapshot.
func TestEmptyDiskRecoversThroughSlowTransfers(t *testing.T) {
	const responseTime = 4 * time.Second
	runScenario(t, func(s *simulation) {
		s.startGrowingCluster(committee{validatorCount: 7, byzantineCount: 1}, 0)
		s.operator.changeMembership(s.nodes[:1], nil)
		s.runUntilChanged()
		s.checkCommitResumes()
		target := s.getLeader(s.getTerm() + 3)
		target.eraseDisk()
		target.start()
		s.runUntil(repairTimeout, 100*time.Microsecond, func() error {
			if target.process == nil || target.process.epoch.GetEpoch() == s.log.GetEpoch() {
				return errProcessStopped
			}
			return nil
		})
		process, handler := target.process, target.process.handler
		target.filterMessages(func(sender int, message *pb.PeerMessage) *pb.PeerMessage {
			if message.GetSyncResponse() == nil {
				return message
			}
			process.RunAfter(responseTime, func() { handler.HandleMessage(sender, message) })
			return nil
		})
		s.runUntil(2*repairTimeout, pollInterval, target.findStatusError)
	})
}
