package ballot

import (
	"bytes"
	"encoding/hex"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/signing/signingtest"
)

const (
	endorse = pb.Verdict_VERDICT_ENDORSE
	reject  = pb.Verdict_VERDICT_REJECT
	abstain = pb.Verdict_VERDICT_ABSTAIN
)

var (
	testSigner    = signingtest.Signer("validator-1")
	testCommittee = &signing.Committee{
		Scope:    signing.Scope{LogID: signing.Digest{7}, Epoch: 1},
		Keys:     []*signing.PublicKey{{Bytes: []byte("validator-0")}, {Bytes: testSigner}},
		Verifier: signingtest.Verifier{},
	}
)

// listExampleStatements returns the example of docs/reference/formats.md.
func listExampleStatements() []Statement {
	endorsement := &pb.Vote{Verdict: endorse, Citations: []*pb.Citation{{Obligation: 1, Item: 2, Location: "/a"}, {Obligation: 2, Item: 3, Location: "L7"}}}
	return []Statement{
		{Position: Position{300, 0}, Stored: true, Vote: endorsement},
		{Position: Position{300, 1}, Stored: true, Checked: true, Vote: &pb.Vote{Verdict: reject, Citations: []*pb.Citation{{Obligation: 2, Item: 3, Location: "L7"}}}},
		{
			Position:      Position{301, 4},
			Vote:          &pb.Vote{Verdict: abstain, AbstentionReason: pb.AbstentionReason_ABSTENTION_REASON_UNCERTAIN, MissingObligation: 2},
			Confirmations: []Confirmation{{Verdict: endorse, Citation: endorsement.Citations[0]}},
		},
	}
}

func TestEncodingIsPinned(t *testing.T) {
	const expected = "02022f61024c37" + "c5ac020002020003010b01020301" + "ec01040102" + "0101010200"
	if actual := hex.EncodeToString(encodeStatements(listExampleStatements())); actual != expected {
		t.Errorf("statements are %s, expected %s", actual, expected)
	}
	ids := []signing.Digest{{1}, {2}}
	if HashAttemptIDs(ids) != signing.Hash("attempt-ids", slices.Concat(ids[0][:], ids[1][:])) {
		t.Error("HashAttemptIDs does not hash the concatenation of the IDs")
	}
}

func drawCitation(t *rapid.T, obligation uint32) *pb.Citation {
	location := rapid.OneOf(rapid.SampledFrom([]string{"", "/a", "L1"}), rapid.StringN(0, -1, justification.MaxLocationLength))
	return &pb.Citation{Obligation: obligation, Item: rapid.Uint32().Draw(t, "item"), Location: location.Draw(t, "location")}
}

func drawStatement(t *rapid.T) Statement {
	statement := Statement{
		Position: Position{rapid.Uint64().Draw(t, "height"), rapid.Uint32().Draw(t, "offset")},
		Stored:   rapid.Bool().Draw(t, "stored"), Checked: rapid.Bool().Draw(t, "checked"),
	}
	vote := &pb.Vote{Verdict: pb.Verdict(rapid.IntRange(0, 3).Draw(t, "verdict"))}
	switch vote.Verdict {
	case endorse:
		for index := range rapid.Uint32Range(0, justification.MaxObligations).Draw(t, "citationCount") {
			vote.Citations = append(vote.Citations, drawCitation(t, index+1))
		}
	case reject:
		vote.Citations = []*pb.Citation{drawCitation(t, rapid.Uint32().Draw(t, "obligation"))}
	case abstain:
		vote.AbstentionReason, vote.MissingObligation = pb.AbstentionReason(rapid.Int32().Draw(t, "reason")), rapid.Uint32().Draw(t, "missing")
	}
	if rapid.Bool().Draw(t, "hasRationale") {
		vote.RationaleDigest = bytes.Repeat([]byte{9}, 32)
	}
	if vote.Verdict != pb.Verdict_VERDICT_UNSPECIFIED {
		statement.Vote = vote
	}
	for range rapid.IntRange(0, 3).Draw(t, "confirmationCount") {
		verdict := rapid.SampledFrom([]pb.Verdict{endorse, reject}).Draw(t, "confirmedVerdict")
		statement.Confirmations = append(statement.Confirmations, Confirmation{verdict, drawCitation(t, rapid.Uint32().Draw(t, "obligation"))})
	}
	return statement
}

