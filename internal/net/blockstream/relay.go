package blockstream

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/net/wire"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	// A receiver decodes the messages of the last relayedRoundCount rounds.
	relayedRoundCount = 3
	// maxGroupSize bounds the copies that a leader can make a relay send.
	maxGroupSize = 16
	// maxRelayedFieldCount bounds the memory of a decoded message. A timeout certificate has a few fields per
	// validator.
	maxRelayedFieldCount = 1 << 12
	// A relay forwards at most relayBytesPerSecond of a leader's messages, after a burst of one largest block. Each
	// counts as at least minRelayedBytes. A lying leader thus cannot fill the connections between its followers.
	relayBytesPerSecond, relayBurstBytes, minRelayedBytes = 16 << 20, 5 << 20, 4 << 10
)

// RelayConfig holds the dependencies of a Relay.
type RelayConfig struct {
	Committee *signing.Committee
	Self      int
	Signer    signing.Signer
	Scheduler runloop.Scheduler
	// Network must allow calls of Send from the goroutines that call ReceiveMessage.
	Network runloop.Network
	// GetRoundTrip returns the network's round-trip time to a peer.
	GetRoundTrip func(peer int) time.Duration
	// SetBroadcastOrder, if not nil, receives the order in which Network should send a broadcast to the validators.
	SetBroadcastOrder func(peers []int)
	// LinkBoundBytes, if not 0, replaces the traffic of a round from which the leader expects relays to pay.
	LinkBoundBytes int
	// SendsDirectly is for a validator that shares its host with the others, so that CPU time is scarcer than its link.
	// It still forwards for another leader.
	SendsDirectly bool
}

// Relay is a runloop.Network that encodes its broadcasts with a Stream. It sends a leader's payload parts, certificates
// and proposals through some of the followers, and forwards those of another leader. See journal/decisions/relays.md.
//
// Invariants:
//
//  1. ReceiveMessage attributes a message to the leader only if the leader has signed it, and has routed it through the
//     peer from which it came. So a relay can only drop, delay or repeat the messages of its own group.
//  2. All messages that lead to one proposal take one route, and have a Stream of their own at the receiver.
//     So those of the next round may overtake them.
//  3. It accepts relayed messages of the leader for which the validator has last voted, and of no other.
type Relay struct {
	config RelayConfig

	mutex      sync.Mutex
	sentStream Stream
	router     router
	// leader is the receiver of the last vote, or -1. proposed is the header of its latest proposal.
	leader   int
	proposed *pb.BlockHeader
	streams  [relayedRoundCount]roundStream
	// spentUntil is the time at which the budget for forwarding is full again.
	spentUntil time.Duration
}

type roundStream struct {
	term, round uint64
	Stream
}

// NewRelay returns a Relay that sends directly until it has reason to use relays.
func NewRelay(config RelayConfig) *Relay {
	return &Relay{config: config, router: newRouter(config), leader: -1}
}

// Send implements runloop.Network.
func (r *Relay) Send(peer int, lane runloop.Lane, message *pb.PeerMessage) {
	if message.GetConsensus().GetVote() != nil {
		r.mutex.Lock()
		if peer != r.leader {
			r.leader, r.proposed, r.streams = peer, nil, [relayedRoundCount]roundStream{}
		}
		r.mutex.Unlock()
	}
	r.config.Network.Send(peer, lane, message)
}

// Broadcast implements runloop.Network. It must be called on the loop.
func (r *Relay) Broadcast(lane runloop.Lane, message *pb.PeerMessage) {
	header := findProposal(message).GetBlock().GetHeader()
	if header == nil && message.GetPayloadPart() == nil && message.GetConsensus().GetUpdate() == nil {
		r.config.Network.Broadcast(lane, message)
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	encoded := r.sentStream.EncodeMessage(message)
	sent := r.router.addMessage(header, proto.Size(encoded))
	if sent.hasRelays() {
		r.sendAlongRoute(sent, encoded)
	} else {
		r.config.Network.Broadcast(lane, encoded)
	}
	if header == nil {
		return
	}
	if r.router.finishRound(header); sent.hasRelays() {
		r.config.Scheduler.RunAfter(r.router.getResendTimeout(sent), func() { r.resendProposal(sent, message) })
	}
}

func (r *Relay) sendAlongRoute(sent *round, encoded *pb.PeerMessage) {
	relayed := &pb.RelayedMessage{
		Term: sent.term, Round: sent.number, Route: sent.route, Encoded: signing.Marshal(encoded),
	}
	relayed.Signature = r.config.Signer.Sign(r.buildSignedMessage(relayed))
	wrapped := &pb.PeerMessage{Body: &pb.PeerMessage_Relayed{Relayed: relayed}}
	for _, relay := range sent.relays {
		r.config.Network.Send(relay, runloop.LaneOrdering, wrapped)
	}
	for peer, relay := range sent.route {
		if int(relay) == peer && peer != r.config.Self && !slices.Contains(sent.relays, peer) {
			r.config.Network.Send(peer, runloop.LaneOrdering, encoded)
		}
	}
}

func (r *Relay) buildSignedMessage(relayed *pb.RelayedMessage) signing.Digest {
	view := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, relayed.GetTerm()), relayed.GetRound())
	return r.config.Committee.BuildMessage("relayed-message", view, relayed.GetRoute(), relayed.GetEncoded())
}

