package ballot

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	// MaxPayloadBytes is the size limit of an encoded pb.Payload, before compression.
	MaxPayloadBytes = 3 << 20
	// MaxPayloadBallots bounds the ballot signatures that one block makes every replica verify.
	MaxPayloadBallots = 4096

	payloadWindowBytes = 256 << 10
)

// One encoder and one decoder serve the whole process. Concurrent calls take turns.
var (
	getEncoder = sync.OnceValue(func() *zstd.Encoder {
		return requireCodec(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
			zstd.WithWindowSize(payloadWindowBytes), zstd.WithLowerEncoderMem(true), zstd.WithEncoderCRC(false)))
	})
	getDecoder = sync.OnceValue(func() *zstd.Decoder {
		return requireCodec(zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(MaxPayloadBytes)))
	})
)

// payloadBuffers take the decoder's output, which it would otherwise reallocate for each frame of a payload.
var payloadBuffers = sync.Pool{New: func() any { return new([]byte) }}

func requireCodec[T any](codec T, err error) T {
	if err != nil {
		panic(fmt.Sprintf("invalid zstd options: %v", err))
	}
	return codec
}

// EncodePayload returns a block's payload. The caller keeps ballots within MaxPayloadBytes and MaxPayloadBallots.
func EncodePayload(ballots []*pb.SignedBallot) []byte {
	if len(ballots) == 0 {
		return nil
	}
	return getEncoder().EncodeAll(signing.Marshal(&pb.Payload{Ballots: ballots}), nil)
}

// DecodePayload returns the ballots of a block's payload, whose bodies it does not decode. It omits those that fail
// CheckFields for the block's version.
func DecodePayload(version uint32, payload []byte) ([]*pb.SignedBallot, error) {
	if len(payload) == 0 {
		return nil, nil
	}
	buffer := payloadBuffers.Get().(*[]byte)
	defer payloadBuffers.Put(buffer)
	encoded, err := getDecoder().DecodeAll(payload, (*buffer)[:0])
	if err != nil {
		return nil, fmt.Errorf("decompress payload of %d bytes: %w", len(payload), err)
	}
	*buffer = encoded
	ballots, err := decodeBallots(bytes.Clone(encoded))
	return slices.DeleteFunc(ballots, func(signed *pb.SignedBallot) bool { return CheckFields(version, signed) != nil }), err
}
