package voting

import (
	"maps"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// reconcileDraws queues a report of each judged attempt that no finalized block has admitted. The delay lets an honest ingress
// order its attempt again, and the stagger makes the first report spare most others.
func (v *Voter) reconcileDraws(now time.Duration) {
	parameters := v.config.Log.Parameters
	reportDelay := v.config.GetLeaderTimeout() + v.config.GetStaggerDelay(v.config.GetOrderingTimeout())
	v.draws.pruneDraws(now - time.Duration(parameters.GetCooldownMs())*time.Millisecond)
	maps.DeleteFunc(v.draws.restored, func(_ string, draw restoredDraw) bool { return draw.expiresAt < now })
	v.settleSkippedDraws(now)
	v.pruneDetachedCalls()
	v.unreported = nil
	for _, draw := range v.draws.ordered {
		switch age := now - draw.chargedAt; {
		case draw.isCounted || age < reportDelay:
		case v.config.Speculative.HasDrawUpTo(draw.Draw, v.config.Finalized.GetHeight()):
			draw.isCounted = true
			v.draws.releaseClient(draw)
		case age > time.Duration(parameters.GetMaxProposalLifetimeMs())*time.Millisecond:
			v.draws.releaseClient(draw)
		case v.config.IsParticipating() && v.config.Outbox.IsSettled(draw.reportSequence) && v.config.Speculative.CanChargeOrphan(draw.task.header, draw.Draw):
			v.unreported = append(v.unreported, draw)
			v.config.Outbox.RequestBallot()
		}
	}
}

// TakeOrphanedAttempts returns the queued reports within maxBytes, and their size, for the ballot with this sequence.
func (v *Voter) TakeOrphanedAttempts(sequence uint64, maxBytes int) (reports []*pb.Attempt, size int) {
	const framingBytes = 4
	for _, draw := range v.unreported {
		report := proto.CloneOf(draw.task.header)
		report.Encoding = nil
		if reportBytes := proto.Size(report) + framingBytes; size+reportBytes <= maxBytes { // Otherwise reconcileDraws queues it again.
			reports, size, draw.reportSequence = append(reports, report), size+reportBytes, sequence
		}
	}
	v.unreported = nil
	return reports, size
}
