package wire

import "google.golang.org/protobuf/encoding/protowire"

// View reads single fields of an encoded message without allocating. It returns the first occurrence of a field where
// a decoder merges all, so it is only for messages that signing.Marshal has encoded.
type View []byte

// GetBytes returns a bytes, string or message field, which aliases v, or nil if the field is absent.
func (v View) GetBytes(number protowire.Number) View {
	value, _ := protowire.ConsumeBytes(v.findValue(number, protowire.BytesType))
	return value[:len(value):len(value)]
}

// GetVarint returns an integer or enum field, or 0 if the field is absent.
func (v View) GetVarint(number protowire.Number) uint64 {
	value, _ := protowire.ConsumeVarint(v.findValue(number, protowire.VarintType))
	return value
}

// findValue returns the suffix of v that starts with the field's value. It stops at a malformed field.
func (v View) findValue(number protowire.Number, wireType protowire.Type) []byte {
	for {
		actualNumber, actualType, tagSize := protowire.ConsumeTag(v)
		if tagSize < 0 {
			return nil
		}
		if v = v[tagSize:]; actualNumber == number && actualType == wireType {
			return v
		}
		valueSize := protowire.ConsumeFieldValue(actualNumber, actualType, v)
		if valueSize < 0 {
			return nil
		}
		v = v[valueSize:]
	}
}
