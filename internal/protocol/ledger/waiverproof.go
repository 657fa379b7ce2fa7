package ledger

import (
	"github.com/pilgrim-cloud/declog/genesis"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// waiverProof holds the signatures of the operators' waiver. It is empty without one, and for one from a block before version 5.
type waiverProof struct {
	record *pb.Governance
	// isValidBySequence caches the result of isSignedUnder.
	isValidBySequence map[uint64]bool
}

// isSignedUnder reports whether a verifier that has only the operators of log accepts the waiver.
func (p *waiverProof) isSignedUnder(log *genesis.Log) bool {
	if p.record == nil {
		return false
	}
	isValid, isCached := p.isValidBySequence[log.Sequence]
	if !isCached {
		isValid = log.VerifyActionSignatures(p.record.GetAction(), p.record.GetSignatures()) == nil
		p.isValidBySequence[log.Sequence] = isValid
	}
	return isValid
}

func newWaiverProof(record *pb.Governance) waiverProof {
	return waiverProof{record: record, isValidBySequence: map[uint64]bool{}}
}

func (p *waiverProof) encodeRecord() []byte {
	if p.record == nil {
		return nil
	}
	return signing.Marshal(p.record)
}

func decodeWaiverProof(encoded []byte) (waiverProof, error) {
	if len(encoded) == 0 {
		return waiverProof{}, nil
	}
	record := &pb.Governance{}
	return newWaiverProof(record), signing.Unmarshal(encoded, record)
}
