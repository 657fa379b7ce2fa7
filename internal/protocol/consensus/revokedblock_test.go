package consensus

import (
	"bytes"
	"errors"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// Validators release their verdicts on an irrevocable block, so its revocation is an uncounted draw.
func TestIrrevocablePayloadSurvivesMoreThanTLostDisks(t *testing.T) {
	var c *cluster
	var released *pb.BlockHeader
	runIrrevocableHandover(t, func(voters []*simulatedNode) {
		c = voters[0].cluster
		for _, header := range c.checker.irrevocable {
			if header.GetHeight() > released.GetHeight() {
				released = header
			}
		}
		delete(c.checker.irrevocable, released.GetHeight()) // The checker would end the test.
		for _, node := range voters {
			node.crash()
			node.disk = simulatedDisk{safetyFile: node.disk.safetyFile}
			node.start()
		}
	})
	var violation error
	if !bytes.Equal(c.checker.finalized[released.GetHeight()-1].block.GetHeader().GetPayloadDigest(), released.GetPayloadDigest()) {
		violation = errors.New("the block is revoked")
	}
	knownbug.ExpectFailure(t, "L26", violation, "is revoked")
}
