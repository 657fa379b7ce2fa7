package rationale

import (
	"bytes"
	"crypto/sha256"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/store/erasure"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// makeTexts returns texts of 400 bytes, which are consecutive passages of the manual.
func makeTexts(t testing.TB, count int) (texts [][]byte) {
	for _, path := range require.Value(filepath.Glob("../../../docs/*/*.md")) {
		content := require.Value(os.ReadFile(path))
		texts = slices.AppendSeq(texts, slices.Chunk(content[:len(content)/400*400], 400))
	}
	if len(texts) < count {
		t.Fatalf("the manual has %d passages, expected %d", len(texts), count)
	}
	return texts[:count]
}

func packTexts(key Key, texts [][]byte) []byte {
	var ciphertexts [][]byte
	for _, text := range texts {
		ciphertexts = append(ciphertexts, key.EncryptText(text, 1).Ciphertext)
	}
	return packBundle(ciphertexts, nil)
}

func TestTextNeedsTheContentsOfAllEvidenceItems(t *testing.T) {
	key := deriveContentKey([][]byte{[]byte("backup"), []byte("secret")})
	texts := [][]byte{[]byte("the log has the key AKIA0123"), {0xff}, bytes.Repeat([]byte("long"), MaxTextBytes/4)}
	ciphertexts := getCiphertexts(packTexts(key, texts))
	if bytes.Contains(ciphertexts, []byte("AKIA")) {
		t.Error("the bundle has plain text")
	}
	for position, text := range texts {
		if !bytes.Equal(key.findText(ciphertexts, sha256.Sum256(text)), text) {
			t.Errorf("text %d is not found", position)
		}
		for _, contents := range [][][]byte{{[]byte("backup")}, {[]byte("backup"), []byte("secreT")}, {[]byte("backups"), []byte("ecret")}} {
			if deriveContentKey(contents).findText(ciphertexts, sha256.Sum256(text)) != nil {
				t.Errorf("the contents %q decrypt text %d", contents, position)
			}
		}
	}
}

func TestDamagedBundleGivesNoWrongText(t *testing.T) {
	key, text := deriveContentKey(nil), []byte("the backup is stale")
	ciphertexts := getCiphertexts(packTexts(key, [][]byte{[]byte("another text"), text}))
	for offset := range ciphertexts {
		damaged := bytes.Clone(ciphertexts)
		damaged[offset] ^= 0x80
		if found := key.findText(damaged, sha256.Sum256(text)); found != nil && !bytes.Equal(found, text) || key.findText(ciphertexts[:offset], sha256.Sum256(text)) != nil {
			t.Errorf("damage at offset %d gives the text %q", offset, found)
		}
	}
}

// BenchmarkOneSecondOfPeakLoad measures the steps for the 1,000 texts that one of 64 validators signs per second.
func BenchmarkOneSecondOfPeakLoad(b *testing.B) {
	texts, evidence, coder := slices.Repeat(makeTexts(b, 250), 4), [][]byte{make([]byte, 20<<10)}, require.Value(erasure.NewCoder(64, 22))
	packed := packTexts(deriveContentKey(evidence), texts)
	encoding, shards := coder.Encode(packed)
	for _, step := range []struct {
		name string
		run  func()
	}{
		{"derive 1000 keys", func() {
			for range texts {
				deriveContentKey(evidence)
			}
		}},
		{"encrypt 1000 texts", func() { packTexts(Key{}, texts) }},
		{"encode", func() { coder.Encode(packed) }},
		{"check one bundle", func() { require.Value(coder.DeriveShard(encoding, packed, 40)) }},
		{"verify one shard", func() { require.NoError(b, coder.VerifyShard(encoding, shards[40], 40)) }},
	} {
		b.Run(step.name, func(b *testing.B) {
			for b.Loop() {
				step.run()
			}
			b.ReportMetric(float64(len(packed)), "packed-bytes")
		})
	}
}

func deriveContentKey(contents [][]byte) Key { return DeriveKey(&bundle.Bundle{Contents: contents}) }

func TestGuessedContentsDecryptNoTextOfAttestedEvidence(t *testing.T) {
	deriveAttestedKey := func(signature string) Key {
		manifest := &pb.Manifest{Items: []*pb.Item{{Name: "ticket", Attestation: &pb.Attestation{Signature: []byte(signature)}}}}
		return DeriveKey(&bundle.Bundle{Manifest: manifest, Contents: [][]byte{[]byte("approved")}})
	}
	text := []byte("the ticket is approved")
	ciphertext := deriveAttestedKey("actual").EncryptText(text, 1).Ciphertext
	for signature, isExpected := range map[string]bool{"actual": true, "guessed": false} {
		if isFound := deriveAttestedKey(signature).findText(ciphertext, sha256.Sum256(text)) != nil; isFound != isExpected {
			t.Errorf("the %s signature decrypts the text: %t, expected %t", signature, isFound, isExpected)
		}
	}
}

func TestTwoFramesOfOneTextShareNoKeyStream(t *testing.T) {
	first, second := make([]byte, ciphertextHeaderBytes+32), make([]byte, ciphertextHeaderBytes+32)
	second[len(second)-1] = 1
	for _, ciphertext := range [][]byte{first, second} {
		deriveContentKey(nil).encryptFrame(sha256.Sum256([]byte("text")), ciphertext)
	}
	if bytes.Equal(first[ciphertextHeaderBytes:][:16], second[ciphertextHeaderBytes:][:16]) {
		t.Error("the ciphertexts have a common prefix, as their frames do")
	}
}
