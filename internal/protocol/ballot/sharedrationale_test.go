package ballot

import (
	"reflect"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

func TestMarkersGiveEachEndorsementItsSharedDigest(t *testing.T) {
	first, second := &signing.Digest{1}, &signing.Digest{2}
	expected := []*signing.Digest{nil, first, first, nil, second, first, first}
	var statements []Statement
	for offset, digest := range expected {
		statements = append(statements, Statement{Position: Position{1, uint32(offset)}, Vote: &pb.Vote{Verdict: pb.Verdict_VERDICT_ENDORSE}, SharedRationale: digest})
	}
	body, reader := &pb.Ballot{}, Reader{}
	EncodeBody(body, statements)
	records := require.Value(reader.Read(body.GetStatements()))
	var actual []*signing.Digest
	for _, statement := range reader.BuildStatements(records, make([]signing.Digest, len(records))) {
		if statement.Vote != nil {
			actual = append(actual, statement.SharedRationale)
		}
	}
	if markerCount := len(records) - len(actual); !reflect.DeepEqual(actual, expected) || markerCount != 4 {
		t.Errorf("%d markers give the digests %v, expected 4 and %v", markerCount, actual, expected)
	}
}
