package blockstream

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/signing/signingtest"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const (
	testValidatorCount, testTerm = 64, 3
	testHopTime                  = time.Millisecond
)

// relayCluster connects the Relays of one leader, validator 0, and its followers. These vote for each proposal at once.
type relayCluster struct {
	runloop.Scheduler
	t      testing.TB
	now    time.Duration
	events []relayEvent
	relays []*Relay
	// rewriteMessage, if not nil, returns what arrives, or nil, and its further delay.
	rewriteMessage func(sender, receiver int, message *pb.PeerMessage) (*pb.PeerMessage, time.Duration)
	roundTrip      time.Duration
	// leaderSendTime is the time for which each message occupies the leader's link, until linkBusyUntil.
	leaderSendTime, linkBusyUntil time.Duration
	partBytes                     int
	// broadcastOrder is that of the leader, or nil.
	broadcastOrder []int

	round    uint64
	proposal *pb.PeerMessage
	// receivers have the latest proposal, and voters' votes for it have reached the leader.
	receivers, voters validatorset.Set
	// sentCounts is indexed by sender, and counts the messages of the latest round.
	sentCounts [testValidatorCount]int
	proposals  map[uint64]*pb.PeerMessage
}

type relayEvent struct {
	at  time.Duration
	run func()
}

type relayEndpoint struct {
	*relayCluster
	self int
}

func newRelayCluster(t testing.TB) *relayCluster {
	c := &relayCluster{
		t: t, partBytes: 8 << 10, leaderSendTime: 80 * time.Microsecond, proposals: map[uint64]*pb.PeerMessage{},
	}
	committee := &signing.Committee{Verifier: signingtest.Verifier{}}
	for index := range testValidatorCount {
		key := fmt.Appendf(nil, "%032d", index)
		committee.Keys = append(committee.Keys, &signing.PublicKey{Bytes: key})
	}
	for index, key := range committee.Keys {
		c.relays = append(c.relays, NewRelay(RelayConfig{
			Committee: committee, Self: index, Signer: signingtest.Signer(key.Bytes), Scheduler: c,
			Network: relayEndpoint{c, index}, GetRoundTrip: func(int) time.Duration { return c.roundTrip },
		}))
	}
	return c
}

// startRelayCluster returns a cluster whose leader has found relays faster, and uses them in the next round.
func startRelayCluster(t testing.TB) *relayCluster {
	c := newRelayCluster(t)
	for c.relays[0].router.slowdown == 1 || !c.getNextRound().hasRelays() {
		if c.runRound(); c.round > 1000 {
			t.Fatal("the leader uses no relays, although its link is slow")
		}
	}
	return c
}

func (c *relayCluster) GetElapsed() time.Duration { return c.now }

func (c *relayCluster) RunAfter(delay time.Duration, callback func()) {
	index := slices.IndexFunc(c.events, func(event relayEvent) bool { return event.at > c.now+delay })
	if index < 0 {
		index = len(c.events)
	}
	c.events = slices.Insert(c.events, index, relayEvent{c.now + delay, callback})
}

func (c *relayCluster) runFor(duration time.Duration) {
	end := c.now + duration
	for len(c.events) > 0 && c.events[0].at <= end {
		event := c.events[0]
		c.events, c.now = c.events[1:], event.at
		event.run()
	}
	c.now = end
}

func (e relayEndpoint) Broadcast(lane runloop.Lane, message *pb.PeerMessage) {
	for peer := range testValidatorCount {
		if e.broadcastOrder != nil {
			peer = e.broadcastOrder[peer]
		}
		if peer != e.self {
			e.Send(peer, lane, message)
		}
	}
}

func (e relayEndpoint) Send(peer int, _ runloop.Lane, message *pb.PeerMessage) {
	e.sentCounts[e.self]++
	var delay time.Duration
	if e.rewriteMessage != nil {
		if message, delay = e.rewriteMessage(e.self, peer, message); message == nil {
			return
		}
	}
	if e.self == 0 {
		e.linkBusyUntil = max(e.linkBusyUntil, e.now) + e.leaderSendTime
		delay += e.linkBusyUntil - e.now
	}
	e.RunAfter(testHopTime+delay, func() { e.deliverMessage(e.self, peer, message) })
}

