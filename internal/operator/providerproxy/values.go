package providerproxy

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/vmihailenco/msgpack/v5"
	"github.com/vmihailenco/msgpack/v5/msgpcode"

	"github.com/pilgrim-cloud/declog/internal/rawproto"
	"github.com/pilgrim-cloud/declog/terraform"
)

// encodeObject returns the DynamicValue of an object whose attributes are strings or null.
func encodeObject(values map[string]any) []byte {
	encoded, _ := msgpack.Marshal(values) // These types cannot fail.
	return rawproto.EncodeField(messagePackField, encoded)
}

// decodeObject converts a DynamicValue to the values that a plan's JSON has for it. Null gives nil.
func decodeObject(dynamicValue []byte) (map[string]any, error) {
	value, err := decodeValue(msgpack.NewDecoder(bytes.NewReader(rawproto.GetField(dynamicValue, messagePackField))))
	if err != nil {
		return nil, fmt.Errorf("invalid MessagePack: %w", err)
	}
	object, isObject := value.(map[string]any)
	if !isObject && value != nil {
		return nil, errors.New("the value is neither an object nor null")
	}
	return object, nil
}

// decodeValue needs no schema, unlike the decoder of go-cty.
func decodeValue(decoder *msgpack.Decoder) (any, error) {
	switch code, err := decoder.PeekCode(); {
	case err != nil:
		return nil, err
	case msgpcode.IsExt(code):
		return terraform.GetUnknownValue(), decoder.Skip()
	case msgpcode.IsFixedMap(code) || code == msgpcode.Map16 || code == msgpcode.Map32:
		return decodeMembers(decoder)
	case msgpcode.IsFixedArray(code) || code == msgpcode.Array16 || code == msgpcode.Array32:
		return decodeElements(decoder)
	case msgpcode.IsFixedNum(code) || msgpcode.Float <= code && code <= msgpcode.Int64:
		return decoder.DecodeFloat64()
	}
	return decoder.DecodeInterface()
}

func decodeMembers(decoder *msgpack.Decoder) (any, error) {
	members := map[string]any{}
	count, err := decoder.DecodeMapLen()
	for ; count > 0 && err == nil; count-- {
		var name string
		if name, err = decoder.DecodeString(); err == nil {
			members[name], err = decodeValue(decoder)
		}
	}
	return members, err
}

func decodeElements(decoder *msgpack.Decoder) (any, error) {
	elements := []any{}
	count, err := decoder.DecodeArrayLen()
	for ; count > 0 && err == nil; count-- {
		var element any
		element, err = decodeValue(decoder)
		elements = append(elements, element)
	}
	if len(elements) == 2 {
		if _, isType := elements[0].([]byte); isType { // An attribute of dynamic type has its type before its value.
			return elements[1], err
		}
	}
	return elements, err
}
