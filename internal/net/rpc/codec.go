package rpc

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"sync"

	"connectrpc.com/connect"
	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/net/wire"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	// maxRequestFields leaves room for a manifest of bundle.MaxItems attested items.
	maxRequestFields = 8192
	// maxActionFields leaves room for a governance action of 256 KiB, in which a field takes at least two bytes.
	maxActionFields = 128 << 10
	// maxResponseFields leaves room for a page of receipts with the largest configurations. A response may also have one field
	// for each bytesPerResponseField, as a full certificate that consists of attempt IDs does.
	maxResponseFields, bytesPerResponseField = 512 << 10, 32
	// maxParallelResponseFields is the field count above which a process decodes one response at a time.
	maxParallelResponseFields = 64 << 10
	// DecodedFieldBytes is a high estimate of the memory of one decoded field, which can be an empty submessage of two bytes.
	DecodedFieldBytes = 256
)

// NewHandlerOptions returns codecs that bound the memory of a decoded request and discard unknown fields, which
// no digest may cover. It unregisters gzip; see journal/decisions/client-api.md.
func NewHandlerOptions() connect.HandlerOption {
	return connect.WithHandlerOptions(
		connect.WithCodec(binaryCodec{maxRequestFields}),
		connect.WithCodec(jsonCodec{"json"}),
		connect.WithCodec(jsonCodec{"json; charset=utf-8"}),
		connect.WithCompression("gzip", nil, nil),
	)
}

// NewClientOptions is the counterpart of NewHandlerOptions.
func NewClientOptions() connect.ClientOption {
	return connect.WithClientOptions(connect.WithCodec(NewClientCodec()), connect.WithAcceptCompression("gzip", nil, nil))
}

// NewClientCodec returns the codec of NewClientOptions.
func NewClientCodec() connect.Codec { return responseCodec{binaryCodec{maxParallelResponseFields}} }

// EstimateDecodedActionBytes returns the memory that a SubmitActionRequest of bodyBytes can take after decoding.
func EstimateDecodedActionBytes(bodyBytes int64) int64 {
	return min(bodyBytes/2, maxActionFields) * DecodedFieldBytes
}

// getFieldLimit returns limit, or more for a request that only an operator may send.
func getFieldLimit(message any, limit int) int {
	if _, isAction := message.(*pb.SubmitActionRequest); isAction {
		return max(limit, maxActionFields)
	}
	return limit
}

// The codecs assert proto.Message because Connect passes them only the generated types and gRPC's status.

type binaryCodec struct{ maxFieldCount int }

func (binaryCodec) Name() string { return "proto" }

func (c binaryCodec) Marshal(message any) ([]byte, error) { return c.MarshalAppend(nil, message) }

// MarshalAppend lets Connect encode into its pooled buffers.
func (binaryCodec) MarshalAppend(buffer []byte, message any) ([]byte, error) {
	return proto.MarshalOptions{}.MarshalAppend(buffer, message.(proto.Message))
}

func (c binaryCodec) Unmarshal(encoded []byte, message any) error {
	return wire.Unmarshal(encoded, message.(proto.Message), getFieldLimit(message, c.maxFieldCount))
}

// largeResponseMutex keeps concurrent false responses from multiplying their memory. Each is garbage as soon as it fails verification.
var largeResponseMutex sync.Mutex

type responseCodec struct{ binaryCodec }

func (c responseCodec) Unmarshal(encoded []byte, message any) error {
	err := c.binaryCodec.Unmarshal(encoded, message)
	if _, isLarge := errors.AsType[*wire.FieldCountError](err); !isLarge {
		return err
	}
	largeResponseMutex.Lock()
	defer largeResponseMutex.Unlock()
	return binaryCodec{max(maxResponseFields, len(encoded)/bytesPerResponseField)}.Unmarshal(encoded, message)
}

type jsonCodec struct{ name string }

func (c jsonCodec) Name() string { return c.name }

func (jsonCodec) Marshal(message any) ([]byte, error) {
	return protojson.Marshal(message.(proto.Message))
}

func (jsonCodec) Unmarshal(encoded []byte, message any) error {
	maxFieldCount := getFieldLimit(message, maxRequestFields)
	maxTokenCount := 2 * maxFieldCount // A field is a name and a value.
	decoder := jsontext.NewDecoder(bytes.NewBuffer(encoded))
	for range maxTokenCount {
		if _, err := decoder.ReadToken(); errors.Is(err, io.EOF) {
			return protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(encoded, message.(proto.Message))
		} else if err != nil {
			return err
		}
	}
	return fmt.Errorf("message has more than %d fields", maxFieldCount)
}