// resendProposal sends a proposal that still has no quorum to the members of groups that have not voted.
func (r *Relay) resendProposal(proposed *round, proposal *pb.PeerMessage) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for peer := range r.router.handleTimeout(proposed).All() {
		r.config.Network.Send(peer, runloop.LaneOrdering, proposal)
	}
}

// ReceiveMessage takes each message that arrives, and returns the message to handle and its author, or nil.
// It forwards a relayed one first. It is safe for concurrent use, so that the connection's goroutine can call it.
func (r *Relay) ReceiveMessage(peer int, message *pb.PeerMessage) (author int, received *pb.PeerMessage) {
	if peer >= r.config.Committee.GetSize() {
		return peer, message
	}
	if author, received = peer, message; message.GetRelayed() != nil {
		author, received = r.receiveRelayed(peer, message)
	}
	vote, gap := received.GetConsensus().GetVote(), received.GetRelayGap()
	header := findProposal(received).GetBlock().GetHeader()
	if vote == nil && gap == nil && header == nil {
		return author, received
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case vote != nil:
		r.router.handleVote(author, vote.GetBlockId())
	case gap != nil:
		r.router.handleGap(author, gap)
	case author == r.leader:
		r.recordProposal(header)
	}
	return author, received
}

func (r *Relay) receiveRelayed(peer int, message *pb.PeerMessage) (author int, received *pb.PeerMessage) {
	r.mutex.Lock()
	leader := r.leader
	r.mutex.Unlock()
	relayed, self := message.GetRelayed(), r.config.Self
	if leader < 0 || len(relayed.GetRoute()) != r.config.Committee.GetSize() {
		return peer, nil
	}
	switch relay := int(relayed.GetRoute()[self]); {
	case relay == self && peer == leader:
		r.forwardMessage(message)
	case relay != peer || !r.isSignedBy(leader, relayed):
		return peer, nil
	}
	encoded := &pb.PeerMessage{}
	if wire.Unmarshal(relayed.GetEncoded(), encoded, maxRelayedFieldCount) != nil {
		return peer, nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	stream := &r.streams[relayed.GetRound()%relayedRoundCount]
	order := cmp.Or(cmp.Compare(relayed.GetTerm(), stream.term), cmp.Compare(relayed.GetRound(), stream.round))
	switch {
	case order < 0 || leader != r.leader:
		return peer, nil
	case order > 0:
		*stream = roundStream{term: relayed.GetTerm(), round: relayed.GetRound()}
	}
	if received = stream.DecodeMessage(encoded); received.GetConsensus() == nil {
		return peer, nil
	}
	return leader, received
}

func (r *Relay) isSignedBy(leader int, relayed *pb.RelayedMessage) bool {
	committee, message := r.config.Committee, r.buildSignedMessage(relayed)
	claim := signing.Claim{Key: committee.Keys[leader], Message: message, Signature: relayed.GetSignature()}
	return committee.Verifier.Verify(claim)[0]
}

// forwardMessage verifies nothing, because the group does, and drops an invalid message without a penalty.
func (r *Relay) forwardMessage(message *pb.PeerMessage) {
	group := listGroup(message.GetRelayed().GetRoute(), r.config.Self)
	if len(group) == 0 || len(group) > maxGroupSize || !r.spendBudget(len(message.GetRelayed().GetEncoded())) {
		return
	}
	for _, member := range group {
		r.config.Network.Send(member, runloop.LaneOrdering, message)
	}
}

func (r *Relay) spendBudget(byteCount int) bool {
	getDuration := func(size int) time.Duration { return time.Duration(size) * time.Second / relayBytesPerSecond }
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := r.config.Scheduler.GetElapsed()
	spentUntil := max(r.spentUntil, now) + getDuration(max(byteCount, minRelayedBytes))
	if spentUntil-now > getDuration(relayBurstBytes) {
		return false
	}
	r.spentUntil = spentUntil
	return true
}

// recordProposal tells the leader if the proposal before header has not arrived.
func (r *Relay) recordProposal(header *pb.BlockHeader) {
	if r.proposed != nil && header.GetTerm() == r.proposed.GetTerm() {
		if header.GetRound() <= r.proposed.GetRound() {
			return
		}
		if header.GetRound() > r.proposed.GetRound()+1 {
			gap := &pb.PeerMessage_RelayGap{
				RelayGap: &pb.RelayGap{Term: header.GetTerm(), Round: header.GetRound() - 1},
			}
			r.config.Network.Send(r.leader, runloop.LaneOrdering, &pb.PeerMessage{Body: gap})
		}
	}
	r.proposed = header
}

// listGroup returns the validators to which relay forwards.
func listGroup(route []byte, relay int) (group []int) {
	for member, assigned := range route {
		if int(assigned) == relay && member != relay {
			group = append(group, member)
		}
	}
	return group
}
