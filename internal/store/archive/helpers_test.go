package archive

import (
	"bytes"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/objectstore"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// helperFault returns the data that a helper sends instead of data, and its delay.
type helperFault func(data []byte) ([]byte, time.Duration)

// partNetwork is the network of one validator. It records the rebuilt parts, and applies fault to those that it sends.
type partNetwork struct {
	virtualNetwork
	fault helperFault
	// requests is shared by all validators, and keyed by ID.
	requests             map[uint64]*pb.SegmentReadRequest
	partCount, spanCount int
}

func (n *partNetwork) Send(peer int, lane runloop.Lane, message *pb.PeerMessage) {
	request, response := message.GetArchive().GetReadRequest(), message.GetArchive().GetReadResponse()
	var delay time.Duration
	switch {
	case request.GetRebuiltPart() != nil:
		n.requests[request.GetRequestId()] = request
	case request.GetIsRepair():
		n.spanCount++
	case peer == 0 && response != nil && n.requests[response.GetRequestId()] != nil:
		if n.partCount++; n.fault != nil {
			response.Data, delay = n.fault(response.GetData())
		}
	}
	n.RunAfter(delay, func() { n.virtualNetwork.Send(peer, lane, message) })
}

// newHelpedCluster has 7 validators, of which validator 0 has an empty store. The keys of faults are validators.
func newHelpedCluster(
	t *testing.T, segmentCount uint64, faults map[int]helperFault,
) (*syntheticCluster, []*partNetwork) {
	c := newSyntheticCluster(t, newEpochFixture(7, 1), segmentCount)
	c.bucketLatency, c.buckets[0].absent = 20*time.Millisecond, format.NumberSet{{End: segmentCount}}
	var networks []*partNetwork
	requests := map[uint64]*pb.SegmentReadRequest{}
	for index, service := range c.services {
		network := &partNetwork{virtualNetwork: virtualNetwork{c.virtualCluster, index}, fault: faults[index]}
		network.requests, networks = requests, append(networks, network)
		service.env.Network, service.env.Nonce[0] = network, byte(index)
	}
	c.services[0].env.Logger = slog.New(slog.NewTextHandler(&c.errorLog, nil))
	c.replaceDisk()
	return c, networks
}

func (c *syntheticCluster) rebuildAll() time.Duration {
	c.t.Helper()
	startedAt := c.now
	if own, _ := c.runUntil("all is rebuilt", c.areAllCounted); !c.buckets[0].isIntact(0) ||
		own.uploads != int(c.history.segmentCount) {
		c.t.Fatalf("the store is not the original one after %d uploads, expected one for each segment", own.uploads)
	}
	return c.now - startedAt
}

func TestAllPeersShareARebuild(t *testing.T) {
	t.Parallel()
	const segmentCount = 120
	c, networks := newHelpedCluster(t, segmentCount, nil)
	c.rebuildAll()
	for helper, network := range networks[1:] {
		if network.partCount < segmentCount/12 || network.partCount > segmentCount/3 {
			t.Errorf("helper %d rebuilt %d of %d parts, expected about a sixth", helper+1, network.partCount,
				segmentCount)
		}
	}
	if networks[0].spanCount > 0 {
		t.Errorf("the receiver read %d ranges of other objects, expected none", networks[0].spanCount)
	}
}

func flipByteAt(position int) helperFault {
	return func(data []byte) ([]byte, time.Duration) {
		if data = slices.Clone(data); len(data) > 0 {
			data[position%len(data)] ^= 1
		}
		return data, 0
	}
}

func TestFaultyHelpersNeitherAlterNorStallARebuild(t *testing.T) {
	t.Parallel()
	const segmentCount = 200
	honest, _ := newHelpedCluster(t, segmentCount, nil)
	honestTime := honest.rebuildAll()
	var previous []byte
	for name, test := range map[string]struct {
		fault  helperFault
		isLiar bool
	}{
		"wrong listing": {flipByteAt(0), true},
		"truncated":     {func(data []byte) ([]byte, time.Duration) { return data[:len(data)-1], 0 }, true},
		"extended":      {func(data []byte) ([]byte, time.Duration) { return append(data, 0), 0 }, true},
		"replayed": {func(data []byte) (replayed []byte, _ time.Duration) {
			replayed, previous = previous, data
			return replayed, 0
		}, true},
		"refusing": {func([]byte) ([]byte, time.Duration) { return nil, 0 }, false},
		"slow":     {func(data []byte) ([]byte, time.Duration) { return data, 5 * time.Second }, false},
		"silent":   {func(data []byte) ([]byte, time.Duration) { return data, time.Hour }, false},
	} {
		c, networks := newHelpedCluster(t, segmentCount, map[int]helperFault{2: test.fault, 5: test.fault})
		if duration := c.rebuildAll(); duration > honestTime+2*time.Second || networks[2].partCount > segmentCount/10 {
			t.Errorf("%s: the rebuild took %v, and helper 2 had %d parts, expected about %v and few parts",
				name, duration, networks[2].partCount, honestTime)
		}
		for helper, validator := range c.history.log.Validators {
			isNamed := strings.Contains(c.errorLog.String(), "validator="+validator.GetName()+" ")
			if isNamed != (test.isLiar && (helper == 2 || helper == 5)) {
				t.Errorf("%s: the log names helper %d: %t, expected only the liars\n%s", name, helper, isNamed,
					&c.errorLog)
			}
		}
	}
}

// Each response has another wrong byte, so that together they cover the contents, the shards and the proofs.
func TestRebuildEndsAlthoughAllPeersLie(t *testing.T) {
	t.Parallel()
	position, faults := 0, map[int]helperFault{}
	for helper := 1; helper < 7; helper++ {
		faults[helper] = func(data []byte) ([]byte, time.Duration) {
			position += 7
			return flipByteAt(position)(data)
		}
	}
	c, networks := newHelpedCluster(t, 100, faults)
	if c.rebuildAll(); networks[0].spanCount == 0 {
		t.Error("the receiver decoded no part itself, expected it to reject all responses")
	}
}

// spanCorruptingBucket corrupts only the reads from the start of an object, so that no read of a header exposes it.
type spanCorruptingBucket struct{ objectstore.Bucket }

func (b spanCorruptingBucket) GetRange(key string, offset, length uint64) ([]byte, error) {
	data, err := b.Bucket.GetRange(key, offset, length)
	if offset == 0 && err == nil {
		data[0] ^= 1
	}
	return data, err
}

func TestHelpersAvoidTheHolderOfWrongRows(t *testing.T) {
	t.Parallel()
	const segmentCount = 300
	c, networks := newHelpedCluster(t, segmentCount, nil)
	c.services[4].env.Bucket = spanCorruptingBucket{c.buckets[4]}
	c.rebuildAll()
	partCount := 0
	for _, network := range networks {
		partCount += network.partCount
	}
	if partCount > segmentCount*5/4 {
		t.Errorf("%d requests rebuilt %d parts, expected few refusals", partCount, segmentCount)
	}
}

// requestPart returns the data of helper's response to validator 0, for a segment that has one part.
func (v *virtualCluster) requestPart(helper int, segment *pb.Segment, edit func(*pb.SegmentReadRequest)) (data []byte) {
	layout := require.Value(v.services[helper].env.GetLayout(segment))
	request := &pb.SegmentReadRequest{
		Number: segment.GetNumber(), HeaderRoot: format.GetHeaderRoot(segment),
		RebuiltPart: &pb.IndexRange{End: layout.GetRowsSize(segment)},
	}
	edit(request)
	v.services[helper].server.ServeRead(0, request, func(response *pb.SegmentReadResponse) {
		data = response.GetData()
	})
	v.runFor(time.Second)
	return data
}

func TestHelperServesOnlyThePartsOfSealedSegmentsAndBoundsThem(t *testing.T) {
	t.Parallel()
	c, _ := newHelpedCluster(t, 3, nil)
	segment := c.history.catalog[0]
	for name, edit := range map[string]func(*pb.SegmentReadRequest){
		"another root":     func(r *pb.SegmentReadRequest) { r.HeaderRoot = make([]byte, 32) },
		"another range":    func(r *pb.SegmentReadRequest) { r.RebuiltPart.First = 1 },
		"a huge range":     func(r *pb.SegmentReadRequest) { r.RebuiltPart.End = 1 << 62 },
		"an unsealed part": func(r *pb.SegmentReadRequest) { r.Number = 3 },
	} {
		if data := c.requestPart(1, segment, edit); data != nil {
			t.Errorf("the response to %s has %d bytes, expected a refusal", name, len(data))
		}
	}
	servedCount := 0
	data := c.requestPart(1, segment, func(request *pb.SegmentReadRequest) {
		for range 50 {
			c.services[1].server.ServeRead(0, request, func(response *pb.SegmentReadResponse) {
				servedCount += min(len(response.GetData()), 1)
			})
		}
	})
	if servedCount != 4 || data != nil {
		t.Errorf("the helper served %d of 51 simultaneous requests, expected 4", servedCount+min(len(data), 1))
	}
}

func TestHelperSendsNoRedactedShard(t *testing.T) {
	t.Parallel()
	v := newDispersedCluster(t, 4)
	bundle, env := v.findFirstBundle(), v.services[0].env
	size := require.Value(env.GetLayout(bundle.Segment)).GetRunSize(bundle)
	row := require.Value(env.Bucket.GetRange(env.FormatOwnKey(bundle.Segment), bundle.Offset, size))
	for _, isRedacted := range []bool{false, true} {
		if isRedacted {
			v.redactEntries(require.Value(format.DecodeEntry(bundle.Bundles[0].Entry)))
			v.advanceFor(5 * time.Second)
		}
		data := v.requestPart(1, bundle.Segment, func(*pb.SegmentReadRequest) {})
		if bytes.Contains(data, row) == isRedacted {
			t.Errorf("the response has the shard: %t, expected the opposite of isRedacted", isRedacted)
		}
	}
}

func replaceBytes(data []byte, offset int, replacement []byte, truncates bool) []byte {
	first := min(offset, len(data))
	if end := first + len(replacement); !truncates && end < len(data) {
		return slices.Concat(data[:first], replacement, data[end:])
	}
	return slices.Concat(data[:first], replacement)
}

// FuzzRebuiltPart makes all helpers replace the bytes of their responses from offset on with replacement.
func FuzzRebuiltPart(f *testing.F) {
	f.Add(uint16(0), []byte{}, true)
	f.Add(uint16(200), []byte{1, 2, 3}, false)
	f.Add(uint16(60_000), []byte{0}, false)
	f.Fuzz(func(t *testing.T, offset uint16, replacement []byte, truncates bool) {
		faults := map[int]helperFault{}
		for helper := 1; helper < 7; helper++ {
			faults[helper] = func(data []byte) ([]byte, time.Duration) {
				return replaceBytes(data, int(offset), replacement, truncates), 0
			}
		}
		c, _ := newHelpedCluster(t, 4, faults)
		c.rebuildAll()
	})
}
