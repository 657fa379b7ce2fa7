package sim

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/store/safety"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// safetyDisk holds a node's watermark directory. It shares the errors and power losses of the data disk, but is replaced separately.
type safetyDisk struct {
	files *vfs.MemFS
	// hasBlankFile stands for the file that package node consumes at the first start.
	hasBlankFile bool
}

func (d safetyDisk) cloneDurableState() safetyDisk {
	return safetyDisk{d.files.CrashClone(vfs.CrashCloneCfg{}), d.hasBlankFile}
}

func (n *node) locateSafetyFile(files vfs.FS) safety.Location {
	return safety.Location{FS: files, Directory: "/watermarks", Owner: safety.Owner{LogID: n.log.ID, Name: fmt.Sprint("validator-", n.validator)}}
}

func (p *process) openSafetyFile(dataState *pb.SafetyState) (*safety.File, error) {
	location := p.locateSafetyFile(errorfs.Wrap(p.safetyDisk.files, errorfs.InjectorFunc(p.injectDiskFault)))
	if !p.safetyDisk.hasBlankFile {
		return safety.Open(location, p.epoch, dataState)
	}
	file, err := safety.Create(location, p.epoch, safety.NewState(p.epoch))
	p.safetyDisk.hasBlankFile = err != nil
	return file, err
}

// readDurableSafetyFile returns nil if the file would be absent after a power loss.
func (n *node) readDurableSafetyFile() *pb.SafetyState {
	state, err := safety.Read(n.locateSafetyFile(n.safetyDisk.cloneDurableState().files))
	if !safety.IsAbsent(err) {
		requireNoError(err)
	}
	return state
}

// editSafetyFile overwrites the file, unless it is missing or empty.
func (n *node) editSafetyFile(edit func(content []byte) []byte) {
	name := n.locateSafetyFile(n.safetyDisk.files).GetPath()
	if content := readFile(n.safetyDisk.files, name); len(content) > 0 {
		file := require.Value(n.safetyDisk.files.OpenReadWrite(name, vfs.WriteCategoryUnspecified))
		require.Value(file.WriteAt(edit(content), 0))
		requireNoError(errors.Join(file.Sync(), file.Close()))
	}
}

// tearSafetyFile keeps a random subset of the unsynced sectors.
func (n *node) tearSafetyFile() {
	cached := readFile(n.safetyDisk.files, n.locateSafetyFile(n.safetyDisk.files).GetPath())
	n.safetyDisk = n.safetyDisk.cloneDurableState()
	n.editSafetyFile(func(durable []byte) []byte {
		// A write in place changes one slot. Any other is a rename, which is atomic.
		slotBytes := len(durable) / 4
		if len(cached) != len(durable) || slices.Equal(cached[:slotBytes], durable[:slotBytes]) == slices.Equal(cached[slotBytes:2*slotBytes], durable[slotBytes:2*slotBytes]) {
			return durable
		}
		return n.tearWrites(durable, cached)
	})
}

// corruptSafetyFile damages both copies of one sector, which makes the file absent.
func (n *node) corruptSafetyFile() { n.damageSafetyFile(2) }

// damageSafetyFile flips one bit in copyCount of the two copies of a sector.
func (n *node) damageSafetyFile(copyCount int) {
	n.tracef("%v: damage %d copies of a sector of the safety file", n, copyCount)
	n.stop()
	n.editSafetyFile(func(content []byte) []byte {
		offset, mask := n.random.IntN(len(content)), byte(1)<<n.random.IntN(8)
		for index := range copyCount {
			content[(offset+index*len(content)/2)%len(content)] ^= mask
		}
		return content
	})
}

// replaceSafetyDisk stops the node and gives it a copy of backup.
func (n *node) replaceSafetyDisk(backup safetyDisk) {
	n.tracef("%v: replace the safety file", n)
	n.stop()
	n.safetyDisk = backup.cloneDurableState()
}

func (n *node) eraseSafetyFile() { n.replaceSafetyDisk(safetyDisk{files: vfs.NewCrashableMem()}) }

// formatSafetyFile wrongly declares that the node's key has signed nothing.
func (n *node) formatSafetyFile() {
	n.replaceSafetyDisk(safetyDisk{files: vfs.NewCrashableMem(), hasBlankFile: true})
}

// reinstallHost restarts a node with the given data, and without its safety file and object store.
func (n *node) reinstallHost(data *vfs.MemFS) {
	n.replaceDisk(data)
	n.eraseBucket()
	n.eraseSafetyFile()
	n.start()
}

// loseSafetyFile erases or corrupts the file, in half of the cases with the data.
func (f faultInjector) loseSafetyFile() func() {
	return applyFault(f.drawExpendable(), func(n *node) {
		drawElement(f.simulation, []func(*node){(*node).eraseSafetyFile, (*node).corruptSafetyFile})(n)
		if f.drawChance(0.5) {
			n.eraseDisk()
		}
	}, (*node).start)
}

// restoreOldImage is restoreOldDisk for the data and the safety file.
func (f faultInjector) restoreOldImage() func() {
	backups, safetyBackups := map[*node]*vfs.MemFS{}, map[*node]safetyDisk{}
	return applyFault(f.drawExpendable(), func(n *node) {
		backups[n], safetyBackups[n] = n.disk.cloneDurableState(), n.safetyDisk.cloneDurableState()
	}, func(n *node) {
		n.replaceDisk(backups[n])
		n.replaceSafetyDisk(safetyBackups[n])
		n.start()
	})
}

// checkSafetyFileCoversVote fails if an intact safety file lacks the vote for block, or the certificate of its parent.
func (c *checker) checkSafetyFileCoversVote(n *node, state *pb.SafetyState, block *pb.Block) {
	// A block's ID does not cover its parent certificate, so a faulty leader can send the voted block with any other.
	header, parent := block.GetHeader(), &pb.BlockHeader{}
	if proposed := c.blocks[signing.Digest(header.GetParentId())]; proposed != nil && proposed.GetHeader().GetEpoch() == header.GetEpoch() {
		parent = proposed.GetHeader()
	}
	voted, locked := state.GetVotedView(), state.GetCertificates().GetHighestCertificate().GetHeader()
	if state != nil && (slices.Compare([]uint64{state.GetEpoch(), voted.GetTerm(), voted.GetRound()}, []uint64{header.GetEpoch(), header.GetTerm(), header.GetRound()}) < 0 ||
		slices.Compare([]uint64{state.GetEpoch(), locked.GetTerm(), locked.GetRound()}, []uint64{header.GetEpoch(), parent.GetTerm(), parent.GetRound()}) < 0) {
		c.failf("%v voted in epoch %d, term %d, round %d, but its safety file has epoch %d, view {%v} and the certificate of block %d",
			n, header.GetEpoch(), header.GetTerm(), header.GetRound(), state.GetEpoch(), voted, locked.GetHeight())
	}
}
