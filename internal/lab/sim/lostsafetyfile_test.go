package sim

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

func cloneDisks(nodes []*node) map[*node]*vfs.MemFS {
	disks := map[*node]*vfs.MemFS{}
	for _, n := range nodes {
		disks[n] = n.disk.cloneDurableState()
	}
	return disks
}

// restoreBackup stops the node, gives it a copy of backup, and erases its object store.
func (n *node) restoreBackup(backup *vfs.MemFS) {
	n.replaceDisk(backup.CrashClone(vfs.CrashCloneCfg{}))
	n.eraseBucket()
}

// Two signers of an entry lose their safety files, and recover from the third, which lacks the entry's certificate.
// They are then restored once more, and run with the validator that missed the entry.
func TestRewrittenSafetyFilesPermitNoSecondHistory(t *testing.T) {
	t.Parallel()
	for name, loseFile := range map[string]func(*node){"missing": (*node).eraseSafetyFile, "corrupt": (*node).corruptSafetyFile} {
		t.Run(name, func(t *testing.T) {
			runWithoutHeal(t, func(s *simulation) {
				s.startCluster(committee{validatorCount: 4})
				s.runFor(time.Second)
				leader := s.getLeader(s.getTerm())
				followers, logSize := s.listOthers([]*node{leader}), leader.process.replica.GetView().GetLogSize()
				restored, lagging := []*node{followers[0], leader}, followers[1]
				var backups map[*node]*vfs.MemFS
				var lastHeight uint64
				s.network.dropsMessage = func(message *pb.PeerMessage) bool {
					header := message.GetConsensus().GetProposal().GetBlock().GetHeader()
					if backups == nil && header.GetCheckpoint().GetLogSize() > logSize {
						backups, lastHeight = cloneDisks(s.nodes), header.GetHeight()
						lagging.kill()
					}
					certified := message.GetConsensus().GetUpdate().GetCertificates().GetHighestCertificate().GetHeader()
					return backups != nil && (header.GetHeight() > lastHeight || certified.GetHeight() >= lastHeight ||
						message.GetConsensus().GetTimeout() != nil || message.GetConsensus().GetBlockResponse() != nil)
				}
				for last := s.submit(requestOptions{ingress: leader}); last.receipt == nil; {
					s.runFor(time.Millisecond)
				}
				lagging.start()
				for _, n := range restored {
					n.restoreBackup(backups[n])
					loseFile(n)
					n.start()
				}
				s.runFor(3 * time.Second)
				for _, n := range restored {
					if n.process.replica.GetView() == nil {
						s.failf("%v has not recovered", n)
					}
				}
				applyFault(s.nodes, (*node).kill, nil)
				s.forbidProposals(1)
				for _, n := range append(restored, lagging) {
					n.restoreBackup(backups[n])
					n.start()
				}
				s.runFor(10 * time.Second)
			})
		})
	}
}

// safetyFileChecker checks the invariant of docs/internals/protocol.md on the safety files of all nodes.
type safetyFileChecker struct {
	*simulation
	latestEpoch *genesis.Log
}

// checkFiles fails if an intact safety file lacks a vote that is part of a certificate.
func (c *safetyFileChecker) checkFiles() {
	for _, n := range c.nodes {
		if p := n.process; p != nil && p.epoch.GetEpoch() > c.latestEpoch.GetEpoch() {
			c.latestEpoch = p.epoch
		}
	}
	states := map[int]*pb.SafetyState{}
	for _, n := range c.nodes {
		states[n.validator] = n.readDurableSafetyFile()
	}
	for _, height := range slices.Sorted(maps.Keys(c.checker.blocksByHeight)) {
		for _, block := range c.checker.blocksByHeight[height] {
			certificate := block.GetParentCertificate()
			if certificate == nil || block.GetHeader().GetEpoch() > c.latestEpoch.GetEpoch() {
				continue
			}
			validators, certified := c.latestEpoch.FindEpoch(block.GetHeader().GetEpoch()).Validators, c.checker.blocks[signing.Digest(block.GetHeader().GetParentId())]
			for index := range require.Value(validatorset.Decode(certificate.GetSigners(), len(validators))).All() {
				number := getMemberNumber(validators[index])
				c.checker.checkSafetyFileCoversVote(c.nodesByValidator[number][0], states[number], certified.Block)
			}
		}
	}
}

func (c *safetyFileChecker) pollFiles() {
	c.checkFiles()
	c.runAfter(20*time.Millisecond, c.pollFiles)
}

// Any number of nodes lose their records and return to earlier data, during partitions and changes of the epoch.
func runRandomSafetyFileFaults(s *simulation) {
	s.createGrowingCluster(committee{validatorCount: 4 + s.random.IntN(4), byzantineCount: s.random.IntN(2)}, 0)
	s.startUntilCommit()
	(&safetyFileChecker{s, s.log}).pollFiles()
	s.allowsUndrained = true
	for range 12 {
		backups := cloneDisks(s.nodes)
		healPartition := s.partition(s.nodes[s.random.IntN(len(s.nodes)):][:s.random.IntN(2)])
		if s.submit(requestOptions{}); s.operator.pending == nil && s.drawChance(0.3) {
			s.operator.changeMembership(s.nodes[:1], nil)
		}
		s.runFor(s.drawDuration(0, 600*time.Millisecond))
		for _, index := range s.random.Perm(len(s.nodes))[:1+s.random.IntN(2)] {
			n := s.nodes[index]
			if n.kill(); s.drawChance(0.7) {
				n.restoreBackup(backups[n])
			}
			if n.tearSafetyFile(); s.drawChance(0.4) {
				n.eraseSafetyFile()
			} else if s.drawChance(0.7) {
				n.corruptSafetyFile()
			}
			n.blockDelay = s.drawDuration(0, 200*time.Millisecond)
			n.start()
		}
		s.runFor(s.drawDuration(0, time.Second))
		healPartition()
		s.runFor(s.drawDuration(0, 3*time.Second))
	}
}

func TestIntactSafetyFileCoversEveryCertifiedVote(t *testing.T) {
	t.Parallel()
	require.SkipIfShort(t)
	for offset := range uint64(32) {
		t.Run(fmt.Sprint("seed ", *firstSeed+offset), func(t *testing.T) { runSeedWithoutHeal(t, *firstSeed+offset, runRandomSafetyFileFaults) })
	}
}

// The leader votes for a checkpoint with a new entry, whose block is orphaned. The next term has that log size at a greater height.
func TestSafetyFileCoversTheEntryThatReplacesAnOrphanedOne(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4})
		checker := &safetyFileChecker{s, s.log}
		term, logSize := s.getTerm(), uint64(len(s.requests))
		var healPartition func()
		s.network.dropsMessage = func(message *pb.PeerMessage) bool {
			header := message.GetConsensus().GetProposal().GetBlock().GetHeader()
			isOrphan := header.GetTerm() == term && header.GetCheckpoint().GetLogSize() > logSize
			if isOrphan && healPartition == nil {
				healPartition = sync.OnceFunc(s.partition([]*node{s.getLeader(term)}))
			} else if header.GetTerm() > term {
				healPartition()
				s.getLeader(term + 2).stop() // The next certificates need the former leader's signature.
				checker.checkFiles()
			}
			return isOrphan
		}
		s.submit(requestOptions{ingress: s.getLeader(term + 1)})
		s.runUntilAnswered()
		s.network.dropsMessage = nil
	})
}
