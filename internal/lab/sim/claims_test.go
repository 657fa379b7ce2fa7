package sim

import (
	"encoding/binary"
	"errors"
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/server/ingress"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// claimants submit claims to random nodes until each has an answer.
type claimants struct {
	*simulation
	claims []*pb.Claim
	// answers holds the index of each answered claim's entry.
	answers map[*pb.Claim]uint64
}

func (c *claimants) startClaim(indexes ...uint64) {
	nonce := binary.BigEndian.AppendUint64(make([]byte, 8), uint64(len(c.claims)))
	claim := &pb.Claim{Kind: pb.ClaimKind_CLAIM_KIND_ACQUIRE, Client: genesistest.ClientName, ClaimId: fmt.Sprint(len(c.claims)), EntryIndexes: indexes, Nonce: nonce}
	c.claims = append(c.claims, claim)
	c.repeatClaim(claim)
}

func (c *claimants) repeatClaim(claim *pb.Claim) {
	if _, isAnswered := c.answers[claim]; isAnswered {
		return
	}
	c.runAfter(c.drawDuration(0, defaultHedgeDelay), func() { c.repeatClaim(claim) })
	p := drawElement(c.simulation, c.nodes).process
	if p == nil || p.replica == nil {
		return
	}
	signed := signing.SignClaim(c.log.ID, c.fixture.Client, claim, p.GetWallClockMs()+c.log.Parameters.GetMaxProposalLifetimeMs()/2)
	var prepared *ingress.Claim
	var err error
	p.RunJob(runloop.PoolDisk, func() { prepared, err = p.replica.GetClaimSubmitter().PrepareClaim(signed) }, func() {
		if errors.Is(err, ingress.ErrUnavailable) {
			return
		}
		requireNoError(err)
		p.replica.GetClaimSubmitter().SubmitClaim(prepared, func(index uint64, err error) {
			if err == nil {
				c.answers[claim] = index
			}
		})
	})
}

// TestEachCommitIsClaimedOnceAcrossFaults lets overlapping claims compete during and after each fault.
func TestEachCommitIsClaimedOnceAcrossFaults(t *testing.T) {
	runScenario(t, func(s *simulation) {
		spares := s.startGrowingCluster(committee{validatorCount: 4}, 1)
		s.startSteadyLoad(300 * time.Millisecond)
		c := &claimants{simulation: s, answers: map[*pb.Claim]uint64{}}
		var commits []uint64
		for _, injectFault := range []func(){
			func() { applyFault(s.nodes, (*node).cutPower, (*node).start)() },
			func() { s.nodes[1].eraseDisk(); s.nodes[1].start(); s.nodes[1].runUntilRepaired() },
			func() { s.operator.changeMembership(spares, s.nodes[:1]); s.runUntilHandedOver() },
			func() {},
		} {
			s.checkCommitResumes()
			commits = nil
			for _, decision := range s.checker.entries {
				if decision.Outcome == pb.Outcome_OUTCOME_COMMITTED {
					commits = append(commits, decision.Index)
					c.startClaim(commits[max(len(commits)-3, 0):]...)
					c.startClaim(decision.Index)
				}
			}
			s.runFor(s.drawDuration(0, 150*time.Millisecond))
			injectFault()
		}
		s.runFor(20 * time.Second)
		grantCounts, entryCount := map[uint64]int{}, 0
		for _, decision := range s.checker.entries {
			if decision.GetClaim() != nil {
				entryCount++
			}
			for _, index := range decision.GetClaim().GetEntryIndexes() {
				if decision.Outcome == pb.Outcome_OUTCOME_CLAIMED {
					grantCounts[index]++
				}
			}
		}
		if entryCount != len(c.claims) || len(commits) == 0 {
			s.failf("the log has %d entries for %d claims of %d commits", entryCount, len(c.claims), len(commits))
		}
		for _, claim := range c.claims {
			if !proto.Equal(s.checker.entries[c.answers[claim]].GetClaim(), claim) {
				s.failf("claim %s was not answered with its own entry", claim.GetClaimId())
			}
		}
		for _, index := range commits {
			if grantCounts[index] != 1 {
				s.failf("entry %d was granted %d times, expected once", index, grantCounts[index])
			}
		}
	})
}
