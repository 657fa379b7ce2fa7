package transport

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/pilgrim-cloud/declog/internal/net/wire"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// A frame is a 32-bit big-endian length and an encoded PeerMessage. An empty frame is a keepalive.
const headerBytes = 4

const (
	// bufferBytes is the size of the pooled buffers. A connection holds one only while it moves data.
	bufferBytes = 128 << 10
	// maxFieldCount bounds the memory of a decoded frame, in which a two-byte field can become a struct.
	maxFieldCount = 1 << 18
	// minStreamedFrameBytes is the size from which a frame is decoded as it arrives. A smaller one exists in up to three copies.
	minStreamedFrameBytes = 256 << 10
)

type buffer [bufferBytes]byte

var bufferPool = sync.Pool{New: func() any { return new(buffer) }}

// frame is an outgoing message. Either message or encoded is set, or neither in a keepalive.
type frame struct {
	message *pb.PeerMessage
	encoded []byte
	size    int
}

// writeFrame relies on bufio.Writer to retain the first write error and to return it from later calls.
func writeFrame(writer *bufio.Writer, f frame) error {
	if _, err := writer.Write(binary.BigEndian.AppendUint32(writer.AvailableBuffer(), uint32(f.size))); err != nil {
		return err
	}
	if f.message != nil {
		return writeMessage(writer, f.message, f.size)
	}
	_, err := writer.Write(f.encoded)
	return err
}

// writeMessage streams a message that exceeds the buffer field by field. Thus one bundle that is on its way
// to all peers, each with another shard, exists once in memory. size is the result of proto.Size.
func writeMessage(writer *bufio.Writer, message proto.Message, size int) error {
	if size <= writer.Size() {
		if size > writer.Available() {
			if err := writer.Flush(); err != nil {
				return err
			}
		}
		return marshalMessage(writer, message)
	}
	var err error
	scalars := message.ProtoReflect().New()
	for field, value := range message.ProtoReflect().Range {
		switch {
		case field.IsMap() || (field.Kind() != protoreflect.MessageKind && field.Kind() != protoreflect.BytesKind):
			scalars.Set(field, value)
		case field.IsList():
			for index := 0; index < value.List().Len() && err == nil; index++ {
				err = writeField(writer, field, value.List().Get(index))
			}
		default:
			err = writeField(writer, field, value)
		}
		if err != nil {
			return err
		}
	}
	scalars.SetUnknown(message.ProtoReflect().GetUnknown())
	return marshalMessage(writer, scalars.Interface())
}

func marshalMessage(writer *bufio.Writer, message proto.Message) error {
	encoded, err := proto.MarshalOptions{}.MarshalAppend(writer.AvailableBuffer(), message)
	if err == nil {
		_, err = writer.Write(encoded)
	}
	return err
}

// writeField writes one value of a bytes or message field.
func writeField(writer *bufio.Writer, field protoreflect.FieldDescriptor, value protoreflect.Value) error {
	writePrefix := func(size int) {
		tag := protowire.AppendTag(writer.AvailableBuffer(), field.Number(), protowire.BytesType)
		_, _ = writer.Write(protowire.AppendVarint(tag, uint64(size))) // The next write returns the error.
	}
	if field.Kind() == protoreflect.BytesKind {
		writePrefix(len(value.Bytes()))
		_, err := writer.Write(value.Bytes())
		return err
	}
	message := value.Message().Interface()
	size := proto.Size(message)
	writePrefix(size)
	return writeMessage(writer, message, size)
}

// frameReader decodes the frames of one connection.
type frameReader struct {
	source        io.Reader
	maxFrameBytes int
	spool         *frameSpool
	header        [headerBytes]byte
	// isInMessage is true from a message's header to its end.
	isInMessage atomic.Bool
}

// readMessage skips keepalives and returns the next message with its encoded size.
func (r *frameReader) readMessage() (*pb.PeerMessage, int, error) {
	size := 0
	for size == 0 {
		if _, err := io.ReadFull(r.source, r.header[:]); err != nil {
			return nil, 0, err
		}
		size = int(binary.BigEndian.Uint32(r.header[:]))
	}
	if size > r.maxFrameBytes {
		return nil, 0, fmt.Errorf("frame has %d bytes, expected at most %d", size, r.maxFrameBytes)
	}
	r.isInMessage.Store(true)
	defer r.isInMessage.Store(false)
	if size > bufferBytes {
		message := new(pb.PeerMessage)
		return message, size, r.readLargeBody(size, message)
	}
	body := bufferPool.Get().(*buffer)
	defer bufferPool.Put(body)
	if _, err := io.ReadFull(r.source, body[:size]); err != nil {
		return nil, 0, err
	}
	if message := decodePushBatch(body[:size]); message != nil {
		return message, size, nil
	}
	message := new(pb.PeerMessage)
	return message, size, signing.Unmarshal(body[:size], message)
}

// readLargeBody allocates in proportion to the bytes that have arrived, not to the claimed size.
func (r *frameReader) readLargeBody(size int, message *pb.PeerMessage) error {
	if size >= minStreamedFrameBytes {
		return r.spool.readBody(r.source, size, message)
	}
	var chunks [][]byte
	for remaining := size; remaining > 0; remaining -= bufferBytes {
		pooled := bufferPool.Get().(*buffer)
		defer bufferPool.Put(pooled)
		chunk := pooled[:min(remaining, bufferBytes)]
		if _, err := io.ReadFull(r.source, chunk); err != nil {
			return err
		}
		chunks = append(chunks, chunk)
	}
	return wire.Unmarshal(bytes.Join(chunks, nil), message, maxFieldCount)
}
