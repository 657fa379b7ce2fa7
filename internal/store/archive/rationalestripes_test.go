package archive

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/archive/read"
	"github.com/pilgrim-cloud/declog/internal/store/archive/seal"
	"github.com/pilgrim-cloud/declog/internal/store/erasure"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/signing/signingtest"
)

// rationaleHistory has empty blocks, each of which makes one bundle of each author durable.
type rationaleHistory struct {
	// services has one element for each stored shard index.
	services   []*Service
	bundles    []*pb.RationaleBundle
	packed     [][]byte
	blockCount uint64
}

func newRationaleHistory(
	t testing.TB,
	validatorCount, storeCount, packedBytes int,
	blockVersions []uint32,
) *rationaleHistory {
	log, loop := genesistest.New(validatorCount, signingtest.Verifier{}).Log, runloop.Start()
	require.Cleanup(t, loop.Stop)
	layout, h := genesis.NewShardLayout(validatorCount), &rationaleHistory{blockCount: uint64(len(blockVersions))}
	coder, random := require.Value(erasure.NewCoder(layout.Count, layout.DataCount)), rand.NewChaCha8([32]byte{})
	for index := range storeCount {
		options := storage.Options{
			FS:        vfs.NewMem(),
			Directory: "data",
			LogID:     log.ID,
			Validator: index,
			OpenIndex: storage.OpenMemoryIndex,
		}
		store, _, err := storage.Open(options)
		require.NoError(t, err)
		require.Cleanup(t, func() { _ = store.Close() }) // The files are in memory.
		h.services = append(
			h.services,
			NewService(environment.Config{Log: log, Self: index, Scheduler: loop, Store: store}, nil),
		)
	}
	for offset, version := range blockVersions {
		block := &pb.Block{Header: &pb.BlockHeader{Version: version, Epoch: log.GetEpoch(), Height: uint64(offset + 1)}}
		for _, author := range log.Validators {
			packed := make([]byte, packedBytes+len(h.packed)%7)
			_, _ = random.Read(packed) // ChaCha8.Read never fails.
			encoding, shards := coder.Encode(packed)
			durable := &pb.RationaleBundle{
				Author:   author.GetName(),
				Encoding: encoding,
				Epoch:    log.GetEpoch(),
				Height:   uint64(offset + 1),
			}
			h.bundles, h.packed = append(h.bundles, durable), append(h.packed, packed)
			for index, service := range h.services {
				service.env.Store.AppendShard(shards[index])
			}
		}
		for _, service := range h.services {
			service.env.Store.AppendBlock(signing.HashBlockHeader(block.GetHeader()), block)
			service.env.Store.Finalize(uint64(offset+1), signing.HashBlockHeader(block.GetHeader()), 0, nil)
			require.NoError(t, service.env.Store.Sync())
		}
	}
	return h
}

// buildSegment ends the segment after the last block, unless a limit does so earlier.
func (h *rationaleHistory) buildSegment(t testing.TB, index int) (*seal.Builder, []byte) {
	builder := seal.NewBuilder(h.services[index].env, 0, storage.Position{Height: 1}, 0)
	for builder.Rationales.Bundles = h.bundles; !builder.IsComplete; {
		if !require.Value(builder.AddItems(storage.Position{Height: h.blockCount + 1})) {
			builder.IsFull = true
		}
	}
	return builder, builder.Finish(nil)
}

func repeatVersion(version uint32, count int) (versions []uint32) {
	for range count {
		versions = append(versions, version)
	}
	return versions
}

