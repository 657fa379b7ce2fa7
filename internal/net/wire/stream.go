package wire

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

const (
	// minStreamedBytes is the size from which a field is read directly into the message.
	minStreamedBytes = 256 << 10
	// allocationFactor is the ratio of a large field's size to the part of it that must arrive before its allocation.
	allocationFactor = 16
)

var errMalformedField = errors.New("message has a malformed or truncated field")

// UnmarshalStream is Unmarshal for the next size bytes of source. It holds one copy of each large field, and none of the encoding.
func UnmarshalStream(source io.Reader, size int, message proto.Message, maxFieldCount int) error {
	proto.Reset(message)
	decoder := streamDecoder{source: bufio.NewReader(io.LimitReader(source, int64(size))), maxFieldCount: maxFieldCount, minStreamedBytes: minStreamedBytes}
	return decoder.mergeMessage(message.ProtoReflect(), size)
}

type streamDecoder struct {
	source                                      *bufio.Reader
	fieldCount, maxFieldCount, minStreamedBytes int
}

// mergeMessage relies on the rule that decoding a concatenation of fields equals merging them in turn.
func (d *streamDecoder) mergeMessage(message protoreflect.Message, size int) error {
	for size > 0 {
		header, err := d.source.Peek(min(size, 2*binary.MaxVarintLen64))
		if err != nil {
			return err
		}
		number, prefixSize, fieldSize := measureField(header, size)
		if fieldSize < 0 {
			return errMalformedField
		}
		field := message.Descriptor().Fields().ByNumber(number)
		if prefixSize > 0 && fieldSize >= d.minStreamedBytes && field != nil && !field.IsMap() && (field.Kind() == protoreflect.BytesKind || field.Kind() == protoreflect.MessageKind) {
			_, _ = d.source.Discard(prefixSize) // Peek has buffered these bytes.
			err = d.mergeLargeField(message, field, fieldSize-prefixSize)
		} else {
			err = d.mergeEncodedField(message, fieldSize)
		}
		if err != nil {
			return err
		}
		size -= fieldSize
	}
	return nil
}

// measureField returns a negative fieldSize if the field that starts with header is malformed or exceeds maxSize.
// prefixSize is that of the tag and the length, or 0 if the field has no length.
func measureField(header []byte, maxSize int) (number protowire.Number, prefixSize, fieldSize int) {
	number, wireType, tagSize := protowire.ConsumeTag(header)
	if tagSize < 0 || wireType != protowire.BytesType {
		_, _, fieldSize = protowire.ConsumeField(header)
		return number, 0, fieldSize
	}
	length, lengthSize := protowire.ConsumeVarint(header[tagSize:])
	if prefixSize = tagSize + lengthSize; lengthSize < 0 || length > uint64(maxSize-prefixSize) {
		return number, 0, -1
	}
	return number, prefixSize, prefixSize + int(length)
}

func (d *streamDecoder) mergeLargeField(message protoreflect.Message, field protoreflect.FieldDescriptor, size int) error {
	if err := d.addFields(1); err != nil {
		return err
	}
	if field.Message() != nil && field.IsList() {
		return d.mergeMessage(message.Mutable(field).List().AppendMutable().Message(), size)
	} else if field.Message() != nil {
		return d.mergeMessage(message.Mutable(field).Message(), size)
	}
	value, err := d.readBytes(size)
	if field.IsList() {
		message.Mutable(field).List().Append(protoreflect.ValueOfBytes(value))
	} else {
		message.Set(field, protoreflect.ValueOfBytes(value))
	}
	return err
}

func (d *streamDecoder) mergeEncodedField(message protoreflect.Message, size int) error {
	encoded, err := d.readBytes(size)
	if err != nil {
		return err
	}
	if err := d.addFields(countFields(encoded, message.Descriptor())); err != nil {
		return err
	}
	return proto.UnmarshalOptions{Merge: true, DiscardUnknown: true}.Unmarshal(encoded, message.Interface())
}

func (d *streamDecoder) addFields(count int) error {
	if d.fieldCount += count; d.fieldCount > d.maxFieldCount {
		return fmt.Errorf("message has at least %d fields, expected at most %d", d.fieldCount, d.maxFieldCount)
	}
	return nil
}

// readBytes allocates in proportion to the bytes that have arrived, not to the claimed size.
func (d *streamDecoder) readBytes(size int) (value []byte, err error) {
	var prefix []byte
	if size > minStreamedBytes {
		if prefix, err = d.readBytes(size / allocationFactor); err != nil {
			return nil, err
		}
	}
	value = make([]byte, size)
	_, err = io.ReadFull(d.source, value[copy(value, prefix):])
	return value, err
}
