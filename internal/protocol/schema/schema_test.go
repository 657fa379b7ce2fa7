package schema

import (
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/descriptorpb"
	"google.golang.org/protobuf/types/dynamicpb"

	"github.com/pilgrim-cloud/declog/internal/rawproto"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	laterVersion = signing.ProtocolVersion + 1
	laterNumber  = 99
)

var operationDescriptor = (*pb.Operation)(nil).ProtoReflect().Descriptor()

// buildLaterOperation returns Operation as the next release might define it: Client has a further field, and Role a
// further value.
func buildLaterOperation(t testing.TB) protoreflect.MessageDescriptor {
	fieldOptions, valueOptions := &descriptorpb.FieldOptions{}, &descriptorpb.EnumValueOptions{}
	proto.SetExtension(fieldOptions, pb.E_Since, uint32(laterVersion))
	proto.SetExtension(valueOptions, pb.E_ValueSince, uint32(laterVersion))
	set := &descriptorpb.FileDescriptorSet{}
	isAdded := map[string]bool{}
	var addFile func(protoreflect.FileDescriptor)
	addFile = func(source protoreflect.FileDescriptor) {
		if isAdded[source.Path()] {
			return
		}
		isAdded[source.Path()] = true
		for index := range source.Imports().Len() {
			addFile(source.Imports().Get(index))
		}
		file := protodesc.ToFileDescriptorProto(source)
		for _, message := range file.GetMessageType() {
			if message.GetName() == "Client" {
				message.Field = append(message.Field, &descriptorpb.FieldDescriptorProto{
					Name: new("later"), Number: new(int32(laterNumber)), Options: fieldOptions,
					Type: descriptorpb.FieldDescriptorProto_TYPE_UINT32.Enum(),
				})
			}
		}
		for _, enum := range file.GetEnumType() {
			if enum.GetName() == "Role" {
				enum.Value = append(enum.Value, &descriptorpb.EnumValueDescriptorProto{
					Name: new("ROLE_LATER"), Number: new(int32(laterNumber)), Options: valueOptions,
				})
			}
		}
		set.File = append(set.File, file)
	}
	addFile(operationDescriptor.ParentFile())
	files, err := protodesc.NewFiles(set)
	require.NoError(t, err)
	return require.Value(files.FindDescriptorByName(operationDescriptor.FullName())).(protoreflect.MessageDescriptor)
}

func encodeVarintField(number protowire.Number, value uint64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(nil, number, protowire.VarintType), value)
}

// clientCases holds encodings of Client, with the first version that accepts each, or 0 if none does.
var clientCases = map[string]struct {
	encoded      []byte
	firstVersion uint32
}{
	"known fields": {
		signing.Marshal(&pb.Client{Name: "a", Roles: []pb.Role{pb.Role_ROLE_READER, pb.Role_ROLE_CANARY}}),
		signing.ProtocolVersion,
	},
	"unpacked value":              {encodeVarintField(3, uint64(pb.Role_ROLE_READER)), signing.ProtocolVersion},
	"later field":                 {encodeVarintField(laterNumber, 1), laterVersion},
	"later field with zero value": {encodeVarintField(laterNumber, 0), laterVersion},
	"later value":                 {encodeVarintField(3, laterNumber), laterVersion},
	"later packed value":          {rawproto.EncodeField(3, []byte{1, laterNumber}), laterVersion},
	"unknown field":               {encodeVarintField(laterNumber-1, 1), 0},
	"unknown high field":          {encodeVarintField(protowire.MaxValidNumber, 1), 0},
	"unknown value":               {encodeVarintField(3, laterNumber-1), 0},
	"wrong wire type":             {encodeVarintField(1, 1), 0},
	"truncated value":             {rawproto.EncodeField(1, []byte("ab"))[:3], 0},
	"truncated packed value":      {rawproto.EncodeField(3, []byte{0x80}), 0},
}

func wrapClient(encoded []byte) []byte { return rawproto.EncodeField(3, encoded) }

func TestFieldsAndValuesAreValidFromTheirVersionOn(t *testing.T) {
	t.Parallel()
	current, later := GetType(operationDescriptor), GetType(buildLaterOperation(t))
	for name, test := range clientCases {
		for _, check := range []struct {
			release string
			table   *Type
			version uint32
		}{{"current", current, signing.ProtocolVersion}, {"next", later, signing.ProtocolVersion}, {"next", later, laterVersion}} {
			err := check.table.Check(check.version, wrapClient(test.encoded))
			if isValid := test.firstVersion != 0 && test.firstVersion <= check.version; isValid != (err == nil) {
				t.Errorf("%s: the %s release returned %v in version %d, expected validity: %t",
					name, check.release, err, check.version, isValid)
			}
		}
	}
}

func TestNestingIsBounded(t *testing.T) {
	t.Parallel()
	var encoded []byte
	for range maxDepth {
		encoded = rawproto.EncodeField(3, encoded) // DescriptorProto.nested_type
	}
	recursive := GetType((*descriptorpb.DescriptorProto)(nil).ProtoReflect().Descriptor())
	require.ErrorContains(t, recursive.Check(signing.ProtocolVersion, encoded), "levels deep")
}

// Before the finalization, both releases accept the same bytes and decode the same message from them.
func FuzzReleasesAgree(f *testing.F) {
	for _, test := range clientCases {
		f.Add(wrapClient(test.encoded))
	}
	laterDescriptor := buildLaterOperation(f)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		current, later, retained := &pb.Operation{}, dynamicpb.NewMessage(laterDescriptor), &pb.Operation{}
		err, laterErr := Unmarshal(signing.ProtocolVersion, encoded, current), Unmarshal(signing.ProtocolVersion, encoded, later)
		if (err == nil) != (laterErr == nil) {
			t.Fatalf("the current release returned %v, and the next %v", err, laterErr)
		}
		if err != nil {
			return
		}
		for _, source := range [][]byte{encoded, signing.Marshal(later)} {
			if require.NoError(t, proto.Unmarshal(source, retained)); !proto.Equal(current, retained) {
				t.Fatalf("decoding gave %v, and with unknown fields %v", current, retained)
			}
		}
	})
}
