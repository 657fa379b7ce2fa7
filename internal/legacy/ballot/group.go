package ballot

import (
	"encoding/binary"
	"fmt"

	"github.com/pilgrim-cloud/declog/signing"
)

const (
	// MaxGroupStatements is the size of the largest group that the ledger counts. It bounds the attempt IDs in a full certificate.
	MaxGroupStatements = 256

	digestBytes = len(signing.Digest{})
)

// Group is a run of a ballot's statements whose attempt IDs are signed under one digest.
// Its statements count together or not at all, whatever happens to the other groups.
type Group struct {
	// Start and End are the half-open range of the statements' indexes.
	Start, End int
	Digest     signing.Digest
}

// MatchesIDs reports whether the validator signed the group's statements for ids, one ID per statement.
func (g Group) MatchesIDs(ids []signing.Digest) bool { return HashAttemptIDs(ids) == g.Digest }

// encodeGroups returns the value of Ballot.attempt_ids_digest for statements sorted by position.
func encodeGroups(statements []Statement) []byte {
	var encoded []byte
	ids := make([]signing.Digest, 0, len(statements))
	for index := range statements {
		ids = append(ids, statements[index].AttemptID)
		isLast := index == len(statements)-1
		if !isLast && len(ids) < MaxGroupStatements && statements[index].GroupKey == statements[index+1].GroupKey {
			continue
		}
		digest := HashAttemptIDs(ids)
		if encoded = append(encoded, digest[:]...); !isLast {
			encoded = binary.AppendUvarint(encoded, uint64(len(ids)))
		}
		ids = ids[:0]
	}
	return encoded
}

func (r *Reader) decodeGroups(encoded []byte, statementCount int) ([]Group, error) {
	r.groups = r.groups[:0]
	for start := 0; start < statementCount; {
		if len(encoded) < digestBytes {
			return nil, fmt.Errorf("decode attempt_ids_digest: %w", errTruncated)
		}
		group := Group{Start: start, End: statementCount, Digest: signing.Digest(encoded)}
		if encoded = encoded[digestBytes:]; len(encoded) > 0 {
			count, length := binary.Uvarint(encoded)
			if limit := statementCount - start - 1; count == 0 || count > uint64(limit) {
				return nil, fmt.Errorf("group %d of attempt_ids_digest has %d statements, expected 1 to %d", len(r.groups), count, limit)
			}
			group.End, encoded = start+int(count), encoded[length:]
		}
		r.groups, start = append(r.groups, group), group.End
	}
	return r.groups, nil
}
