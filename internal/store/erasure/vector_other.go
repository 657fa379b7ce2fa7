//go:build !amd64

package erasure

import "github.com/pilgrim-cloud/declog/signing"

const hasVectorKernels = false

func (c *Coder) deriveMatrices() []uint64 { return nil }

func (c *Coder) completeWithVectors(word *codeword, dataSize, _ int) {
	c.completeCodeword(word, dataSize)
}

func appendParents(parents, _ []signing.Digest) []signing.Digest { return parents }
