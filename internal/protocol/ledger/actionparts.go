package ledger

import (
	"bytes"
	"slices"

	"github.com/pilgrim-cloud/declog/governance"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	// maxBallotActionBytes is the limit on Ballot.signed_action. It nearly fills a ballot.
	maxBallotActionBytes = 252 << 10
	// actionPartBytes is the size of the parts of a larger action.
	actionPartBytes = 192 << 10
	// actionPrefixLifetimeMs is the steady clock's time for which the parts of an action wait for the next one.
	actionPrefixLifetimeMs = 60_000
)

// EncodeBallotAction returns the validator's next Ballot.signed_action for an encoded action: the action if it fits,
// or else the first part that the ledger lacks.
func (l *Ledger) EncodeBallotAction(validator int, encoded []byte) []byte {
	if len(encoded) <= maxBallotActionBytes {
		return encoded
	}
	var offset int
	if prefix := l.validators[validator].actionPrefix.GetData(); bytes.HasPrefix(encoded, prefix) {
		offset = len(prefix)
	}
	end := min(offset+actionPartBytes, len(encoded))
	return signing.Marshal(&pb.ActionPart{Offset: uint32(offset), Data: encoded[offset:end], Last: end == len(encoded)})
}

// decodeActionPart returns nil unless the ballot has a part of an action.
func (l *Ledger) decodeActionPart(source *pb.Ballot) *pb.ActionPart {
	part := &pb.ActionPart{}
	if l.decodeOrdered(source.GetSignedAction(), part) != nil || len(part.GetData()) == 0 {
		return nil
	}
	return part
}

// appendActionPart returns the encoded action if the part completes it. It ignores a part that a leader orders again or out of order.
func (l *Ledger) appendActionPart(source *pb.Ballot, part *pb.ActionPart) (encoded []byte) {
	validator := &l.validators[source.GetValidator()]
	prefix := validator.actionPrefix.GetData()
	if part.GetOffset() == 0 {
		prefix = nil
	}
	isNew := validator.actionPrefix == nil || source.GetSequence() > validator.actionPrefix.GetSequence()
	if !isNew || uint64(part.GetOffset()) != uint64(len(prefix)) || len(prefix)+len(part.GetData()) > governance.MaxActionWithReceiptBytes {
		return nil
	}
	data := slices.Concat(prefix, part.GetData())
	if part.GetLast() {
		validator.actionPrefix = nil
		return data
	}
	validator.actionPrefix = &pb.SnapshotActionPrefix{Data: data, Sequence: source.GetSequence(), OrderedAtSteadyClockMs: l.steadyMs}
	return nil
}

func (l *Ledger) pruneActionPrefixes() {
	for index := range l.validators {
		if prefix := l.validators[index].actionPrefix; prefix != nil && l.steadyMs-prefix.GetOrderedAtSteadyClockMs() >= actionPrefixLifetimeMs {
			l.validators[index].actionPrefix = nil
		}
	}
}
