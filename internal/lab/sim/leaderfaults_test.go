package sim

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/lab/adversary"
	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/server/replica"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// measureLatencies submits to the ingresses in turn for duration, and returns the sorted times to a decision.
func (s *simulation) measureLatencies(ingresses []*node, interval, duration time.Duration) (latencies []time.Duration) {
	startedAt := s.now
	var requests []*request
	for s.now < startedAt+duration {
		requests = append(requests, s.submit(requestOptions{ingress: ingresses[len(requests)%len(ingresses)]}))
		s.runFor(interval)
	}
	s.runUntilAnswered()
	for index, r := range requests {
		latencies = append(latencies, r.decidedAt-startedAt-time.Duration(index)*interval)
	}
	slices.Sort(latencies)
	return latencies
}

// listLeaders returns the leaders of the count terms from the current one on.
func (s *simulation) listLeaders(count int) (leaders []*node) {
	for offset := range uint64(count) {
		leaders = append(leaders, s.getLeader(s.getTerm()+offset))
	}
	return leaders
}

// delayBallots makes the leader receive the ordinary and the overdue ballots of the victims late.
func (leader *node) delayBallots(victims []*node, delay, overdueDelay time.Duration) {
	leader.isByzantine = true
	p, handler := leader.process, leader.process.handler
	leader.filterMessages(func(sender int, message *pb.PeerMessage) *pb.PeerMessage {
		signed := cmp.Or(message.GetBallot(), message.GetOverdueBallot())
		if signed == nil || !slices.Contains(victims, leader.nodes[ballot.PeekValidator(signed)]) {
			return message
		}
		messageDelay := delay
		if message.GetBallot() == nil {
			messageDelay = overdueDelay
		}
		p.RunAfter(messageDelay, func() { handler.HandleMessage(sender, message) })
		return nil
	})
}

type leaderFault struct {
	applyFault func(s *simulation, leaders []*node)
	maxLatency time.Duration
}

var leaderFaults = map[string]leaderFault{
	"killed": {func(_ *simulation, leaders []*node) { leaders[0].kill() }, 225 * time.Millisecond},
	"paused": {func(_ *simulation, leaders []*node) { leaders[0].setPaused(true) }, 600 * time.Millisecond},
	"three without power": {func(_ *simulation, leaders []*node) {
		applyFault(leaders[:3], (*node).cutPower, nil)
	}, 750 * time.Millisecond},
	"equivocates": {func(_ *simulation, leaders []*node) { leaders[0].setBehaviors(adversary.EquivocatingLeader) }, time.Second},
	"censors":     {func(_ *simulation, leaders []*node) { leaders[0].setBehaviors(adversary.CensoringLeader) }, 1200 * time.Millisecond},
	"delays proposals": {func(_ *simulation, leaders []*node) {
		leaders[0].isByzantine, leaders[0].proposalDelay = true, 250*time.Millisecond
	}, 1200 * time.Millisecond},
	"delays t validators": {func(s *simulation, leaders []*node) {
		leaders[0].delayBallots(leaders[len(leaders)-s.log.Committee.GetFaultTolerance():], 1200*time.Millisecond, 1200*time.Millisecond)
	}, 1200 * time.Millisecond},
	"delays t validators up to each limit": {func(s *simulation, leaders []*node) {
		leaders[0].delayBallots(leaders[len(leaders)-s.log.Committee.GetFaultTolerance():], time.Hour, 380*time.Millisecond)
	}, 1500 * time.Millisecond},
	"delays t validators up to the limit for repeated victims": {func(s *simulation, leaders []*node) {
		leaders[0].delayBallots(leaders[len(leaders)-s.log.Committee.GetFaultTolerance():], time.Hour, 280*time.Millisecond)
	}, 1500 * time.Millisecond},
	"five cannot send":    {func(s *simulation, leaders []*node) { s.trackFault(s.blockLinks(leaders[:5], leaders[5:])) }, time.Second},
	"five cannot receive": {func(s *simulation, leaders []*node) { s.trackFault(s.blockLinks(leaders[5:], leaders[:5])) }, time.Second},
}

var leaderFaultCommittee = committee{validatorCount: 22, byzantineCount: 2}

// measureLeaderFault returns the latency of the slowest decision.
func (s *simulation) measureLeaderFault(fault leaderFault) time.Duration {
	leaders := s.listLeaders(len(s.nodes))
	s.runAfter(time.Second, func() { fault.applyFault(s, leaders) })
	return slices.Max(s.measureLatencies(leaders[5:], 40*time.Millisecond, 3*time.Second))
}

func TestFaultyLeadersDelayDecisionsBriefly(t *testing.T) {
	t.Parallel()
	for name, testCase := range leaderFaults {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *simulation) {
				s.startCluster(leaderFaultCommittee)
				worst := s.measureLeaderFault(testCase)
				if t.Logf("slowest decision: %v", worst); worst > testCase.maxLatency {
					s.failf("the slowest decision took %v, expected at most %v", worst, testCase.maxLatency)
				}
			})
		})
	}
}

func TestFiveFaultyLeadersInARow(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 64, byzantineCount: 5})
		term, leaders := s.getTerm(), s.listLeaders(len(s.nodes))
		s.runFor(22 * time.Second) // The backoff from the terms of the start expires.
		s.runAfter(550*time.Millisecond, func() {
			for index, behavior := range []adversary.Behavior{adversary.SilentLeader, adversary.SlowLeader, adversary.CensoringLeader, adversary.CensoringLeader, adversary.SlowLeader} {
				leaders[index].setBehaviors(behavior)
			}
		})
		worst := slices.Max(s.measureLatencies(leaders[len(leaders)-16:], 100*time.Millisecond, 3*time.Second))
		if t.Logf("slowest decision %v, %d terms", worst, s.getTerm()-term); worst > 3*time.Second || s.getTerm() != term+5 {
			s.failf("expected decisions within 3 s, and 5 changes of the term")
		}
	})
}

