// Package rawproto reads and writes single fields of protobuf messages whose schemas belong to other programs.
package rawproto

import "google.golang.org/protobuf/encoding/protowire"

// ListFields returns the values of a field, up to the first invalid field. A value that is not length-delimited keeps its encoding.
func ListFields(message []byte, field protowire.Number) (values [][]byte) {
	for {
		number, wireType, length := protowire.ConsumeField(message)
		if length < 0 {
			return values
		}
		if number == field {
			_, _, tagLength := protowire.ConsumeTag(message)
			value := message[tagLength:length]
			if wireType == protowire.BytesType {
				value, _ = protowire.ConsumeBytes(value)
			}
			values = append(values, value)
		}
		message = message[length:]
	}
}

// GetField returns the last value of a field, as a decoder does, or nil.
func GetField(message []byte, field protowire.Number) []byte {
	values := ListFields(message, field)
	if len(values) == 0 {
		return nil
	}
	return values[len(values)-1]
}

// EncodeField returns a message with one length-delimited field.
func EncodeField(field protowire.Number, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, field, protowire.BytesType), value)
}
