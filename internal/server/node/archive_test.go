package node

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/signing/signingtest"
)

func TestSmallHotWindowIsRefusedOnlyInTheFirstEpoch(t *testing.T) {
	first := genesistest.New(4, signingtest.Verifier{})
	second, _ := first.ReplaceValidator(0, 4, 0)
	for _, fixture := range []*genesistest.Fixture{first, second} {
		n := &node{config: Config{Archive: ArchiveConfig{HotWindowBytes: 1 << 20}}, log: fixture.Log, fileSystem: vfs.NewMem(), logger: slog.New(slog.DiscardHandler)}
		if _, err := n.openBucket(t.Context()); (err != nil) != (fixture == first) {
			t.Errorf("in epoch %d, openBucket returned error %v", fixture.Log.GetEpoch(), err)
		}
	}
}
