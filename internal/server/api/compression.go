package api

import (
	"context"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/internal/net/rpc"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// decompressContents charges the decoded bytes to the caller's lease before it allocates them.
func decompressContents(ctx context.Context, request *pb.SubmitRequest) error {
	if len(request.GetCompressedContents()) == 0 {
		return nil
	}
	size, err := rpc.GetDecompressedSize(request)
	if err != nil {
		return connect.NewError(connect.CodeInvalidArgument, err)
	}
	if err := getCaller(ctx).lease.addBytes(int64(max(size-len(request.GetCompressedContents()), 0))); err != nil {
		return err
	}
	if err := rpc.DecompressContents(request); err != nil {
		return connect.NewError(connect.CodeInvalidArgument, err)
	}
	return nil
}
