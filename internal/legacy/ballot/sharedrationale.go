package ballot

import (
	"slices"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// A marker is a statement with a rationale and no vote, which the ledger of every version ignores. Its digest is shared by
// the ballot's following endorsements that have none of their own, up to the next marker. A digest of zeros stands for no rationale.

func canShareRationale(vote *pb.Vote) bool {
	return vote.GetVerdict() == pb.Verdict_VERDICT_ENDORSE && len(vote.GetRationaleDigest()) == 0
}

// insertMarkers takes sorted statements, and does not modify them.
func insertMarkers(statements []Statement) []Statement {
	if !slices.ContainsFunc(statements, func(s Statement) bool { return s.SharedRationale != nil }) {
		return statements
	}
	marked, current := make([]Statement, 0, len(statements)+2), signing.Digest{}
	for _, s := range statements {
		var digest signing.Digest
		if s.SharedRationale != nil {
			digest = *s.SharedRationale
		}
		if canShareRationale(s.Vote) && digest != current {
			marked, current = append(marked, Statement{Position: s.Position, AttemptID: s.AttemptID, GroupKey: s.GroupKey, marker: new(digest)}), digest
		}
		marked = append(marked, s)
	}
	return marked
}
