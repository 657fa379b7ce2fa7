package transport

import (
	"testing"

	"github.com/pilgrim-cloud/declog/internal/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestDepartedValidatorDialsTheBulkLaneAndGetsNoBroadcast(t *testing.T) {
	t.Parallel()
	nodes := newTestNodes(t, 2)

	nodes[0].config.Peers[1].HasDeparted = true // The nodes share the slice.
	for index, n := range nodes {
		nodes[index] = newTestNode(t, n.config, n.listener)
		nodes[index].startRunning(t)
	}
	member, departed := nodes[0], nodes[1]
	waitUntil(t, "the bulk connection", func() bool { return member.connections[1][runloop.LaneBulk].Load() != nil })
	buildRequest := func(id uint64) *pb.PeerMessage {
		return &pb.PeerMessage{Body: &pb.PeerMessage_SyncRequest{SyncRequest: &pb.SyncRequest{RequestId: id}}}
	}
	member.Broadcast(runloop.LaneBulk, buildRequest(1))
	member.Send(1, runloop.LaneOrdering, buildRequest(2))
	member.Send(1, runloop.LaneBulk, buildRequest(3))
	if id := (<-departed.deliveries).message.GetSyncRequest().GetRequestId(); id != 3 {
		t.Errorf("the departed validator received request %d first, expected 3", id)
	}
}
