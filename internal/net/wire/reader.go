package wire

import (
	"encoding/binary"
	"fmt"
	"math"
	"unicode/utf8"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"
)

// Reader decodes a message in the canonical encoding of signing.Marshal without copying. The caller reads the fields,
// whose numbers must be below 2,048, in ascending order, and then calls Finish.
//
// A read consumes nothing and returns the default value unless the next field is the requested one in canonical form.
// Any other input therefore remains for Finish to report.
type Reader struct{ remaining []byte }

// NewReader returns a Reader whose results share the memory of encoded, which must never change.
func NewReader(encoded []byte) Reader { return Reader{remaining: encoded} }

// peekVarint returns the varint that follows the tag, and the size of both. The size is 0 if either is absent.
func (r *Reader) peekVarint(field protowire.Number, wireType protowire.Type) (value uint64, size int) {
	tag, tagSize := protowire.EncodeTag(field, wireType), 1
	if len(r.remaining) < 2 {
		return 0, 0
	}
	if tag >= 0x80 {
		if uint64(r.remaining[1]) != tag>>7 {
			return 0, 0
		}
		tag, tagSize = tag&0x7f|0x80, 2
	}
	if uint64(r.remaining[0]) != tag {
		return 0, 0
	}
	value, length := binary.Uvarint(r.remaining[tagSize:])
	if length != protowire.SizeVarint(value) {
		return 0, 0
	}
	return value, tagSize + length
}

func (r *Reader) readVarint(field protowire.Number, limit uint64) uint64 {
	value, size := r.peekVarint(field, protowire.VarintType)
	if value == 0 || value > limit {
		return 0
	}
	r.remaining = r.remaining[size:]
	return value
}

// ReadUint64 reads a uint64 or int64 field.
func (r *Reader) ReadUint64(field protowire.Number) uint64 {
	return r.readVarint(field, math.MaxUint64)
}

// ReadUint32 reads a uint32 field.
func (r *Reader) ReadUint32(field protowire.Number) uint32 {
	return uint32(r.readVarint(field, math.MaxUint32))
}

// ReadBool reads a bool field.
func (r *Reader) ReadBool(field protowire.Number) bool { return r.readVarint(field, 1) == 1 }

// ReadMessage returns the encoding of a submessage or of one element of a repeated field. It is nil only if that is absent.
func (r *Reader) ReadMessage(field protowire.Number) []byte {
	length, size := r.peekVarint(field, protowire.BytesType)
	if size == 0 || length > uint64(len(r.remaining)-size) {
		return nil
	}
	end := size + int(length)
	value := r.remaining[size:end:end]
	r.remaining = r.remaining[end:]
	return value
}

// CountMessages returns the length of the repeated field that comes next, without consuming it.
func (r *Reader) CountMessages(field protowire.Number) (count int) {
	for next := *r; next.ReadMessage(field) != nil; {
		count++
	}
	return count
}

// ReadBytes reads a bytes field.
func (r *Reader) ReadBytes(field protowire.Number) []byte {
	next := *r
	value := next.ReadMessage(field)
	if len(value) == 0 {
		return nil
	}
	*r = next
	return value
}

// ReadString reads a string field.
func (r *Reader) ReadString(field protowire.Number) string {
	next := *r
	value := next.ReadBytes(field)
	if !utf8.Valid(value) {
		return ""
	}
	*r = next
	return unsafe.String(unsafe.SliceData(value), len(value))
}

// Finish returns an error unless the reads have consumed the whole message.
func (r *Reader) Finish() error {
	if len(r.remaining) > 0 {
		return fmt.Errorf("%d bytes from the tag %#x on are not a known field in canonical encoding", len(r.remaining), r.remaining[0])
	}
	return nil
}
