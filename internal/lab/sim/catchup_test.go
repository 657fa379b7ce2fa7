package sim

import (
	"errors"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// runUntilCaughtUp returns the time that n needs to finalize height.
func (n *node) runUntilCaughtUp(height uint64) time.Duration {
	startedAt := n.now
	n.runUntil(5*time.Minute, 10*time.Millisecond, func() error {
		if n.process.replica.GetStatus().GetHeight() < height {
			return errors.New("the validator is behind")
		}
		return nil
	})
	return n.now - startedAt
}

// runLoadWithout commits while n is down, too briefly for a snapshot, and returns the height.
func (s *simulation) runLoadWithout(n *node, duration time.Duration) uint64 {
	n.kill()
	stopLoad := s.startSteadyLoad(20 * time.Millisecond)
	s.runFor(duration)
	stopLoad()
	s.runUntilAnswered()
	return s.listOthers([]*node{n})[0].process.replica.GetStatus().GetHeight()
}

func TestRestartedValidatorAsksNoPeerThatIsDownForBlocks(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 7, snapshotInterval: 4096})
		returning, lost := s.nodes[6], s.nodes[4:6]
		height := s.runLoadWithout(returning, 10*time.Second)
		applyFault(lost, (*node).kill, nil)
		returning.start()
		// Each request to a lost peer would take one leader timeout, and small responses let the validator ask every peer.
		returning.filterMessages(func(_ int, message *pb.PeerMessage) *pb.PeerMessage {
			if blocks := message.GetConsensus().GetBlockResponse().GetBlocks(); len(blocks) > 32 {
				return &pb.PeerMessage{Body: &pb.PeerMessage_Consensus{Consensus: &pb.ConsensusMessage{Body: &pb.ConsensusMessage_BlockResponse{
					BlockResponse: &pb.BlockResponse{Blocks: blocks[:32]},
				}}}}
			}
			return message
		})
		if duration, timeout := returning.runUntilCaughtUp(height), time.Duration(s.log.Parameters.GetLeaderTimeoutMs())*time.Millisecond; duration >= timeout {
			s.failf("catching up took %v, expected less than the leader timeout of %v", duration, timeout)
		}
	})
}

func TestSilentPeersInARowDelayASnapshotOnlyBriefly(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 16, byzantineCount: 5, snapshotInterval: 8})
		returning := s.nodes[0]
		height := s.runLoadWithout(returning, time.Second)
		returning.blockDelay = time.Hour
		returning.start()
		returning.filterMessages(func(sender int, message *pb.PeerMessage) *pb.PeerMessage {
			if sender <= s.log.ByzantineCount && message.GetSyncResponse() != nil {
				return nil
			}
			return message
		})
		// Faulty leaders may take 8 of the 10 s.
		if duration := returning.runUntilCaughtUp(height - 8); duration > 2*time.Second {
			s.failf("the snapshot took %v, expected at most 2s", duration)
		}
	})
}

func TestCatchingUpOverASlowLinkFetchesFewDuplicates(t *testing.T) {
	const bytesPerSecond = 250_000
	runWithoutHeal(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 7, snapshotInterval: 4096})
		returning := s.nodes[6]
		height := s.runLoadWithout(returning, 10*time.Second)
		returning.start()
		// All responses in flight share the link, so each delays those before it too.
		type transfer struct {
			sender         int
			message        *pb.PeerMessage
			remainingBytes int
		}
		var transfers []*transfer
		blockBytes, receivedBytes := map[uint64]int{}, 0
		returning.filterMessages(func(sender int, message *pb.PeerMessage) *pb.PeerMessage {
			if message.GetConsensus().GetBlockResponse() == nil {
				return message
			}
			for _, block := range message.GetConsensus().GetBlockResponse().GetBlocks() {
				blockBytes[block.GetHeader().GetHeight()] = proto.Size(block)
			}
			transfers, receivedBytes = append(transfers, &transfer{sender, message, proto.Size(message)}), receivedBytes+proto.Size(message)
			return nil
		})
		const step = 10 * time.Millisecond
		for end := s.now + time.Minute; returning.process.replica.GetStatus().GetHeight() < height && s.now < end; s.runFor(step) {
			active := transfers
			transfers = nil
			for _, current := range active {
				if current.remainingBytes -= bytesPerSecond / int(time.Second/step) / len(active); current.remainingBytes > 0 {
					transfers = append(transfers, current)
				} else {
					returning.process.replica.HandleMessage(current.sender, current.message)
				}
			}
		}
		missingBytes := 0
		for _, byteCount := range blockBytes {
			missingBytes += byteCount
		}
		if reached := returning.process.replica.GetStatus().GetHeight(); reached < height || receivedBytes > missingBytes*3/2 || missingBytes < 2*bytesPerSecond {
			s.failf("the validator is at height %d of %d after %d bytes of responses for %d bytes of blocks", reached, height, receivedBytes, missingBytes)
		}
	})
}
