package sim

import (
	"time"

	"github.com/pilgrim-cloud/declog/internal/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// network holds the conditions of all links. Without faults, each lane of a link delivers in order.
type network struct {
	baseLatency time.Duration
	// encodesMessages gives each receiver a decoded copy. Otherwise all share the sender's message, which costs less.
	encodesMessages bool
	// relays is nil unless the scenario has called useRelays.
	relays *relayNetwork
	// links is indexed by the sending and the receiving node.
	links [][]link
	// dropsMessage, if not nil, is called for each message that a link would deliver.
	dropsMessage func(*pb.PeerMessage) bool

	lossRate, duplicationRate float64
	// With probability delayRate, a message is held for up to maxDelay and overtaken by later ones.
	delayRate float64
	maxDelay  time.Duration
}

type link struct {
	// blockCount is the number of partitions that cut the link.
	blockCount int
	// latency is added to the base latency.
	latency       time.Duration
	lastArrivalAt [runloop.LaneBulk + 1]time.Duration
}

func (p *process) Broadcast(lane runloop.Lane, message *pb.PeerMessage) {
	switch {
	case !p.observeSend(message):
	case p.network.relays != nil:
		p.getRelay().Broadcast(lane, message)
	default:
		p.transmitToAll(lane, message, p.sentStream.EncodeMessage(message))
	}
}

func (p *process) Send(peer int, lane runloop.Lane, message *pb.PeerMessage) {
	switch {
	case !p.observeSend(message):
	case p.network.relays != nil:
		p.getRelay().Send(peer, lane, message)
	default:
		p.transmitToPeer(peer, lane, message)
	}
}

func (p *process) transmitToAll(lane runloop.Lane, message, onWire *pb.PeerMessage) {
	for _, receiver := range p.nodes {
		if receiver.process != nil {
			p.transmit(receiver, lane, message, onWire)
		}
	}
}

func (p *process) transmitToPeer(peer int, lane runloop.Lane, message *pb.PeerMessage) {
	for _, receiver := range p.nodesByValidator[getMemberNumber(p.peers[peer])] {
		p.transmit(receiver, lane, message, message)
	}
}

// observeSend reports whether the process can still send.
func (p *process) observeSend(message *pb.PeerMessage) bool {
	if !p.isStopped {
		p.checker.observeMessage(p, message)
	}
	return !p.isStopped
}

// transmit sends message in the form onWire.
func (p *process) transmit(receiver *node, lane runloop.Lane, message, onWire *pb.PeerMessage) {
	conditions, target := &p.network, receiver.getRunning()
	route := &conditions.links[p.index][receiver.index]
	if receiver.validator == p.validator || !p.isConnectedTo(target) || route.blockCount > 0 || p.drawChance(conditions.lossRate) {
		return
	}
	if receiver.dropsPullRequests && message.GetEvidence().GetPullRequest() != nil || conditions.dropsMessage != nil && conditions.dropsMessage(message) {
		return
	}
	queueingDelay, isDropped := p.chargeTransmission(target, lane, onWire)
	if isDropped {
		return
	}
	if conditions.encodesMessages {
		encoded := signing.Marshal(onWire)
		if onWire = (&pb.PeerMessage{}); signing.Unmarshal(encoded, onWire) != nil {
			p.failf("%v sent a message that does not decode", p)
		}
	}
	deliver := func() {
		if p.tracesMessages {
			p.tracef("%v -> %v: %s", p, receiver, describeMessage(message))
		}
		author, received := p.self, onWire
		if conditions.relays != nil {
			author, received = target.getRelay().ReceiveMessage(author, received)
		}
		decoded := target.receivedStreams[author].DecodeMessage(received)
		if decoded != nil && decoded.GetPayloadPart() == nil {
			target.chargeReception(lane, decoded)
			target.handler.HandleMessage(author, decoded)
		}
	}
	route.lastArrivalAt[lane] = max(route.lastArrivalAt[lane], p.now+queueingDelay+route.latency+p.drawDuration(conditions.baseLatency/2, conditions.baseLatency))
	delay := route.lastArrivalAt[lane] - p.now + receiver.inboundDelay
	switch {
	case message.GetEvidence() != nil:
		delay += receiver.evidenceDelay
	case message.GetConsensus().GetBlockResponse() != nil:
		delay += receiver.blockDelay
	case message.GetConsensus().GetProposal() != nil:
		delay += p.proposalDelay
	case message.GetBallot() != nil:
		delay += receiver.ballotDelay
	}
	if p.drawChance(conditions.delayRate) {
		delay += p.drawDuration(0, conditions.maxDelay)
	}
	p.scheduleInLane(delay, target, lane, deliver)
	if p.drawChance(conditions.duplicationRate) {
		p.scheduleInLane(delay+p.drawDuration(0, 2*time.Second), target, lane, deliver)
	}
}

// resetConnection tells peer that its connection to n is lost.
func (n *node) resetConnection(peer *node) {
	if target := peer.process; target != nil && peer.validator != n.validator {
		n.scheduleEvent(n.network.baseLatency, target, func() { target.adversary.HandleDisconnect(n.findPeerIndex(target.peers)) })
	}
}

// blockLinks drops what senders send to receivers, until the returned function is called.
func (s *simulation) blockLinks(senders, receivers []*node) (unblock func()) {
	s.tracef("block %v -> %v", senders, receivers)
	addBlocks := func(count int) {
		for _, sender := range senders {
			for _, receiver := range receivers {
				s.network.links[sender.index][receiver.index].blockCount += count
			}
		}
	}
	addBlocks(1)
	return func() {
		s.tracef("unblock %v -> %v", senders, receivers)
		addBlocks(-1)
	}
}

// partition separates side from all other nodes in both directions, until the returned function is called.
func (s *simulation) partition(side []*node) (unblock func()) {
	others := s.listOthers(side)
	unblockOutgoing, unblockIncoming := s.blockLinks(side, others), s.blockLinks(others, side)
	return func() {
		unblockOutgoing()
		unblockIncoming()
	}
}

// describeMessage returns the names of the nested message bodies and a digest of the content.
func describeMessage(message *pb.PeerMessage) string {
	var description string
	for current := message.ProtoReflect(); current.Descriptor().Oneofs().Len() > 0; {
		field := current.WhichOneof(current.Descriptor().Oneofs().Get(0))
		if field == nil || field.Message() == nil {
			break
		}
		description, current = description+string(field.Name())+" ", current.Get(field).Message()
	}
	return description + signing.Hash("trace", signing.Marshal(message)).String()[:8]
}
