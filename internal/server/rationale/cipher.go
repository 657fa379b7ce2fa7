// Package rationale makes the free text behind votes durable before those votes count.
//
// A validator encrypts each text with a key that only the proposal's evidence yields, so the redaction of that evidence
// also ends access to the text. Its Author erasure-codes the texts of a ballot as one batch, and each validator's
// Holder stores a shard and acknowledges it to the ledger. Packages evidence and archive treat a durable batch, or
// bundle, like evidence. A Finder reads a text back. docs/internals/rationales.md has the formats and the limits.
package rationale

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

const (
	// MaxTextBytes is the length beyond which a judge's rationale is truncated.
	MaxTextBytes = 64 << 10
	// A ciphertext is tag (8) | length (4) | nonce (8) | the text's frame, encrypted with AES-256 in counter mode.
	tagBytes, nonceOffset, ciphertextHeaderBytes = 8, 12, 20
)

// Key protects the rationales of the votes on one bundle of evidence.
type Key signing.Digest

// DeriveKey hashes the items' secrets, because a redaction publishes their digests, and the signatures and the salt, which cannot be guessed.
func DeriveKey(evidence *bundle.Bundle) Key {
	material := make([]byte, 0, 2048)
	for index, content := range evidence.Contents {
		var secret signing.Digest
		if evidence.Secrets != nil {
			secret = evidence.Secrets[index]
		} else {
			_, secret = bundle.HashContent(content)
		}
		material = append(material, secret[:]...)
	}
	secretSize := len(material)
	for _, item := range evidence.Manifest.GetItems() {
		material = append(material, item.GetAttestation().GetSignature()...)
	}
	return Key(signing.Hash("rationale key", material[:secretSize], material[secretSize:], evidence.Salt))
}

func (k Key) deriveTag(digest signing.Digest) []byte {
	tagDigest := signing.Hash("rationale tag", k[:], digest[:])
	return tagDigest[:tagBytes]
}

// newStream returns the key stream of the text with digest. Each text has its own AES key,
// and the nonce separates the frames into which different versions of zstd compress it.
func (k Key) newStream(digest signing.Digest, ciphertext []byte) cipher.Stream {
	textKey, counter := signing.Hash("rationale text key", k[:], digest[:]), make([]byte, aes.BlockSize)
	block, _ := aes.NewCipher(textKey[:]) // It fails only for a key of another size.
	copy(counter, ciphertext[nonceOffset:ciphertextHeaderBytes])
	return cipher.NewCTR(block, counter)
}

// encryptFrame takes ciphertextHeaderBytes of space followed by the frame of the text with digest, and encrypts in place.
func (k Key) encryptFrame(digest signing.Digest, ciphertext []byte) {
	frame := ciphertext[ciphertextHeaderBytes:]
	binary.BigEndian.PutUint32(ciphertext[copy(ciphertext, k.deriveTag(digest)):], uint32(len(frame)))
	nonce := signing.Hash("rationale nonce", k[:], frame)
	copy(ciphertext[nonceOffset:ciphertextHeaderBytes], nonce[:])
	k.newStream(digest, ciphertext).XORKeyStream(frame, frame)
}

// EncryptText returns the queue's record of a text with its own digest, whose proposal was pending at height.
func (k Key) EncryptText(text []byte, height uint64) storage.QueuedRationale {
	digest := sha256.Sum256(text)
	return storage.QueuedRationale{Digest: digest, Height: height, Ciphertext: k.encryptText(text, digest)}
}

// encryptText takes the text's SHA-256 or its leaf as digest.
func (k Key) encryptText(text []byte, digest signing.Digest) []byte {
	ciphertext := appendFrame(make([]byte, ciphertextHeaderBytes, ciphertextHeaderBytes+len(text)), text)
	k.encryptFrame(digest, ciphertext)
	return ciphertext
}

// findSection returns the first of the untrusted, concatenated ciphertexts and lists of leaves that has tag, or nil.
func findSection(sections, tag []byte) []byte {
	for len(sections) >= ciphertextHeaderBytes {
		end := ciphertextHeaderBytes + uint64(binary.BigEndian.Uint32(sections[tagBytes:]))
		if end > uint64(len(sections)) {
			break
		}
		if bytes.HasPrefix(sections, tag) {
			return sections[:end]
		}
		sections = sections[end:]
	}
	return nil
}

// decryptText returns the unverified text that was encrypted with digest, or nil.
func (k Key) decryptText(sections []byte, digest signing.Digest) []byte {
	ciphertext := findSection(sections, k.deriveTag(digest))
	if ciphertext == nil {
		return nil
	}
	frame := make([]byte, len(ciphertext)-ciphertextHeaderBytes)
	k.newStream(digest, ciphertext).XORKeyStream(frame, ciphertext[ciphertextHeaderBytes:])
	text, _ := decodeFrame(frame) // The caller verifies the text.
	return text
}

// findText returns the text whose SHA-256 is digest, or nil.
func (k Key) findText(sections []byte, digest signing.Digest) []byte {
	if text := k.decryptText(sections, digest); len(text) > 0 && sha256.Sum256(text) == digest {
		return text
	}
	return nil
}

// findSharedText returns the text on a proposal in the group with digest, and the group's leaves.
func (k Key) findSharedText(sections []byte, digest, proposalID signing.Digest) Text {
	list := findSection(sections, digest[:tagBytes])
	if list == nil || len(list) > ciphertextHeaderBytes+maxSharedTextCount*sha256.Size {
		return Text{}
	}
	reference, leaves := verify.RationaleReference{Digest: digest, IsShared: true, ProposalID: proposalID}, list[ciphertextHeaderBytes:]
	for offset := 0; offset+sha256.Size <= len(leaves); offset += sha256.Size {
		if text := k.decryptText(sections, signing.Digest(leaves[offset:])); len(text) > 0 && reference.MatchesText(text, leaves) {
			return Text{Content: text, Leaves: leaves}
		}
	}
	return Text{}
}