func isEqualStatement(a, b Statement) bool {
	return a.Position == b.Position && a.Stored == b.Stored && a.Checked == b.Checked && proto.Equal(a.Vote, b.Vote) &&
		slices.EqualFunc(a.Confirmations, b.Confirmations, func(a, b Confirmation) bool { return a.Verdict == b.Verdict && proto.Equal(a.Citation, b.Citation) })
}

func TestSignedStatementsRoundTripWithinMaxSize(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		statements := rapid.SliceOfN(rapid.Custom(drawStatement), 0, 20).Draw(t, "statements")
		maxSize := 1
		for index := range statements {
			statements[index].AttemptID = signing.Digest{byte(index)}
			maxSize += statements[index].GetMaxSize()
		}
		ballot, err := Verify(testCommittee, Sign(testCommittee.Scope, testSigner, &pb.Ballot{Validator: 1}, statements))
		require.NoError(t, err)
		decoded, err := decodeStatements(ballot)
		if err != nil || !slices.EqualFunc(decoded, statements, isEqualStatement) {
			t.Fatalf("decoded %v with error %v, expected %v", decoded, err, statements)
		}
		if size := len(ballot.GetStatements()); size > maxSize {
			t.Fatalf("statements have %d bytes, expected at most %d", size, maxSize)
		}
		var ids []signing.Digest
		for _, statement := range statements {
			ids = append(ids, statement.AttemptID)
		}
		if digest := HashAttemptIDs(ids); len(ids) > 0 && !bytes.Equal(ballot.GetAttemptIdsDigest(), digest[:]) {
			t.Fatal("attempt_ids_digest does not cover the IDs in order of position")
		}
	})
}

func TestVerifyRefusesInvalidBallots(t *testing.T) {
	signBody := func(scope signing.Scope, body []byte) *pb.SignedBallot {
		return &pb.SignedBallot{Body: body, Signature: testSigner.Sign(BuildMessage(scope, body))}
	}
	signBallot := func(ballot *pb.Ballot) *pb.SignedBallot {
		return signBody(testCommittee.Scope, signing.Marshal(ballot))
	}
	valid := signBallot(&pb.Ballot{Version: 1, Validator: 1})
	for name, test := range map[string]struct {
		signed   *pb.SignedBallot
		expected string
	}{
		"nil":               {nil, "signature has 0 bytes"},
		"other signer":      {signBallot(&pb.Ballot{Version: 1}), "invalid signature"},
		"other epoch":       {signBody(signing.Scope{LogID: testCommittee.LogID, Epoch: 2}, valid.Body), "invalid signature"},
		"other log":         {signBody(signing.Scope{Epoch: 1}, valid.Body), "invalid signature"},
		"unknown validator": {signBallot(&pb.Ballot{Version: 1, Validator: math.MaxUint32}), "there are 2 validators"},
		"other version":     {signBallot(&pb.Ballot{Version: 2, Validator: 1}), "version 2"},
		"too large":         {signBallot(&pb.Ballot{Version: 1, Validator: 1, Statements: make([]byte, MaxBytes)}), "limit is 262144"},
		"empty attempts":    {signBallot(&pb.Ballot{Version: 1, Validator: 1, Attempts: make([]*pb.Attempt, 1000)}), "1000 attempts"},
		"not protobuf":      {signBody(testCommittee.Scope, []byte{0xff}), "decode ballot body"},
	} {
		if _, err := Verify(testCommittee, test.signed); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%s: error is %v, expected %q", name, err, test.expected)
		}
	}
}

func TestReadRefusesMalformedStatements(t *testing.T) {
	maxUint32, maxUint64 := "ffffffff0f", "ffffffffffffffffff01"
	for name, test := range map[string]struct{ encoded, expected string }{
		"missing locations":     {maxUint32, "ends inside"},
		"truncated location":    {"010541", "ends inside"},
		"invalid UTF-8":         {"0101ff", "expected UTF-8"},
		"long location":         {"018102" + strings.Repeat("41", 257), "257 bytes"},
		"location index":        {"00" + "04010100", "location index 0"},
		"citation count":        {"00" + "0411", "17 citations"},
		"missing confirmations": {"0100" + "20" + maxUint32, "ends inside"},
		"truncated rationale":   {"00" + "1c010000", "ends inside"},
		"offset overflow":       {"00" + "80" + maxUint32 + "00", "exceeds 32 bits"},
		"height overflow":       {"00" + "40" + maxUint64 + "4001", "exceeds 0"},
		"repeated height":       {"00" + "c00105" + "c00000", "expected at least 1"},
		"wide integer":          {"00" + "80" + maxUint64, "exceeds 4294967295"},
		"statement count":       {"00" + strings.Repeat("01", MaxStatements+1), "more than 16384"},
	} {
		encoded, err := hex.DecodeString(test.encoded)
		require.NoError(t, err)
		if _, err := new(Reader).Read(encoded); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%s: error is %v, expected %q", name, err, test.expected)
		}
	}
}

