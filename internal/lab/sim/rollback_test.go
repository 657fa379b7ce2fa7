package sim

import (
	"fmt"
	"maps"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// takeBackups returns copies of all disks, after which the log has gone on.
func (s *simulation) takeBackups(laterLoad time.Duration) (backups []*vfs.MemFS) {
	stopLoad := s.startSteadyLoad(archiveLoadInterval)
	s.runFor(3 * time.Second)
	for _, n := range s.nodes {
		backups = append(backups, n.disk.files.CrashClone(vfs.CrashCloneCfg{}))
	}
	s.runFor(laterLoad)
	stopLoad()
	return backups
}

func TestClusterWithoutItsLatestDisksRefusesToStart(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		retention                     time.Duration
		isErased, lacksWatermarkFiles bool
	}{
		"erased before any seal":     {isErased: true},
		"restored before any seal":   {},
		"erased, with segments":      {retention: longRetention, isErased: true},
		"erased, with segments only": {retention: longRetention, isErased: true, lacksWatermarkFiles: true},
	} {
		t.Run(name, func(t *testing.T) {
			runWithoutHeal(t, func(s *simulation) {
				s.startCluster(committee{validatorCount: 4, retention: test.retention})
				backups, refusalCount := s.takeBackups(8*time.Second), 0
				for index, n := range s.nodes {
					if n.replaceDisk(backups[index]); test.isErased {
						n.replaceDisk(vfs.NewCrashableMem())
					}
					for _, name := range listFiles(n.bucket.files, bucketDirectory) {
						if test.lacksWatermarkFiles && strings.HasPrefix(path.Base(name), "watermark") {
							requireNoError(n.bucket.files.Remove(name))
						}
					}
					n.formatSafetyFile() // Only the object store shows that the data is old.
				}
				objects := s.nodes[0].readObjects()
				for range 2 { // The first start must not lower a watermark.
					s.startNodes()
					s.runFor(20 * time.Second)
					for _, n := range s.nodes {
						if n.process != nil && n.process.replica.GetView() != nil {
							s.failf("%v serves a history without its end", n)
						}
						if strings.Contains(n.process.replica.GetStatus().GetUnreadyCause(), "its watermark has block") {
							refusalCount++
						}
						n.kill()
					}
				}
				if refusalCount == 0 || !maps.Equal(objects, s.nodes[0].readObjects()) {
					s.failf("%d validators refused to start, expected at least one, and unchanged objects", refusalCount)
				}
			})
		})
	}
}

func TestRestoredBackupsWaitForTheOneCurrentDisk(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4})
		backups := s.takeBackups(8 * time.Second)
		s.nodes[0].kill()
		for index, n := range s.nodes[1:] {
			n.replaceDisk(backups[index+1])
		}
		for _, n := range s.nodes[1:] {
			n.start()
		}
		s.runFor(10 * time.Second)
		if status := s.nodes[1].process.replica.GetStatus(); status.GetReady() {
			s.failf("three restored validators continue without the end of the log: {%v}", status)
		}
		s.nodes[0].start()
		logSize := uint64(len(s.checker.entries))
		s.runUntil(commitDeadline, pollInterval, func() error {
			if status := s.nodes[1].process.replica.GetStatus(); !status.GetReady() || status.GetLogSize() < logSize {
				return fmt.Errorf("the status is {%v}, expected a ready validator with %d entries", status, logSize)
			}
			return nil
		})
	})
}

func TestRestartNeedsNoObjectStoreWhileTheClusterRuns(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4})
		s.stopBuckets(s.nodes)
		n := s.nodes[2]
		n.kill()
		n.start()
		s.runUntil(commitDeadline, pollInterval, func() error { return n.process.replica.GetIngress().CheckCapacity() })
	})
}
