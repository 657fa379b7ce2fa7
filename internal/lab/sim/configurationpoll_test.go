package sim

import (
	"testing"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func (s *simulation) pollConfiguration(n *node) (isCurrent bool, duration time.Duration) {
	isFinished, startedAt := false, s.now
	n.process.replica.PollConfiguration(func(result bool) { isCurrent, isFinished = result, true })
	for !isFinished {
		s.runFor(100 * time.Microsecond)
	}
	return isCurrent, s.now - startedAt
}

// The target misses a configuration change before any of its timeouts expires, as after a pause that stopped its clocks.
func TestPollDetectsAMissedConfigurationWithoutAClock(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 7, byzantineCount: 1})
		leader, target := s.getLeader(s.getTerm()), s.getLeader(s.getTerm()+3)
		isCurrent, duration := s.pollConfiguration(target)
		if t.Logf("a poll takes %v", duration); !isCurrent {
			s.failf("the poll of a current validator failed")
		}
		s.runFor(100 * time.Millisecond) // The remaining answers arrive.
		// A quorum can omit the target and one more validator. That one and a liar deny the change.
		denierCount := 0
		target.filterMessages(func(_ int, message *pb.PeerMessage) *pb.PeerMessage {
			answer := message.GetConfigurationAnswer()
			if answer == nil {
				return nil
			}
			if denierCount++; denierCount <= 2 {
				return &pb.PeerMessage{Body: &pb.PeerMessage_ConfigurationAnswer{ConfigurationAnswer: &pb.ConfigurationPoll{PollId: answer.GetPollId()}}}
			}
			return message
		})
		s.operator.changeConfiguration()
		for s.operator.submitAction(leader.process, s.operator.pending); s.operator.pending != nil; {
			s.runFor(10 * time.Millisecond)
		}
		for range 2 { // The second poll follows the timeouts.
			if isCurrent, _ := s.pollConfiguration(target); isCurrent {
				s.failf("the poll confirmed an outdated configuration")
			}
			s.runFor(10 * time.Second)
		}

		// That is also the state of the last validator of a log without a quorum, which must serve its entries.
		target.filterMessages(func(int, *pb.PeerMessage) *pb.PeerMessage { return nil })
		if isCurrent, _ := s.pollConfiguration(target); !isCurrent {
			s.failf("a validator without peers does not fall back to its lease")
		}
	})
}
