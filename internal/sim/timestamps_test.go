package sim

import (
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/adversary"
	"github.com/pilgrim-cloud/declog/internal/ballot"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/workload"
	"github.com/pilgrim-cloud/declog/judge/simulated"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// These tests check that ballot timestamps stop whenever a leader could use them to end a lineage's responsive window.

// TestCensoringLeaderCannotHideADissentWhileComplaintsAreLost keeps a leader that omits the only rejecting lineage
// in its term for several responsive windows. No new term renews the lineage's window in that time.
func TestCensoringLeaderCannotHideADissentWhileComplaintsAreLost(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 40, byzantineCount: 3})
		term := s.getTerm()
		s.getLeader(term).setBehaviors(adversary.CensoringLeader)
		s.network.dropsMessage = func(message *pb.PeerMessage) bool { return message.GetConsensus().GetComplaint() != nil }
		injection := &simulated.ErrorInjection{}
		for _, n := range s.listOthers(s.listLineageOf(s.nodes[len(s.nodes)-1])) {
			injection.Validators = append(injection.Validators, s.log.Validators[n.validator].GetName())
		}
		harmful := s.submit(requestOptions{Options: workload.Options{Kind: workload.Harmful, Injection: injection}, ingress: s.getLeader(term + 3)})
		if s.runFor(3 * time.Duration(s.log.Parameters.GetResponsiveWindowMs()) * time.Millisecond); s.getTerm() != term {
			s.failf("the term went from %d to %d although all complaints were dropped", term, s.getTerm())
		}
		s.network.dropsMessage = nil
		s.runUntilAnswered()
		harmful.checkOutcome(pb.Outcome_OUTCOME_ESCALATED, pb.EscalationReason_ESCALATION_REASON_LINEAGE_DISSENT)
	})
}

// TestTimestampsStopDuringAStall bounds the ledger time that a later leader gains by ordering the ballots of a stall.
func TestTimestampsStopDuringAStall(t *testing.T) {
	// deliveryMs covers the consensus messages that are in transit when the stall starts.
	const deliveryMs = 100
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4})
		s.runFor(400 * time.Millisecond) // A ballot in flight would become overdue, and its author would send no other.
		getTimeMs := func() int64 { return startTimeMs + s.now.Milliseconds() }
		stalledAtMs, limitMs := getTimeMs(), 2*s.log.Parameters.GetLeaderTimeoutMs()+deliveryMs
		lateBallotCount := 0
		s.network.dropsMessage = func(message *pb.PeerMessage) bool {
			if signed := message.GetBallot(); signed != nil && getTimeMs()-stalledAtMs > limitMs {
				lateBallotCount++
				if offsetMs := require.Value(ballot.Decode(signed)).GetTimestampMs() - stalledAtMs; offsetMs > limitMs {
					s.failf("a ballot is dated %d ms after the last finalized block, expected at most %d", offsetMs, limitMs)
				}
			}
			return message.GetConsensus() != nil
		}
		s.runFor(time.Duration(s.log.Parameters.GetResponsiveWindowMs()) * time.Millisecond)
		if s.network.dropsMessage = nil; lateBallotCount == 0 {
			s.failf("no ballot was sent more than %d ms into the stall", limitMs)
		}
	})
}
