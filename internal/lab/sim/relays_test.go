package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/net/blockstream"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// relayNetwork puts a blockstream.Relay between each process and its links. A scenario must ask for it, because
// network.dropsMessage and the delays by kind do not see into a relayed message.
type relayNetwork struct {
	byProcess map[*process]*blockstream.Relay
	// liars drop each message that they should forward.
	liars                        []*node
	forwardedCount, droppedCount int
	linkBoundBytes               int
	// broadcastOrders has the leaders that have ranked their followers.
	broadcastOrders map[*process][]int
}

// useRelays makes leaders prefer relays from the start.
func (s *simulation) useRelays() *relayNetwork {
	s.network.relays = &relayNetwork{
		byProcess: map[*process]*blockstream.Relay{}, broadcastOrders: map[*process][]int{}, linkBoundBytes: 1,
	}
	return s.network.relays
}

func (p *process) getRelay() *blockstream.Relay {
	relays := p.network.relays.byProcess
	if relays[p] == nil {
		relays[p] = blockstream.NewRelay(blockstream.RelayConfig{
			Committee: p.epoch.Committee, Self: p.self, Signer: p, Scheduler: p, Network: relayLinks{p},
			LinkBoundBytes: p.network.relays.linkBoundBytes, GetRoundTrip: p.getRoundTrip,
			SetBroadcastOrder: func(peers []int) { p.network.relays.broadcastOrders[p] = peers },
		})
	}
	return relays[p]
}

func (p *process) getRoundTrip(peer int) time.Duration {
	receiver := p.nodesByValidator[getMemberNumber(p.peers[peer])][0]
	return 2 * (p.network.baseLatency + p.network.links[p.index][receiver.index].latency)
}

type relayLinks struct{ *process }

func (l relayLinks) Broadcast(lane runloop.Lane, message *pb.PeerMessage) {
	order, isRanked := l.network.relays.broadcastOrders[l.process]
	if !isRanked {
		l.transmitToAll(lane, message, message)
	}
	for _, peer := range order {
		l.transmitToPeer(peer, lane, message)
	}
}

func (l relayLinks) Send(peer int, lane runloop.Lane, message *pb.PeerMessage) {
	relayed, relays := message.GetRelayed(), l.network.relays
	if relayed != nil && int(relayed.GetRoute()[peer]) != peer {
		if slices.Contains(relays.liars, l.node) {
			relays.droppedCount++
			return
		}
		relays.forwardedCount++
	}
	l.transmitToPeer(peer, lane, message)
}

// The f validators that drop blocks are the fastest, so the leader is likely to choose them.
func TestRelaysThatDropBlocksCostNoTermAndLittleTime(t *testing.T) {
	const interval = time.Second / 1200
	runWithoutHeal(t, func(s *simulation) {
		s.startRegions(1, 0)
		term, leader, relays := s.getTerm(), s.getLeader(s.getTerm()), s.useRelays()
		followers := s.listOthers([]*node{leader})
		liars, ingresses := followers[:5], followers[len(followers)-25:]
		applyFault(liars, func(n *node) { n.drawSyncTime = func() time.Duration { return 0 } }, nil)
		s.measureLatencies(ingresses, 20*time.Millisecond, 300*time.Millisecond)
		healthy := s.measureLatencies(ingresses, interval, 250*time.Millisecond)
		if relays.forwardedCount == 0 {
			s.failf("no relay has forwarded a message")
		}
		relays.liars = liars
		faulty := s.measureLatencies(ingresses, interval, 400*time.Millisecond)
		t.Logf("the maximum is %v with and %v without %d drops",
			slices.Max(faulty), slices.Max(healthy), relays.droppedCount)
		if relays.droppedCount == 0 || s.getTerm() != term || slices.Max(faulty) > 2*slices.Max(healthy) {
			s.failf("%d drops gave term %d and a decision of %v, expected drops, term %d and at most twice %v",
				relays.droppedCount, s.getTerm(), slices.Max(faulty), term, slices.Max(healthy))
		}
		s.checker.checkReplicas()
	})
}
