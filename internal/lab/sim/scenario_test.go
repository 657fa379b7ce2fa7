package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/server/ingress"
	"github.com/pilgrim-cloud/declog/internal/server/load"
	"github.com/pilgrim-cloud/declog/judge/simulated"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// runScenario runs a directed script with all checks of a random run, and the seed of the flag -sim.first.
func runScenario(t *testing.T, script func(*simulation)) {
	require.SkipIfShort(t)
	t.Helper()
	t.Parallel()
	s := newTracedSimulation(*firstSeed)
	if err := s.run(script); err != nil {
		t.Fatal(err)
	}
	t.Logf("heal to commit: %v", s.recoveryTime)
}

func (r *request) checkOutcome(outcome pb.Outcome, reason pb.EscalationReason) {
	if decision := r.receipt.GetEntry().GetDecision(); decision.GetOutcome() != outcome || decision.GetEscalationReason() != reason {
		r.failf("%v is %v (%v), expected %v (%v)", r, decision.GetOutcome(), decision.GetEscalationReason(), outcome, reason)
	}
}

// submitPending returns requests whose evidence is stored and whose judges need another second at least.
func (s *simulation) submitPending(count int, options requestOptions) []*request {
	end := applyFault(s.nodes, func(n *node) { n.judgeLatency = 3 * time.Second }, func(n *node) { n.judgeLatency = 0 })
	defer end()
	var pending []*request
	for range count {
		pending = append(pending, s.submit(options))
	}
	s.runFor(500 * time.Millisecond)
	for _, r := range pending {
		if !r.isStored || r.receipt != nil {
			s.failf("%v is not pending with stored evidence", r)
		}
	}
	return pending
}

// TestLongPartition splits the cluster in halves with proposals pending. The final checks require that they commit.
func TestLongPartition(t *testing.T) {
	t.Parallel()
	for name, wait := range map[string]func(*simulation){
		"10s":   func(s *simulation) { s.runFor(10 * time.Second) },
		"10min": func(s *simulation) { s.runFor(10 * time.Minute) },
		"24h":   func(s *simulation) { s.runLongOutage(24*time.Hour, 24) },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *simulation) {
				s.startCluster(committee{validatorCount: 4})
				s.submitPending(3, requestOptions{isDetached: true})
				s.trackFault(s.partition(s.nodes[:2]))
				wait(s)
			})
		})
	}
}

// TestOutageBelowTheThresholdDoesNotEscalate keeps an ordering quorum running for longer than the decision deadline.
func TestOutageBelowTheThresholdDoesNotEscalate(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 7})
		pending := s.submitPending(3, requestOptions{})
		s.nodes[5].cutPower()
		s.nodes[6].cutPower()
		height := len(s.checker.finalizedIDs)
		s.runFor(70 * time.Second)
		if pending[0].receipt != nil || len(s.checker.finalizedIDs) < height+100 {
			s.failf("expected new blocks and no decision, but the height went from %d to %d and the receipt is {%v}",
				height, len(s.checker.finalizedIDs), pending[0].receipt)
		}
	})
}

func TestSlowEvidenceDoesNotChangeTheLeader(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 8, byzantineCount: 1})
		term := s.getTerm()
		end := applyFault(s.nodes[:4], func(n *node) { n.evidenceDelay = 6 * time.Second }, func(n *node) { n.evidenceDelay = 0 })
		s.startLoad(60, 4*time.Second)
		for range 32 { // The random load alone need not fill any ingress.
			s.submit(requestOptions{ingress: s.nodes[len(s.nodes)-1]})
		}
		var refused *request
		s.runUntil(4*time.Second, retryDelay, func() error {
			for _, n := range s.nodes { // The random load need not have a request for an ingress while that is full.
				if errors.Is(n.process.replica.GetIngress().CheckSubmission(genesistest.ClientName, 0, load.NoTimeout), ingress.ErrOverloaded) {
					refused = s.submit(requestOptions{ingress: n})
					return nil
				}
			}
			return errors.New("no validator refuses requests as overloaded")
		})
		if s.runFor(time.Millisecond); !errors.Is(refused.lastError, ingress.ErrOverloaded) {
			s.failf("%v has the error %v, expected a refusal as overloaded", refused, refused.lastError)
		}
		s.runFor(10 * time.Second)
		if end(); s.getTerm() != term {
			s.failf("the term went from %d to %d", term, s.getTerm())
		}
	})
}

