package sim

import (
	"math"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/server/replica"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// forgeCredits makes each ballot that one of the liars sends to a leader carry credit, under the liar's own signature.
func (s *simulation) forgeCredits(credit *pb.Credit, liars ...*node) {
	for _, liar := range liars {
		liar.isByzantine = true
		for _, n := range s.listOthers(liars) {
			n.filterMessages(func(sender int, message *pb.PeerMessage) *pb.PeerMessage {
				if sender != liar.validator || message.GetBallot() == nil {
					return message
				}
				body := require.Value(ballot.Decode(message.GetBallot()))
				body.Credit = credit
				forged := ballot.SignBody(s.log.Committee.Scope, liar.process, signing.Marshal(body))
				return &pb.PeerMessage{Body: &pb.PeerMessage_Ballot{Ballot: forged}}
			})
		}
	}
}

// The liars claim unlimited credit and instant judges, and never vote. Their lineage's other members decide 5 proposals
// per second.
func TestFalseCreditsCannotFloodTheCluster(t *testing.T) {
	const capacity = 5
	runOverloadScenario(
		t,
		committee{validatorCount: 8, byzantineCount: 1, lineageCount: 2},
		func(p *process, config *replica.Config) {
			if p.index == 1 {
				config.Judge = func(*justification.Case, func(judge.Judgment, error)) {}
			} else if p.index%2 == 1 {
				p.judgeLatency, config.GetJudgeConcurrency = 500*time.Millisecond, func(string) int { return 2 }
			}
		},
		func(d *loadDriver) {
			d.forgeCredits(&pb.Credit{MaxPending: math.MaxUint32}, d.nodes[1])
			d.offerLoad(5*capacity, 20*time.Second)
			d.requireService(d.offerLoad(5*capacity, 10*time.Second), minGoodput*capacity, 10*time.Second)
		},
	)
}

func TestFalseCreditsCannotCloseAdmission(t *testing.T) {
	const rate = 100
	runOverloadScenario(t, committee{validatorCount: 8, byzantineCount: 1, lineageCount: 2}, nil, func(d *loadDriver) {
		forged := &pb.Credit{MaxPending: 0, StorageDelayMs: 1, JudgeTimeMs: math.MaxUint32, Overloaded: true}
		d.forgeCredits(forged, d.getLeader(d.getTerm()+3))
		d.offerLoad(rate, time.Second)
		result := d.offerLoad(rate, 3*time.Second)
		if d.requireService(result, minGoodput*rate, time.Second); result.refusedCount > 0 {
			d.failf("%d requests were refused, expected 0", result.refusedCount)
		}
	})
}
