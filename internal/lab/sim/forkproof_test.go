package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/protocol/consensus"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/server/replica"
	"github.com/pilgrim-cloud/declog/internal/server/statesync"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// requireNoAdmission also requires that each of nodes passes a read barrier, which an audit needs.
func (s *simulation) requireNoAdmission(t *testing.T, nodes []*node) {
	logSize := nodes[0].process.replica.GetView().GetLogSize()
	s.submit(requestOptions{})
	s.runFor(commitDeadline)
	for _, n := range nodes {
		require.ErrorIs(t, n.process.replica.GetIngress().CheckCapacity(), consensus.ErrForked)
		result := errors.New("the read barrier has no result")
		n.process.replica.RunReadBarrier(func(err error) { result = err })
		s.runUntil(commitDeadline, pollInterval, func() error { return result })
		if size := n.process.replica.GetView().GetLogSize(); size != logSize {
			s.failf("%v has %d entries, expected %d", n, size, logSize)
		}
	}
}

func TestValidatorWithAProofOfASecondHistoryAdmitsNothing(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		d := s.stopHolder(committee{validatorCount: 7, byzantineCount: 1}, true, 6)
		absent := d.others[5]
		absent.kill()
		d.startHolder()
		s.runFor(commitDeadline)
		d.holder.kill()
		proof, isProof := errors.AsType[*statesync.ForkProof](d.proofs[d.others[0]])
		if !isProof {
			s.failf("the report is %v, expected a ForkProof", d.proofs[d.others[0]])
		}
		// One stored certificate suffices after a restart, also for a validator that has never met the holder.
		d.others[0].editConfig = func(_ *process, config *replica.Config) { config.ForkCertificate = proof.Certificate }
		applyFault(d.others[:5], (*node).kill, (*node).start)()
		absent.start()
		s.runFor(commitDeadline)
		s.requireNoAdmission(t, d.others)
		if nowMs := d.others[0].process.GetWallClockMs(); s.isConfirmedUndecided("a", nowMs, nowMs) {
			s.failf("a checker confirms the attempt of a lying ingress")
		}
	})
}

// The keys of genesis sign a second end of their epoch, with which the first quorum of 3 has f + 1 or f current signers.
func TestSecondEpochEndStopsAdmissionOnlyWithMoreThanFCurrentKeys(t *testing.T) {
	t.Parallel()
	for rotatedCount, isStopped := range map[int]bool{1: true, 2: false} {
		t.Run(fmt.Sprint(rotatedCount, " rotated keys"), func(t *testing.T) {
			runWithoutHeal(t, func(s *simulation) {
				s.startGrowingCluster(committee{validatorCount: 4, byzantineCount: 1}, 0)
				for index := range rotatedCount {
					s.operator.changeMembership(s.nodes[index:index+1], nil)
					s.runUntilHandedOver()
				}
				genuine := s.nodes[0].process.epoch.ListEpochProofs()[0].GetCertificate()
				header := proto.CloneOf(genuine.GetHeader())
				header.Checkpoint.LogRoot[0]++
				for _, certificate := range []*pb.QuorumCertificate{genuine, {Header: header, Signers: genuine.GetSigners(), Signatures: genuine.GetSignatures()}} {
					s.nodes[0].process.replica.HandleEpochFork(consensus.ErrForked, certificate)
					s.checkCommitResumes()
				}
				s.nodes[0].process.replica.HandleEpochFork(consensus.ErrForked, s.fixture.CertifyHeader(header))
				if s.runFor(3 * time.Second); isStopped {
					s.requireNoAdmission(t, s.nodes)
					return
				}
				s.checkCommitResumes()
				require.NoError(t, s.nodes[0].process.replica.GetIngress().CheckCapacity())
			})
		})
	}
}