func TestReaderReusesItsBuffers(t *testing.T) {
	encoded, reader := encodeStatements(listExampleStatements()), new(Reader)
	allocationCount := testing.AllocsPerRun(10, func() {
		if _, err := reader.Read(encoded); err != nil {
			t.Fatal(err)
		}
	})
	if allocationCount != 0 {
		t.Errorf("Read made %v allocations, expected 0", allocationCount)
	}
}

func TestPayloadRoundTrips(t *testing.T) {
	if payload := EncodePayload(nil); len(payload) != 0 {
		t.Errorf("payload without ballots has %d bytes, expected 0", len(payload))
	}
	large := &pb.SignedBallot{Body: bytes.Repeat([]byte("ballot"), MaxBytes/6)}
	for _, ballots := range [][]*pb.SignedBallot{nil, {{Body: []byte{1}, Signature: []byte{2}}}, slices.Repeat([]*pb.SignedBallot{large}, 11)} {
		decoded, err := DecodePayload(signing.ProtocolVersion, EncodePayload(ballots))
		if err != nil || !proto.Equal(&pb.Payload{Ballots: decoded}, &pb.Payload{Ballots: ballots}) {
			t.Errorf("decoded %d ballots with error %v, expected the %d encoded ones", len(decoded), err, len(ballots))
		}
	}
}

func TestDecodePayloadIsBounded(t *testing.T) {
	oversized := []*pb.SignedBallot{{Body: make([]byte, MaxPayloadBytes)}}
	var streamed bytes.Buffer
	writer, err := zstd.NewWriter(&streamed, zstd.WithWindowSize(payloadWindowBytes))
	require.NoError(t, err)
	if _, err := writer.Write(signing.Marshal(&pb.Payload{Ballots: oversized})); err != nil || writer.Close() != nil {
		t.Fatal("write the streamed frame:", err)
	}
	for name, payload := range map[string][]byte{
		"declared size":   EncodePayload(oversized),
		"undeclared size": streamed.Bytes(),
		"many frames":     bytes.Repeat(EncodePayload([]*pb.SignedBallot{{Body: make([]byte, MaxBytes)}}), 12),
		"ballot count":    EncodePayload(make([]*pb.SignedBallot, MaxPayloadBallots+1)),
		"not zstd":        []byte("payload"),
	} {
		if ballots, err := DecodePayload(signing.ProtocolVersion, payload); err == nil {
			t.Errorf("%s: decoded %d ballots, expected an error", name, len(ballots))
		}
	}
}

func FuzzDecodeStatements(f *testing.F) {
	f.Add(encodeStatements(listExampleStatements()))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		statements, err := decodeStatements(&pb.Ballot{Statements: encoded})
		if err != nil {
			return
		}
		again, err := decodeStatements(&pb.Ballot{Statements: encodeStatements(statements)})
		if err != nil || !slices.EqualFunc(again, statements, isEqualStatement) {
			t.Fatalf("statements %v decode again as %v with error %v", statements, again, err)
		}
	})
}

func FuzzDecodePayload(f *testing.F) {
	f.Add(EncodePayload([]*pb.SignedBallot{Sign(testCommittee.Scope, testSigner, &pb.Ballot{Validator: 1}, listExampleStatements())}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		ballots, _ := DecodePayload(signing.ProtocolVersion, payload)
		if len(ballots) > MaxPayloadBallots {
			t.Fatalf("payload has %d ballots, limit is %d", len(ballots), MaxPayloadBallots)
		}
		for _, signed := range ballots {
			if ballot, err := Verify(testCommittee, signed); err == nil && int(ballot.GetValidator()) >= testCommittee.GetSize() {
				t.Fatalf("Verify accepted validator %d", ballot.GetValidator())
			}
			peeked := PeekValidator(signed)
			if ballot, err := Decode(signed); err == nil && ballot.GetValidator() != peeked {
				t.Fatalf("PeekValidator returned %d, expected %d", peeked, ballot.GetValidator())
			}
		}
	})
}

// decodeStatements returns a ballot's statements without their AttemptID, which the ballot does not carry.
func decodeStatements(ballot *pb.Ballot) ([]Statement, error) {
	var reader Reader
	records, err := reader.Read(ballot.GetStatements())
	return reader.BuildStatements(records, make([]signing.Digest, len(records))), err
}
