package transport

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

type handlerFunc func(peer int, message *pb.PeerMessage)

func (f handlerFunc) HandleMessage(peer int, message *pb.PeerMessage) { f(peer, message) }
func (handlerFunc) HandleDisconnect(int)                              {}

// startBenchmarkNodes connects nodeCount nodes, whose loops call handleMessage.
func startBenchmarkNodes(b *testing.B, nodeCount int, handleMessage func(*testNode, *pb.PeerMessage)) []*testNode {
	nodes := newTestNodes(b, nodeCount)
	ctx, cancel := context.WithCancel(context.Background())
	b.Cleanup(cancel)
	for _, n := range nodes {
		go n.Run(ctx, n.listener, handlerFunc(func(_ int, message *pb.PeerMessage) { handleMessage(n, message) }))
	}
	for index, n := range nodes {
		for peer := range nodes {
			if peer != index {
				n.waitForConnections(b, peer)
			}
		}
	}
	return nodes
}

// startCostReport returns a function that reports the CPU time of the process, and on Linux the TCP segments of the
// network namespace, for each of unitCount units.
func startCostReport(b *testing.B, unit string) (reportCosts func(unitCount int)) {
	readCosts := func() (cpuMicroseconds, segmentCount float64) {
		var usage syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		if text, err := os.ReadFile("/proc/net/snmp"); err == nil {
			rows := strings.Split(string(text), "\nTcp:")
			index := slices.Index(strings.Fields(rows[1]), "OutSegs")
			segmentCount = require.Value(strconv.ParseFloat(strings.Fields(rows[2])[index], 64))
		}
		return float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1000, segmentCount
	}
	startCPU, startSegments := readCosts()
	return func(unitCount int) {
		cpu, segments := readCosts()
		b.ReportMetric((cpu-startCPU)/float64(unitCount), "CPU-us/"+unit)
		b.ReportMetric((segments-startSegments)/float64(unitCount), "segments/"+unit)
	}
}

// BenchmarkRound measures a proposal of 42 KB to 63 followers in one process, and their ballots and votes. After the
// broadcast, the leader's loop computes for 2 ms.
func BenchmarkRound(b *testing.B) {
	const nodeCount, executionTime = 64, 2 * time.Millisecond
	wrapConsensus := func(message *pb.ConsensusMessage) *pb.PeerMessage {
		return &pb.PeerMessage{Body: &pb.PeerMessage_Consensus{Consensus: message}}
	}
	proposal := wrapConsensus(&pb.ConsensusMessage{Body: &pb.ConsensusMessage_Proposal{
		Proposal: &pb.BlockProposal{Block: &pb.Block{Payload: make([]byte, 42_000)}},
	}})
	ballot := &pb.PeerMessage{Body: &pb.PeerMessage_Ballot{Ballot: &pb.SignedBallot{Body: make([]byte, 1000)}}}
	vote := wrapConsensus(&pb.ConsensusMessage{Body: &pb.ConsensusMessage_Vote{
		Vote: &pb.BlockVote{BlockId: make([]byte, 32), Signature: make([]byte, 64)},
	}})
	voteCount, finished := 0, make(chan struct{})
	var firstArrival atomic.Pointer[time.Time]
	leader := startBenchmarkNodes(b, nodeCount, func(n *testNode, message *pb.PeerMessage) {
		if message.GetConsensus().GetProposal() != nil {
			firstArrival.CompareAndSwap(nil, new(time.Now()))
			n.Send(0, runloop.LaneOrdering, ballot)
			n.Send(0, runloop.LaneOrdering, vote)
		} else if message.GetConsensus().GetVote() != nil {
			if voteCount++; voteCount%(nodeCount-1) == 0 {
				finished <- struct{}{}
			}
		}
	})[0]
	var firstArrivalTime, broadcastTime time.Duration
	reportCosts := startCostReport(b, "op")
	b.ReportAllocs()
	for b.Loop() {
		firstArrival.Store(nil)
		startedAt := time.Now()
		leader.config.Loop.Post(runloop.LaneOrdering, func() {
			calledAt := time.Now()
			leader.Broadcast(runloop.LaneOrdering, proposal)
			broadcastTime += time.Since(calledAt)
			for start := time.Now(); time.Since(start) < executionTime; {
			}
		})
		<-finished
		firstArrivalTime += firstArrival.Load().Sub(startedAt)
	}
	reportCosts(b.N)
	b.ReportMetric(float64(firstArrivalTime.Microseconds())/float64(b.N), "us-to-first-follower")
	b.ReportMetric(float64(broadcastTime.Microseconds())/float64(b.N), "us-in-Broadcast")
}

// BenchmarkPushes lets some of 16 nodes send 2 KB to all others at an interval, as authors and ingresses do.
func BenchmarkPushes(b *testing.B) {
	const nodeCount = 16
	for _, senderCount := range []int{nodeCount, nodeCount / 4} {
		for _, interval := range []time.Duration{15 * time.Millisecond, 30 * time.Millisecond, 60 * time.Millisecond} {
			b.Run(fmt.Sprintf("senders=%d/interval=%v", senderCount, interval), func(b *testing.B) {
				nodes, message := startBenchmarkNodes(b, nodeCount, func(*testNode, *pb.PeerMessage) {}), buildMessage(1, 2000)
				reportCosts := startCostReport(b, "message")
				for b.Loop() {
					for _, n := range nodes[:senderCount] {
						n.config.Loop.Post(runloop.LaneOrdering, func() {
							for peer := range nodes {
								n.Send(peer, runloop.LaneBulk, message)
							}
						})
					}
					time.Sleep(interval)
				}
				reportCosts(b.N * senderCount * (nodeCount - 1))
			})
		}
	}
}
