package verify

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/transparency-dev/merkle/proof"
	"github.com/transparency-dev/merkle/rfc6962"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// ErrForked means that two checkpoints of one log belong to different histories.
var ErrForked = errors.New("the log has a second history")

// VerifyConsistency returns nil if response proves that the log of second begins with the log of first, and ErrForked
// if it proves that it begins with other entries. Any other error means that response proves neither.
func VerifyConsistency(first, second *pb.Checkpoint, response *pb.ProveConsistencyResponse) error {
	for _, hash := range append([][]byte{response.GetFirstRoot()}, response.GetHashes()...) { // The Merkle library accepts hashes of any length.
		if _, err := signing.DecodeDigest(hash); err != nil {
			return fmt.Errorf("consistency proof: %w", err)
		}
	}
	err := proof.VerifyConsistency(rfc6962.DefaultHasher, first.GetLogSize(), second.GetLogSize(), response.GetHashes(), response.GetFirstRoot(), second.GetLogRoot())
	if _, isMismatch := errors.AsType[proof.RootMismatchError](err); isMismatch {
		err = errors.New("the proof gives another root")
	}
	if err != nil {
		return fmt.Errorf("checkpoint of size %d does not extend that of size %d: %w", second.GetLogSize(), first.GetLogSize(), err)
	}
	if !bytes.Equal(response.GetFirstRoot(), first.GetLogRoot()) {
		return fmt.Errorf("%w: its first %d entries have the root %.8x, expected %.8x", ErrForked, first.GetLogSize(), response.GetFirstRoot(), first.GetLogRoot())
	}
	return nil
}
