package client

import (
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/internal/net/rpc"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// A request names the size of the pin, and its answer has a consistency chain from there. Other answers move the pin
// meanwhile, so the chain also passes through the recent checkpoints. If it is absent or invalid, or lacks the
// current pin, the client requests a proof, and only that one's failure counts against the validator.
// See journal/decisions/receipts-with-proofs.md.

// maxPinnedPrefixes covers about a second of blocks.
const maxPinnedPrefixes = 96

// pinnedPrefixes has the checkpoints that the latest chains have proved, for answers that later ones have overtaken.
//
// Invariant: the last element extends all others. They are used only while that element is the pin.
type pinnedPrefixes struct {
	mutex     sync.Mutex
	ascending []rpc.Prefix
	// largestWaiting is the largest of the answers that have awaited mutex since the pin last moved. One write of the
	// pin's file then serves all of them. With a write for each block, a slow disk would limit the client's rate.
	largestWaiting atomic.Pointer[chainedCheckpoint]
}

// chainedCheckpoint is a certified checkpoint with an untrusted chain.
type chainedCheckpoint struct {
	checkpoint *pb.Checkpoint
	chain      *pb.ConsistencyChain
}

func (p *pinnedPrefixes) addWaiting(answer *chainedCheckpoint) {
	for {
		largest := p.largestWaiting.Load()
		if largest != nil && largest.checkpoint.GetLogSize() >= answer.checkpoint.GetLogSize() ||
			p.largestWaiting.CompareAndSwap(largest, answer) {
			return
		}
	}
}

// attachedChain is the consistency chain of one answer.
type attachedChain struct {
	// sentPin is the pin when the request was sent. It is nil if there was none.
	sentPin *pb.Checkpoint
	chain   *pb.ConsistencyChain
}

// requestChain ignores an unreadable pin, which proveCheckpoint and confirmSource report if the answer needs it.
func (p *pool) requestChain(request connect.AnyRequest) *attachedChain {
	pinned, _ := p.pin.PeekCheckpoint()
	request.Header().Set(rpc.PinnedSizeHeader, strconv.FormatUint(pinned.GetLogSize(), 10))
	return &attachedChain{sentPin: pinned}
}

func (a *attachedChain) readResponse(response connect.AnyResponse) {
	if message, hasField := response.Any().(interface{ GetConsistencyChain() *pb.ConsistencyChain }); hasField {
		a.chain = message.GetConsistencyChain()
	}
}

// statesPin reports whether the answer's source has stated that its log contains sentPin.
func (a *attachedChain) statesPin() bool {
	prefixes, _ := rpc.ComputePrefixes(a.chain)
	return findPrefix(prefixes, a.sentPin) >= 0
}

func findPrefix(prefixes []rpc.Prefix, checkpoint *pb.Checkpoint) int {
	return slices.IndexFunc(prefixes, func(prefix rpc.Prefix) bool { return prefix.Matches(checkpoint) })
}

func endsWith(prefixes []rpc.Prefix, checkpoint *pb.Checkpoint) bool {
	return len(prefixes) > 0 && prefixes[len(prefixes)-1].Matches(checkpoint)
}

// confirmByChain reports whether the pinned history is proved, without a request, to contain the checkpoint of
// a certified header. A larger checkpoint becomes the pin.
func (p *pool) confirmByChain(header *pb.BlockHeader, attached *attachedChain) bool {
	if p.proofs.isConfirmed(header) {
		return true
	}
	// A checkpoint that was already outdated at the request may be the end of a log that was rolled back.
	checkpoint := header.GetCheckpoint()
	if checkpoint.GetLogSize() < attached.sentPin.GetLogSize() || !p.linkCheckpoint(checkpoint, attached.chain) {
		return false
	}
	p.proofs.recordConfirmation(header)
	return true
}

func (p *pool) linkCheckpoint(checkpoint *pb.Checkpoint, chain *pb.ConsistencyChain) bool {
	known, own := &p.prefixes, &chainedCheckpoint{checkpoint, chain}
	known.addWaiting(own)
	known.mutex.Lock()
	defer known.mutex.Unlock()
	pinned, err := p.pin.ReadCheckpoint()
	if err != nil {
		return false
	}
	if !endsWith(known.ascending, pinned) { // A requested proof or another process has moved the pin.
		known.ascending = nil
	}
	if checkpoint.GetLogSize() <= pinned.GetLogSize() {
		return findPrefix(known.ascending, checkpoint) >= 0
	}
	largest := known.largestWaiting.Swap(nil)
	return largest != nil && largest != own && p.movePin(pinned, largest, checkpoint) ||
		p.movePin(pinned, own, checkpoint)
}

// movePin replaces pinned by next, if the chain of next passes through pinned and required. The caller holds the mutex
// of the prefixes.
func (p *pool) movePin(pinned *pb.Checkpoint, next *chainedCheckpoint, required *pb.Checkpoint) bool {
	known, checkpoint := &p.prefixes, next.checkpoint
	prefixes, err := rpc.ComputePrefixes(next.chain)
	pinIndex := findPrefix(prefixes, pinned)
	if err != nil || !endsWith(prefixes, checkpoint) || pinned != nil && pinIndex < 0 {
		return false
	}
	if findPrefix(prefixes, required) < 0 {
		return false
	}
	if isSwapped, err := p.pin.CompareAndSwap(pinned, checkpoint); err != nil || !isSwapped {
		return false
	}
	if known.ascending != nil {
		prefixes = append(known.ascending, prefixes[pinIndex+1:]...)
	}
	known.ascending = prefixes[max(len(prefixes)-maxPinnedPrefixes, 0):]
	return true
}
