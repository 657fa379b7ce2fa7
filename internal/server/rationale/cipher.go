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
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	// MaxTextBytes is the length beyond which a judge's rationale is not stored.
	MaxTextBytes = 64 << 10
	// A ciphertext is tag (8) | length (4) | nonce (8) | the text's zstd frame, encrypted with AES-256 in counter mode.
	tagBytes, nonceOffset, ciphertextHeaderBytes = 8, 12, 20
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

// DeriveKey hashes the contents, because a redaction publishes their digests, and the manifest, whose signatures cannot be guessed.
func DeriveKey(evidence *pb.Evidence) Key {
	return Key(signing.Hash("rationale key", append([][]byte{signing.Marshal(evidence.GetManifest())}, evidence.GetContents()...)...))
}

// AddSalt returns the key for evidence that is stored with salt, which may be empty.
func (k Key) AddSalt(salt []byte) Key {
	if len(salt) == 0 {
		return k
	}
	return Key(signing.Hash("salted rationale key", k[:], salt))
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

// encryptFrame takes ciphertextHeaderBytes of space followed by the zstd frame of the text with digest, and encrypts in place.
func (k Key) encryptFrame(digest signing.Digest, ciphertext []byte) {
	frame := ciphertext[ciphertextHeaderBytes:]
	binary.BigEndian.PutUint32(ciphertext[copy(ciphertext, k.deriveTag(digest)):], uint32(len(frame)))
	nonce := signing.Hash("rationale nonce", k[:], frame)
	copy(ciphertext[nonceOffset:ciphertextHeaderBytes], nonce[:])
	k.newStream(digest, ciphertext).XORKeyStream(frame, frame)
}

// EncryptText returns the queue's record of a text whose proposal was pending at height.
func (k Key) EncryptText(text []byte, height uint64) storage.QueuedRationale {
	compressor := compressors.Get().(*zstd.Encoder)
	defer compressors.Put(compressor)
	digest := sha256.Sum256(text)
	ciphertext := compressor.EncodeAll(text, make([]byte, ciphertextHeaderBytes, ciphertextHeaderBytes+len(text)))
	k.encryptFrame(digest, ciphertext)
	return storage.QueuedRationale{Digest: digest, Height: height, Ciphertext: ciphertext}
}

// findText returns the text with digest from untrusted, concatenated ciphertexts, or nil.
func (k Key) findText(ciphertexts []byte, digest signing.Digest) []byte {
	tag := k.deriveTag(digest)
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
		k.newStream(digest, ciphertexts).XORKeyStream(frame, ciphertexts[ciphertextHeaderBytes:end])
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
