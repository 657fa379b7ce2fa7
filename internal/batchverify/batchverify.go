// Package batchverify checks the cofactored batch equation of Ed25519 on eight points at a time, with AVX-512 IFMA.
//
// It can only confirm that all signatures of a batch are valid under ZIP 215. In every other case the caller asks a general
// implementation, so processors with and without these instructions agree. It handles no secret key.
// GODEBUG=cpu.avx512f=off disables it. See journal/decisions/vector-signatures.md.
package batchverify

// Entry is a signature of a digest. PublicKey must encode a point of prime order.
type Entry struct {
	PublicKey, Message *[32]byte
	Signature          *[64]byte
}
