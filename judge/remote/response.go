package remote

import (
	"errors"
	"fmt"
	"strings"
	"unicode/utf8"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

var (
	errUndecodableResponse = errors.New("the agent's response is not a JudgeResponse")
	rationaleFieldNumber   = (&pb.JudgeResponse{}).ProtoReflect().Descriptor().Fields().ByName("rationale").Number()
)

// sanitizeRationale returns text that a JudgeResponse can carry. A rationale decides nothing, so it must not invalidate its vote.
func sanitizeRationale(text string) string {
	return strings.ToValidUTF8(text[:min(len(text), maxChunkBytes)], string(utf8.RuneError))
}

// responseCodec sanitizes the rationale of a JudgeResponse, which protobuf would refuse unless it is UTF-8.
type responseCodec struct{ connect.Codec }

// MarshalAppend lets Connect encode into its pooled buffers.
func (responseCodec) MarshalAppend(buffer []byte, message any) ([]byte, error) {
	return proto.MarshalOptions{}.MarshalAppend(buffer, message.(proto.Message))
}

func (c responseCodec) Unmarshal(data []byte, message any) error {
	if _, isResponse := message.(*pb.JudgeResponse); !isResponse {
		return c.Codec.Unmarshal(data, message)
	}
	if err := c.Codec.Unmarshal(sanitizeResponse(data), message); err != nil {
		return fmt.Errorf("%w: %w", errUndecodableResponse, err)
	}
	return nil
}

// sanitizeResponse applies sanitizeRationale to an encoded JudgeResponse. It copies a malformed remainder.
func sanitizeResponse(data []byte) (sanitized []byte) {
	for {
		number, wireType, length := protowire.ConsumeField(data)
		if length < 0 {
			return append(sanitized, data...)
		}
		if number == rationaleFieldNumber && wireType == protowire.BytesType {
			_, _, tagLength := protowire.ConsumeTag(data)
			text, _ := protowire.ConsumeString(data[tagLength:])
			sanitized = protowire.AppendString(append(sanitized, data[:tagLength]...), sanitizeRationale(text))
		} else {
			sanitized = append(sanitized, data[:length]...)
		}
		data = data[length:]
	}
}

// isRefusedResponse reports whether the client has received the agent's assessment and refused it.
// Connect gives these errors the same codes as failures of the connection, so only their messages identify them.
func isRefusedResponse(err error) bool {
	return !connect.IsWireError(err) && (errors.Is(err, errUndecodableResponse) ||
		strings.Contains(err.Error(), "larger than configured max") || strings.Contains(err.Error(), "has multiple messages"))
}
