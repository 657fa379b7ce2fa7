package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/store/archive"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func (n *node) runUntilArchiveError(getError func(*pb.ArchiveStatus) string, isExpected bool) {
	n.runUntil(repairTimeout, pollInterval, func() error {
		if status := n.getArchiveStatus(); (getError(status) != "") != isExpected {
			return fmt.Errorf("the status is {%v}, expected an error: %t", status, isExpected)
		}
		return nil
	})
}

// dropReceived drops the node's incoming messages for which isDropped holds, until the heal.
func (n *node) dropReceived(isDropped func(*pb.PeerMessage) bool) {
	isActive := true
	n.trackFault(func() { isActive = false })
	n.filterMessages(func(_ int, message *pb.PeerMessage) *pb.PeerMessage {
		if isActive && isDropped(message) {
			return nil
		}
		return message
	})
}

// All object stores are intact, so no holder reports anything missing.
func TestStatusReportsUnreadableHistoryUntilItIsReadable(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4, retention: longRetention})
		target := s.nodes[0]
		target.dropReceived(func(message *pb.PeerMessage) bool { return message.GetArchive().GetReadResponse() != nil })
		s.sealEntries(1)
		if _, err := readHistory(target, func(r *archive.Reader) ([]byte, error) { return r.GetPackedBundle(0) }); err == nil {
			s.failf("GetPackedBundle succeeded without any response")
		}
		target.runUntilArchiveError((*pb.ArchiveStatus).GetReadError, true)
		s.heal()
		target.runUntilArchiveError((*pb.ArchiveStatus).GetReadError, false)
	})
}

func TestStatusReportsASegmentThatCannotBeBuilt(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4})
		s.runFor(time.Second)
		target := s.getLeader(s.getTerm() + 2)
		target.eraseDisk()
		target.start()
		target.dropReceived(func(message *pb.PeerMessage) bool { return message.GetEvidence().GetPullResponse() != nil })
		target.runUntilArchiveError((*pb.ArchiveStatus).GetBuildError, true)
		s.heal()
		target.runUntilArchiveError((*pb.ArchiveStatus).GetBuildError, false)
	})
}
