package ballot

import (
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// convertIndexed returns the Statement that an IndexedStatement denotes.
func convertIndexed(index *Index, indexed IndexedStatement) Statement {
	convertCitation := func(citation IndexedCitation) *pb.Citation {
		location, _ := index.GetLocation(citation)
		return &pb.Citation{Obligation: citation.GetObligation(), Item: citation.GetItem(), Location: string(location)}
	}
	statement := Statement{Position: indexed.Position, Stored: indexed.Stored, Checked: indexed.Checked}
	if verdict := indexed.Vote.GetVerdict(); verdict != pb.Verdict_VERDICT_UNSPECIFIED {
		statement.Vote = &pb.Vote{Verdict: verdict}
		statement.Vote.AbstentionReason, statement.Vote.MissingObligation = indexed.Vote.GetAbstention()
	}
	for _, citation := range index.GetCitations(&indexed.Vote) {
		statement.Vote.Citations = append(statement.Vote.Citations, convertCitation(citation))
	}
	for _, citation := range index.GetConfirmations(&indexed.Vote) {
		statement.Confirmations = append(statement.Confirmations, Confirmation{citation.GetVerdict(), convertCitation(citation)})
	}
	return statement
}

// clampStatement removes what an Index does not keep.
func clampStatement(statement *Statement) {
	statement.SharedRationale = nil
	if vote := statement.Vote; vote != nil {
		vote.RationaleDigest, vote.MissingObligation = nil, min(vote.MissingObligation, math.MaxUint8)
		vote.AbstentionReason = pb.AbstentionReason(min(uint32(vote.AbstentionReason), math.MaxUint8))
	}
	citations := slices.Clone(statement.Vote.GetCitations())
	for index, confirmation := range statement.Confirmations {
		citations = append(citations, confirmation.Citation)
		statement.Confirmations[index].Verdict = pb.Verdict(min(uint32(confirmation.Verdict), verdictMask))
	}
	for _, citation := range citations {
		citation.Obligation = min(citation.Obligation, citationObligationMask)
	}
}

// requireAgreement adds all ballots to one Index before it compares any statement with that of a Reader.
func requireAgreement(t rapid.TB, index *Index, ballots ...[]byte) {
	defer index.RemoveBallots()
	var indexed []IndexedStatement
	var expected []Statement
	for _, encoded := range ballots {
		ballot := &pb.Ballot{Statements: encoded, AttemptIdsDigest: make([]byte, digestBytes)}
		added, _, err := index.AddBallot(ballot)
		decoded, expectedErr := decodeStatements(ballot)
		if (err == nil) != (expectedErr == nil) || len(added) != len(decoded) {
			t.Fatalf("index has %d statements and error %v for %x, expected %d and %v", len(added), err, encoded, len(decoded), expectedErr)
		}
		indexed, expected = append(indexed, added...), append(expected, decoded...)
	}
	for number := range expected {
		hasRationale := len(expected[number].Vote.GetRationaleDigest()) > 0 || expected[number].SharedRationale != nil
		if indexed[number].HasRationale != hasRationale {
			t.Fatalf("HasRationale of statement %d is %t, expected %t", number, !hasRationale, hasRationale)
		}
		clampStatement(&expected[number])
		if actual := convertIndexed(index, indexed[number]); !isEqualStatement(actual, expected[number]) {
			t.Fatalf("statement %d is %v, expected %v", number, actual, expected[number])
		}
	}
}

func drawShortEndorsement(t *rapid.T) Statement {
	vote := &pb.Vote{Verdict: endorse}
	for index := range rapid.Uint32Range(0, 5).Draw(t, "citationCount") {
		location := rapid.StringMatching(`/[a-z]{0,2}`).Draw(t, "location")
		vote.Citations = append(vote.Citations, &pb.Citation{Obligation: index + 1, Item: rapid.Uint32Range(0, 129).Draw(t, "item"), Location: location})
	}
	shared := rapid.SampledFrom([]*signing.Digest{nil, {1}, {2}}).Draw(t, "shared")
	return Statement{
		Position: Position{1, rapid.Uint32Range(0, 20).Draw(t, "offset")}, Stored: true, Vote: vote,
		SharedRationale: shared,
	}
}

// The ledger counts what an Index decodes, and a full certificate proves what a Reader decodes.
func TestIndexAgreesWithReader(t *testing.T) {
	var index Index
	encodings := rapid.Custom(func(t *rapid.T) []byte {
		statements := rapid.SliceOfN(rapid.OneOf(rapid.Custom(drawShortEndorsement), rapid.Custom(drawStatement)), 0, 20).Draw(t, "statements")
		slices.SortStableFunc(statements, func(a, b Statement) int { return a.Position.Compare(b.Position) })
		encoded := encodeStatements(insertMarkers(statements))
		for range rapid.IntRange(0, 2).Draw(t, "mutationCount") {
			encoded[len(encoded)-1-rapid.IntRange(0, len(encoded)-1).Draw(t, "distanceFromEnd")] = rapid.Byte().Draw(t, "value")
		}
		return encoded
	})
	rapid.Check(t, func(t *rapid.T) { requireAgreement(t, &index, rapid.SliceOfN(encodings, 1, 4).Draw(t, "ballots")...) })
}

func FuzzIndex(f *testing.F) {
	f.Add(encodeStatements(listExampleStatements()))
	f.Add([]byte{1, 1, '/', flagsEndorsement, 1, 1, 1, 1, 1, 1, 1, 1, 1}) // The location index is out of range.
	f.Add(make([]byte, 1+MaxStatements))
	f.Add(make([]byte, 2+MaxStatements))
	f.Fuzz(func(t *testing.T, encoded []byte) { requireAgreement(t, &Index{}, encoded) })
}