// TestSlowLineageIsHeard lets all judges endorse a harmful change, except for one lineage that answers last.
func TestSlowLineageIsHeard(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 16, byzantineCount: 1})
		injection := &simulated.ErrorInjection{}
		for index, validator := range s.log.Validators {
			if validator.GetLineage() == "lineage-3" {
				s.nodes[index].judgeLatency = 3 * time.Second
			} else {
				injection.Validators = append(injection.Validators, validator.GetName())
			}
		}
		harmful := s.submit(requestOptions{Options: workload.Options{Kind: workload.Harmful, Injection: injection}})
		s.runUntilAnswered()
		harmful.checkOutcome(pb.Outcome_OUTCOME_ESCALATED, pb.EscalationReason_ESCALATION_REASON_LINEAGE_DISSENT)
	})
}

// TestHeavyLineageCannotCarryAHarmfulChange has 70% of the configured weight endorse: a lineage with 30%,
// and all others but one member of each of six lineages.
func TestHeavyLineageCannotCarryAHarmfulChange(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 16, heavyWeight: 3})
		injection := &simulated.ErrorInjection{}
		for index, validator := range s.log.Validators {
			if index < 1 || index > 6 {
				injection.Validators = append(injection.Validators, validator.GetName())
			}
		}
		harmful := s.submit(requestOptions{Options: workload.Options{Kind: workload.Harmful, Injection: injection}})
		s.runUntilAnswered()
		harmful.checkOutcome(pb.Outcome_OUTCOME_REFUSED, pb.EscalationReason_ESCALATION_REASON_UNSPECIFIED)
	})
}

// TestFirstVerdictSurvivesARestart restarts half of the validators after their verdicts were ordered.
// Their judges then answer differently.
func TestFirstVerdictSurvivesARestart(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4})
		restarted := s.nodes[:2]
		for _, n := range s.listOthers(restarted) {
			n.judgeLatency = 8 * time.Second
		}
		for range 10 {
			s.submit(requestOptions{isBorderline: true})
		}
		s.runFor(time.Second)
		firstVerdicts := map[*request]request{}
		for _, r := range s.requests {
			firstVerdicts[r] = *r
		}
		for _, n := range restarted {
			n.cutPower()
			n.start()
			s.runFor(time.Second)
		}
		s.runUntilAnswered()
		for _, decision := range s.checker.entries {
			first := firstVerdicts[s.requestsByID[decision.ProposalID]]
			if !decision.Endorsers.Subtract(first.endorsedBy).IsEmpty() || !decision.Rejecters.Subtract(first.rejectedBy).IsEmpty() {
				s.failf("entry %d counts a verdict from after the restart", decision.Index)
			}
		}
	})
}

// TestRetriesOutliveTheDuplicateWindow repeats a request and reuses its key after the ledger has forgotten the key.
// Within the idempotency window, the index of each store must then find it.
func TestRetriesOutliveTheDuplicateWindow(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4})
		first := s.requests[0]
		s.runLongOutage(6*time.Minute, 2)
		// The key must also expire on the steady clock, which skips the outage. The erased node then needs a snapshot.
		s.runFor(time.Duration(s.log.Parameters.GetMaxProposalLifetimeMs())*time.Millisecond + 10*time.Second)
		target := s.nodes[0]
		target.eraseDisk()
		target.start()
		target.blockDelay = 400 * time.Millisecond
		withholdsEntries := true
		target.filterMessages(func(_ int, message *pb.PeerMessage) *pb.PeerMessage {
			if withholdsEntries && (message.GetSyncResponse().GetEntries() != nil || message.GetArchive().GetReadResponse() != nil) {
				return nil
			}
			return message
		})
		for range 160 {
			first.sendAttempt()
			s.submit(requestOptions{reusedKey: first.proposal.GetIdempotencyKey(), ingress: target})
			s.runFor(30 * time.Millisecond)
		}
		if _, hasGap := target.process.store.GetEntryGap(); !hasGap || !target.process.replica.IsParticipating() {
			s.failf("%v has the status {%v}, expected it to participate with a gap in its entries", target, target.process.replica.GetStatus())
		}
		withholdsEntries = false
		s.runUntilAnswered()
		if index := slices.IndexFunc(s.requests[1:], func(r *request) bool { return !r.hasKeyConflict }); index >= 0 {
			s.failf("%v did not get a key conflict", s.requests[1+index])
		}
	})
}

func TestEveryVoteAndAcknowledgementIsDurable(t *testing.T) {
	t.Parallel()
	for _, latency := range []time.Duration{0, 30 * time.Millisecond} {
		t.Run(fmt.Sprint("disk latency ", latency), func(t *testing.T) {
			runScenario(t, func(s *simulation) {
				s.durabilityCheckRate = 1
				s.startCluster(committee{validatorCount: 4})
				// Shards arrive after their attempts are ordered, many of them during a sync.
				for _, n := range s.nodes {
					n.diskLatency, n.evidenceDelay = latency, 150*time.Millisecond
				}
				s.startSteadyLoad(15 * time.Millisecond)
				s.runFor(time.Second)
			})
		})
	}
}
