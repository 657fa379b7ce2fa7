package safety

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing/signingtest"
)

var testLog = genesistest.New(4, signingtest.Verifier{}).Log

func newLocation() Location {
	return Location{vfs.NewCrashableMem(), "/watermarks", Owner{testLog.ID, "validator-0"}}
}

// buildState returns the state of a vote in term 2 that follows the certified block at height. Its record has three sectors.
func buildState(height uint64) *pb.SafetyState {
	header := &pb.BlockHeader{Term: 2, Round: height, Height: height, Checkpoint: &pb.Checkpoint{Height: height - 1, LogSize: 5}}
	certificate := &pb.QuorumCertificate{Header: header, Signatures: bytes.Repeat([]byte{byte(height)}, 2*sectorBytes)}
	return &pb.SafetyState{Epoch: 1, VotedView: &pb.ConsensusView{Term: 2, Round: height + 1}, Certificates: &pb.CertificateSet{HighestCertificate: certificate}}
}

func (l Location) cutPower() Location {
	l.FS = l.FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	return l
}

func requireOpenedState(t *testing.T, location Location, dataState, expected *pb.SafetyState, expectedMinHeight uint64) *File {
	t.Helper()
	file := require.Value(Open(location, testLog, dataState))
	if state, minHeight := file.GetInitialState(); !proto.Equal(state, expected) || minHeight != expectedMinHeight {
		t.Fatalf("the file has view {%v} and minHeight %d, expected {%v} and %d", state.GetVotedView(), minHeight, expected.GetVotedView(), expectedMinHeight)
	}
	return file
}

func TestSavedStateSurvivesAPowerLoss(t *testing.T) {
	location := newLocation()
	file := requireOpenedState(t, location, nil, nil, 0)
	for height := uint64(1); height < 8; height++ {
		state := buildState(height)
		if height == 4 { // The slots must grow.
			state.Certificates.HighestCertificate.Signatures = make([]byte, 3*slotAlignmentBytes)
		}
		require.NoError(t, file.Save(state))
		requireOpenedState(t, location.cutPower(), nil, state, 0)
	}
}

func TestEveryInterruptedWriteLeavesThePreviousState(t *testing.T) {
	location := newLocation()
	file := require.Value(Create(location, testLog, buildState(1)))
	for height := uint64(2); height < 5; height++ {
		before := require.Value(location.readContent())
		require.NoError(t, file.Save(buildState(height)))
		after := require.Value(location.readContent())
		var offsets []int
		for offset := 0; offset < len(after); offset += sectorBytes {
			if !bytes.Equal(before[offset:][:sectorBytes], after[offset:][:sectorBytes]) {
				offsets = append(offsets, offset)
			}
		}
		if len(offsets) != 3*copyCount {
			t.Fatalf("the write changed the sectors at %v, expected three in each copy", offsets)
		}
		for subset := range 1<<len(offsets) - 1 {
			torn := slices.Clone(before)
			for index, offset := range offsets {
				if subset>>index&1 == 1 {
					copy(torn[offset:], after[offset:][:sectorBytes])
				}
			}
			expectedHeight := height - 1
			if subset&0b111 == 0b111 { // The first copy is complete.
				expectedHeight = height
			}
			if state, err := decodeFile(torn, location.Owner); !proto.Equal(state, buildState(expectedHeight)) {
				t.Errorf("sectors %06b of write %d give view {%v} and error %v, expected the state of write %d", subset, height, state.GetVotedView(), err, expectedHeight)
			}
		}
	}
}

func TestNoDamageSelectsTheOlderSlot(t *testing.T) {
	require.SkipIfShort(t)
	location, large := newLocation(), buildState(1)
	large.Certificates.HighestCertificate.Signatures = make([]byte, slotAlignmentBytes)
	file := require.Value(Create(location, testLog, large))
	for height := uint64(2); height < 4; height++ {
		require.NoError(t, file.Save(buildState(height)))
		content, expected := require.Value(location.readContent()), buildState(height)
		for offset := range content {
			_, err := decodeFile(content[:offset], location.Owner)
			require.ErrorIs(t, err, ErrCorrupt)
			content[offset] ^= 1
			if state, err := decodeFile(content, location.Owner); !proto.Equal(state, expected) {
				t.Fatalf("damage at offset %d gives view {%v} and error %v, expected the last state", offset, state.GetVotedView(), err)
			}
			mirrorOffset := (offset + len(content)/copyCount) % len(content)
			content[mirrorOffset] ^= 1
			_, err = decodeFile(content, location.Owner)
			require.ErrorIs(t, err, ErrCorrupt)
			content[offset] ^= 1
			content[mirrorOffset] ^= 1
		}
	}
}

