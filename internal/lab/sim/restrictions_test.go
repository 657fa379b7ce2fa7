package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/lab/adversary"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

func (c *claimants) runUntilClaimsAreAnswered() {
	c.runUntil(settlingTimeout, pollInterval, func() error {
		for _, claim := range c.claims {
			if index, isAnswered := c.answers[claim]; !isAnswered || index >= uint64(len(c.checker.entries)) {
				return fmt.Errorf("claim %s has no answer", claim.GetClaimId())
			}
		}
		if c.operator.pending != nil {
			return errors.New("the action has no entry")
		}
		return nil
	})
}

// TestRestrictionsRaceWithClaimsUnderALyingLeader places and releases a restriction while commits and claims are in flight,
// and replays both actions. The liar is also an ingress.
func TestRestrictionsRaceWithClaimsUnderALyingLeader(t *testing.T) {
	t.Parallel()
	for _, behavior := range []adversary.Behavior{adversary.EquivocatingLeader, adversary.CensoringLeader, adversary.ForgingLeader, adversary.ForgedAttempts, adversary.MutatedMessages} {
		t.Run(string(behavior), func(t *testing.T) {
			runScenario(t, func(s *simulation) {
				s.startCluster(committee{validatorCount: 7, byzantineCount: 1})
				liar, c := s.getLeader(s.getTerm()), &claimants{simulation: s, answers: map[*pb.Claim]uint64{}}
				var unclaimed []*request
				for range 24 {
					unclaimed = append(unclaimed, s.submit(requestOptions{}))
				}
				s.runUntilAnswered()
				liar.setBehaviors(behavior)
				startChangeAndClaim := func() {
					s.submit(requestOptions{ingress: drawElement(s, []*node{liar, nil})})
					c.startClaim(unclaimed[0].receipt.GetEntry().GetIndex())
					unclaimed = unclaimed[1:]
				}
				var actions []*pb.SignedAction
				for range 4 {
					for range 5 {
						s.runAfter(s.drawDuration(0, 100*time.Millisecond), startChangeAndClaim)
					}
					s.runFor(50 * time.Millisecond)
					if state := s.operator.state; len(state.Restrictions) == 0 {
						s.operator.submitChange(require.Value(state.DraftRestriction("freeze", "", "*", nil, time.UnixMilli(startTimeMs).Add(s.now))))
					} else {
						s.operator.submitChange(require.Value(state.DraftRestrictionRelease("", "", state.Restrictions[0].GetEntryIndex())))
					}
					actions = append(actions, s.operator.pending)
					s.runFor(100 * time.Millisecond)
					c.runUntilClaimsAreAnswered()
					// The checker of the log fails on an entry of an action that is not pending.
					s.sendBallot(liar, &pb.Ballot{SignedAction: signing.Marshal(actions[max(len(actions)-2, 0)])})
					startChangeAndClaim()
					s.runUntilAnswered()
					c.runUntilClaimsAreAnswered()
				}
				s.checkRestrictedPeriods()
			})
		})
	}
}

// checkRestrictedPeriods requires that changes and claims pass exactly while no restriction is in force.
func (s *simulation) checkRestrictedPeriods() {
	isRestricted, counts := false, map[pb.Outcome]int{}
	for _, decision := range s.checker.entries {
		switch counts[decision.Outcome]++; decision.Outcome {
		case pb.Outcome_OUTCOME_RESTRICTED, pb.Outcome_OUTCOME_RESTRICTION_RELEASED:
			isRestricted = decision.Outcome == pb.Outcome_OUTCOME_RESTRICTED
		case pb.Outcome_OUTCOME_COMMITTED, pb.Outcome_OUTCOME_CLAIMED:
			if isRestricted {
				s.failf("entry %d is %v during a restriction", decision.Index, decision.Outcome)
			}
		case pb.Outcome_OUTCOME_ESCALATED, pb.Outcome_OUTCOME_CLAIM_DENIED:
			if !isRestricted {
				s.failf("entry %d is %v without a restriction: %s", decision.Index, decision.Outcome, decision.Describe())
			}
		}
	}
	if min(counts[pb.Outcome_OUTCOME_CLAIMED], counts[pb.Outcome_OUTCOME_CLAIM_DENIED], counts[pb.Outcome_OUTCOME_ESCALATED]) < 2 {
		s.failf("the outcomes are %v, expected at least 2 grants, denials and escalations", counts)
	}
}

