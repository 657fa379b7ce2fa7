package erasure

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/klauspost/reedsolomon"
)

const (
	// FingerprintSize is the length of the result of ComputeFingerprint.
	FingerprintSize = 16
	// fingerprintChunkCount chunks are reduced to FingerprintSize in each round.
	fingerprintChunkCount = 128
)

// ComputeFingerprint is linear over the field of the code, so the fingerprints of a codeword's rows are a codeword.
// Two rows of equal length that differ, and do not depend on seed, collide with a probability of 2^-128 per round.
// Each round multiplies the chunks of the row by a new random matrix, which the encoder does with vector instructions.
func ComputeFingerprint(seed [32]byte, row []byte) []byte {
	random := rand.NewChaCha8(seed)
	for {
		matrix := make([]byte, FingerprintSize*fingerprintChunkCount)
		_, _ = random.Read(matrix) // ChaCha8.Read never fails.
		chunkSize := max(len(row)-1, 0)/fingerprintChunkCount + 1
		sharedSize := len(row) - len(row)%chunkSize
		padded, reduced := make([]byte, fingerprintChunkCount*chunkSize-sharedSize), make([]byte, FingerprintSize*chunkSize)
		copy(padded, row[sharedSize:])
		var chunks [][]byte
		for _, part := range [][]byte{row[:sharedSize], padded, reduced} {
			chunks = slices.AppendSeq(chunks, slices.Chunk(part, chunkSize))
		}
		encoder, err := reedsolomon.New(fingerprintChunkCount, FingerprintSize, reedsolomon.WithMaxGoroutines(1), reedsolomon.WithInversionCache(false),
			reedsolomon.WithCustomMatrix(slices.Collect(slices.Chunk(matrix, fingerprintChunkCount))))
		if err == nil {
			err = encoder.Encode(chunks)
		}
		if err != nil {
			panic(fmt.Sprintf("reduce %d chunks of %d bytes: %v", fingerprintChunkCount, chunkSize, err))
		}
		if row = reduced; chunkSize == 1 {
			return row
		}
	}
}
