package simnode

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/net/transport"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// maxEvidenceBacklog stands for the bounded send queues of the peers.
const maxEvidenceBacklog = 4 * time.Second

// faultyNetwork applies the injected faults between the transport and the replica, in both directions.
type faultyNetwork struct {
	network   runloop.Network
	handler   transport.Handler
	scheduler runloop.Scheduler
	peerCount int
	getFaults func() *faults
	// delayed keeps the order of each connection, as TCP does.
	delayed map[connectionID][]delayedMessage
	// evidenceBusyUntil is the time at which a limited link has carried the evidence messages so far.
	evidenceBusyUntil time.Duration
}

type connectionID struct {
	peer       int
	isEvidence bool
}

type delayedMessage struct {
	message *pb.PeerMessage
	dueTime time.Duration
}

func newFaultyNetwork(network runloop.Network, scheduler runloop.Scheduler, peerCount int, getFaults func() *faults) *faultyNetwork {
	return &faultyNetwork{network: network, scheduler: scheduler, peerCount: peerCount, getFaults: getFaults, delayed: map[connectionID][]delayedMessage{}}
}

func (f *faultyNetwork) Send(peer int, lane runloop.Lane, message *pb.PeerMessage) {
	if !f.getFaults().blockedPeers.Contains(peer) {
		f.network.Send(peer, lane, message)
	}
}

func (f *faultyNetwork) Broadcast(lane runloop.Lane, message *pb.PeerMessage) {
	if f.getFaults().blockedPeers.IsEmpty() {
		f.network.Broadcast(lane, message)
		return
	}
	for peer := range f.peerCount {
		f.Send(peer, lane, message) // The transport has no connection to the sender itself.
	}
}

func (f *faultyNetwork) HandleMessage(peer int, message *pb.PeerMessage) {
	current, connection := f.getFaults(), connectionID{peer, isOnEvidenceLane(message)}
	if current.blockedPeers.Contains(peer) || current.ignoredPeers.Contains(peer) {
		return
	}
	delay := current.drawNetworkDelay()
	if connection.isEvidence {
		delay += current.evidenceDelay
	}
	if rate := current.evidenceBytesPerSecond; connection.isEvidence && rate > 0 {
		now := f.scheduler.GetElapsed()
		if f.evidenceBusyUntil > now+maxEvidenceBacklog {
			return
		}
		f.evidenceBusyUntil = max(f.evidenceBusyUntil, now) + time.Duration(uint64(proto.Size(message))*uint64(time.Second)/rate)
		delay += f.evidenceBusyUntil - now
	}
	if delay == 0 {
		f.handler.HandleMessage(peer, message)
		return
	}
	now, queue := f.scheduler.GetElapsed(), f.delayed[connection]
	if len(queue) > 0 {
		delay = max(delay, queue[len(queue)-1].dueTime-now)
	}
	f.delayed[connection] = append(queue, delayedMessage{message, now + delay})
	f.scheduler.RunAfter(delay, func() { f.deliverFirstMessage(connection) })
}

func (f *faultyNetwork) deliverFirstMessage(connection connectionID) {
	queue := f.delayed[connection]
	message := queue[0].message
	queue[0], f.delayed[connection] = delayedMessage{}, queue[1:]
	f.handler.HandleMessage(connection.peer, message)
}

func (f *faultyNetwork) HandleDisconnect(peer int) { f.handler.HandleDisconnect(peer) }

// isOnEvidenceLane includes the probes that measure that lane.
func isOnEvidenceLane(message *pb.PeerMessage) bool {
	return message.GetEvidence() != nil || message.GetTimingProbe() != nil
}
