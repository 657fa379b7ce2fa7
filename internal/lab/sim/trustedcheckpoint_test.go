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
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// divergence is a cluster whose last validator, the holder, is stopped. If isForked, the others have dropped its last entries.
type divergence struct {
	*simulation
	holder   *node
	others   []*node
	isForked bool
	// failure is the error with which the holder has stopped, and proofs has the validators that have reported a fork.
	failure error
	proofs  map[*node]error
}

// stopHolder commits three entries, stops the holder, and lets the others commit entryCount more in later terms.
func (s *simulation) stopHolder(members committee, isForked bool, entryCount int) *divergence {
	s.createGrowingCluster(members, 0)
	d := &divergence{simulation: s, holder: s.nodes[len(s.nodes)-1], others: s.nodes[:len(s.nodes)-1], isForked: isForked, proofs: map[*node]error{}}
	s.startUntilCommit()
	s.runFor(time.Second)
	backups, safetyBackups := cloneDisks(s.nodes), map[*node]safetyDisk{}
	for _, n := range d.others {
		safetyBackups[n] = n.safetyDisk.cloneDurableState()
	}
	s.runFor(3 * time.Second)
	for range 3 {
		s.checkCommitResumes()
	}
	s.runFor(time.Second)
	for _, n := range s.nodes {
		n.kill()
		n.isByzantine = true // The checker would end the run at the second history.
		n.editConfig = func(_ *process, config *replica.Config) {
			config.ReportFork = func(proof error) { d.proofs[n] = proof }
		}
	}
	d.holder.editConfig = func(_ *process, config *replica.Config) { config.Fail = func(err error) { d.failure = err } }
	for _, n := range d.others {
		if isForked {
			n.replaceDisk(backups[n])
			n.replaceSafetyDisk(safetyBackups[n])
			n.eraseBucket()
		}
	}
	for range 3 { // Each restart ends a term.
		applyFault(d.others, (*node).kill, (*node).start)()
		s.runFor(5 * time.Second)
	}
	for range entryCount {
		s.submit(requestOptions{})
		s.runFor(time.Second)
	}
	return d
}

// removeLogSegments leaves the holder the snapshot, but none of the later blocks.
func (d *divergence) removeLogSegments() {
	for _, name := range listFiles(d.holder.disk.files, dataDirectory+"/log") {
		requireNoError(d.holder.disk.files.Remove(name))
	}
	d.holder.disk.hasDamage = true
}

func (d *divergence) startHolder() {
	if d.holder.start(); d.others[0].process.epoch.GetEpoch() > d.holder.process.epoch.GetEpoch() { // pollEpochs asks no node with isByzantine.
		d.holder.process.enterEpoch(d.others[0].process.epoch)
	}
}

// checkOutcome requires that the holder joins its own history, and stops at a second one without serving it.
func (d *divergence) checkOutcome() {
	for range commitDeadline / pollInterval {
		if d.runFor(pollInterval); d.isForked && d.holder.process.replica.GetView() != nil {
			d.failf("the holder serves %d entries", d.holder.process.replica.GetView().GetLogSize())
		}
	}
	switch status := d.holder.process.replica.GetStatus(); {
	case d.isForked && !errors.Is(d.failure, consensus.ErrForked):
		d.failf("the holder has failure %v and status {%v}, expected a fork", d.failure, status)
	case !d.isForked && (d.failure != nil || !status.GetReady() || len(d.proofs) > 0):
		d.failf("the holder has failure %v and status {%v}, and the proofs are %v; expected no fork", d.failure, status, d.proofs)
	}
}

func TestDamagedValidatorRegainsOnlyItsOwnHistory(t *testing.T) {
	t.Parallel()
	restartDuringCatchUp := func(d *divergence) {
		d.holder.eraseDisk()
		d.startHolder()
		responseCount := 0
		d.holder.filterMessages(func(_ int, message *pb.PeerMessage) *pb.PeerMessage {
			if response := message.GetConsensus().GetBlockResponse(); response != nil {
				if responseCount++; responseCount > 1 {
					return nil
				}
				return &pb.PeerMessage{Body: &pb.PeerMessage_Consensus{Consensus: &pb.ConsensusMessage{Body: &pb.ConsensusMessage_BlockResponse{
					BlockResponse: &pb.BlockResponse{Blocks: response.GetBlocks()[:4]},
				}}}}
			}
			return message
		})
		d.runFor(2 * time.Second)
		if height := d.holder.readDurableSafetyFile().GetCertificates().GetHighestCertificate().GetHeader().GetHeight(); height < d.others[0].process.replica.GetStatus().GetHeight()-10 {
			d.failf("the safety file has block %d, expected a certificate of the peers", height)
		}
		d.holder.kill()
	}
	for name, test := range map[string]struct {
		snapshotInterval uint64
		applyDamage      func(*divergence)
	}{
		"lost blocks":             {512, (*divergence).removeLogSegments},
		"lost blocks, snapshot":   {8, (*divergence).removeLogSegments},
		"empty disk":              {512, func(d *divergence) { d.holder.eraseDisk() }},
		"empty disk, snapshot":    {8, func(d *divergence) { d.holder.eraseDisk() }},
		"restart during catch-up": {512, restartDuringCatchUp},
		"empty disk, later epoch": {512, func(d *divergence) {
			d.holder.eraseDisk()
			d.operator.changeMembership(d.nodes[:1], nil)
			d.runFor(20 * time.Second)
		}},
		"damaged block, no safety file": {512, func(d *divergence) {
			d.holder.eraseSafetyFile()
			name := listFiles(d.holder.disk.files, dataDirectory+"/log")[0]
			requireNoError(d.holder.disk.files.Remove(name))
			d.holder.disk.hasDamage = true
		}},
	} {
		for _, isForked := range []bool{true, false} {
			t.Run(fmt.Sprintf("%s/isForked=%t", name, isForked), func(t *testing.T) {
				runWithoutHeal(t, func(s *simulation) {
					d := s.stopHolder(committee{validatorCount: 4, snapshotInterval: test.snapshotInterval}, isForked, 6)
					test.applyDamage(d)
					d.startHolder()
					d.checkOutcome()
				})
			})
		}
	}
}