// addDependency adds an item whose attestation depends on the resource of other.
func (s *simulation) addDependency(source, other *workload.Case) {
	const attestor, kind = "backup-service", "location"
	attestation := &pb.Attestation{Attestor: attestor, Resource: source.Change.GetResource(), IssuedAtMs: s.getIssuedAtMs(), DependsOn: []string{other.Change.GetResource()}}
	item := bundle.Item{Name: kind, Kind: kind, Attestation: bundle.SignAttestation(s.log.ID, s.fixture.Attestors[attestor], kind, nil, attestation)}
	source.Bundle = require.Value(bundle.New(append(source.Bundle.ListItems(), item)))
}

// TestLyingIngressCannotDropADependency has the ingress order and check each attempt without its evidence summary.
func TestLyingIngressCannotDropADependency(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 7, byzantineCount: 1})
		liar, c, forgedCount := s.getLeader(s.getTerm()+3), &claimants{simulation: s, answers: map[*pb.Claim]uint64{}}, 0
		liar.setBehaviors(adversary.FalseConfirmations, adversary.WithheldShards)
		isForged := map[signing.Digest]bool{}
		replacePushes := func(sender int, message *pb.PeerMessage) *pb.PeerMessage {
			for _, push := range message.GetEvidence().GetPushBatch().GetPushes() {
				attempt, id := &pb.Attempt{}, signing.HashEncodedAttempt(push.GetAttempt())
				if requireNoError(signing.Unmarshal(push.GetAttempt(), attempt)); sender != liar.validator || attempt.GetEvidenceSummary() == nil {
					return message
				}
				if message = nil; !isForged[id] && len(push.GetPacked()) > 0 {
					recorded := &pb.Push{Packed: slices.Clone(push.GetPacked()), Salt: push.GetSalt()}
					isForged[id], attempt.EvidenceSummary, forgedCount = true, nil, forgedCount+1
					s.runAfter(100*time.Millisecond, func() { s.orderWithoutSearch(liar, attempt, recorded) })
				}
			}
			return message
		}
		for _, n := range s.nodes {
			n.filterMessages(replacePushes)
		}
		cases := []*workload.Case{s.generateCase(workload.Options{}), s.generateCase(workload.Options{})}
		var requests []*request
		for index, source := range cases {
			s.addDependency(source, cases[1-index])
			requests = append(requests, s.submitCase(source, requestOptions{ingress: liar, hedgeDelay: 3 * time.Second}, fmt.Sprint("dependent-", index)))
			s.runUntilAnswered()
		}
		for _, r := range requests {
			c.startClaim(r.receipt.GetEntry().GetIndex())
		}
		c.runUntilClaimsAreAnswered()
		first, second := s.checker.entries[c.answers[c.claims[0]]], s.checker.entries[c.answers[c.claims[1]]]
		if forgedCount < 2 || first.Outcome == second.Outcome {
			s.failf("after %d forgeries, the claims of two conflicting changes are %v and %v", forgedCount, first.Outcome, second.Outcome)
		}
	})
}

// sendBallot has liar sign body and send it to all other validators, of which one may lead.
func (s *simulation) sendBallot(liar *node, body *pb.Ballot) {
	body.Validator = uint32(liar.validator)
	signed := ballot.Sign(s.log.Committee.Scope, liar.process, body, nil)
	liar.process.Broadcast(runloop.LaneOrdering, &pb.PeerMessage{Body: &pb.PeerMessage_Ballot{Ballot: signed}})
}
