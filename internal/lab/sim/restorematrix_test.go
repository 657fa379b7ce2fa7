package sim

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

var restoreStride = flag.Int("sim.restore-stride", 101, "run every n-th combination of TestEveryRestoreContinuesTheHistoryOrSignsNothing with 7 validators")

// fileAge is the state of a data directory or a safety file after a disaster.
type fileAge string

const ageCurrent, ageOld, ageAbsent fileAge = "current", "old", "absent"

type hostState struct{ data, safetyFile fileAge }

// listHostMultisets returns each multiset of size elements of states.
func listHostMultisets(states []hostState, size int) (multisets [][]hostState) {
	if size == 0 {
		return [][]hostState{nil}
	}
	for index, state := range states {
		for _, rest := range listHostMultisets(states[index:], size-1) {
			multisets = append(multisets, append(rest, state))
		}
	}
	return multisets
}

// Package consensus has the same test on its core, which is fast enough for all combinations and for stopped validators.
func TestEveryRestoreContinuesTheHistoryOrSignsNothing(t *testing.T) {
	t.Parallel()
	var states []hostState
	for _, data := range []fileAge{ageCurrent, ageOld, ageAbsent} {
		states = append(states, hostState{data, ageCurrent}, hostState{data, ageOld}, hostState{data, ageAbsent})
	}
	for members, stride := range map[committee]int{{validatorCount: 4}: 1, {validatorCount: 7, byzantineCount: 1}: *restoreStride} {
		for index, hosts := range listHostMultisets(states, members.validatorCount) {
			if index%stride == 0 && countRolledBack(hosts) <= (len(hosts)-1)/3 {
				t.Run(fmt.Sprint(hosts), func(t *testing.T) {
					runWithoutHeal(t, func(s *simulation) { s.checkRestore(members, hosts) })
				})
			}
		}
	}
}

// countRolledBack counts the hosts that have forgotten votes without knowing it.
func countRolledBack(hosts []hostState) (count int) {
	for _, host := range hosts {
		if host.safetyFile == ageOld && host.data != ageCurrent {
			count++
		}
	}
	return count
}

// checkRestore erases the object stores, so that only the safety files protect the history. The checker fails the run at a fork.
func (s *simulation) checkRestore(members committee, hosts []hostState) {
	s.startCluster(members)
	backups, safetyBackups := cloneDisks(s.nodes), map[*node]safetyDisk{}
	for _, n := range s.nodes {
		safetyBackups[n] = n.safetyDisk.cloneDurableState()
	}
	s.checkCommitResumes()
	s.runFor(500 * time.Millisecond)
	applyFault(s.nodes, (*node).kill, nil)
	hasCurrentData, fileCount := false, 0
	for index, n := range s.nodes {
		host := hosts[index]
		n.restoreBackup(map[fileAge]*vfs.MemFS{ageCurrent: n.disk.files, ageOld: backups[n], ageAbsent: vfs.NewCrashableMem()}[host.data])
		n.replaceSafetyDisk(map[fileAge]safetyDisk{ageCurrent: n.safetyDisk, ageOld: safetyBackups[n], ageAbsent: {files: vfs.NewCrashableMem()}}[host.safetyFile])
		if hasCurrentData = hasCurrentData || host.data == ageCurrent; host.safetyFile != ageAbsent {
			fileCount++
		}
	}
	if s.startNodes(); hasCurrentData && fileCount > len(hosts)-s.log.Committee.GetQuorumSize()+members.byzantineCount {
		s.checkCommitResumes()
		return
	}
	s.forbidProposals(1)
	s.runFor(commitDeadline)
}
