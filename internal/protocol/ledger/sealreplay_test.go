package ledger

import (
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// The clock skew peaks before the first replayed block, and still determines the steady clock afterwards.
func TestSealReplayFindsTheSealingTimesAfterUnknownClockSkew(t *testing.T) {
	const blocksPerSegment, firstNumber = 4, 2
	h, random := newHarness(t), rand.New(rand.NewPCG(1, 2))
	h.online = validatorset.Set{}
	replay := NewSealReplay(h.Log, firstNumber)
	for number, maxSkewMs := range []int64{1, 3000, 1, 1, 1000, 6000, 1, 8000, 1} {
		for offset := range blocksPerSegment {
			for validator := range everyone.All() {
				h.extraBallots = append(h.extraBallots, h.signBallot(validator, h.height+1, h.nowMs-random.Int64N(maxSkewMs)+maxSkewMs/3))
			}
			if offset == blocksPerSegment-1 {
				h.queueAcknowledgements(everyone, newSegment(uint64(number), validatorCount))
			}
			header, payload := h.buildBlock(300)
			if h.ledger.Execute(header, DecodeBatch(payload)); number >= firstNumber {
				replay.AddBlock(&pb.Block{Header: header, Payload: payload})
			}
		}
	}
	catalog := h.ledger.GetCatalog()
	expected, parent := catalog[firstNumber:len(catalog)-1], catalog[len(catalog)-1]
	var children []*pb.Segment
	for _, child := range expected {
		children = append(children, newSegment(child.GetNumber(), validatorCount))
	}
	candidates := slices.Collect(replay.ListCandidates(children, parent))
	index := slices.IndexFunc(candidates, func(candidate []*pb.Segment) bool {
		return slices.EqualFunc(candidate, expected, func(a, b *pb.Segment) bool { return proto.Equal(a, b) })
	})
	if index < 1 {
		t.Errorf("the sealing times have index %d among %d candidates, expected an index above 0", index, len(candidates))
	}
}
