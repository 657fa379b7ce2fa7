package storage

import (
	"bytes"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/signing"
)

func TestConcurrentFillOverwritesNoRecord(t *testing.T) {
	const shardCount = 600
	files, warnings := vfs.NewCrashableMem(), &bytes.Buffer{}
	options := makeOptions(files, OpenMemoryIndex)
	options.SegmentBytes = 16 << 10
	store, _ := openStore(t, options)
	overwriteCount := 0
	var flushes sync.WaitGroup
	for height := range uint64(shardCount) {
		if height%4 == 0 {
			flushes.Wait()
			flushes.Go(func() { _ = store.Flush() }) // Sync returns its error.
		}
		store.AppendShard(makeShard(height))
		if require.NoError(t, store.Sync()); store.log.getEnd() <= address(store.log.filledEnd.Load()) {
			overwriteCount++
		}
	}
	if flushes.Wait(); overwriteCount < shardCount/2 {
		t.Errorf("%d of %d syncs overwrote zeros, expected at least half", overwriteCount, shardCount)
	}
	options.FS, options.Logger = files.CrashClone(vfs.CrashCloneCfg{}), slog.New(slog.NewTextHandler(warnings, &slog.HandlerOptions{Level: slog.LevelWarn}))
	store, _ = openStore(t, options)
	for height := range uint64(shardCount) {
		_, err := store.GetShard(signing.Digest(makeShard(height).GetShardRoot()))
		require.NoError(t, err)
	}
	if warnings.Len() > 0 {
		t.Errorf("the recovery logged %s", warnings)
	}
}

func TestDeletedSpareFailsNoSync(t *testing.T) {
	options := makeOptions(vfs.NewMem(), OpenMemoryIndex)
	options.SegmentBytes = 16 << 10
	store, _ := openStore(t, options)
	deletedCount := 0
	for height := range uint64(200) {
		require.NoError(t, store.Flush())
		if store.log.hasSpare() && options.FS.Remove(store.log.directory.getPath(spareFileName)) == nil {
			deletedCount++
		}
		store.AppendShard(makeShard(height))
		require.NoError(t, store.Sync())
	}
	if deletedCount == 0 {
		t.Error("the log never had a spare")
	}
}

// BenchmarkSyncLatency writes what a validator does at 2,000 decisions/s, with an archive object every 200 rounds. Use -benchtime 600x.
func BenchmarkSyncLatency(b *testing.B) {
	for _, usesSpare := range []bool{false, true} {
		b.Run(fmt.Sprint("usesSpare=", usesSpare), func(b *testing.B) {
			options := makeOptions(vfs.Default, OpenMemoryIndex)
			options.Directory, options.SegmentBytes = b.TempDir(), defaultSegmentBytes
			store, _ := openStore(b, options)
			store.log.usesSpare = usesSpare
			shard, objects, object := makeShard(1), NewObjectDirectory(vfs.Default, b.TempDir()), bytes.Repeat([]byte{1}, 16<<20)
			shard.Data = object[:100<<10]
			var durations []time.Duration
			var jobs sync.WaitGroup
			for b.Loop() {
				if len(durations)%10 == 0 {
					jobs.Go(func() { _ = store.Flush() }) // Sync returns its error.
				}
				if len(durations)%200 == 100 {
					jobs.Go(func() { require.NoError(b, objects.Put("segments/object", object)) })
				}
				time.Sleep(5 * time.Millisecond)
				startedAt := time.Now()
				store.AppendShard(shard)
				require.NoError(b, store.Sync())
				durations = append(durations, time.Since(startedAt))
			}
			jobs.Wait()
			slices.Sort(durations)
			for _, percent := range []int{50, 90, 99, 100} {
				b.ReportMetric(1000*durations[(len(durations)-1)*percent/100].Seconds(), fmt.Sprintf("p%d-ms", percent))
			}
		})
	}
}
