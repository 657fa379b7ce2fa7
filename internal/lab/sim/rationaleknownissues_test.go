package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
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
		if _, err := s.nodes[1].searchRationale(replaceKeys(s.findSignedText(decision, 0).queries, submitted.source.Bundle)...); err == nil {
			violation = errors.New("the submitted evidence alone decrypts the rationale")
		}
		knownbug.ExpectFailure(t, "V4-21", violation, "decrypts")
	})
}
