package client

import (
	"context"
	"io"
	"net"
	"net/http"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/proto/declog/v1/declogv1connect"
)

// Connect holds an encoded request until its answer, which for a burst would be a second copy of all evidence. So it encodes
// a submission without the contents, and the transport appends them from the bundle's own memory. A decoder merges both parts.

var (
	evidenceField   = (&pb.SubmitRequest{}).ProtoReflect().Descriptor().Fields().ByName("evidence").Number()
	compressedField = (&pb.SubmitRequest{}).ProtoReflect().Descriptor().Fields().ByName("compressed_contents").Number()
	contentsField   = (&pb.Evidence{}).ProtoReflect().Descriptor().Fields().ByName("contents").Number()
)

// bodySuffixKey is the context key of the net.Buffers that appendBodySuffix appends.
type bodySuffixKey struct{}

// detachContents returns request without the contents of its evidence, and the context with which to send it.
func detachContents(ctx context.Context, request *pb.SubmitRequest) (context.Context, *pb.SubmitRequest) {
	contents, compressed := request.GetEvidence().GetContents(), request.GetCompressedContents()
	if len(contents) == 0 && len(compressed) == 0 {
		return ctx, request
	}
	var headers []byte
	encodeHeader := func(field protowire.Number, size int) []byte {
		start := len(headers)
		headers = protowire.AppendVarint(protowire.AppendTag(headers, field, protowire.BytesType), uint64(size))
		return headers[start:]
	}
	suffix := make(net.Buffers, 1, 1+2*len(contents))
	for _, content := range contents {
		suffix = append(suffix, encodeHeader(contentsField, len(content)), content)
	}
	suffix[0] = encodeHeader(evidenceField, countBytes(suffix))
	if len(compressed) > 0 {
		suffix = append(suffix, encodeHeader(compressedField, len(compressed)), compressed)
	}
	return context.WithValue(ctx, bodySuffixKey{}, suffix), &pb.SubmitRequest{
		SignedProposal: request.GetSignedProposal(), Evidence: &pb.Evidence{Manifest: request.GetEvidence().GetManifest()},
		Detach: request.GetDetach(), ScannedRulesId: request.GetScannedRulesId(), Salt: request.GetSalt(),
	}
}

func countBytes(buffers net.Buffers) (count int) {
	for _, buffer := range buffers {
		count += len(buffer)
	}
	return count
}

// appendBodySuffix completes a submission from detachContents. An interceptor's own requests have the same context, and stay unchanged.
func appendBodySuffix(request *http.Request) {
	suffix, hasSuffix := request.Context().Value(bodySuffixKey{}).(net.Buffers)
	if !hasSuffix || request.URL.Path != declogv1connect.DecisionServiceSubmitProcedure {
		return
	}
	extendBody := func(body io.ReadCloser) io.ReadCloser {
		return &filledBody{Reader: io.MultiReader(body, new(slices.Clone(suffix))), Closer: body}
	}
	getBody := request.GetBody
	request.Body, request.ContentLength = extendBody(request.Body), request.ContentLength+int64(countBytes(suffix))
	request.GetBody = func() (io.ReadCloser, error) {
		body, err := getBody()
		return extendBody(body), err
	}
}

// filledBody fills each buffer, because net/http sends one frame for each read.
type filledBody struct {
	io.Reader
	io.Closer
}

func (b *filledBody) Read(buffer []byte) (byteCount int, err error) {
	for byteCount < len(buffer) && err == nil {
		var readCount int
		readCount, err = b.Reader.Read(buffer[byteCount:])
		byteCount += readCount
	}
	return byteCount, err
}
