package storage

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/transparency-dev/merkle/proof"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// The proportions are those of 2,000 decisions a second with a round of 20 ms.
const (
	decisionsPerRound  = 40
	decisionsPerLookup = 7
	roundsPerFlush     = 10
	roundsPerSnapshot  = 512
	benchmarkDecisions = 200_000
)

func makeCounterDigest(number uint64) (digest signing.Digest) {
	binary.BigEndian.PutUint64(digest[:], number)
	return digest
}

func getProcessTime(b *testing.B) (user, system time.Duration) {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano()), time.Duration(usage.Stime.Nano())
}

// writeDecisions stores decisions of a 700-byte entry and a 1,000-byte shard, with 20 KB blocks.
// It also makes the reads of a checker and of the archive.
func writeDecisions(b *testing.B, store *Store, decisionCount int) (logSize uint64) {
	content, entries := make([]byte, 20_000), make([]Entry, decisionsPerRound)
	var roots []signing.Digest
	for height := uint64(1); logSize < uint64(decisionCount); height++ {
		for i := range entries {
			digest := makeCounterDigest(logSize + uint64(i))
			entries[i] = Entry{content[:700], digest[:], digest, digest}
			store.AppendShard(&pb.Shard{ShardRoot: digest[:], Data: content[:1000]})
			if roots = append(roots, digest); i%decisionsPerLookup == 0 {
				_, err := store.FindKey(digest)
				require.ErrorIs(b, err, ErrNotFound)
			}
		}
		store.AppendBlock(makeCounterDigest(height), &pb.Block{Header: &pb.BlockHeader{Height: height}, Payload: content})
		store.AppendSafety(makeSafety(height))
		store.Finalize(height, makeCounterDigest(height), logSize, entries)
		logSize += decisionsPerRound
		require.NoError(b, store.Sync())
		if height%roundsPerFlush == 0 {
			require.NoError(b, store.Flush())
			store.GetShards(roots)
			roots = roots[:0]
		}
		if height%roundsPerSnapshot == 0 {
			require.NoError(b, store.SaveSnapshot(height, logSize, makeParts(height)))
		}
	}
	return logSize
}

// BenchmarkDecision reports the process's CPU time per decision, which includes compactions.
func BenchmarkDecision(b *testing.B) {
	store, _ := openStore(b, Options{Directory: b.TempDir()})
	b.ReportAllocs()
	b.ResetTimer()
	userBefore, systemBefore := getProcessTime(b)
	logSize := float64(writeDecisions(b, store, b.N))
	user, system := getProcessTime(b)
	b.ReportMetric(float64(user-userBefore)/logSize, "user-ns/op")
	b.ReportMetric(float64(system-systemBefore)/logSize, "system-ns/op")
	b.ReportMetric(float64(store.GetStoredBytes())/logSize, "stored-B/op")
}

func BenchmarkRead(b *testing.B) {
	options := Options{Directory: b.TempDir()}
	store, _ := openStore(b, options)
	logSize, random := writeDecisions(b, store, benchmarkDecisions), newRandom()
	readReceipt := func(b *testing.B, index uint64) {
		_, err := store.GetEntries(index, 1, 0)
		require.NoError(b, err)
		_, err = buildProof(store, proof.Inclusion, index, logSize)
		require.NoError(b, err)
	}
	b.Run("FindKeyMiss", func(b *testing.B) {
		for b.Loop() {
			_, err := store.FindKey(makeCounterDigest(logSize + random.Uint64N(1<<40)))
			require.ErrorIs(b, err, ErrNotFound)
		}
	})
	b.Run("RecentReceipt", func(b *testing.B) {
		for b.Loop() {
			readReceipt(b, logSize-1-random.Uint64N(1000))
		}
	})
	b.Run("OldReceipt", func(b *testing.B) {
		for b.Loop() {
			readReceipt(b, random.Uint64N(logSize))
		}
	})
	b.Run("Scrub", func(b *testing.B) {
		var cursor ScrubCursor
		for b.Loop() {
			var err error
			cursor, err = store.Scrub(cursor)
			require.NoError(b, err)
		}
	})
	require.NoError(b, store.Close())
	b.Run("Open", func(b *testing.B) {
		for b.Loop() {
			reopened, _, err := Open(options)
			require.NoError(b, err)
			require.NoError(b, reopened.Close())
		}
	})
}

