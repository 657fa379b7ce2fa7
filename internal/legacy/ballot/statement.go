package ballot

import (
	"cmp"
	"encoding/binary"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// The flag byte that starts each statement.
const (
	flagStored        = 1 << 0
	flagChecked       = 1 << 1
	verdictShift      = 2 // Bits 2 and 3 hold the pb.Verdict, which is 0 without a vote.
	verdictMask       = 3
	flagRationale     = 1 << 4
	flagConfirmations = 1 << 5
	flagHeight        = 1 << 6 // A height delta follows, and the offset delta counts from 0.
	flagOffset        = 1 << 7 // An offset delta follows; without one the delta is 1.

	flagsVerdict     = verdictMask << verdictShift
	flagsEndorsement = byte(pb.Verdict_VERDICT_ENDORSE) << verdictShift
	// With any of flagsContent, further bytes follow the position.
	flagsContent = flagsVerdict | flagRationale | flagConfirmations
)

const (
	maxHeaderBytes = 1 + binary.MaxVarintLen64 + binary.MaxVarintLen32

	// MaxStatements is the limit per ballot. Statements whose GetMaxSize sums to at most MaxBytes are within it.
	MaxStatements = MaxBytes / maxHeaderBytes
)

// Position identifies an attempt by its block and its index among all attempts in that block's ballots.
type Position struct {
	Height uint64
	Offset uint32
}

// Compare orders positions by height, then by offset.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Height, other.Height), cmp.Compare(p.Offset, other.Offset))
}

// Confirmation states that another validator's citation passed the justification check.
type Confirmation struct {
	Verdict  pb.Verdict
	Citation *pb.Citation
}

// Statement is what one validator says about one attempt.
type Statement struct {
	Position  Position
	AttemptID signing.Digest
	// GroupKey is not encoded. Adjacent statements with an equal key form one Group.
	GroupKey signing.Digest
	// Stored acknowledges that the validator's shard is durable.
	Stored bool
	// Checked confirms the shard root, the manifest digest, the domain and the signatures of the client and the attestors.
	Checked bool
	// Vote is optional, and must have passed justification.CheckVote: the encoding omits the obligation
	// numbers of an endorsement, and the limits on citations and locations apply when it is decoded.
	Vote          *pb.Vote
	Confirmations []Confirmation
	// SharedRationale is the digest that an endorsement without its own shares with others, or nil.
	SharedRationale *signing.Digest
	marker          *signing.Digest
}

// encoder builds the location table and the statement list of one ballot.
type encoder struct {
	locationIndexes map[string]uint32
	locations       []byte
	statements      []byte
	previous        Position
}

// encodeStatements returns the value of Ballot.statements for statements sorted by position.
func encodeStatements(statements []Statement) []byte {
	e := encoder{locationIndexes: make(map[string]uint32, len(statements)), statements: make([]byte, 0, 12*len(statements))}
	for index := range statements {
		e.appendStatement(&statements[index])
	}
	encoded := make([]byte, 0, binary.MaxVarintLen32+len(e.locations)+len(e.statements))
	encoded = binary.AppendUvarint(encoded, uint64(len(e.locationIndexes)))
	return append(append(encoded, e.locations...), e.statements...)
}

func (e *encoder) appendStatement(statement *Statement) {
	flagsIndex := len(e.statements)
	e.statements = append(e.statements, 0)
	flags := e.appendPosition(statement.Position) | e.appendVote(statement.Vote)
	if statement.marker != nil {
		flags, e.statements = flags|flagRationale, append(e.statements, statement.marker[:]...)
	}
	if statement.Stored {
		flags |= flagStored
	}
	if statement.Checked {
		flags |= flagChecked
	}
	if len(statement.Confirmations) > 0 {
		flags |= flagConfirmations
		e.appendUint32(uint32(len(statement.Confirmations)))
		for _, confirmation := range statement.Confirmations {
			e.appendUint32(uint32(confirmation.Verdict))
			e.appendUint32(confirmation.Citation.GetObligation())
			e.appendItemAndLocation(confirmation.Citation)
		}
	}
	e.statements[flagsIndex] = flags
}

func (e *encoder) appendPosition(position Position) (flags byte) {
	if position.Height != e.previous.Height {
		flags |= flagHeight
		e.statements = binary.AppendUvarint(e.statements, position.Height-e.previous.Height)
		e.previous.Offset = 0
	}
	if delta := position.Offset - e.previous.Offset; delta != 1 {
		flags |= flagOffset
		e.appendUint32(delta)
	}
	e.previous = position
	return flags
}

func (e *encoder) appendVote(vote *pb.Vote) (flags byte) {
	verdict := vote.GetVerdict()
	switch verdict {
	case pb.Verdict_VERDICT_ENDORSE, pb.Verdict_VERDICT_REJECT:
		e.appendUint32(uint32(len(vote.GetCitations())))
		for _, citation := range vote.GetCitations() {
			if verdict == pb.Verdict_VERDICT_REJECT {
				e.appendUint32(citation.GetObligation())
			}
			e.appendItemAndLocation(citation)
		}
	case pb.Verdict_VERDICT_ABSTAIN:
		e.appendUint32(uint32(vote.GetAbstentionReason()))
		e.appendUint32(vote.GetMissingObligation())
	default:
		return 0
	}
	if len(vote.GetRationaleDigest()) == len(signing.Digest{}) {
		flags = flagRationale
		e.statements = append(e.statements, vote.GetRationaleDigest()...)
	}
	return flags | byte(verdict)<<verdictShift
}

func (e *encoder) appendItemAndLocation(citation *pb.Citation) {
	location := citation.GetLocation()
	index, exists := e.locationIndexes[location]
	if !exists {
		index = uint32(len(e.locationIndexes))
		e.locationIndexes[location] = index
		e.locations = append(binary.AppendUvarint(e.locations, uint64(len(location))), location...)
	}
	e.appendUint32(citation.GetItem())
	e.appendUint32(index)
}

func (e *encoder) appendUint32(value uint32) {
	e.statements = binary.AppendUvarint(e.statements, uint64(value))
}
