package rationale

import (
	"bytes"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const testAuthor = 7

// testBatch is the second announcement of the block at height 11.
type testBatch struct {
	ledger.OrderedRationales
	shardPush, checkerPush *pb.RationalePush
}

func makeTestBatch(packed []byte) testBatch {
	encoding, shards := newCoder(getTestLog()).Encode(packed)
	return testBatch{
		OrderedRationales: ledger.OrderedRationales{
			RationaleBatch: ballot.NewRationaleBatch(encoding, nil), Author: testAuthor,
			Position: ballot.Position{Height: 11, Offset: 1}, ListDigest: signing.Digest{9},
		},
		shardPush: &pb.RationalePush{
			Encoding:   encoding,
			ShardData:  shards[testSelf].GetData(),
			ShardProof: shards[testSelf].GetProof(),
		},
		checkerPush: &pb.RationalePush{Encoding: encoding, Packed: packed},
	}
}

func makeValidBatch(size int) testBatch {
	return makeTestBatch(packBundle([][]byte{bytes.Repeat([]byte{1}, size)}, nil))
}

func (r *scriptedReplica) proposeBatch(batch testBatch) {
	r.holder.HandleProposed(batch.Position.Height, &ledger.Batch{
		Rationales: []ledger.BatchRationale{
			{},
			{RationaleBatch: batch.RationaleBatch, Author: batch.Author},
		},
		RationalesDigest: batch.ListDigest,
	})
}

func (r *scriptedReplica) receivePush(push *pb.RationalePush) {
	r.holder.HandlePush(testAuthor, push)
	r.runCallbacks()
}

// requireAcknowledgement takes "stored", "checked" or "nothing" as the content of the next ballot.
func (r *scriptedReplica) requireAcknowledgement(batch testBatch, expected string) {
	r.t.Helper()
	var expectedList []ballot.RationaleAcknowledgement
	if expected != "nothing" {
		expectedList = append(expectedList, ballot.RationaleAcknowledgement{
			Position: batch.Position, ListDigest: batch.ListDigest, IsChecked: expected == "checked",
		})
	}
	r.sequence++
	if actual := r.holder.TakeAcknowledgements(
		r.sequence,
	); !bytes.Equal(
		actual,
		ballot.EncodeRationaleAcknowledgements(expectedList),
	) {
		r.t.Fatalf("the ballot has the acknowledgements %x, expected %s", actual, expected)
	}
}

func TestHolderAcknowledgesOnceAfterThePushTheBlockAndTheSync(t *testing.T) {
	for _, isPushFirst := range []bool{true, false} {
		r, batch := newScriptedReplica(t), makeValidBatch(500)
		if !isPushFirst {
			r.proposeBatch(batch)
		}
		r.syncStore()
		r.receivePush(batch.shardPush)
		if r.requireAcknowledgement(batch, "nothing"); isPushFirst {
			r.syncStore()
			r.requireAcknowledgement(batch, "nothing")
			r.proposeBatch(batch)
		} else {
			r.syncStore()
		}
		r.requireAcknowledgement(batch, "stored")
		r.requireAcknowledgement(batch, "nothing")
		r.restartAfterPowerLoss()
		require.Value(r.store.GetShard(batch.ShardRoot))
	}
}

func TestWholeBatchAddsTheCheck(t *testing.T) {
	for _, size := range []int{500, 2 * maxOrderingPushBytes} {
		r, batch := newScriptedReplica(t), makeValidBatch(size)
		r.proposeBatch(batch)
		r.receivePush(batch.shardPush)
		r.syncStore()
		r.requireAcknowledgement(batch, "stored")
		r.receivePush(batch.checkerPush)
		r.syncStore()
		r.requireAcknowledgement(batch, "checked")
	}
}

func TestHolderAcknowledgesNoInvalidOrOtherBatch(t *testing.T) {
	for name, build := range map[string]func(testBatch) (testBatch, *pb.RationalePush){
		"other root": func(batch testBatch) (testBatch, *pb.RationalePush) {
			return batch, makeValidBatch(501).shardPush
		},
		"other size": func(batch testBatch) (testBatch, *pb.RationalePush) {
			batch.PackedSize++
			return batch, batch.shardPush
		},
		"damaged shard": func(batch testBatch) (testBatch, *pb.RationalePush) {
			batch.shardPush.ShardData[0] ^= 1
			return batch, batch.shardPush
		},
		"content of another root": func(batch testBatch) (testBatch, *pb.RationalePush) {
			batch.checkerPush.Packed[headerBytes] ^= 1
			return batch, batch.checkerPush
		},
		"format of evidence": func(testBatch) (testBatch, *pb.RationalePush) {
			batch := makeTestBatch(make([]byte, 500))
			return batch, batch.checkerPush
		},
		"empty push": func(batch testBatch) (testBatch, *pb.RationalePush) { return batch, &pb.RationalePush{} },
	} {
		t.Run(name, func(t *testing.T) {
			r := newScriptedReplica(t)
			batch, push := build(makeValidBatch(500))
			r.receivePush(push)
			r.proposeBatch(batch)
			r.syncStore()
			r.requireAcknowledgement(batch, "nothing")
		})
	}
}

func TestHolderRepeatsAnAcknowledgementUntilTheLedgerHasIt(t *testing.T) {
	r, batch := newScriptedReplica(t), makeValidBatch(500)
	r.receivePush(batch.checkerPush)
	r.syncStore()
	orphaned := batch
	orphaned.ListDigest[0]++
	r.proposeBatch(orphaned)
	r.requireAcknowledgement(orphaned, "checked")
	r.finalizeBlock(ledger.RationaleActivity{Admitted: []ledger.OrderedRationales{batch.OrderedRationales}})
	r.requireAcknowledgement(batch, "checked")
	r.finalizeBlock(ledger.RationaleActivity{})
	r.requireAcknowledgement(batch, "checked")
	r.pending[0].StoredBy.Add(testSelf)
	r.pending[0].CheckedBy.Add(testSelf)
	r.finalizeBlock(ledger.RationaleActivity{})
	r.requireAcknowledgement(batch, "nothing")
	if r.finalizeBlock(
		ledger.RationaleActivity{Durable: []ledger.OrderedRationales{batch.OrderedRationales}},
	); len(
		r.holder.announcements,
	) > 0 {
		t.Errorf("the holder keeps %d announcements, expected 0", len(r.holder.announcements))
	}
}

func TestHolderAcknowledgesNoShardThatTheStoreMayEvict(t *testing.T) {
	r, batch := newScriptedReplica(t), makeValidBatch(500)
	r.receivePush(batch.shardPush)
	r.syncStore()
	r.now += time.Duration(getTestLog().Parameters.GetEvidenceTimeoutMs()) * time.Millisecond
	r.proposeBatch(batch)
	r.holder.RunMaintenance()
	r.requireAcknowledgement(batch, "nothing")
	r.proposeBatch(batch)
	r.requireAcknowledgement(batch, "nothing")
}

func TestOnlyDurableBatchesAndTimeRefillThePushQuota(t *testing.T) {
	r, batch := newScriptedReplica(t), makeValidBatch(maxPushQuotaBytes/8-headerBytes)
	requireStoredCount := func(expectedCount int) {
		t.Helper()
		for range 20 {
			r.receivePush(batch.shardPush)
		}
		if len(r.holder.expiries) != expectedCount {
			t.Fatalf("the holder has stored %d pushes, expected %d", len(r.holder.expiries), expectedCount)
		}
	}
	requireStoredCount(8)
	r.finalizeBlock(ledger.RationaleActivity{Admitted: []ledger.OrderedRationales{batch.OrderedRationales}})
	requireStoredCount(8)
	r.finalizeBlock(ledger.RationaleActivity{Durable: []ledger.OrderedRationales{batch.OrderedRationales}})
	requireStoredCount(9)
	r.now += time.Duration(batch.PackedSize) * time.Second / pushQuotaBytesPerSecond
	requireStoredCount(10)
	r.holder.HandlePush(testAuthor+1, batch.checkerPush)
	r.runCallbacks()
	requireStoredCount(11)
}

func FuzzHolderStoresOnlyValidShards(f *testing.F) {
	batch := makeValidBatch(100)
	f.Add(signing.Marshal(batch.shardPush))
	f.Add(signing.Marshal(batch.checkerPush))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		push := &pb.RationalePush{}
		if signing.Unmarshal(encoded, push) != nil {
			return
		}
		r := newScriptedReplica(t)
		r.receivePush(push)
		r.syncStore()
		for root := range r.holder.shards {
			require.NoError(
				t,
				r.holder.coder.VerifyShard(push.GetEncoding(), require.Value(r.store.GetShard(root)), testSelf),
			)
		}
	})
}
