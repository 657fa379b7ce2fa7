package evidence

import (
	"time"

	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/server/load"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	// blockedLaneTime is the time for which a large message may occupy the bulk lane, after which the transport drops it.
	blockedLaneTime = 10 * time.Second
	// A message of up to maxBypassBytes may pass a large one, within bypassBytesPerSecond for each peer.
	maxBypassBytes, bypassBytesPerSecond = 64 << 10, 256 << 10
	// messageOverheadBytes approximates the fields beside the data.
	messageOverheadBytes = 128
)

// laneChooser keeps the evidence of small proposals from waiting behind a large bundle on the connection to one peer.
//
// Invariant: it gives the ordering lane at most bypassBytesPerSecond, in bursts of one second, and nothing unless a
// large message was sent within blockedLaneTime. So evidence cannot fill that lane.
type laneChooser struct {
	blockedUntil time.Duration
	// emptyAt is the time at which the token bucket had no tokens.
	emptyAt time.Duration
}

func (c *laneChooser) chooseLane(size int, now time.Duration) runloop.Lane {
	if size >= load.MinLargeBundleBytes {
		c.blockedUntil = now + blockedLaneTime
	}
	emptyAt := max(c.emptyAt, now-time.Second) + time.Duration(size)*time.Second/bypassBytesPerSecond
	if now >= c.blockedUntil || size > maxBypassBytes || emptyAt > now {
		return runloop.LaneBulk
	}
	c.emptyAt = emptyAt
	return runloop.LaneOrdering
}

func estimateMessageSize(message *pb.EvidenceMessage) int {
	response := message.GetPullResponse()
	size := messageOverheadBytes + len(response.GetPacked()) + len(response.GetShard().GetData())
	for _, push := range message.GetPushBatch().GetPushes() {
		size += getPushSize(push)
	}
	return size
}

func getPushSize(push *pb.Push) int {
	return len(push.GetAttempt()) + len(push.GetShardData()) + len(push.GetShardProof()) + len(push.GetPacked())
}

func (s *Service) sendMessage(peer int, message *pb.EvidenceMessage) {
	lane := runloop.LaneBulk
	if peer < len(s.peers) { // A departed validator has no ordering lane.
		lane = s.peers[peer].lanes.chooseLane(estimateMessageSize(message), s.config.Scheduler.GetElapsed())
	}
	s.config.Network.Send(peer, lane, &pb.PeerMessage{Body: &pb.PeerMessage_Evidence{Evidence: message}})
}
