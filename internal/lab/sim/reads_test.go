package sim

import (
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/server/replica"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func (s *simulation) confirmRead(n *node) (freshness replica.Freshness) {
	isFinished, startedAt := false, s.now
	n.process.replica.ConfirmRead(func(result replica.Freshness) { freshness, isFinished = result, true })
	for !isFinished {
		if s.runFor(100 * time.Microsecond); s.now-startedAt > 2*time.Second {
			s.failf("a read at %v has no result after 2 s", n)
		}
	}
	return freshness
}

// countPolls counts the requests of polls that the validators receive from now on.
func (s *simulation) countPolls() *int {
	count := new(0)
	for _, n := range s.nodes {
		n.filterMessages(func(_ int, message *pb.PeerMessage) *pb.PeerMessage {
			if message.GetConfigurationPoll() != nil {
				*count++
			}
			return message
		})
	}
	return count
}

func TestReadsOfABusyLogSendNoPoll(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 7, byzantineCount: 1})
		defer s.startSteadyLoad(10 * time.Millisecond)()
		s.runFor(time.Second)
		pollCount := s.countPolls()
		for _, n := range s.nodes {
			for range 3 {
				if freshness := s.confirmRead(n); freshness != replica.FreshnessBarrier || *pollCount > 0 {
					s.failf(
						"a read at %v has the freshness %d after %d polls, expected a barrier and none",
						n,
						freshness,
						*pollCount,
					)
				}
			}
		}
	})
}

// Each read arrives while the ballot of the previous one is not yet finalized.
func TestReadsDoNotKeepAnIdleLogBusy(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 7, byzantineCount: 1})
		stopLoad, follower := s.startSteadyLoad(10*time.Millisecond), s.getFollower()
		s.runFor(time.Second)
		stopLoad()
		for deadline := s.now + 2*time.Second; s.now < deadline; {
			s.confirmRead(follower)
		}
		for deadline := s.now + 500*time.Millisecond; s.now < deadline; {
			if freshness := s.confirmRead(follower); freshness != replica.FreshnessConfiguration {
				s.failf("a read of an idle log has the freshness %d, expected that of a poll", freshness)
			}
		}
	})
}

func TestReadsContinueWhenABusyLogLosesItsQuorum(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 7, byzantineCount: 1})
		stopLoad, follower := s.startSteadyLoad(10*time.Millisecond), s.getFollower()
		s.runFor(time.Second)
		defer s.partition(s.listOthers([]*node{follower})[:3])()
		stopLoad()
		for range 2 {
			if freshness := s.confirmRead(follower); freshness != replica.FreshnessConfiguration {
				s.failf("a read with 4 of 7 validators has the freshness %d, expected that of a poll", freshness)
			}
		}
	})
}

// The target receives the blocks before a configuration change only after its receipt, as from its socket after a
// pause. They have its own ballots, and none of its timeouts has expired.
func TestDelayedBlocksConfirmNoReadUnderAnOutdatedConfiguration(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 7, byzantineCount: 1})
		leader, target := s.getLeader(s.getTerm()), s.getLeader(s.getTerm()+3)
		defer s.startSteadyLoad(10 * time.Millisecond)()
		s.runFor(time.Second)
		var delayed []*pb.PeerMessage
		target.filterMessages(func(sender int, message *pb.PeerMessage) *pb.PeerMessage {
			if message.GetConsensus() == nil {
				return message
			}
			if sender == leader.validator {
				delayed = append(delayed, message)
			}
			return nil
		})
		s.runFor(60 * time.Millisecond)
		s.operator.changeConfiguration()
		for s.operator.submitAction(leader.process, s.operator.pending); s.operator.pending != nil; {
			s.runFor(time.Millisecond)
		}
		pollCount, isFinished := s.countPolls(), false
		target.process.replica.ConfirmRead(func(freshness replica.Freshness) {
			sequence, expected := target.process.replica.GetGovernance().Log.Sequence, s.operator.state.Log.Sequence
			if isFinished = true; freshness != replica.FreshnessUnknown && sequence != expected {
				s.failf("a read is confirmed under configuration %d, expected %d", sequence, expected)
			}
		})
		if s.runFor(5 * time.Millisecond); *pollCount > 0 {
			s.failf("the read polls, so the test does not reach the wait for a ballot")
		}
		for index := 0; !isFinished; s.runFor(2 * time.Millisecond) {
			if index < len(delayed) {
				target.process.replica.HandleMessage(leader.validator, delayed[index])
				index++
			}
		}
	})
}