// deliverMessage fails unless each proposal is the leader's. It takes an abbreviated one as whole.
func (c *relayCluster) deliverMessage(sender, receiver int, message *pb.PeerMessage) {
	author, received := c.relays[receiver].ReceiveMessage(sender, message)
	header := findProposal(received).GetBlock().GetHeader()
	id := signing.HashBlockHeader(findProposal(c.proposal).GetBlock().GetHeader())
	if bytes.Equal(received.GetConsensus().GetVote().GetBlockId(), id[:]) {
		c.voters.Add(author)
	}
	if header == nil {
		return
	}
	isIntact := received.GetAbbreviatedProposal() != nil || proto.Equal(received, c.proposals[header.GetRound()])
	if author != 0 || !isIntact {
		c.t.Fatalf("validator %d got a proposal of validator %d that the leader has not sent", receiver, author)
	}
	if header.GetRound() == c.round {
		c.receivers.Add(receiver)
	}
	id = signing.HashBlockHeader(header)
	vote := &pb.ConsensusMessage{Body: &pb.ConsensusMessage_Vote{Vote: &pb.BlockVote{BlockId: id[:]}}}
	c.relays[receiver].Send(0, runloop.LaneOrdering, &pb.PeerMessage{Body: &pb.PeerMessage_Consensus{Consensus: vote}})
}

// runRound broadcasts a part and a proposal, and returns the time to a quorum. It lasts until all have answered.
func (c *relayCluster) runRound() time.Duration {
	c.round++
	payload := bytes.Repeat([]byte{byte(c.round)}, 2*c.partBytes)
	digest := signing.HashPayload(payload)
	header := &pb.BlockHeader{Term: testTerm, Round: c.round, PayloadDigest: digest[:]}
	block := &pb.Block{Header: header, Payload: payload}
	proposal := &pb.ConsensusMessage{Body: &pb.ConsensusMessage_Proposal{Proposal: &pb.BlockProposal{Block: block}}}
	c.proposal = &pb.PeerMessage{Body: &pb.PeerMessage_Consensus{Consensus: proposal}}
	c.proposals[c.round], c.receivers, c.voters = c.proposal, validatorset.Set{}, validatorset.Set{}
	c.sentCounts = [testValidatorCount]int{}
	c.relays[0].Broadcast(runloop.LaneOrdering, wrapPart(0, payload[:c.partBytes]))
	c.relays[0].Broadcast(runloop.LaneOrdering, c.proposal)
	startedAt := c.now
	for c.voters.Count()+1 < signing.GetQuorumSize(testValidatorCount) {
		if c.runFor(testHopTime); c.now-startedAt > time.Second {
			c.t.Fatalf("round %d has %d votes after a second, expected a quorum", c.round, c.voters.Count())
		}
	}
	quorumTime := c.now - startedAt
	c.runFor(max(c.linkBusyUntil-c.now, 0) + 3*testHopTime)
	return quorumTime
}

func (c *relayCluster) getNextRound() *round { return c.relays[0].router.next }

func (c *relayCluster) requireAllReceived() {
	c.t.Helper()
	if count := c.receivers.Count(); count != testValidatorCount-1 {
		c.t.Fatalf("%d followers have the proposal of round %d, expected all", count, c.round)
	}
}

func TestRelaysDeliverEachProposalWithAnEighthOfTheLeadersMessages(t *testing.T) {
	c := startRelayCluster(t)
	for range 100 {
		expected := 2 * 8
		if c.getNextRound().isProbe {
			expected = 2 * (testValidatorCount - 1)
		}
		c.runRound()
		if c.requireAllReceived(); c.sentCounts[0] != expected || slices.Max(c.sentCounts[1:]) > 2*7+1 {
			t.Fatalf("round %d has the message counts %v, expected %d from the leader", c.round, c.sentCounts, expected)
		}
	}
}

func TestDistantFollowersGetNoRelays(t *testing.T) {
	c := newRelayCluster(t)
	c.roundTrip = 80 * time.Millisecond
	for range 20 * probePeriod {
		if c.runRound(); c.getNextRound().hasRelays() {
			t.Fatalf("round %d has relays, expected none", c.round+1)
		}
	}
}

func TestPartsOfTheNextRoundMayOvertakeAProposal(t *testing.T) {
	c := startRelayCluster(t)
	slowRelay, slowRound := c.getNextRound().relays[0], c.round+1
	member := listGroup(c.getNextRound().route, slowRelay)[0]
	var held []*pb.PeerMessage
	c.rewriteMessage = func(sender, receiver int, message *pb.PeerMessage) (*pb.PeerMessage, time.Duration) {
		if sender == slowRelay && receiver == member && message.GetRelayed().GetRound() == slowRound {
			held = append(held, message)
			return nil, 0
		}
		return message, 0
	}
	c.runRound()
	c.relays[member].ReceiveMessage(slowRelay, held[0])
	c.relays[0].Broadcast(runloop.LaneOrdering, wrapPart(0, []byte{1}))
	c.runFor(3 * testHopTime)
	if _, received := c.relays[member].ReceiveMessage(slowRelay, held[1]); !proto.Equal(received, c.proposal) {
		t.Errorf("the member got a message of %d bytes, expected the proposal", proto.Size(received))
	}
}

