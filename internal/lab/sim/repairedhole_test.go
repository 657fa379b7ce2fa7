package sim

import (
	"encoding/binary"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/internal/require"
)

// corruptThirdBlock flips one bit of that record in the first log segment of a stopped node.
func (n *node) corruptThirdBlock() {
	const lengthOffset, kindOffset, blockKind = 12, 17, 2
	name := slices.Min(listFiles(n.disk.files, path.Join(dataDirectory, "log")))
	content, offset := readFile(n.disk.files, name), 0
	for blockCount := 0; blockCount < 3; offset += int(binary.BigEndian.Uint32(content[offset+lengthOffset:])) {
		if content[offset+kindOffset] == blockKind {
			blockCount++
		}
	}
	file := require.Value(n.disk.files.OpenReadWrite(name, vfs.WriteCategoryUnspecified))
	require.Value(file.WriteAt([]byte{content[offset-1] ^ 1}, int64(offset-1)))
	requireNoError(file.Sync())
	requireNoError(file.Close())
	n.disk.hasDamage = true
}

// Only validator 0 has the third block, and only the others have the last ones.
func TestBlocksAboveARepairedHoleAreReplayedWithoutARestart(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4, snapshotInterval: 512})
		s.decideOne()
		s.nodes[0].kill()
		s.runFor(3 * time.Second)
		for _, n := range s.nodes[1:] {
			n.kill()
			n.corruptThirdBlock()
		}
		for _, n := range s.nodes {
			n.start()
		}
		s.checkCommitResumes()
	})
}
