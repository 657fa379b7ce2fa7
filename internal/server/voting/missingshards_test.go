package voting

import (
	"testing"

	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/server/environment"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// V6-372. A retry can repeat the shard root of an attempt that the validator acknowledged before it lost its disk.
func TestAcknowledgedShardIsNotMissedBesideAnotherAttemptWithItsRoot(t *testing.T) {
	t.Parallel()
	root, acknowledgedID, missedID := signing.Digest{1}, signing.Digest{2}, signing.Digest{3}
	header := &pb.Attempt{Encoding: &pb.Encoding{ShardRoot: root[:]}}
	v := &Voter{config: Config{Environment: &environment.Environment{}}, tasks: map[signing.Digest]*task{
		acknowledgedID: {admitted: &ledger.Attempt{Header: header, StoredBy: validatorset.New(0)}},
		missedID:       {admitted: &ledger.Attempt{Header: header}, expectsPush: true},
	}}
	for _, closedIDs := range [][]signing.Digest{{acknowledgedID, missedID}, {missedID, acknowledgedID}, {missedID}} {
		if isMissed, expected := v.listMissedShards(closedIDs)[root], len(closedIDs) == 1; isMissed != expected {
			t.Errorf("isMissed is %t for the attempts %v, expected %t", isMissed, closedIDs, expected)
		}
	}
}
