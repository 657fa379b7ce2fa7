package consensus

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// fileAge is the state of a data directory or a safety file after a disaster.
type fileAge string

const ageCurrent, ageOld, ageAbsent fileAge = "current", "old", "absent"

type hostState struct {
	data, safetyFile fileAge
	isStopped        bool
}

// isRolledBack reports that the host has forgotten votes without knowing it.
func (h hostState) isRolledBack() bool { return h.safetyFile == ageOld && h.data != ageCurrent }

func countHosts(hosts []hostState, matches func(hostState) bool) int {
	return len(hosts) - len(slices.DeleteFunc(slices.Clone(hosts), matches))
}

// The bound is that of docs/internals/protocol.md: at most t rolled-back hosts. The old state is two blocks behind, the least that loses a finalized block.
func TestEveryRestoreContinuesTheHistoryOrSignsNothing(t *testing.T) {
	require.SkipIfShort(t)
	states := []hostState{{isStopped: true}}
	for _, data := range []fileAge{ageCurrent, ageOld, ageAbsent} {
		for _, safetyFile := range []fileAge{ageCurrent, ageOld, ageAbsent} {
			states = append(states, hostState{data: data, safetyFile: safetyFile})
		}
	}
	for _, size := range []struct{ validatorCount, byzantineCount int }{{4, 0}, {4, 1}, {7, 1}} {
		t.Run(fmt.Sprintf("%+v", size), func(t *testing.T) {
			t.Parallel()
			results := map[bool]int{}
			for _, hosts := range listMultisets(states, size.validatorCount) {
				if countHosts(hosts, hostState.isRolledBack) <= (size.validatorCount-1)/3 {
					results[checkRestore(t, hosts, size.byzantineCount)]++
				}
			}
			t.Logf("%d combinations continue the history, and %d sign no block", results[true], results[false])
		})
	}
}

// checkRestore reports whether the log continues. The cluster's checker fails the test at a fork, or at a view that is signed twice.
func checkRestore(t *testing.T, hosts []hostState, byzantineCount int) bool {
	defer func() {
		if t.Failed() {
			t.Logf("the hosts are %+v", hosts)
		}
	}()
	c := newCluster(t, len(hosts), 1)
	c.byzantineCount = byzantineCount
	c.startAll()
	c.requireProgress(10 * time.Second)
	disks, files := make([]map[fileAge]simulatedDisk, len(hosts)), make([]map[fileAge]*pb.SafetyState, len(hosts))
	for index, node := range c.nodes {
		disks[index], files[index] = map[fileAge]simulatedDisk{ageOld: node.disk.copySynced()}, map[fileAge]*pb.SafetyState{ageOld: node.disk.safetyFile}
	}
	c.requireProgress(10 * time.Second)
	for index, node := range c.nodes {
		node.crash()
		disks[index][ageCurrent], files[index][ageCurrent] = node.disk, node.disk.safetyFile
		node.disk = disks[index][hosts[index].data]
		node.disk.safetyFile = files[index][hosts[index].safetyFile]
	}
	c.runFor(time.Second) // Drops the messages in flight.
	for index, node := range c.nodes {
		if !hosts[index].isStopped {
			node.start()
		}
	}

	stoppedCount, quorumSize := countHosts(hosts, func(h hostState) bool { return h.isStopped }), c.committee.GetQuorumSize()
	fileCount := countHosts(hosts, func(h hostState) bool { return h.safetyFile == ageCurrent || h.safetyFile == ageOld })
	hasWitnesses := fileCount >= quorumSize || stoppedCount <= byzantineCount && fileCount > len(hosts)-quorumSize+byzantineCount
	if hasWitnesses && slices.ContainsFunc(hosts, func(h hostState) bool { return h.data == ageCurrent }) {
		c.requireProgress(10 * time.Second)
		return true
	}
	c.isBlocked = func(from, _ *simulatedNode, message *pb.ConsensusMessage) bool {
		if message.GetProposal() != nil || message.GetVote() != nil {
			t.Fatalf("validator %d signed a block, although the history or its witnesses are lost", from.validator)
		}
		return false
	}
	c.runFor(5 * time.Second)
	return false
}

// The data has eight empty blocks of term 1, and the safety file a certificate of term 0. Block 7 is certified, but not executed.
func TestDataWithLaterViewsMustHaveTheEntriesOfTheSafetyFile(t *testing.T) {
	for checkpoint, isExpected := range map[*pb.Checkpoint]bool{{Height: 3}: true, {Height: 3, LogSize: 1}: false, {Height: 7}: false, {Height: 7, LogSize: 1}: false, {Height: 20, LogSize: 1}: false} {
		r := newScriptedReplica(t)
		recorded := &pb.QuorumCertificate{Header: &pb.BlockHeader{Round: checkpoint.GetHeight() + 1, Height: checkpoint.GetHeight() + 1, Checkpoint: checkpoint}}
		r.core.RestoreSafetyFile(&pb.SafetyState{Epoch: r.committee.Epoch, VotedView: view{}.encode(), Certificates: &pb.CertificateSet{HighestCertificate: recorded}})
		r.core.Restore(r.buildChain(8), nil)
		if r.completeRecovery(nil); r.core.recovery.isComplete != isExpected {
			t.Errorf("with the checkpoint {%v}, isComplete is %t, expected %t", checkpoint, !isExpected, isExpected)
		}
	}
}
