package ballot

import (
	"slices"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/signing"
)

func TestGroupsFollowTheKeys(t *testing.T) {
	var statements []Statement
	var ids []signing.Digest
	for index, key := range []byte{0, 0, 1, 0, 2, 2} {
		ids = append(ids, signing.Digest{byte(index)})
		statements = append(statements, Statement{Position: Position{Height: 1, Offset: uint32(index)}, AttemptID: ids[index], GroupKey: signing.Digest{key}})
	}
	var reader Reader
	encoded := encodeGroups(statements)
	var ends []int
	for _, group := range require.Value(reader.decodeGroups(encoded, len(statements))) {
		if ends = append(ends, group.End); !group.MatchesIDs(ids[group.Start:group.End]) || group.MatchesIDs(ids) {
			t.Errorf("the digest of statements %d to %d is not that of their attempt IDs", group.Start, group.End)
		}
	}
	if expected := []int{2, 3, 4, 6}; !slices.Equal(ends, expected) {
		t.Errorf("groups end at %v, expected %v", ends, expected)
	}
	digest := encoded[:digestBytes]
	for name, malformed := range map[string][]byte{
		"no digest":             nil,
		"truncated digest":      encoded[:len(encoded)-1],
		"truncated count":       slices.Concat(digest, []byte{0x80}),
		"empty group":           slices.Concat(digest, []byte{0}, digest),
		"empty last group":      slices.Concat(digest, []byte{6}, digest),
		"count of a last group": slices.Concat(digest, []byte{6}),
	} {
		if groups, err := reader.decodeGroups(malformed, len(statements)); err == nil {
			t.Errorf("%s: decoded %d groups, expected an error", name, len(groups))
		}
	}
}