func TestRelayCannotChangeOrRedirectAMessage(t *testing.T) {
	for name, corrupt := range map[string]func(relayed *pb.RelayedMessage, receiver int){
		"content":   func(relayed *pb.RelayedMessage, _ int) { relayed.Encoded[len(relayed.Encoded)/2]++ },
		"round":     func(relayed *pb.RelayedMessage, _ int) { relayed.Round += relayedRoundCount },
		"term":      func(relayed *pb.RelayedMessage, _ int) { relayed.Term++ },
		"signature": func(relayed *pb.RelayedMessage, _ int) { relayed.Signature = nil },
		"route":     func(relayed *pb.RelayedMessage, receiver int) { relayed.Route[receiver] = byte(receiver) },
		"no route":  func(relayed *pb.RelayedMessage, _ int) { relayed.Route = nil },
	} {
		t.Run(name, func(t *testing.T) {
			c := startRelayCluster(t)
			liar := c.getNextRound().relays[0]
			group := validatorset.New(listGroup(c.getNextRound().route, liar)...)
			c.rewriteMessage = func(sender, receiver int, message *pb.PeerMessage) (*pb.PeerMessage, time.Duration) {
				if sender == liar && message.GetRelayed() != nil {
					message = proto.CloneOf(message)
					corrupt(message.GetRelayed(), receiver)
				}
				return message, 0
			}
			if c.runRound(); !c.receivers.Intersect(group).IsEmpty() {
				t.Fatalf("the group accepted a message with a wrong %s", name)
			}
			c.runRound()
			c.requireAllReceived()
		})
	}
}

func TestMessageFromAnotherRelayIsDropped(t *testing.T) {
	c := startRelayCluster(t)
	relays, route := c.getNextRound().relays, c.getNextRound().route
	member := listGroup(route, relays[1])[0]
	c.rewriteMessage = func(sender, receiver int, message *pb.PeerMessage) (*pb.PeerMessage, time.Duration) {
		if sender == 0 && receiver == relays[0] {
			c.deliverMessage(relays[0], member, message)
		}
		if sender == relays[1] && receiver == member {
			return nil, 0
		}
		return message, 0
	}
	if c.runRound(); c.receivers.Contains(member) {
		t.Errorf("validator %d accepted a message from a relay that is not its own", member)
	}
}

// dropInGroups makes liars drop what they should forward to the members that dropsFor selects.
func (c *relayCluster) dropInGroups(liars validatorset.Set, dropsFor func(member int) bool) {
	c.rewriteMessage = func(sender, receiver int, message *pb.PeerMessage) (*pb.PeerMessage, time.Duration) {
		if liars.Contains(sender) && message.GetRelayed() != nil && dropsFor(receiver) {
			return nil, 0
		}
		return message, 0
	}
}

func TestRelaysThatDropBlocksAreExcluded(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	for name, dropsFor := range map[string]func(int) bool{
		"for all":           func(int) bool { return true },
		"for one validator": func(member int) bool { return member == testValidatorCount-1 },
	} {
		t.Run(name, func(t *testing.T) {
			const roundCount = 1500
			c := startRelayCluster(t)
			c.dropInGroups(validatorset.New(c.getNextRound().relays[:5]...), dropsFor)
			lossCount, relayedCount := 0, 0
			for range roundCount {
				if c.getNextRound().hasRelays() {
					relayedCount++
				}
				directTime := testValidatorCount*c.leaderSendTime + 2*testHopTime
				if quorumTime := c.runRound(); quorumTime > minResendTimeout+directTime {
					t.Fatalf("a round took %v, expected at most the resend timeout and %v", quorumTime, directTime)
				}
				if c.receivers.Count() < testValidatorCount-1 {
					lossCount++
				}
			}
			// Each liar is tried again after 1, 2 and 4 s, and the route of the round after a loss is already chosen.
			if lossCount == 0 || lossCount > 5*4*3 || relayedCount == 0 {
				t.Errorf("%d of %d rounds with relays had a loss, expected 1 to 60", lossCount, relayedCount)
			}
		})
	}
}

