// Package watermarkvotes decodes the voting state in a watermark of release 0.3, which the safety file has replaced.
package watermarkvotes

import (
	"encoding/binary"
	"slices"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// watermarkVotes follows the height in a watermark of release 0.3.
type watermarkVotes struct {
	// Each has the epoch and term of a vote, and the term and round of the voter's highest certificate.
	Positions [2]struct{ Epoch, Term, CertifiedTerm, CertifiedRound uint64 }
	// LogSize is that of a certified checkpoint at or below the height.
	LogSize uint64
}

// IsConvertible reports whether release 0.3 wrote extension, the bytes after the height, for its own watermark.
func IsConvertible(extension []byte) bool {
	return len(extension) == 0 || len(extension) == binary.Size(watermarkVotes{})
}

// AreCovered reports whether state has the certificates with which its owner cast the votes in extension, or later ones.
func AreCovered(state *pb.SafetyState, height uint64, extension []byte) bool {
	var votes watermarkVotes
	if _, err := binary.Decode(extension, binary.BigEndian, &votes); err != nil {
		return len(extension) == 0 // One byte marks a copy of a watermark of release 0.2.
	}
	certified := state.GetCertificates().GetHighestCertificate().GetHeader()
	term := max(certified.GetTerm(), state.GetVotedView().GetTerm())
	for _, vote := range votes.Positions {
		if slices.Compare([]uint64{state.GetEpoch(), term}, []uint64{vote.Epoch, vote.Term}) < 0 ||
			slices.Compare([]uint64{state.GetEpoch(), certified.GetTerm(), certified.GetRound()}, []uint64{vote.Epoch, vote.CertifiedTerm, vote.CertifiedRound}) < 0 {
			return false
		}
	}
	return certified.GetCheckpoint().GetHeight() < height || certified.GetCheckpoint().GetLogSize() >= votes.LogSize
}
