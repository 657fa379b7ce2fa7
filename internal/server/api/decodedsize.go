package api

import (
	"context"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/pilgrim-cloud/declog/internal/net/rpc"
)

// unchargedElementCount exceeds the elements of a usual request, which is charged only for its body.
const unchargedElementCount = 256

// chargeDecodedRequest replaces the memory that admission has reserved for the decoding with an estimate of what the request holds.
// It is the first interceptor that can wait, so no request waits uncharged.
func chargeDecodedRequest(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		origin, elementCount := getCaller(ctx), countElements(request.Any().(proto.Message).ProtoReflect())
		if err := origin.lease.reserveBytes(int64(max(elementCount-unchargedElementCount, 0)) * rpc.DecodedFieldBytes); err != nil {
			return nil, err
		}
		return next(ctx, request)
	}
}

// countElements returns the number of submessages and list elements in message, at any depth.
func countElements(message protoreflect.Message) (count int) {
	for field, value := range message.Range {
		switch {
		case field.IsList():
			count += value.List().Len()
			for index := 0; field.Message() != nil && index < value.List().Len(); index++ {
				count += countElements(value.List().Get(index).Message())
			}
		case field.Message() != nil:
			count += 1 + countElements(value.Message())
		}
	}
	return count
}