// TestOverdueBallotsReachANewLeaderOnce has every validator hold a large overdue ballot of every liar when a partition heals.
func TestOverdueBallotsReachANewLeaderOnce(t *testing.T) {
	const liarCount, ballotBytes = 5, 200 << 10
	runWithoutHeal(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 64, byzantineCount: liarCount})
		term, leaders := s.getTerm(), s.listLeaders(len(s.nodes))
		s.limitResources(resourceModel{cpuFactor: 2, networkFactor: 2})
		var overdueBytes int
		s.network.dropsMessage = func(message *pb.PeerMessage) bool { return message.GetConsensus() != nil }
		for _, liar := range leaders[len(leaders)-liarCount:] {
			liar.sendOverdueBallot(s.listOthers(leaders[:10]), 1<<20, ballotBytes)
		}
		s.runFor(2500 * time.Millisecond)
		s.network.dropsMessage = func(message *pb.PeerMessage) bool {
			overdueBytes += proto.Size(message.GetOverdueBallot())
			return false
		}
		worst := slices.Max(s.measureLatencies(leaders[20:30], 200*time.Millisecond, time.Second))
		if t.Logf("slowest decision %v, %d terms, %d bytes", worst, s.getTerm()-term, overdueBytes); worst > 1500*time.Millisecond || s.getTerm() != term+1 || overdueBytes > 2*liarCount*ballotBytes {
			s.failf("expected decisions within 1.5 s, one change of the term and at most %d bytes of overdue ballots", 2*liarCount*ballotBytes)
		}
	})
}

// sendOverdueBallot sends a validly signed ballot with byteCount bytes of meaningless content.
func (liar *node) sendOverdueBallot(receivers []*node, sequence uint64, byteCount int) {
	liar.isByzantine = true
	p := liar.process
	signed := ballot.Sign(p.epoch.Committee.Scope, p, &pb.Ballot{Validator: uint32(p.self), Sequence: sequence, Segment: make([]byte, byteCount)}, nil)
	for _, n := range receivers {
		p.Send(n.validator, runloop.LaneOrdering, &pb.PeerMessage{Body: &pb.PeerMessage_OverdueBallot{OverdueBallot: signed}})
	}
}

func TestIdleLogKeepsRealTimeWithFewBlocks(t *testing.T) {
	const deadline = 30 * time.Second
	runScenario(t, func(s *simulation) {
		s.startClusterWithConfig(committee{validatorCount: 7, byzantineCount: 1}, func(p *process, config *replica.Config) {
			editParameters(func(parameters *pb.Parameters) {
				parameters.JudgeTimeoutMs, parameters.DecisionDeadlineMs = deadline.Milliseconds(), deadline.Milliseconds()
			})(p, config)
			config.Judge = p.limitCallDuration(config.Judge, deadline/2)
		})
		s.runFor(5500 * time.Millisecond)
		// Five rounds of 20 ms, and two for the submission and the receipt.
		if latency := s.measureLatencies(s.nodes, time.Second, time.Second)[0]; latency > 140*time.Millisecond {
			s.failf("the first decision after an idle period took %v, expected at most 140ms", latency)
		}
		s.trackFault(applyFault(s.nodes, func(n *node) { n.judgeLatency = time.Hour }, func(n *node) { n.judgeLatency = 0 }))
		term, height := s.getTerm(), len(s.checker.finalizedIDs)
		submittedAt, r := s.now, s.submit(requestOptions{isBorderline: true})
		s.runUntilAnswered()
		latency, blockCount := r.decidedAt-submittedAt, len(s.checker.finalizedIDs)-height
		if t.Logf("escalated after %v and %d blocks", latency, blockCount); latency > deadline+3*time.Second || blockCount > 50 || s.getTerm() != term {
			s.failf("expected the escalation within 3 s of the deadline of %v, with at most 50 blocks of one term", deadline)
		}
	})
}

// A replica with content in its pool reports its progress far more often than an idle one.
func TestReplacedLeaderDropsOverdueBallots(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 7, byzantineCount: 1})
		leaders := s.listLeaders(len(s.nodes))
		replaced, follower, author := leaders[0], leaders[5], leaders[6]
		unblock := s.blockLinks(leaders[:1], leaders[1:])
		s.submit(requestOptions{ingress: follower})
		s.runFor(200 * time.Millisecond) // The leader's last block gets no certificate.
		author.sendOverdueBallot(leaders[:1], 1<<20, 1<<10)
		s.runUntilAnswered()
		unblock()
		s.runFor(10 * time.Second)
		reportCounts := map[*node]int{}
		for _, n := range s.nodes {
			n.filterMessages(func(sender int, message *pb.PeerMessage) *pb.PeerMessage {
				if message.GetConsensus().GetProgress() != nil {
					reportCounts[s.nodes[sender]]++
				}
				return message
			})
		}
		s.runFor(30 * time.Second)
		if s.getLeader(s.getTerm()) == replaced || reportCounts[replaced] > 2*reportCounts[follower] {
			s.failf("%v sent %d progress reports while %v led, expected another leader and at most twice the %d of %v",
				replaced, reportCounts[replaced], s.getLeader(s.getTerm()), reportCounts[follower], follower)
		}
	})
}