func TestFollowerThatOnlyReachesTheLeaderGetsItsBlocksDirectly(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	const isolated = testValidatorCount - 1
	c := startRelayCluster(t)
	followers := validatorset.NewRange(testValidatorCount).Subtract(validatorset.New(0))
	c.dropInGroups(followers, func(member int) bool { return member == isolated })
	const roundCount = 1000
	lossCount := 0
	for range roundCount {
		if c.runRound(); !c.receivers.Contains(isolated) {
			lossCount++
		}
	}
	if lossCount == 0 || lossCount > roundCount/10 {
		t.Errorf("the follower lacks %d of %d proposals, expected 1 to a tenth", lossCount, roundCount)
	}
}

func TestLeaderPrefersRelaysOnlyWhileTheyPay(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	const syncTime, linkBoundPartBytes = 10 * testHopTime, linkBoundBytes / testValidatorCount / 2
	for name, test := range map[string]struct {
		leaderSendTime, relayDelay time.Duration
		partBytes                  int
		expectsRelays              bool
	}{
		"a slow link":                  {80 * time.Microsecond, 0, 8 << 10, true},
		"a fast link":                  {0, 0, 8 << 10, false},
		"a slow link and slow relays":  {80 * time.Microsecond, 10 * testHopTime, 8 << 10, false},
		"large blocks":                 {0, 0, linkBoundPartBytes, true},
		"large blocks and slow relays": {0, 5 * testHopTime, linkBoundPartBytes, false},
	} {
		c := startRelayCluster(t)
		c.leaderSendTime, c.partBytes = test.leaderSendTime, test.partBytes
		c.rewriteMessage = func(sender, _ int, message *pb.PeerMessage) (*pb.PeerMessage, time.Duration) {
			if sender != 0 && message.GetRelayed() != nil {
				return message, test.relayDelay
			} else if message.GetConsensus().GetVote() != nil {
				return message, syncTime
			}
			return message, 0
		}
		for range 2 * probePeriod * comparedProbeCount {
			c.runRound()
		}
		if next := c.getNextRound(); (next.hasRelays() != next.isProbe) != test.expectsRelays {
			t.Errorf("%s: the preference for relays is %t, expected %t", name, !test.expectsRelays, test.expectsRelays)
		}
	}
}

func TestLeaderCannotMakeARelayFloodItsPeers(t *testing.T) {
	const relay, messageBytes = 1, 1 << 20
	for name, test := range map[string]struct{ sender, groupSize, expectedCount int }{
		"a burst":        {0, maxGroupSize, maxGroupSize * relayBurstBytes / messageBytes},
		"a larger group": {0, maxGroupSize + 1, 0},
		"another sender": {2, 1, 0},
	} {
		c := startRelayCluster(t)
		c.runFor(time.Second)
		c.sentCounts[relay] = 0
		route := make([]byte, testValidatorCount)
		copy(route[relay:], bytes.Repeat([]byte{relay}, test.groupSize+1))
		relayed := wrapRelayed(route, make([]byte, messageBytes))
		for range 20 {
			c.relays[relay].ReceiveMessage(test.sender, relayed)
		}
		if c.sentCounts[relay] != test.expectedCount {
			t.Errorf("%s: the relay sent %d messages, expected %d", name, c.sentCounts[relay], test.expectedCount)
		}
	}
}

// FuzzReceiveMessage requires that no follower can speak in the name of another validator.
func FuzzReceiveMessage(f *testing.F) {
	c := startRelayCluster(f)
	relayed := signing.Marshal(wrapRelayed(bytes.Repeat([]byte{1}, testValidatorCount), signing.Marshal(c.proposal)))
	gap := &pb.PeerMessage_RelayGap{RelayGap: &pb.RelayGap{Term: testTerm, Round: c.round}}
	f.Add(uint8(1), uint8(2), relayed)
	f.Add(uint8(0), uint8(1), relayed)
	f.Add(uint8(1), uint8(0), signing.Marshal(&pb.PeerMessage{Body: gap}))
	f.Fuzz(func(t *testing.T, sender, receiver uint8, encoded []byte) {
		message := &pb.PeerMessage{}
		if signing.Unmarshal(encoded, message) != nil {
			return
		}
		c.events = nil
		author, received := c.relays[receiver%testValidatorCount].ReceiveMessage(int(sender), message)
		if received != nil && author != int(sender) {
			t.Errorf("a message of validator %d is attributed to validator %d", sender, author)
		}
	})
}

func wrapRelayed(route, encoded []byte) *pb.PeerMessage {
	return &pb.PeerMessage{Body: &pb.PeerMessage_Relayed{Relayed: &pb.RelayedMessage{Route: route, Encoded: encoded}}}
}
