package export

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"flag"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/parquet-go/parquet-go"
	"golang.org/x/sync/errgroup"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/operator/audit"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
	"github.com/pilgrim-cloud/declog/verify"
)

var (
	benchmarkEntryCount = flag.Uint64("export.entries", 1_000_000, "entries of BenchmarkCandidates")
	itemsPerEntry       = flag.Int("export.items", 22, "items per entry, each of which takes 33 bytes of disk space")
)

func computeItemDigest(index uint64, item int) [32]byte {
	return sha256.Sum256(binary.AppendUvarint([]byte{byte(item)}, index))
}

func signAsExporter(description []byte) ([]byte, error) {
	return genesistest.DeriveKey("exporter").Sign(signing.Hash("test", description)), nil
}

func findCandidates(t testing.TB, directory, logID string, parts []part, requested part, selectEntries Selector) ([]uint64, error) {
	indexes, _, err := scanParts(t.Context(), directory, logID, signAsExporter, parts, requested, selectEntries)
	return indexes, err
}

// writeSyntheticExport writes commits of 64 validators with distinct items, and no votes table.
func writeSyntheticExport(t testing.TB, entryCount, partEntryCount uint64) (directory string, parts []part) {
	directory = t.TempDir()
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for firstIndex := uint64(0); firstIndex < entryCount; firstIndex += partEntryCount {
		group.Go(func() error {
			writer, items := require.Value(createPart(directory, firstIndex)), make([]itemRow, *itemsPerEntry)
			defer writer.discard()
			for index := firstIndex; index < firstIndex+partEntryCount; index++ {
				for item := range items {
					items[item] = itemRow{Index: index, Digest: computeItemDigest(index, item)}
				}
				endorsers := validatorset.NewRange(64).Subtract(validatorset.New(rand.IntN(64), rand.IntN(64), rand.IntN(64)))
				decision := decisionRow{tallyColumns: tallyColumns{Index: index, Outcome: "committed", Endorsers: endorsers.Encode()}}
				if err := writer.addEntry(entryRows{decision: decision, items: items}); err != nil {
					return err
				}
			}
			return writer.publish("log", signAsExporter)
		})
	}
	require.NoError(t, group.Wait())
	return directory, require.Value(listParts(directory, 0, math.MaxUint64))
}

func TestItemsAreFoundInEveryRowGroupOfTheRequestedRange(t *testing.T) {
	directory, parts := writeSyntheticExport(t, 30_000, 15_000)
	var digests [][]byte
	for _, index := range []uint64{0, 1, 7_000, 14_999, 15_000, 29_998, 29_999} {
		digests = append(digests, new(computeItemDigest(index, 21))[:], new(computeItemDigest(index, 0))[:])
	}
	indexes := require.Value(findCandidates(t, directory, "log", parts, part{1, 29_999}, SelectByItem(digests)))
	if expected := []uint64{1, 7_000, 14_999, 15_000, 29_998}; !slices.Equal(indexes, expected) {
		t.Errorf("candidates are %d, expected %d", indexes, expected)
	}
	_, err := findCandidates(t, directory, "other", parts, part{0, 1}, SelectByItem(digests))
	require.ErrorContains(t, err, `export of log "log"`)
}

// Parquet has checksums for pages, but none for Bloom filters.
func TestDamagedBloomFilterIsAnError(t *testing.T) {
	directory, parts := writeSyntheticExport(t, 100, 100)
	path := filepath.Join(directory, parts[0].formatName(), itemsFile)
	content := require.Value(os.ReadFile(path))
	require.NoError(t, parts[0].openTable(directory, itemsFile, nil, func(file *parquet.File) error {
		const maxHeaderBytes = 32
		column := file.Metadata().RowGroups[0].Columns[1].MetaData
		clear(content[column.BloomFilterOffset+maxHeaderBytes : column.BloomFilterOffset+int64(column.BloomFilterLength)])
		return os.WriteFile(path, content, 0o600)
	}))
	_, err := findCandidates(t, directory, "log", parts, parts[0], SelectByItem([][]byte{new(computeItemDigest(1, 1))[:]}))
	require.ErrorContains(t, err, "items.parquet: its SHA-256 differs")
}

func TestPartThatOverlapsAnotherIsNotPublished(t *testing.T) {
	directory, _ := writeSyntheticExport(t, 10, 10)
	writer := require.Value(createPart(directory, 9))
	defer writer.discard()
	require.NoError(t, writer.addEntry(entryRows{}))
	require.ErrorContains(t, writer.publish("log", signAsExporter), "another export has written")
}

func BenchmarkCandidates(b *testing.B) {
	directory, parts := writeSyntheticExport(b, *benchmarkEntryCount, 500_000)
	log := genesistest.New(64, signing.Ed25519Verifier{}).Log
	domain := log.ListDomains()[0]
	decision := &verify.Decision{Configuration: log, Rule: domain.Rule, Entry: &pb.Entry{Decision: &pb.Decision{PolicyDigest: domain.Policy.Digest[:]}}}
	getDecision := func(context.Context, uint64) (*verify.Decision, error) { return decision, nil }
	for name, selector := range map[string]Selector{
		"redact":  SelectByItem([][]byte{new(computeItemDigest(1, 0))[:]}),
		"recount": SelectForRecount(require.Value(audit.ParseExclusion(log, []string{log.Validators[0].GetLineage()})), getDecision, &atomic.Uint64{}),
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				b.ReportMetric(float64(len(require.Value(findCandidates(b, directory, "log", parts, part{0, math.MaxUint64}, selector)))), "candidates")
			}
		})
	}
}
