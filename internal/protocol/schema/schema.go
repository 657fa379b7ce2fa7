// Package schema refuses the fields and enum values that a protocol version lacks.
//
// In a mixed cluster, one release would read a field that the other drops, and their ledgers would diverge. So both
// refuse an ordered message with a field that is unknown, or whose option `since` is above the version of the epoch.
// The result depends only on the bytes and that version, never on the release.
package schema

import (
	"fmt"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// maxDepth bounds the stack for a recursive type.
const maxDepth = 32

// Type is the table of a message's fields. It is immutable.
type Type struct {
	name protoreflect.Name
	// fields is indexed by field number. An unused element has since 0.
	fields []field
}

type field struct {
	since    uint32
	wireType protowire.Type
	// isPackable is set for a repeated number, which may also have protowire.BytesType.
	isPackable bool
	message    *Type
	// valueVersions holds the first version of each value of an enum. It is nil for other kinds.
	valueVersions map[uint64]uint32
}

// types maps each protoreflect.MessageDescriptor to its *Type.
var types sync.Map

// GetType returns the table of the descriptor, whose field numbers must be small.
func GetType(descriptor protoreflect.MessageDescriptor) *Type {
	found, isFound := types.Load(descriptor)
	if !isFound {
		found, _ = types.LoadOrStore(descriptor, buildType(descriptor, map[protoreflect.FullName]*Type{}))
	}
	return found.(*Type)
}

func buildType(descriptor protoreflect.MessageDescriptor, built map[protoreflect.FullName]*Type) *Type {
	if t := built[descriptor.FullName()]; t != nil {
		return t
	}
	t := &Type{name: descriptor.Name()}
	built[descriptor.FullName()] = t
	for index := range descriptor.Fields().Len() {
		source := descriptor.Fields().Get(index)
		f := field{since: getFirstVersion(source), wireType: getWireType(source.Kind())}
		f.isPackable = source.IsList() && f.wireType != protowire.BytesType
		if source.Message() != nil {
			f.message = buildType(source.Message(), built)
		} else if source.Enum() != nil {
			f.valueVersions = map[uint64]uint32{}
			for index := range source.Enum().Values().Len() {
				value := source.Enum().Values().Get(index)
				f.valueVersions[uint64(value.Number())] = getFirstVersion(value)
			}
		}
		t.fields = append(t.fields, make([]field, max(int(source.Number())+1-len(t.fields), 0))...)
		t.fields[source.Number()] = f
	}
	return t
}

// getFirstVersion takes a field or an enum value, and returns at least signing.BaseVersion.
func getFirstVersion(descriptor protoreflect.Descriptor) uint32 {
	option := pb.E_Since
	if _, isValue := descriptor.(protoreflect.EnumValueDescriptor); isValue {
		option = pb.E_ValueSince
	}
	return max(proto.GetExtension(descriptor.Options(), option).(uint32), signing.BaseVersion)
}

func getWireType(kind protoreflect.Kind) protowire.Type {
	switch kind {
	case protoreflect.StringKind, protoreflect.BytesKind, protoreflect.MessageKind:
		return protowire.BytesType
	case protoreflect.Fixed32Kind, protoreflect.Sfixed32Kind, protoreflect.FloatKind:
		return protowire.Fixed32Type
	case protoreflect.Fixed64Kind, protoreflect.Sfixed64Kind, protoreflect.DoubleKind:
		return protowire.Fixed64Type
	}
	return protowire.VarintType
}

// GetMaxFieldNumber returns the highest number of any version that this release knows.
func (t *Type) GetMaxFieldNumber() protowire.Number { return protowire.Number(len(t.fields) - 1) }

// Check returns an error unless the protocol version has each field and enum value of the encoded message.
// Earlier versions than signing.BaseVersion count as that. It allocates nothing for a valid message.
func (t *Type) Check(version uint32, encoded []byte) error {
	return t.checkFields(max(version, signing.BaseVersion), encoded, maxDepth)
}

func (t *Type) checkFields(version uint32, encoded []byte, depthLimit int) error {
	if depthLimit == 0 {
		return fmt.Errorf("%s is nested more than %d levels deep", t.name, maxDepth)
	}
	for len(encoded) > 0 {
		number, wireType, tagSize := protowire.ConsumeTag(encoded)
		if tagSize < 0 {
			return fmt.Errorf("decode %s: %w", t.name, protowire.ParseError(tagSize))
		}
		if int(number) >= len(t.fields) || t.fields[number].since == 0 || t.fields[number].since > version {
			return fmt.Errorf("%s has field %d, which protocol version %d lacks", t.name, number, version)
		}
		f, value, size := &t.fields[number], encoded[tagSize:], 0
		switch {
		case wireType == protowire.BytesType && (f.wireType == wireType || f.isPackable):
			value, size = protowire.ConsumeBytes(value)
		case wireType == f.wireType:
			size = protowire.ConsumeFieldValue(number, wireType, value)
			value = value[:max(size, 0)]
		default: // A decoder would drop it as unknown.
			return fmt.Errorf("field %d of %s has wire type %d, expected %d", number, t.name, wireType, f.wireType)
		}
		if size < 0 {
			return fmt.Errorf("decode field %d of %s: %w", number, t.name, protowire.ParseError(size))
		}
		if encoded = encoded[tagSize+size:]; f.message != nil {
			if err := f.message.checkFields(version, value, depthLimit-1); err != nil {
				return err
			}
		} else if f.valueVersions != nil && !f.hasValues(version, value) {
			return fmt.Errorf("field %d of %s has a value that protocol version %d lacks", number, t.name, version)
		}
	}
	return nil
}

// hasValues takes any number of encoded enum values.
func (f *field) hasValues(version uint32, encoded []byte) bool {
	for len(encoded) > 0 {
		value, size := protowire.ConsumeVarint(encoded)
		if since := f.valueVersions[value]; size < 0 || since == 0 || since > version {
			return false
		}
		encoded = encoded[size:]
	}
	return true
}

// Unmarshal decodes an ordered message that passes Type.Check.
func Unmarshal(version uint32, encoded []byte, message proto.Message) error {
	if err := GetType(message.ProtoReflect().Descriptor()).Check(version, encoded); err != nil {
		return err
	}
	return signing.Unmarshal(encoded, message)
}

// CheckMessage returns the error of Type.Check for the encoding of message.
func CheckMessage(version uint32, message proto.Message) error {
	return GetType(message.ProtoReflect().Descriptor()).Check(version, signing.Marshal(message))
}
