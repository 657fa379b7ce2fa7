package adversary

import (
	"errors"
	"strconv"

	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// Behaviors that keep judges from answering.
const (
	// RateLimitedJudge fails half of the validator's judge calls, as a model provider's rate limit does.
	RateLimitedJudge Behavior = "rate-limited-judge"
	// JudgeFlood pushes real bundles, with attempts that no client signed, to the lineage that CensoringLeader omits.
	JudgeFlood Behavior = "judge-flood"
)

// unsignedPushesPerBurst is 200 pushes per second to each member of the lineage.
const unsignedPushesPerBurst = 4

func newRateLimitedJudge(a *Adversary) strategy {
	return strategy{judge: func(judged *justification.Case, done func(judge.Judgment, error)) {
		if a.random.IntN(2) == 0 {
			a.config.Judge(judged, done)
			return
		}
		a.config.Scheduler.RunAfter(0, func() {
			done(judge.Judgment{}, &judge.TransientError{IsRateLimit: true, Cause: errors.New("injected rate limit")})
		})
	}}
}

func newJudgeFlood(a *Adversary) strategy {
	var template *pb.Push
	return strategy{
		dropsReceived: func(_ int, message *pb.PeerMessage) bool {
			for _, push := range message.GetEvidence().GetPushBatch().GetPushes() {
				if len(push.GetPacked()) > 0 {
					template = push
				}
			}
			return false
		},
		sendBurst: func() {
			attempt := &pb.Attempt{}
			if signing.Unmarshal(template.GetAttempt(), attempt) != nil || attempt.GetSignedProposal().GetProposal() == nil {
				return
			}
			var pushes []*pb.Push
			for range unsignedPushesPerBurst {
				attempt.SignedProposal.Proposal.IdempotencyKey = strconv.Itoa(a.random.Int())
				pushes = append(pushes, &pb.Push{Attempt: signing.Marshal(attempt), Packed: template.GetPacked(), Salt: template.GetSalt()})
			}
			lineage := a.findTargetLineage()
			for peer, validator := range a.config.Log.Validators {
				if validator.GetLineage() == lineage {
					a.config.Network.Send(peer, runloop.LaneBulk, wrapPushes(pushes...))
				}
			}
		},
	}
}
