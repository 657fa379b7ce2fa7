package rpc

import (
	"bytes"
	"fmt"
	"sync"

	"github.com/klauspost/compress/s2"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// MaxCompressedContentBytes bounds the decoded size of SubmitRequest.compressed_contents.
const MaxCompressedContentBytes = 256 << 10

// minCompressedContentBytes is the size below which compression saves less than a packet or two.
const minCompressedContentBytes = 4 << 10

type compressionBuffers struct{ joined, block []byte }

var compressionBufferPool = sync.Pool{New: func() any {
	return &compressionBuffers{make([]byte, MaxCompressedContentBytes), make([]byte, s2.MaxEncodedLen(MaxCompressedContentBytes))}
}}

// CompressContents returns the value for SubmitRequest.compressed_contents, or nil if the contents are to be sent as they are.
func CompressContents(contents [][]byte) []byte {
	size := 0
	for _, content := range contents {
		size += len(content)
	}
	if size < minCompressedContentBytes || size > MaxCompressedContentBytes {
		return nil
	}
	buffers := compressionBufferPool.Get().(*compressionBuffers)
	defer compressionBufferPool.Put(buffers)
	joined := buffers.joined[:0]
	for _, content := range contents {
		joined = append(joined, content...)
	}
	if block := s2.EncodeSnappy(buffers.block, joined); len(block) < size-size/4 {
		return bytes.Clone(block)
	}
	return nil
}

// GetDecompressedSize validates the size that the untrusted request.CompressedContents declares.
func GetDecompressedSize(request *pb.SubmitRequest) (int, error) {
	size, err := s2.DecodedLen(request.GetCompressedContents())
	if err != nil {
		return 0, fmt.Errorf("compressed_contents: %w", err)
	}
	var listedSize uint64
	for _, item := range request.GetEvidence().GetManifest().GetItems() {
		listedSize += min(item.GetSize(), MaxCompressedContentBytes+1)
	}
	if size == 0 || size > MaxCompressedContentBytes || uint64(size) != listedSize || len(request.GetEvidence().GetContents()) > 0 {
		return 0, fmt.Errorf("compressed_contents holds %d bytes, expected the total size of the manifest's items, from 1 to %d, and no evidence.contents", size, MaxCompressedContentBytes)
	}
	return size, nil
}

// DecompressContents moves request.CompressedContents into its evidence. GetDecompressedSize must have accepted request.
func DecompressContents(request *pb.SubmitRequest) error {
	joined, err := s2.Decode(nil, request.GetCompressedContents())
	if err != nil {
		return fmt.Errorf("compressed_contents: %w", err)
	}
	evidence := request.GetEvidence()
	for _, item := range evidence.GetManifest().GetItems() {
		evidence.Contents, joined = append(evidence.Contents, joined[:item.GetSize():item.GetSize()]), joined[item.GetSize():]
	}
	request.CompressedContents = nil
	return nil
}