func BenchmarkOpenForSimulation(b *testing.B) {
	b.ReportAllocs()
	for b.Loop() {
		store, _, err := Open(makeOptions(vfs.NewMem(), OpenMemoryIndex))
		require.NoError(b, err)
		require.NoError(b, store.Close())
	}
}

// BenchmarkFullIndex fills the index as the default hot window does at peak load, and prints CPU times per partition.
func BenchmarkFullIndex(b *testing.B) {
	const snapshotsPerPartition, decisionsPerSnapshot, keysPerDecision, lookupsPerSnapshot = 180, 20_000, 3, 200
	var index *pebbleIndex
	path := b.TempDir()
	openIndex := func() {
		index = require.Value(OpenPebbleIndex(vfs.Default, path, DefaultHotBytes, slog.New(slog.DiscardHandler))).(*pebbleIndex)
	}
	openIndex()
	random := newRandom()
	drawKey := func(partitionNumber uint32) (key indexKey) {
		binary.BigEndian.PutUint64(key[partitionNumberBytes:], random.Uint64())
		binary.BigEndian.PutUint32(key[partitionNumberBytes+8:], random.Uint32())
		return makePartitionKey(partitionNumber, key)
	}
	measureCPU := func(operation func()) time.Duration {
		userBefore, systemBefore := getProcessTime(b)
		operation()
		user, system := getProcessTime(b)
		return user + system - userBefore - systemBefore
	}
	pairs := make([]indexPair, decisionsPerSnapshot*keysPerDecision)
	for partitionNumber := range uint32(admissionThreshold) {
		var writeTime, lookupTime, hitTime time.Duration
		var samples []indexKey
		for range snapshotsPerPartition {
			for i := range pairs {
				pairs[i].key = drawKey(partitionNumber)
			}
			writeTime += measureCPU(func() {
				require.NoError(b, index.writeValues(sortPairs(pairs)))
				for index.db.Metrics().Compact.NumInProgress > 0 {
					time.Sleep(5 * time.Millisecond)
				}
			})
			lookupTime += measureCPU(func() {
				for count := range lookupsPerSnapshot * (partitionNumber + 1) {
					_, _, err := index.findValue(drawKey(count % (partitionNumber + 1)))
					require.NoError(b, err)
				}
			})
			samples = append(samples, pairs[0].key)
			hitTime += measureCPU(func() {
				for _, key := range samples {
					if _, isFound, err := index.findValue(key); !isFound {
						b.Fatalf("key %x is not found, error %v", key, err)
					}
				}
			}) / time.Duration(len(samples))
		}
		fmt.Printf("%d partitions: writing a decision's keys %v, lookup of an absent key %v, of a present key %v\n", partitionNumber+1,
			writeTime/(snapshotsPerPartition*decisionsPerSnapshot), lookupTime/(snapshotsPerPartition*lookupsPerSnapshot), hitTime/snapshotsPerPartition)
	}
	require.NoError(b, index.close())
	fmt.Printf("opening %v, loading the filters in the background %v\n", measureCPU(openIndex), measureCPU(func() { index.filterLoader.Wait() }))
	require.NoError(b, index.close())
}

// BenchmarkOpenAfterCrash reopens a store whose log has almost a whole snapshot interval after its snapshot.
func BenchmarkOpenAfterCrash(b *testing.B) {
	options := Options{Directory: b.TempDir()}
	store, _ := openStore(b, options)
	writeDecisions(b, store, (2*roundsPerSnapshot-1)*decisionsPerRound)
	for b.Loop() {
		require.NoError(b, store.Close())
		store, _ = openStore(b, options)
	}
}
