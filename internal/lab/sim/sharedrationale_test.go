package sim

import (
	"slices"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

// listSharedRationaleDigests reads the author's ballots, as a client does.
func (s *simulation) listSharedRationaleDigests(decision *verify.Decision, author int) (digests []signing.Digest) {
	requireNoError(s.checker.visitFullCertificates([]*verify.Decision{decision}, 0, func(certificate *pb.Certificate) {
		for _, reference := range require.Value(verify.ListRationales(certificate)) {
			if reference.Validator == author && reference.IsShared {
				digests = append(digests, reference.Digest)
			}
		}
	}))
	return digests
}

func TestRationalesOfABurstShareDigestsAndSurviveTheirAuthor(t *testing.T) {
	runScenario(t, func(s *simulation) {
		const burstSize = 40
		s.startClusterWithFastJudge()
		firstIndex := len(s.checker.entries)
		for range burstSize {
			s.submit(requestOptions{})
		}
		s.runUntilAnswered()
		s.runFor(dispersalDeadline)
		decisions, isSigned := slices.Clone(s.checker.entries[firstIndex:]), map[signing.Digest]bool{}
		for _, decision := range decisions {
			for _, digest := range s.listSharedRationaleDigests(decision, 0) {
				isSigned[digest] = true
			}
		}
		if len(isSigned) == 0 || len(isSigned) > burstSize/4 {
			s.failf("%d votes have %d shared digests, expected 1 to %d", burstSize, len(isSigned), burstSize/4)
		}
		s.nodes[0].eraseDisk()
		s.nodes[0].eraseBucket()
		s.checkRationales(decisions, s.nodes[0], s.nodes[2:3])
	})
}
