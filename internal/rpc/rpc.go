// Package rpc holds the wire settings that the API server and the Go client share.
package rpc

import (
	"fmt"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/signing"
)

// MaxWait is the upper bound of a request's wait_ms.
const MaxWait = 30 * time.Second

// MaxBallotProofBytes is the upper bound of the ballots in one full certificate.
const MaxBallotProofBytes = 64 << 20

// NewHTTP2Config returns windows and frames large enough that a typical bundle is one write with no flow-control
// stall, and pings that close a connection whose peer went silent before TCP would.
func NewHTTP2Config() *http.HTTP2Config {
	return &http.HTTP2Config{
		MaxConcurrentStreams:          8192,
		MaxReadFrameSize:              256 << 10,
		MaxReceiveBufferPerConnection: 4<<20 - 1,
		MaxReceiveBufferPerStream:     2 << 20,
		SendPingTimeout:               3 * time.Second,
		PingTimeout:                   5 * time.Second,
	}
}

// WithCanonicalCodec replaces the binary codec with one that discards unknown fields, which no digest may cover.
func WithCanonicalCodec() connect.Option { return connect.WithCodec(canonicalCodec{}) }

type canonicalCodec struct{}

func (canonicalCodec) Name() string { return "proto" }

func (c canonicalCodec) Marshal(value any) ([]byte, error) { return c.MarshalAppend(nil, value) }

// MarshalAppend lets Connect encode into its pooled buffers.
func (canonicalCodec) MarshalAppend(buffer []byte, value any) ([]byte, error) {
	message, isMessage := value.(proto.Message)
	if !isMessage {
		return nil, fmt.Errorf("%T is not a protobuf message", value)
	}
	return proto.MarshalOptions{}.MarshalAppend(buffer, message)
}

func (canonicalCodec) Unmarshal(encoded []byte, value any) error {
	message, isMessage := value.(proto.Message)
	if !isMessage {
		return fmt.Errorf("%T is not a protobuf message", value)
	}
	return signing.Unmarshal(encoded, message)
}