func TestFileOfAnotherOwnerIsRefused(t *testing.T) {
	source := newLocation()
	require.Value(Create(source, testLog, buildState(1)))
	for _, owner := range []Owner{{testLog.ID, "validator-1"}, {Name: source.Name}} {
		target := Location{source.FS, source.Directory, owner}
		requireOpenedState(t, target, nil, nil, 0)
		require.NoError(t, target.openDirectory().Put(target.formatLocalKey(fileName), require.Value(source.readContent())))
		_, err := Open(target, testLog, nil)
		require.ErrorContains(t, err, `it belongs to "validator-0"`)
	}
}

func TestOpenFailsInAnUnwritableDirectory(t *testing.T) {
	location := newLocation()
	unwritable := Location{errorfs.Wrap(location.FS, errorfs.ErrInjected.If(errorfs.Writes)), location.Directory, location.Owner}
	for range 2 {
		_, err := Open(unwritable, testLog, nil)
		require.ErrorContains(t, err, "injected error")
		require.Value(Create(location, testLog, buildState(1)))
	}
}

// encodeEarlierWatermark returns the big-endian fields with a checksum.
func encodeEarlierWatermark(fields ...any) (encoded []byte) {
	for _, field := range fields {
		encoded = require.Value(binary.Append(encoded, binary.BigEndian, field))
	}
	return binary.BigEndian.AppendUint32(encoded, crc32.Checksum(encoded, castagnoliTable))
}

// watermarkOfVote is what release 0.3 wrote before the vote of buildState(10).
var watermarkOfVote = encodeEarlierWatermark([]uint64{10, 1, 2, 2, 10, 1, 2, 0, 0, 5})

func (l Location) putEarlierWatermarks(t *testing.T, own, ownerless []byte) {
	t.Helper()
	for index, record := range [][]byte{own, ownerless} {
		if record != nil {
			require.NoError(t, l.openDirectory().Put(l.listEarlierKeys()[index], record))
		}
	}
}

func (l Location) requireFence(t *testing.T, isExpected bool) {
	t.Helper()
	for _, key := range l.listEarlierKeys() {
		if record, _ := l.openDirectory().Get(key); bytes.Equal(record, encodeEarlierWatermark(uint64(fenceHeight))) != isExpected {
			t.Errorf("%s is %x; a fence is expected: %t", key, record, isExpected)
		}
	}
}

func TestOnlyDataThatCoversItsOwnWatermarkIsConverted(t *testing.T) {
	for name, test := range map[string]struct {
		own, ownerless []byte
		data, expected *pb.SafetyState
		minHeight      uint64
	}{
		"current data":          {own: watermarkOfVote, data: buildState(10), expected: buildState(10)},
		"later empty blocks":    {own: watermarkOfVote, ownerless: encodeWatermark(7), data: buildState(30), expected: buildState(30)},
		"no vote yet":           {own: encodeWatermark(0), expected: NewState(testLog)},
		"old data":              {own: watermarkOfVote, data: buildState(9), minHeight: 10},
		"no data":               {own: watermarkOfVote, minHeight: 10},
		"later term":            {own: encodeEarlierWatermark([]uint64{10, 1, 2, 2, 10, 1, 3, 0, 0, 5}), data: buildState(30), minHeight: 10},
		"later vote":            {own: encodeEarlierWatermark([]uint64{10, 1, 2, 2, 11, 1, 2, 0, 0, 5}), data: buildState(10), minHeight: 10},
		"more entries":          {own: encodeEarlierWatermark([]uint64{10, 1, 2, 2, 10, 1, 2, 0, 0, 6}), data: buildState(30), minHeight: 10},
		"no watermark":          {data: buildState(10)},
		"corrupt watermark":     {own: watermarkOfVote[1:], data: buildState(10)},
		"lower bound":           {own: encodeEarlierWatermark(uint64(7), byte(0)), data: buildState(10), minHeight: 7},
		"release 0.2":           {ownerless: encodeWatermark(7), data: buildState(10), minHeight: 7},
		"release 0.2 ran again": {own: watermarkOfVote, ownerless: encodeWatermark(23), data: buildState(51), minHeight: 23},
	} {
		t.Run(name, func(t *testing.T) {
			location := newLocation()
			location.putEarlierWatermarks(t, test.own, test.ownerless)
			for range 2 {
				requireOpenedState(t, location, test.data, test.expected, test.minHeight)
				location = location.cutPower()
				location.requireFence(t, test.expected != nil)
			}
		})
	}
}

