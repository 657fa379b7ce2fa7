package governance

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

// ApplyInVersion2 is Apply for a block of protocol version 1 or 2. It refuses what those versions refused,
// so that an action that made no entry makes none on replay.
func (s State) ApplyInVersion2(signed *pb.SignedAction, entryIndex uint64, ledgerTimeMs int64) (State, *pb.Governance, error) {
	if err := checkSize(proto.Size(OmitEpochs(signed)), MaxActionBytes); err != nil {
		return s, nil, err
	}
	next, record, err := s.Apply(signed, entryIndex, ledgerTimeMs)
	if err != nil || !needsReceipt(signed.GetAction()) {
		return next, record, err
	}
	decision, err := verify.New(s.Log).VerifyCertificate(signed.GetReceipt())
	if err != nil {
		return s, nil, fmt.Errorf("receipt: %w", err)
	}
	switch recorded := decision.Entry.GetDecision(); {
	case decision.Rule == nil:
	case recorded.GetWaivedLineage() != "" && !decision.Rule.HasLineage(recorded.GetWaivedLineage()):
		return s, nil, fmt.Errorf("receipt has waived_lineage %.64q, which is no lineage of its profile", recorded.GetWaivedLineage())
	case recorded.GetEscalationReason() == pb.EscalationReason_ESCALATION_REASON_UNCALIBRATED:
		return s, nil, fmt.Errorf("receipt has a profile and escalation_reason %v", recorded.GetEscalationReason())
	}
	return next, record, nil
}
