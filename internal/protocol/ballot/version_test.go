package ballot

import (
	"testing"

	"github.com/pilgrim-cloud/declog/internal/rawproto"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// earlierVersion makes CheckFields read the ballot, as in a mixed cluster.
const earlierVersion = signing.ProtocolVersion - 1

func signBallotWithAttempts(attemptCount int) *pb.SignedBallot {
	digest, body := make([]byte, 32), &pb.Ballot{Validator: 1, Sequence: 1 << 20, TimestampMs: 1 << 40, MaxVersion: 7}
	for range attemptCount {
		body.Attempts = append(body.Attempts, &pb.Attempt{
			SignedProposal: &pb.SignedProposal{
				Proposal: &pb.Proposal{
					Version: 1, Client: "client", IdempotencyKey: "key", ManifestDigest: digest, ProposedAtMs: 1 << 40,
					Change: &pb.Change{Action: "firewall.add_rule", Resource: "firewall/a", Content: "{}"},
				},
				ExpiresAtMs: 1 << 40, Signature: make([]byte, 64), SaltDigest: digest,
			},
			Encoding:     &pb.Encoding{ShardRoot: digest, PackedSize: 20_000},
			PolicyDigest: digest, Panel: 1, EvidenceSummary: make([]byte, 200), ItemFingerprints: digest,
		})
	}
	return Sign(testCommittee.Scope, testSigner, body, listExampleStatements())
}

func TestOnlyClientsAcceptABallotWithAnUnknownField(t *testing.T) {
	t.Parallel()
	valid := signBallotWithAttempts(1)
	invalid := SignBody(testCommittee.Scope, testSigner, append(valid.GetBody(), rawproto.EncodeField(999, nil)...))
	ballots := require.Value(DecodePayload(earlierVersion, EncodePayload([]*pb.SignedBallot{invalid, valid})))
	if len(ballots) != 1 || require.Value(Decode(ballots[0])).GetMaxVersion() != 7 {
		t.Fatalf("the payload has %d ballots, expected the one with max_version 7", len(ballots))
	}
	_, err := Verify(testCommittee, invalid)
	require.ErrorContains(t, err, "decode ballot body")
	// A client of this release reads such ballots in the full certificates of a later version.
	if served, _, err := DecodeServed(invalid, nil); err != nil || len(served.GetAttempts()) != 1 {
		t.Fatalf("DecodeServed returned %d attempts and the error %v, expected 1", len(served.GetAttempts()), err)
	}
}

// The next release checks the fields of this version, and must accept each ballot that this release accepts.
func FuzzCheckFieldsAcceptsWhatDecodeAccepts(f *testing.F) {
	f.Add(signBallotWithAttempts(2).GetBody())
	f.Fuzz(func(t *testing.T, body []byte) {
		signed := &pb.SignedBallot{Body: body, Signature: make([]byte, signing.SignatureSize)}
		if _, err := Decode(signed); err == nil {
			require.NoError(t, getBodyType().Check(signing.ProtocolVersion, signed.GetBody()))
		}
	})
}

func BenchmarkBallotWithEightAttempts(b *testing.B) {
	signed := signBallotWithAttempts(8)
	b.Run("CheckFields", func(b *testing.B) {
		for b.Loop() {
			require.NoError(b, CheckFields(earlierVersion, signed))
		}
	})
	b.Run("Decode", func(b *testing.B) {
		for b.Loop() {
			require.Value(Decode(signed))
		}
	})
}