func TestWrongDataDirectoryPreventsTheConversionOnlyAfterASignature(t *testing.T) {
	location := newLocation()
	location.putEarlierWatermarks(t, watermarkOfVote, nil)
	file := requireOpenedState(t, location, nil, nil, 10)
	requireOpenedState(t, location.cutPower(), buildState(10), buildState(10), 0)
	require.NoError(t, file.Discard())
	location.cutPower().requireFence(t, true)
	requireOpenedState(t, location.cutPower(), buildState(10), nil, 0)
}

func TestLostSafetyFileIsNotConvertedAgain(t *testing.T) {
	location := newLocation()
	location.putEarlierWatermarks(t, watermarkOfVote, nil)
	requireOpenedState(t, location, buildState(10), buildState(10), 0)
	require.NoError(t, location.FS.Remove(location.GetPath()))
	requireOpenedState(t, location, buildState(10), nil, 0)
}

func TestConversionSurvivesACrashAtEachWrite(t *testing.T) {
	for writeLimit, isComplete := 0, false; !isComplete; writeLimit++ {
		location, writeCount := newLocation(), 0
		location.putEarlierWatermarks(t, watermarkOfVote, encodeWatermark(7))
		failing := errorfs.Wrap(location.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				if writeCount++; writeCount > writeLimit {
					return errorfs.ErrInjected
				}
			}
			return nil
		}))
		_, err := Open(Location{failing, location.Directory, location.Owner}, testLog, buildState(10))
		isComplete = err == nil
		for _, crashed := range []Location{location.cutPower(), location} {
			requireOpenedState(t, crashed, buildState(10), buildState(10), 0)
			crashed.cutPower().requireFence(t, true)
		}
	}
}

func TestValidatorsConvertInASharedDirectory(t *testing.T) {
	directory := t.TempDir()
	var conversions sync.WaitGroup
	for index := range 16 {
		location := Location{vfs.Default, directory, Owner{testLog.ID, strings.Repeat("v", 1+index)}}
		location.putEarlierWatermarks(t, watermarkOfVote, nil)
		conversions.Go(func() {
			state := buildState(10 + uint64(index))
			requireOpenedState(t, location, state, state, 0)
			requireOpenedState(t, location, nil, state, 0)
			location.requireFence(t, true)
		})
		if index == 14 { // The last one finds the fence of the others.
			conversions.Wait()
		}
	}
	conversions.Wait()
}

func TestValidatorsKeepSeparateWatermarksInASharedBucket(t *testing.T) {
	bucket := newLocation().openDirectory()
	current, stale, idle := Owner{testLog.ID, "a"}, Owner{testLog.ID, "b"}, Owner{testLog.ID, "c"}
	require.NoError(t, bucket.Put(current.formatOwnerlessKey(), encodeWatermark(5)))
	require.NoError(t, WriteWatermark(bucket, current, 100, nil))
	require.NoError(t, WriteWatermark(bucket, stale, 10, []byte("signature")))
	for owner, expected := range map[Owner]uint64{current: 100, stale: 10, idle: 5} {
		if height, _, err := ReadWatermark(bucket, owner); err != nil || height != expected {
			t.Errorf("%s has height %d and error %v, expected %d", owner.Name, height, err, expected)
		}
	}
}
