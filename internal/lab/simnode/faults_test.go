package simnode

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// recorder is both sides of a faultyNetwork.
type recorder struct {
	loop   *runloop.Loop
	events []string
}

func (r *recorder) recordEvent(event string, peer int) {
	r.events = append(r.events, fmt.Sprint(event, " ", peer, " at ", r.loop.GetElapsed()))
}

func (r *recorder) Send(peer int, _ runloop.Lane, _ *pb.PeerMessage) { r.recordEvent("send", peer) }
func (r *recorder) Broadcast(runloop.Lane, *pb.PeerMessage)          { r.recordEvent("broadcast", -1) }
func (r *recorder) HandleMessage(peer int, _ *pb.PeerMessage)        { r.recordEvent("receive", peer) }
func (r *recorder) HandleDisconnect(peer int)                        { r.recordEvent("disconnect", peer) }

func TestFaultsBlockPeersAndDelayOnlyEvidence(t *testing.T) {
	injected, err := parseFaults(&pb.Faults{BlockedPeers: []uint32{1}, EvidenceDelayMs: 2000}, 3)
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		r := &recorder{loop: runloop.StartWithClock(func() time.Duration { return time.Since(startTime) })}
		network := newFaultyNetwork(r, r.loop, 3, func() *faults { return injected })
		network.handler = r
		ballot := &pb.PeerMessage{Body: &pb.PeerMessage_Ballot{Ballot: &pb.SignedBallot{}}}
		evidence := &pb.PeerMessage{Body: &pb.PeerMessage_Evidence{Evidence: &pb.EvidenceMessage{}}}
		r.loop.Post(runloop.LaneOrdering, func() {
			network.Broadcast(runloop.LaneOrdering, ballot)
			network.HandleMessage(0, evidence)
			network.HandleMessage(1, ballot)
			network.HandleMessage(2, ballot)
			r.loop.RunAfter(time.Minute, r.loop.Stop)
		})
		r.loop.Wait()
		if expected := []string{"send 0 at 0s", "send 2 at 0s", "receive 2 at 0s", "receive 0 at 2s"}; !slices.Equal(r.events, expected) {
			t.Errorf("events are %q, expected %q", r.events, expected)
		}
	})
}

func TestInvalidFaultsAreRefused(t *testing.T) {
	for expected, request := range map[string]*pb.Faults{
		"blocked_peers contains 4":         {BlockedPeers: []uint32{4}},
		"evidence_delay_ms is -1":          {EvidenceDelayMs: -1},
		"max_judge_latency_ms is 10000000": {MaxJudgeLatencyMs: 10_000_000},
		"min_judge_latency_ms is 9":        {MinJudgeLatencyMs: 9, MaxJudgeLatencyMs: 8},
		`"teleport" is unknown`:            {Behaviors: []string{"teleport"}},
	} {
		if _, err := parseFaults(request, 4); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected one with %q", err, expected)
		}
	}
}

// orderRecorder keeps the messages that a faultyNetwork delivers.
type orderRecorder struct {
	*recorder
	messages []*pb.PeerMessage
	times    []time.Duration
}

func (r *orderRecorder) HandleMessage(_ int, message *pb.PeerMessage) {
	r.messages, r.times = append(r.messages, message), append(r.times, r.loop.GetElapsed())
}

func TestLossDelaysMessagesInOrderAndIgnoredPeersStillReceive(t *testing.T) {
	injected := require.Value(parseFaults(&pb.Faults{IgnoredPeers: []uint32{1}, NetworkDelayMs: 50, LossRate: 0.5}, 2))
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		r := &orderRecorder{recorder: &recorder{loop: runloop.StartWithClock(func() time.Duration { return time.Since(startTime) })}}
		network := newFaultyNetwork(r, r.loop, 2, func() *faults { return injected })
		network.handler = r
		sent := make([]*pb.PeerMessage, 100)
		r.loop.Post(runloop.LaneOrdering, func() {
			network.Send(1, runloop.LaneOrdering, &pb.PeerMessage{})
			network.HandleMessage(1, &pb.PeerMessage{})
			for index := range sent {
				sent[index] = &pb.PeerMessage{}
				network.HandleMessage(0, sent[index])
			}
			r.loop.RunAfter(time.Minute, r.loop.Stop)
		})
		r.loop.Wait()
		if !slices.Equal(r.messages, sent) || r.times[0] < 50*time.Millisecond || r.times[99] < 150*time.Millisecond || len(r.events) != 1 {
			t.Errorf("messages arrived at %v and sends are %q, expected 100 in order, a retransmission and one send", r.times, r.events)
		}
	})
}
