package signing_test

import (
	"bytes"
	"encoding/hex"
	"path/filepath"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

func TestMessagesAreDomainSeparated(t *testing.T) {
	scope := signing.Scope{LogID: signing.Digest{1}, Epoch: 1}
	messages := []signing.Digest{
		scope.BuildMessage("ballot", []byte("ab"), []byte("c")),
		scope.BuildMessage("ballot", []byte("a"), []byte("bc")),
		scope.BuildMessage("block-vote", []byte("ab"), []byte("c")),
		signing.Scope{LogID: signing.Digest{2}, Epoch: 1}.BuildMessage("ballot", []byte("ab"), []byte("c")),
		signing.Scope{LogID: signing.Digest{1}, Epoch: 2}.BuildMessage("ballot", []byte("ab"), []byte("c")),
	}
	if distinct := slices.Compact(slices.SortedFunc(slices.Values(messages), signing.CompareDigests)); len(distinct) != len(messages) {
		t.Errorf("%d of %d messages are distinct", len(distinct), len(messages))
	}
}

func TestBatchAndSingleVerificationAgree(t *testing.T) {
	key := genesistest.DeriveKey("signer")
	publicKey, err := signing.ParsePublicKey(key.GetPublicKey())
	require.NoError(t, err)
	message := signing.Hash("test")
	valid := key.Sign(message)
	claims := []signing.Claim{{Key: publicKey, Message: message, Signature: valid}, {Key: publicKey, Message: message, Signature: valid[:63]}}
	for bit := 0; bit < 8*signing.SignatureSize; bit += 5 {
		altered := bytes.Clone(valid)
		altered[bit/8] ^= 1 << (bit % 8)
		claims = append(claims, signing.Claim{Key: publicKey, Message: message, Signature: altered})
	}
	verifier := signing.Ed25519Verifier{}
	for index, isValidInBatch := range verifier.Verify(claims...) {
		if isValid := verifier.Verify(claims[index])[0]; isValid != isValidInBatch || isValid != (index == 0) {
			t.Errorf("claim %d is valid: %t alone, %t in the batch", index, isValid, isValidInBatch)
		}
	}
}

func TestParsePublicKeyRefusesWeakKeys(t *testing.T) {
	for name, encoded := range map[string]string{
		"identity":      "0100000000000000000000000000000000000000000000000000000000000000",
		"order 8":       "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
		"not canonical": "eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
		"short":         "0100",
	} {
		key, _ := hex.DecodeString(encoded)
		if _, err := signing.ParsePublicKey(key); err == nil {
			t.Errorf("%s key was accepted", name)
		}
	}
}

func TestVerifyCertificateNeedsAQuorumOfDistinctSigners(t *testing.T) {
	fixture := genesistest.New(64, signing.Ed25519Verifier{})
	committee := fixture.Log.Committee
	header := &pb.BlockHeader{Version: signing.FormatVersion, Epoch: committee.Epoch, Height: 1, Checkpoint: &pb.Checkpoint{}}
	buildCertificate := func(signerCount int, selectKey func(signer int) int) *pb.QuorumCertificate {
		certificate := &pb.QuorumCertificate{Header: proto.CloneOf(header), Signers: validatorset.NewRange(signerCount).Encode()}
		for signer := range signerCount {
			signature := fixture.Validators[selectKey(signer)].Sign(committee.BuildBlockVoteMessage(signing.HashBlockHeader(header)))
			certificate.Signatures = append(certificate.Signatures, signature...)
		}
		return certificate
	}
	selectOwnKey := func(signer int) int { return signer % 64 }
	require.NoError(t, committee.VerifyCertificate(buildCertificate(43, selectOwnKey)))
	otherTerm := buildCertificate(43, selectOwnKey)
	otherTerm.Header.Term++
	require.NoError(t, committee.VerifyCertificate(fixture.CertifyHeader(header)))
	editBallotDigests := func(edit func(digests []byte) []byte) *pb.QuorumCertificate {
		certificate := fixture.CertifyHeader(header)
		certificate.BallotDigests = edit(certificate.GetBallotDigests())
		return certificate
	}
	for name, certificate := range map[string]*pb.QuorumCertificate{
		"no ballot digests":      editBallotDigests(func([]byte) []byte { return nil }),
		"one ballot digest more": editBallotDigests(func(digests []byte) []byte { return append(digests, make([]byte, 32)...) }),
		"rotated ballot digests": editBallotDigests(func(digests []byte) []byte { return slices.Concat(digests[32:], digests[:32]) }),
		"42 signers":             buildCertificate(42, selectOwnKey),
		"42 signers and repeat":  buildCertificate(43, func(signer int) int { return signer % 42 }),
		"one signer 43 times":    buildCertificate(43, func(int) int { return 0 }),
		"signer 64":              buildCertificate(65, selectOwnKey),
		"another term":           otherTerm,
		"nil":                    nil,
	} {
		if committee.VerifyCertificate(certificate) == nil {
			t.Errorf("certificate with %s was accepted", name)
		}
	}
}

func TestKeyFileRoundTripsAndIsNeverOverwritten(t *testing.T) {
	path, key := filepath.Join(t.TempDir(), "key"), signing.GenerateKey()
	require.NoError(t, signing.WriteKeyFile(path, key))
	if signing.WriteKeyFile(path, signing.GenerateKey()) == nil {
		t.Error("an existing key file was overwritten")
	}
	if loaded, err := signing.ReadKeyFile(path); err != nil || !bytes.Equal(loaded, key) {
		t.Errorf("loaded another key, with error %v", err)
	}
}
