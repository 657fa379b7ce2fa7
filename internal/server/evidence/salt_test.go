package evidence

import (
	"bytes"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

func TestSaltNeedsEveryByteOfItsBundle(t *testing.T) {
	original := require.Value(bundle.New([]bundle.Item{{Name: "note.txt", Kind: "note", Content: []byte("the PIN is 1234")}}))
	verified, _ := (&codec{cache: &itemCache{}}).packBundle(original)
	salt, digest := newRandomSalt(), original.GetDigest()
	salted := addSalt(bytes.Clone(verified.complete), salt[:])
	if unpacked := require.Value(UnpackBundle(salted, digest[:], 1024)); !bytes.Equal(unpacked.Salt, salt[:]) || bytes.Contains(salted, salt[:8]) {
		t.Fatalf("the bundle %x has the salt %x, expected %x in masked form", salted, unpacked.Salt, salt)
	}
	for offset := range salted {
		changed := bytes.Clone(salted)
		changed[offset] ^= 1
		if _, guessed, _ := removeSalt(changed); bytes.Equal(guessed, salt[:]) {
			t.Errorf("the salt does not depend on byte %d", offset)
		}
		if _, err := UnpackBundle(salted[:offset], digest[:], 1024); err == nil {
			t.Errorf("the first %d of %d bytes are accepted", offset, len(salted))
		}
	}
}

func TestReaderRefusesAnotherSaltAndPullsTheBundle(t *testing.T) {
	t.Parallel()
	for _, hasSaltDigest := range []bool{true, false} {
		for _, pushedSalt := range [][]byte{nil, {1}, make([]byte, saltSize)} {
			c := newCluster(t, 7)
			s := c.nodes[0].prepareSubmission(c.newBundle())
			if !hasSaltDigest {
				s = s.withProposal(c.fixture.SignProposal(s.attempt.GetSignedProposal().GetProposal(), 0))
			}
			reader := c.findNode(s, false)
			c.intercept = func(_, to int, message *pb.EvidenceMessage) (time.Duration, bool) {
				if push := getFirstPush(message); push != nil && to == reader.index {
					push.Salt = pushedSalt
				}
				return 0, true
			}
			c.nodes[0].pushSubmission(s)
			reader.expectNotifications(s, "shard")
			c.requireFor(time.Second, s, c.getAllValidators(), false, reader)
			if reader.expectComplete(s); !bytes.Equal(reader.bundles[s.id].Salt, testSalt) {
				t.Errorf("the reader has the salt %x, expected %x", reader.bundles[s.id].Salt, testSalt)
			}
		}
	}
}

func TestSaltErrorsNameTheField(t *testing.T) {
	t.Parallel()
	signed := &pb.SignedProposal{SaltDigest: signing.HashSalt(testSalt)}
	require.NoError(t, CheckSalt(signed, testSalt))
	require.NoError(t, CheckSalt(&pb.SignedProposal{}, nil))
	require.ErrorContains(t, CheckSalt(signed, nil), "salt has 0 bytes, expected 32; send 32 secret bytes as salt")
	require.ErrorContains(t, CheckSalt(signed, make([]byte, saltSize)), "salt does not have signed_proposal.salt_digest")
	require.ErrorContains(t, CheckSalt(&pb.SignedProposal{}, testSalt), "signed_proposal.salt_digest is missing")
}
