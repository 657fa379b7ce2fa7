package wire

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/pilgrim-cloud/declog/validatorset"
)

// Writer appends fields in the canonical encoding of signing.Marshal, provided that the caller writes them in
// ascending order. It omits default values.
type Writer struct{ Encoded []byte }

func (w *Writer) writeHeader(field protowire.Number, wireType protowire.Type, value uint64) {
	if tag := protowire.EncodeTag(field, wireType); tag|value < 0x80 {
		w.Encoded = append(w.Encoded, byte(tag), byte(value))
	} else {
		w.Encoded = binary.AppendUvarint(binary.AppendUvarint(w.Encoded, tag), value)
	}
}

// WriteUint64 writes an integer or enum field.
func (w *Writer) WriteUint64(field protowire.Number, value uint64) {
	if value != 0 {
		w.writeHeader(field, protowire.VarintType, value)
	}
}

// WriteBool writes a bool field.
func (w *Writer) WriteBool(field protowire.Number, value bool) {
	w.WriteUint64(field, protowire.EncodeBool(value))
}

// WriteBytes writes a bytes field, or a submessage that is encoded and not empty.
func (w *Writer) WriteBytes(field protowire.Number, value []byte) {
	if len(value) > 0 {
		w.writeHeader(field, protowire.BytesType, uint64(len(value)))
		w.Encoded = append(w.Encoded, value...)
	}
}

// WriteString writes a string field.
func (w *Writer) WriteString(field protowire.Number, value string) {
	if len(value) > 0 {
		w.writeHeader(field, protowire.BytesType, uint64(len(value)))
		w.Encoded = append(w.Encoded, value...)
	}
}

// WriteSet writes a validator bitmap.
func (w *Writer) WriteSet(field protowire.Number, set *validatorset.Set) {
	if size := set.GetEncodedSize(); size > 0 {
		w.writeHeader(field, protowire.BytesType, uint64(size))
		w.Encoded = set.AppendEncoded(w.Encoded)
	}
}

// BeginMessage starts a submessage, and returns the argument for EndMessage.
func (w *Writer) BeginMessage(field protowire.Number) (start int) {
	w.writeHeader(field, protowire.BytesType, 0)
	return len(w.Encoded)
}

// EndMessage fills in the length of a submessage, and moves the content if that needs more than one byte.
func (w *Writer) EndMessage(start int) {
	length := len(w.Encoded) - start
	if extraBytes := protowire.SizeVarint(uint64(length)) - 1; extraBytes > 0 {
		w.Encoded = append(w.Encoded, make([]byte, extraBytes)...)
		copy(w.Encoded[start+extraBytes:], w.Encoded[start:])
	}
	binary.PutUvarint(w.Encoded[start-1:], uint64(length))
}
