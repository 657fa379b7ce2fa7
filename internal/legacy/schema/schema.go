// Package schema decodes messages as release 0.5 did. A faulty validator can have ordered a field that only a later
// release defines. The legacy ledgers dropped it as unknown, and must keep doing so whatever the schema gains.
package schema

import (
	_ "embed"
	"fmt"
	"sync"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/types/descriptorpb"
	"google.golang.org/protobuf/types/dynamicpb"

	"github.com/pilgrim-cloud/declog/signing"
)

// descriptorSet is the output of `buf build --exclude-source-info --as-file-descriptor-set` at commit a1a6e503.
//
//go:embed version5.binpb
var descriptorSet []byte

var getTypes = sync.OnceValue(func() *dynamicpb.Types {
	set := &descriptorpb.FileDescriptorSet{}
	if err := proto.Unmarshal(descriptorSet, set); err != nil {
		panic(fmt.Sprintf("decode version5.binpb: %v", err))
	}
	files, err := protodesc.NewFiles(set)
	if err != nil {
		panic(fmt.Sprintf("link version5.binpb: %v", err))
	}
	return dynamicpb.NewTypes(files)
})

// Unmarshal is signing.Unmarshal with the schema of release 0.5, which must have the type of message.
func Unmarshal(encoded []byte, message proto.Message) error {
	frozenType, err := getTypes().FindMessageByName(proto.MessageName(message))
	if err != nil {
		panic(fmt.Sprintf("find %s in version5.binpb: %v", proto.MessageName(message), err))
	}
	frozen := frozenType.New().Interface()
	if err := signing.Unmarshal(encoded, frozen); err != nil {
		return err
	}
	return signing.Unmarshal(signing.Marshal(frozen), message)
}
