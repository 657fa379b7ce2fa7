package sim

import (
	"crypto/sha256"
	"errors"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
	"github.com/pilgrim-cloud/declog/internal/server/rationale"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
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

func TestDepartedValidatorHandsOverItsRationalesAfterAFurtherChange(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		spares := s.startClusterWithFastJudge()
		s.network.dropsMessage = func(message *pb.PeerMessage) bool { return message.GetRationale() != nil }
		submitted := s.submit(requestOptions{})
		s.runUntilAnswered()
		departed := s.nodes[0]
		departed.kill()
		departed.staysDown, s.network.dropsMessage = true, nil
		s.operator.changeMembership(spares, s.nodes[:1])
		s.runUntilHandedOver()
		s.operator.changeMembership(s.nodes[1:2], nil)
		s.runUntilHandedOver()
		departed.staysDown = false
		departed.start()
		s.runFor(30 * time.Second)
		knownbug.ExpectFailure(t, "L6", spares[0].findRationale(s.checker.entries[submitted.receipt.GetEntry().GetIndex()], 0), "not yet durable")
	})
}
