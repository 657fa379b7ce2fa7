package schema

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// releasedPath has the protocol version of the latest release, and a line for each field and value that it can order.
const releasedPath = "testdata/released.txt"

var updatesReleased = flag.Bool("update", false, "rewrite "+releasedPath+", which only a release may do")

var ballotType = GetType((*pb.Ballot)(nil).ProtoReflect().Descriptor())

// orderedMessages are the ballot, and what it carries as bytes.
var orderedMessages = []proto.Message{
	&pb.SignedBallot{}, &pb.Ballot{}, &pb.SignedAction{}, &pb.ActionPart{}, &pb.SignedClaim{}, &pb.Segment{},
	&pb.RationaleAcknowledgements{},
}

// collectMembers adds the first version of each field and enum value below message, by a line that identifies it.
func collectMembers(message protoreflect.MessageDescriptor, versions map[string]uint32) {
	addMember := func(member protoreflect.Descriptor, number int32) (isNew bool) {
		line := fmt.Sprintf("%s %d %d", member.Parent().Name(), number, getFirstVersion(member))
		_, isKnown := versions[line]
		versions[line] = getFirstVersion(member)
		return !isKnown
	}
	for index := range message.Fields().Len() {
		switch field := message.Fields().Get(index); {
		case !addMember(field, int32(field.Number())):
		case field.Message() != nil:
			collectMembers(field.Message(), versions)
		case field.Enum() != nil:
			for index := range field.Enum().Values().Len() {
				value := field.Enum().Values().Get(index)
				addMember(value, int32(value.Number()))
			}
		}
	}
}

func TestOrderedFieldsStateTheirVersion(t *testing.T) {
	t.Parallel()
	versions := map[string]uint32{}
	for _, message := range orderedMessages {
		collectMembers(message.ProtoReflect().Descriptor(), versions)
	}
	if *updatesReleased {
		members := strings.Join(slices.Sorted(maps.Keys(versions)), "\n")
		content := fmt.Sprintf("%d\n%s\n", signing.ProtocolVersion, members)
		require.NoError(t, os.WriteFile(releasedPath, []byte(content), 0o644))
	}
	lines := strings.Split(strings.TrimSpace(string(require.Value(os.ReadFile(releasedPath)))), "\n")
	var releasedVersion uint32
	require.Value(fmt.Sscan(lines[0], &releasedVersion))
	advice := fmt.Sprintf("if version %d is not released yet, run `go test ./internal/protocol/schema -update`",
		releasedVersion)
	for _, line := range lines[1:] {
		if _, isKept := versions[line]; !isKept {
			t.Errorf("the schema lacks the released type, number and version %q; %s", line, advice)
		}
		delete(versions, line)
	}
	for line, version := range versions {
		if version != releasedVersion+1 || version != signing.ProtocolVersion {
			t.Errorf("%q (type, number, version) is new, expected the option since and ProtocolVersion %d; %s",
				line, releasedVersion+1, advice)
		}
	}
}

// An earlier release would drop such a field, and then refuse the proof instead of learning which version it lacks.
func TestEpochProofsHaveNoLaterField(t *testing.T) {
	t.Parallel()
	versions := map[string]uint32{}
	collectMembers((*pb.EpochProof)(nil).ProtoReflect().Descriptor(), versions)
	for line, version := range versions {
		if version != signing.BaseVersion {
			t.Errorf("an EpochProof contains the type, number and version %q; use an extension instead", line)
		}
	}
}

// ballot.DecodeServed skips only the fields after those that it knows.
func TestLaterFieldsOfABallotComeLast(t *testing.T) {
	t.Parallel()
	var latestVersion uint32
	for number, f := range ballotType.fields {
		if latestVersion = max(latestVersion, f.since); f.since != 0 && f.since < latestVersion {
			t.Errorf("field %d of Ballot has version %d, but follows one of version %d", number, f.since, latestVersion)
		}
	}
}

// ballot.Decode would accept an unknown value, which the next release refuses in the same version.
func TestBallotHasNoEnum(t *testing.T) {
	t.Parallel()
	for pending := []*Type{ballotType}; len(pending) > 0; pending = pending[1:] {
		for number, f := range pending[0].fields {
			if f.message != nil {
				pending = append(pending, f.message)
			} else if f.valueVersions != nil {
				t.Errorf("field %d of %s is an enum, expected a number", number, pending[0].name)
			}
		}
	}
}
