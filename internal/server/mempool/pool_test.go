package mempool

import (
	"slices"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const poolAuthorCount = 16

func addBallot(pool *ballotPool, author, sizeBytes int) {
	pool.add(author, buildBallot(author, sizeBytes), 0)
}

func buildBallot(author, sizeBytes int) *pb.SignedBallot {
	body := signing.Marshal(&pb.Ballot{Version: signing.FormatVersion, Validator: uint32(author), Sequence: 1, Statements: make([]byte, sizeBytes)})
	return &pb.SignedBallot{Body: body, Signature: make([]byte, signing.SignatureSize)}
}

// takeBallotCounts returns the number of each author's ballots in the next block.
func takeBallotCounts(t *testing.T, pool *ballotPool) (counts [poolAuthorCount]int) {
	t.Helper()
	for _, signed := range pool.takeBallots(&quotas{accounts: make([]account, poolAuthorCount)}, getTargetPayloadBytes(100)) {
		body, err := ballot.Decode(signed)
		require.NoError(t, err)
		counts[body.GetValidator()]++
	}
	return counts
}

func TestLargeBallotsOfAFewAuthorsTakeTurns(t *testing.T) {
	const largeAuthorCount = 3
	pool := newBallotPool(poolAuthorCount)
	for height := range 2 * largeAuthorCount {
		var expected [poolAuthorCount]int
		for author := range poolAuthorCount {
			if author < largeAuthorCount {
				addBallot(pool, author, maxExcessBytes)
			} else {
				addBallot(pool, author, 1000)
				expected[author] = 1
			}
		}
		expected[height%largeAuthorCount] = 1
		if counts := takeBallotCounts(t, pool); counts != expected {
			t.Errorf("block %d has ballot counts %v, expected %v", height, counts, expected)
		}
	}
}

func TestLargeBallotsOfMostAuthorsShareABlock(t *testing.T) {
	pool := newBallotPool(poolAuthorCount)
	for author := range poolAuthorCount {
		addBallot(pool, author, maxExcessBytes)
	}
	if counts := takeBallotCounts(t, pool); pool.hasContent() {
		t.Errorf("block has ballot counts %v, expected 1 for each author", counts)
	}
}

func TestOverdueBallotsDoNotTakeTurns(t *testing.T) {
	pool := newBallotPool(poolAuthorCount)
	addBallot(pool, 0, maxExcessBytes)
	addBallot(pool, 1, maxOverdueBytes/2)
	pool.addOverdue(2, 1, buildBallot(2, maxOverdueBytes-100))
	pool.addOverdue(3, 1, buildBallot(3, maxOverdueBytes))
	if counts, expected := takeBallotCounts(t, pool), [poolAuthorCount]int{0: 1, 2: 1}; counts != expected {
		t.Errorf("block has ballot counts %v, expected %v", counts, expected)
	}
}

func TestPartsCountTowardTheShareOfTheirAuthor(t *testing.T) {
	pool := newBallotPool(poolAuthorCount)
	takeBallotCounts(t, pool)
	addBallot(pool, 0, maxExcessBytes)
	for _, expectedCount := range []int{1, 0} {
		addBallot(pool, 1, minShareBytes*2/3)
		if count := len(pool.takePart(1, getTargetPayloadBytes(100))); count != expectedCount {
			t.Errorf("part has %d ballots, expected %d", count, expectedCount)
		}
	}
	if counts, expected := takeBallotCounts(t, pool), [poolAuthorCount]int{0: 1}; counts != expected {
		t.Errorf("the rest of the block has ballot counts %v, expected %v", counts, expected)
	}
}

func TestNeitherOverdueBallotOfAnAuthorDelaysTheOther(t *testing.T) {
	const author, largeSequence = 1, 100
	pool, allowed := newBallotPool(poolAuthorCount), &quotas{accounts: make([]account, poolAuthorCount)}
	large := buildBallot(author, maxExcessBytes)
	pool.addOverdue(author, largeSequence, large)
	for blockIndex := range uint64(2) {
		addBallot(pool, author-1, maxExcessBytes)
		addBallot(pool, author+1, maxExcessBytes)
		small := buildBallot(author, 100)
		if !pool.acceptsOverdue(buildReference(author, blockIndex+1, small)) {
			t.Fatalf("block %d: the pool refuses the ballot with priority", blockIndex)
		}
		pool.addOverdue(author, blockIndex+1, small)
		ballots := pool.takeBallots(allowed, getTargetPayloadBytes(100))
		if hasSmall, hasLarge := slices.Contains(ballots, small), slices.Contains(ballots, large); hasSmall != (blockIndex == 0) || hasLarge == hasSmall {
			t.Errorf("block %d has the small ballot: %t, and the large one: %t; expected first the small and then the large one", blockIndex, hasSmall, hasLarge)
		}
	}
	if pool.acceptsOverdue(&pb.BallotReference{Author: author, Sequence: largeSequence, HasPriority: true}) {
		t.Error("the pool accepts a sequence that a block already has")
	}
}
