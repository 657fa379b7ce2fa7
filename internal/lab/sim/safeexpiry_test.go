package sim

import (
	"errors"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/server/ingress"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// A correction could have such an attempt admitted before the range that its retry searches.
func TestIngressAndCheckerRefuseAnExpiryLongBeforeTheAttestation(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4})
		s.checkCommitResumes()
		admitter, nowMs := s.nodes[0].process.replica.GetIngress(), s.nodes[0].process.replica.GetLedgerTimeMs()
		lifetimeMs := s.log.Parameters.GetMaxProposalLifetimeMs()
		attestedAtMs := nowMs + s.log.GetIdempotencyWindowMs()/2 - lifetimeMs/4
		source := require.Value(s.getGenerator(s.bundleShape, attestedAtMs).Generate(0, workload.Options{}))
		proposal := buildProposal(source, "early expiry")
		signed := s.fixture.SignProposal(proposal, nowMs+lifetimeMs/2)

		if _, err := admitter.Prepare(&pb.SubmitRequest{SignedProposal: signed, Evidence: source.Bundle.GetEvidence()}); !errors.Is(err, ingress.ErrExpired) {
			s.failf("the ingress returned %v, expected ErrExpired", err)
		}
		checkerResult := errors.New("the checker has not answered")
		admitter.ConfirmUndecided(&pb.Attempt{SignedProposal: signed}, signing.HashProposal(proposal), attestedAtMs, func(isUndecided bool) {
			if checkerResult = nil; isUndecided {
				s.failf("the checker confirmed the attempt")
			}
		})
		s.runUntil(commitDeadline, pollInterval, func() error { return checkerResult })
	})
}