// The segment begins with blocks of version 5, whose bundles its header lists.
func TestBundlesOfBothVersionsAreFoundByTheirRoots(t *testing.T) {
	const validatorCount, oldBlockCount, blockCount = 4, 10, 700
	h := newRationaleHistory(
		t,
		validatorCount,
		2,
		100,
		append(repeatVersion(5, oldBlockCount), repeatVersion(6, blockCount-oldBlockCount)...),
	)
	builder, firstObject := h.buildSegment(t, 0)
	_, secondObject := h.buildSegment(t, 1)
	if header := &builder.Header; builder.Segment.GetEndHeight() != blockCount+1 ||
		len(header.GetRationaleBundles()) != oldBlockCount*validatorCount || len(header.GetRationaleStripes()) != 6 {
		t.Fatalf(
			"the segment is {%v} with %d stripes, expected all blocks and 6 stripes",
			builder.Segment,
			len(header.GetRationaleStripes()),
		)
	}
	service, layout, fetchCount := h.services[0], builder.Layout, 0
	service.SetCatalog(format.Catalog{builder.Segment})
	restoreRun := func(run format.Run) (*format.DecodedRun, error) {
		fetchCount++
		end := run.Offset + layout.GetShardSize(run.Encodings[0].GetPackedSize())
		contents, _, err := layout.DecodeRun(
			run.Encodings,
			[][]byte{firstObject[run.Offset:end:end], secondObject[run.Offset:end:end], nil, nil},
			0,
		)
		return &format.DecodedRun{Contents: contents}, err
	}
	readBundle := func(position int, firstHeight, height uint64) ([]byte, error) {
		entry := &pb.Entry{Height: height, Decision: &pb.Decision{FirstHeight: firstHeight}}
		return read.RunBlocking(service.readers, service.env.Store, restoreRun, func(r *read.Reader) ([]byte, error) {
			durable, err := r.FindRationaleBundle(
				format.RationaleList{},
				entry,
				h.bundles[position].GetEncoding().GetShardRoot(),
			)
			if durable == nil {
				return nil, err
			}
			return r.GetPackedRationales(durable)
		})
	}
	if _, err := readBundle(len(h.bundles)-1, 1, blockCount); err != nil || fetchCount != 3 {
		t.Errorf(
			"the last bundle took %d fetches with error %v, expected the header, one stripe and the bundle",
			fetchCount,
			err,
		)
	}
	for position := 0; position < len(h.bundles); position += 13 {
		if packed, err := readBundle(position, 1, blockCount); err != nil || !bytes.Equal(packed, h.packed[position]) {
			t.Fatalf("bundle %d has the wrong content, or error %v", position, err)
		}
	}
	if packed, err := readBundle(len(h.bundles)-1, 100, 200); packed != nil || err != nil {
		t.Errorf("a bundle from after the decision was found, or the error is %v", err)
	}
}

func TestCountOfBundlesEndsOnlySegmentsBeforeVersion6(t *testing.T) {
	for version, expectedBlockCount := range map[uint32]uint64{5: 256, 6: 300} {
		builder, _ := newRationaleHistory(t, 4, 1, 100, repeatVersion(version, 300)).buildSegment(t, 0)
		if blockCount := builder.Segment.GetEndHeight() - 1; blockCount != expectedBlockCount {
			t.Errorf("a segment of version %d has %d blocks, expected %d", version, blockCount, expectedBlockCount)
		}
	}
}

// BenchmarkSealRationales builds a segment with 250 bundles of each of 64 authors, which is about 5 s at peak load.
func BenchmarkSealRationales(b *testing.B) {
	for _, version := range []uint32{5, 6} {
		b.Run(fmt.Sprint("version=", version), func(b *testing.B) {
			h := newRationaleHistory(b, 64, 1, 7000, repeatVersion(version, 250))
			var builder *seal.Builder
			var object []byte
			for b.Loop() {
				builder, object = h.buildSegment(b, 0)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(h.bundles)), "ns/bundle")
			b.ReportMetric(float64(proto.Size(&builder.Header)), "header-B")
			b.ReportMetric(float64(len(object))/float64(len(h.bundles)), "object-B/bundle")
			b.ReportMetric(float64(h.services[0].env.Store.GetStoredBytes())/float64(len(h.bundles)), "hot-B/bundle")
		})
	}
}
