package sim

import (
	"errors"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// Checkpoint.extension gives the receipt the size that an entry of 256 validators can have. The padding must be a
// known field, because the ledger skips an action with an unknown one.
func TestLargeLabelIsOrderedInPartsAcrossALeaderChange(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 7, byzantineCount: 1})
		decided := s.submit(requestOptions{})
		decided.waitForOutcome(commitDeadline)
		label := &pb.AuditLabel{EntryIndex: decided.receipt.GetEntry().GetIndex(), ProposalId: decided.proposalID[:]}
		signed := s.fixture.SignAction(&pb.Action{Version: signing.FormatVersion, Body: &pb.Action_Label{Label: label}}, "operator-0")
		signed.Receipt = proto.CloneOf(decided.receipt)
		header := signed.GetReceipt().GetCheckpoint().GetHeader()
		header.Checkpoint.Extension = make([]byte, 1400<<10)
		signed.Receipt.Checkpoint = s.fixture.CertifyHeader(header)

		s.operator.pending = signed
		submitter, answer := s.getLeader(s.getTerm()+3).process.replica.GetActionSubmitter(), errors.New("the label has no answer")
		submitter.SubmitAction(require.Value(submitter.PrepareAction(signed)), func(_ uint64, err error) { answer = err })
		if s.runFor(100 * time.Millisecond); answer == nil {
			s.failf("the label was ordered before the leader change")
		}
		s.getLeader(s.getTerm()).kill()
		s.runUntil(commitDeadline, 10*time.Millisecond, func() error { return answer })
	})
}