// With f = 1, the holder's word alone would prove nothing.
func TestOneHolderProvesTheForkToAllOtherValidators(t *testing.T) {
	t.Parallel()
	for _, entryCount := range []int{1, 3, 6} {
		t.Run(fmt.Sprint(entryCount, " entries"), func(t *testing.T) {
			runWithoutHeal(t, func(s *simulation) {
				d := s.stopHolder(committee{validatorCount: 7, byzantineCount: 1}, true, entryCount)
				d.startHolder()
				s.runFor(commitDeadline)
				for _, n := range d.others {
					require.ErrorIs(t, d.proofs[n], consensus.ErrForked)
				}
			})
		})
	}
}

func TestForgedOrOwnCertificateProvesNoFork(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		d := s.stopHolder(committee{validatorCount: 4}, false, 2)
		own := d.holder.readDurableSafetyFile().GetCertificates().GetHighestCertificate()
		forged := proto.CloneOf(own)
		forged.Header.Checkpoint.LogRoot[0]++
		for _, certificate := range []*pb.QuorumCertificate{own, forged, {}} {
			request := &pb.SyncRequest{Body: &pb.SyncRequest_ForkCertificate{ForkCertificate: certificate}}
			d.others[0].process.replica.HandleMessage(d.holder.index, &pb.PeerMessage{Body: &pb.PeerMessage_SyncRequest{SyncRequest: request}})
			if s.runFor(time.Second); len(d.proofs) > 0 {
				s.failf("certificate {%v} gives the proofs %v, expected none", certificate, d.proofs)
			}
		}
	})
}

// Retention has deleted the hashes with which the peers could prove either history.
func TestValidatorOlderThanRetentionJoinsOnlyWithEmptyDirectories(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		d := s.stopHolder(committee{validatorCount: 4, retention: offlineRetention}, true, 6)
		stopLoad := s.startSteadyLoad(archiveLoadInterval)
		s.runFor(3 * offlineRetention)
		stopLoad()
		// The store deletes hashes in units that a simulated log never fills. The peers need them to answer either request.
		s.network.dropsMessage = func(message *pb.PeerMessage) bool {
			return message.GetSyncRequest().GetConsistency() != nil || message.GetSyncRequest().GetForkCertificate() != nil
		}
		d.startHolder()
		s.runFor(2 * commitDeadline)
		require.ErrorContains(t, d.holder.process.replica.GetIngress().CheckCapacity(), "no peer has proved that the snapshot")
		d.holder.eraseDisk()
		d.holder.eraseSafetyFile()
		d.startHolder()
		s.runFor(2 * commitDeadline)
		if status := d.holder.process.replica.GetStatus(); !status.GetReady() {
			s.failf("the status is {%v}, expected a ready validator", status)
		}
	})
}

// Formatting from the data refuses a state that lists a trusted checkpoint.
func TestValidatorThatCannotVoteRecordsThatItHasRegainedItsEntries(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4, snapshotInterval: 512})
		n := s.nodes[1]
		s.submit(requestOptions{})
		s.runUntil(commitDeadline, 100*time.Microsecond, func() error {
			if n.readDurableSafetyFile().GetCertificates().GetHighestCertificate().GetHeader().GetCheckpoint().GetLogSize() == 0 {
				return errors.New("the safety file has no entry")
			}
			return nil
		})
		applyFault(s.nodes, (*node).kill, nil)
		n.eraseDisk()
		applyFault(s.listOthers([]*node{n}), (*node).eraseSafetyFile, nil)
		applyFault(s.nodes, (*node).start, nil)
		s.runFor(10 * time.Second)
		if logSize, trusted := n.process.store.GetLogSize(), n.readDurableSafetyFile().GetTrustedCheckpoints(); logSize != 1 || len(trusted) > 0 {
			s.failf("the validator has %d entries and the trusted checkpoints %v, expected 1 and none", logSize, trusted)
		}
	})
}
