package client

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// buildChain returns the chain through sizes.
func (l *mockLog) buildChain(sizes ...uint64) *pb.ConsistencyChain {
	chain, begin := &pb.ConsistencyChain{LogSizes: sizes}, uint64(0)
	for _, end := range sizes {
		chain.Hashes, begin = append(chain.Hashes, slices.Concat(l.hashRange(begin, end)...)...), end
	}
	return chain
}

// newLetterLog returns a log with one entry for each letter.
func newLetterLog(letters string) *mockLog { return newMockLog(strings.Split(letters, "")...) }

func TestChainsLinkConcurrentAnswersOnlyToThePinnedHistory(t *testing.T) {
	t.Parallel()
	// answer has the checkpoint of the log with letters, and a chain of the log with chainLetters, if those differ.
	type answer struct {
		letters, chainLetters string
		sizes                 []uint64
		isLinked              bool
	}
	for name, test := range map[string]struct {
		sentPin string
		answers []answer
		pinSize uint64
	}{
		"in order": {"a", []answer{{"abc", "", []uint64{1, 3}, true}, {"abcde", "", []uint64{1, 3, 5}, true}}, 5},
		"overtaken": {"a", []answer{
			{"abcd", "", []uint64{1, 2, 4}, true}, {"abcde", "", []uint64{1, 4, 5}, true},
			{"ab", "", []uint64{1, 2}, true},
		}, 5},
		"new client":         {"", []answer{{"abc", "", []uint64{2, 3}, true}, {"ab", "", []uint64{2}, true}}, 3},
		"no chain":           {"a", []answer{{"ab", "", nil, false}}, 1},
		"chain omits a pin":  {"a", []answer{{"ab", "", []uint64{1, 2}, true}, {"abc", "", []uint64{1, 3}, false}}, 2},
		"second history":     {"ab", []answer{{"axy", "", []uint64{2, 3}, false}}, 2},
		"chain of other log": {"ab", []answer{{"axy", "abc", []uint64{2, 3}, false}}, 2},
		"chain ends later":   {"a", []answer{{"ab", "abx", []uint64{1, 2, 3}, false}}, 1},
		"fork after the request": {"a", []answer{
			{"abc", "", []uint64{1, 2, 3}, true},
			{"ax", "", []uint64{1, 2}, false}, {"axy", "", []uint64{1, 3}, false},
			{"axyz", "", []uint64{1, 3, 4}, false},
		}, 3},
		"rolled back": {"ab", []answer{{"abc", "", []uint64{1, 2, 3}, true}, {"a", "", []uint64{1}, false}}, 3},
	} {
		p := &pool{pin: genesis.NewMemoryPin()}
		getHeader := func(letters string) *pb.BlockHeader { return newLetterLog(letters).signCheckpoint().GetHeader() }
		if test.sentPin != "" {
			require.Value(p.pin.CompareAndSwap(nil, getHeader(test.sentPin).GetCheckpoint()))
		}
		attached := p.requestChain(connect.NewRequest(&pb.SubmitRequest{}))
		for _, answer := range test.answers {
			attached.chain = newLetterLog(cmp.Or(answer.chainLetters, answer.letters)).buildChain(answer.sizes...)
			if isLinked := p.confirmByChain(getHeader(answer.letters), attached); isLinked != answer.isLinked {
				t.Errorf("%s: %q is linked: %t, expected %t", name, answer.letters, isLinked, answer.isLinked)
			}
		}
		if size := require.Value(p.pin.ReadCheckpoint()).GetLogSize(); size != test.pinSize {
			t.Errorf("%s: the pin has log_size %d, expected %d", name, size, test.pinSize)
		}
	}
}

func TestOneMoveOfThePinServesTheWaitingAnswersOfItsHistory(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		letters, chainLetters, expectedPin string
		sizes                              []uint64
	}{
		"same history":           {"abcd", "abcd", "abcd", []uint64{1, 2, 4}},
		"chain omits the answer": {"abcd", "abcd", "ab", []uint64{1, 4}},
		"fork after the pin":     {"axyz", "axyz", "ab", []uint64{1, 2, 4}},
		"chain of other log":     {"axyz", "abcd", "ab", []uint64{1, 2, 4}},
	} {
		getHeader := func(letters string) *pb.BlockHeader { return newLetterLog(letters).signCheckpoint().GetHeader() }
		p := &pool{pin: genesis.NewMemoryPin()}
		require.Value(p.pin.CompareAndSwap(nil, getHeader("a").GetCheckpoint()))
		waitingChain := newLetterLog(test.chainLetters).buildChain(test.sizes...)
		p.prefixes.addWaiting(&chainedCheckpoint{getHeader(test.letters).GetCheckpoint(), waitingChain})
		if !p.confirmByChain(getHeader("ab"), &attachedChain{chain: newLetterLog("ab").buildChain(1, 2)}) {
			t.Errorf("%s: an answer with a valid chain is not linked", name)
		}
		pinned, expected := require.Value(p.pin.ReadCheckpoint()), getHeader(test.expectedPin).GetCheckpoint()
		if !slices.Equal(pinned.GetLogRoot(), expected.GetLogRoot()) {
			t.Errorf("%s: the pin has log_size %d, expected the root of %q", name, pinned.GetLogSize(), test.expectedPin)
		}
	}
}

func TestPrefixesOfAReplacedPinLinkNothing(t *testing.T) {
	t.Parallel()
	p, first := &pool{pin: genesis.NewMemoryPin()}, newLetterLog("abc")
	if !p.confirmByChain(first.signCheckpoint().GetHeader(), &attachedChain{chain: first.buildChain(2, 3)}) {
		t.Fatal("a client without a pin refuses a valid chain")
	}
	p.pin = genesis.NewMemoryPin()
	require.Value(p.pin.CompareAndSwap(nil, newLetterLog("xyz").signCheckpoint().GetHeader().GetCheckpoint()))
	if p.confirmByChain(newLetterLog("ab").signCheckpoint().GetHeader(), &attachedChain{}) {
		t.Error("a prefix of the former pin is linked to the new one")
	}
}

func TestPendingAnswerNeedsAProofUnlessItsChainStatesThePin(t *testing.T) {
	t.Parallel()
	for letters, expectedCount := range map[string]int32{"ab": 0, "ax": 1} {
		var proofCount atomic.Int32
		c, _ := startCluster(
			t,
			newLetterLog("ab"),
			func(_ context.Context, request any, honest func() (any, error)) (any, error) {
				if _, isProof := request.(*pb.ProveConsistencyRequest); isProof {
					proofCount.Add(1)
					return honest()
				}
				return &pb.GetDecisionResponse{ConsistencyChain: newLetterLog(letters).buildChain(2)}, nil
			},
		)
		c.pool.pin = pinResources(t, "a", "b").OpenPin()
		require.Value(
			c.pool.listEndpoints()[0].getService().GetDecision(newContext(t, testTimeout), &pb.GetDecisionRequest{}),
		)
		if proofCount.Load() != expectedCount {
			t.Errorf("the chain of %q causes %d proofs, expected %d", letters, proofCount.Load(), expectedCount)
		}
	}
}
