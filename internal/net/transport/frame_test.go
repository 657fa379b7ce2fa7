package transport

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"io"
	"runtime"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

func encodeFrame(t testing.TB, message *pb.PeerMessage, bufferSize int) []byte {
	var output bytes.Buffer
	writer := bufio.NewWriterSize(&output, bufferSize)
	require.NoError(t, writeFrame(writer, frame{message: message, size: proto.Size(message)}))
	require.NoError(t, writer.Flush())
	return output.Bytes()
}

func decodeFrame(encoded []byte) (*pb.PeerMessage, error) {
	message, _, err := (&frameReader{source: bytes.NewReader(encoded), maxFrameBytes: 32 << 20}).readMessage()
	return message, err
}

// FuzzFrame also checks that streaming through a small buffer preserves every message that decodes.
func FuzzFrame(f *testing.F) {
	f.Add([]byte{0xff, 0xff, 0xff, 0xff})
	f.Add(encodeFrame(f, buildMessage(1, 100), bufferBytes))
	f.Add(encodeFrame(f, &pb.PeerMessage{Body: &pb.PeerMessage_SyncResponse{SyncResponse: &pb.SyncResponse{
		RequestId: 9,
		Entries:   &pb.EntryRange{FirstIndex: 3, Entries: [][]byte{nil, bytes.Repeat([]byte{1}, 40), {2}}},
		Blocks:    []*pb.Block{{}, {Header: &pb.BlockHeader{Height: 5}, Payload: make([]byte, 70)}},
	}}}, bufferBytes))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		message, err := decodeFrame(encoded)
		if err != nil || proto.Size(message) == 0 {
			return
		}
		if streamed, err := decodeFrame(encodeFrame(t, message, 16)); err != nil || !proto.Equal(streamed, message) {
			t.Fatalf("streaming %v gave %v, %v", message, streamed, err)
		}
	})
}

func measureAllocatedBytes(run func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	run()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func TestClaimedLengthAloneAllocatesNothing(t *testing.T) {
	var err error
	allocated := measureAllocatedBytes(func() { _, err = decodeFrame(binary.BigEndian.AppendUint32(nil, 32<<20)) })
	if err == nil || allocated > 1<<20 {
		t.Errorf("a header without a body allocated %d bytes and returned %v", allocated, err)
	}
}

func TestLargeMessageIsWrittenWithoutACopy(t *testing.T) {
	message := buildMessage(1, 16<<20)
	writer := bufio.NewWriterSize(io.Discard, bufferBytes)
	var err error
	allocated := measureAllocatedBytes(func() { err = writeFrame(writer, frame{message: message, size: proto.Size(message)}) })
	if err != nil || allocated > 1<<20 {
		t.Errorf("writing 16 MiB allocated %d bytes and returned %v", allocated, err)
	}
}

func TestLargeMessageIsReadWithoutACopy(t *testing.T) {
	encoded := encodeFrame(t, buildMessage(1, 16<<20), bufferBytes)
	var err error
	if allocated := measureAllocatedBytes(func() { _, err = decodeFrame(encoded) }); err != nil || allocated > 20<<20 {
		t.Errorf("reading 16 MiB allocated %d bytes and returned %v", allocated, err)
	}
}

func TestUnfinishedFramesOfFaultyPeersLeaveHalfOfTheMemoryBudget(t *testing.T) {
	const maxBundleBytes, faultyCount = 15 << 20, 5
	const memoryBytes = 12 * maxBundleBytes
	config := Config{Peers: make([]Peer, 64), MaxBundleBytes: maxBundleBytes}
	encoded := encodeFrame(t, buildMessage(1, config.getMaxBulkFrameBytes()-1<<10), bufferBytes)
	// Each connection has its own reader, which holds these bytes for as long as the last one is missing.
	if heldBytes := faultyCount * measureAllocatedBytes(func() { _, _ = decodeFrame(encoded[:len(encoded)-1]) }); heldBytes > memoryBytes/2 {
		t.Errorf("%d peers hold %d bytes, expected at most %d", faultyCount, heldBytes, memoryBytes/2)
	}
}

func TestFrameOfEmptySubmessagesIsRefused(t *testing.T) {
	emptyBlock := &pb.SyncResponse{Blocks: []*pb.Block{{}}}
	response := bytes.Repeat(signing.Marshal(emptyBlock), maxFieldCount)
	number := (&pb.PeerMessage{}).ProtoReflect().Descriptor().Fields().ByName("sync_response").Number()
	body := protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), response)
	_, err := decodeFrame(append(binary.BigEndian.AppendUint32(nil, uint32(len(body))), body...))
	if err == nil || !strings.Contains(err.Error(), "fields") {
		t.Errorf("error is %v, expected one about the field count", err)
	}
}

func TestQueueDropsExpiredFramesAndFramesAboveItsLimit(t *testing.T) {
	queue := sendQueue{maxBytes: 1000}
	queue.push(frame{size: 1}, 0)
	queue.push(frame{size: 5000}, time.Second)
	queue.push(frame{size: 2}, time.Second)
	if f, exists := queue.pop(maxFrameAge+time.Second, 5000); !exists || f.size != 5000 {
		t.Errorf("pop returned a frame of %d bytes, expected 5000", f.size)
	}
	if f, exists := queue.pop(maxFrameAge+time.Second, 5000); exists || queue.queuedBytes != 0 {
		t.Errorf("pop returned a frame of %d bytes and left %d bytes, expected an empty queue", f.size, queue.queuedBytes)
	}
}
