// Package rationale makes the free text behind votes durable, off the path of a commit.
//
// A validator encrypts each text with a key that only the proposal's evidence yields, so the redaction of that evidence
// also ends access to the text. Its Disperser erasure-codes the queued texts as one bundle, each validator's Holder
// stores a shard and acknowledges it to the ledger, and packages evidence and archive treat a durable bundle like evidence.
// A Finder reads a text back. docs/internals/rationales.md has the formats and the limits.
package rationale

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/pilgrim-cloud/declog/internal/store/storage"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	// MaxTextBytes is the length beyond which a judge's rationale is not stored.
	MaxTextBytes = 64 << 10
	// A ciphertext is tag (8) | length (4) | the text's zstd frame, encrypted with AES-256 in counter mode.
	tagBytes, ciphertextHeaderBytes = 8, 12
)

// Both constructors fail only on invalid options.
var (
	compressors = sync.Pool{New: func() any {
		compressor, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false),
			zstd.WithAllLitEntropyCompression(true), zstd.WithWindowSize(MaxTextBytes), zstd.WithLowerEncoderMem(true))
		return compressor
	}}
	decompressor, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(2*MaxTextBytes))
)

// Key protects the rationales of the votes on one bundle of evidence.
type Key signing.Digest

// DeriveKey takes the contents of all evidence items. Their digests do not suffice, because a redaction publishes those.
func DeriveKey(evidenceContents [][]byte) Key {
	return Key(signing.Hash("rationale key", evidenceContents...))
}

// newStream returns the tag and the key stream of the text with digest. Each text has its own AES key, so the counter starts at 0.
func (k Key) newStream(digest signing.Digest) (tag []byte, stream cipher.Stream) {
	tagDigest, textKey := signing.Hash("rationale tag", k[:], digest[:]), signing.Hash("rationale text key", k[:], digest[:])
	block, _ := aes.NewCipher(textKey[:]) // It fails only for a key of another size.
	return tagDigest[:tagBytes], cipher.NewCTR(block, make([]byte, aes.BlockSize))
}

// EncryptText returns the queue's record of a text whose proposal was pending at height.
func (k Key) EncryptText(text []byte, height uint64) storage.QueuedRationale {
	compressor := compressors.Get().(*zstd.Encoder)
	defer compressors.Put(compressor)
	digest := sha256.Sum256(text)
	tag, stream := k.newStream(digest)
	ciphertext := compressor.EncodeAll(text, make([]byte, ciphertextHeaderBytes, ciphertextHeaderBytes+len(text)))
	frame := ciphertext[ciphertextHeaderBytes:]
	binary.BigEndian.PutUint32(ciphertext[copy(ciphertext, tag):], uint32(len(frame)))
	stream.XORKeyStream(frame, frame)
	return storage.QueuedRationale{Digest: digest, Height: height, Ciphertext: ciphertext}
}

// findText returns the text with digest from untrusted, concatenated ciphertexts, or nil.
func (k Key) findText(ciphertexts []byte, digest signing.Digest) []byte {
	tag, stream := k.newStream(digest)
	for len(ciphertexts) >= ciphertextHeaderBytes {
		end := ciphertextHeaderBytes + uint64(binary.BigEndian.Uint32(ciphertexts[tagBytes:]))
		if end > uint64(len(ciphertexts)) {
			break
		}
		if !bytes.HasPrefix(ciphertexts, tag) {
			ciphertexts = ciphertexts[end:]
			continue
		}
		frame := make([]byte, end-ciphertextHeaderBytes)
		stream.XORKeyStream(frame, ciphertexts[ciphertextHeaderBytes:end])
		if text, err := decompressor.DecodeAll(frame, nil); err == nil && sha256.Sum256(text) == digest {
			return text
		}
		break
	}
	return nil
}

// StoreText buffers a text for its author's reads and for its dispersal, and returns its digest.
// The proposal must be pending at height. A ballot may have the digest only after the next sync.
func StoreText(store *storage.Store, key Key, text []byte, height uint64) signing.Digest {
	queued := key.EncryptText(text, height)
	store.AppendRationale(queued.Digest, text)
	store.QueueRationale(queued)
	return queued.Digest
}
