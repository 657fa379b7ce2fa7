// Package wire works on the protobuf wire format. It bounds the memory of decoding an untrusted message, in which a
// two-byte field can become a struct of a hundred bytes, and reads single fields of a trusted one. It also reads and
// writes the canonical encoding directly, for the few messages that every validator processes for every proposal.
package wire

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/pilgrim-cloud/declog/signing"
)

// FieldCountError is the error of Unmarshal for a message with too many fields.
type FieldCountError struct{ Count, MaxCount int }

func (e *FieldCountError) Error() string {
	return fmt.Sprintf("message has %d fields, expected at most %d", e.Count, e.MaxCount)
}

// Unmarshal is signing.Unmarshal for a message that has, with its submessages, at most maxFieldCount fields.
func Unmarshal(encoded []byte, message proto.Message, maxFieldCount int) error {
	const minFieldBytes = 2
	if len(encoded)/minFieldBytes > maxFieldCount {
		if count := countFields(encoded, message.ProtoReflect().Descriptor()); count > maxFieldCount {
			return &FieldCountError{count, maxFieldCount}
		}
	}
	return signing.Unmarshal(encoded, message)
}

// countFields stops at the first malformed field. No message type contains itself, so the schema bounds the recursion.
func countFields(encoded []byte, descriptor protoreflect.MessageDescriptor) int {
	count := 0
	for len(encoded) > 0 {
		number, wireType, fieldSize := protowire.ConsumeField(encoded)
		if fieldSize < 0 {
			break
		}
		count++
		if field := descriptor.Fields().ByNumber(number); field != nil && field.Message() != nil && wireType == protowire.BytesType {
			_, _, tagSize := protowire.ConsumeTag(encoded)
			submessage, _ := protowire.ConsumeBytes(encoded[tagSize:])
			count += countFields(submessage, field.Message())
		}
		encoded = encoded[fieldSize:]
	}
	return count
}
