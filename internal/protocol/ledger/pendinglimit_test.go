package ledger

import (
	"testing"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestRetriesOfOneProposalKeepNoOtherOut(t *testing.T) {
	h := newHarness(t, editParameters(func(p *pb.Parameters) { p.MaxPendingPerIngress = 1 }))
	for ingress := range 3 {
		h.admitAttempt(ingress, h.newAttempt(newProposal("retried", "a"), int64(60_000+ingress/2)))
	}
	h.requireIgnored(0, h.newAttempt(newProposal("b", "b"), 60_000), ErrTooManyPending)
	h.admitAttempt(1, h.newAttempt(newProposal("b", "b"), 60_000))
	h.queueAttempt(2, h.newAttempt(newProposal("c", "c"), 60_000))
	h.requireIgnored(2, h.newAttempt(newProposal("d", "d"), 60_000), ErrTooManyPending)
	h.requireIgnored(2, h.newAttempt(newProposal("b", "b"), 61_000), ErrTooManyPending)
}
