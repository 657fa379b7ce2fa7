package sim

import (
	"crypto/sha256"
	"errors"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
	"github.com/pilgrim-cloud/declog/internal/server/rationale"
)

// The attestations of the guessed evidence may be those of another, readable entry.
func TestGuessedEvidenceWithKnownAttestationsDecryptsNoRationale(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.startClusterWithFastJudge()
		submitted := s.submit(requestOptions{})
		s.runUntilAnswered()
		s.runFor(5 * time.Second)
		decision := s.checker.entries[submitted.receipt.GetEntry().GetIndex()]
		var violation error
		s.nodes[1].process.replica.FindRationale(rationale.Query{
			Entry: decision.Entry, Digest: sha256.Sum256([]byte(formatRationale(0, decision.ProposalID))), Key: rationale.DeriveKey(submitted.source.Bundle),
		}, func(_ rationale.Text, err error) {
			if err == nil {
				violation = errors.New("the submitted evidence alone decrypts the rationale")
			}
		})
		s.runFor(time.Second)
		knownbug.ExpectFailure(t, "V4-21", violation, "decrypts")
	})
}
