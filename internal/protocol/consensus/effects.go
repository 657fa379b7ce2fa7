package consensus

import (
	"errors"
	"iter"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// Effect is a request of a Core to its host: one of the types in this file.
// Messages, blocks and certificates are immutable in both directions.
type Effect interface{ isEffect() }

// Send sends to one peer, never to the replica itself. The host may drop the message.
type Send struct {
	Peer    int
	Message *pb.ConsensusMessage
}

// Broadcast sends to every peer.
type Broadcast struct{ Message *pb.ConsensusMessage }

// SendBlocks reads a bounded, possibly empty run of finalized blocks from the request's first height, and sends the
// result of Core.BuildBlockResponse to Peer. The host drops the request if one for that peer is in progress.
type SendBlocks struct {
	Peer    int
	Request *pb.BlockRequest
}

// StoreBlock appends a proposed or fetched block to the write buffer, after its parent.
type StoreBlock struct {
	ID    signing.Digest
	Block *pb.Block
}

// Persist appends State. The host calls Core.HandlePersisted with Token once it and all stored blocks are durable.
// Tokens increase, and the completion of one implies that of all earlier ones.
type Persist struct {
	State *pb.SafetyState
	Token uint64
	// FileState must also be durable in the safety file. It is nil while it may lack votes of an earlier run.
	FileState *pb.SafetyState
	// MaySign reports that a signature may follow the write.
	MaySign bool
}

// PrepareSafetyFile announces the likely FileState of the next Persist. The host may start to write it to the safety
// file.
type PrepareSafetyFile struct{ FileState *pb.SafetyState }

// BuildPayload asks for a call of Core.Propose, before any other event, with at most MaxPayloadBytes.
type BuildPayload struct{ Round uint64 }

// Execute executes the certified child of the last finalized block, without any irreversible effect. The host calls
// Core.HandleExecuted, at once or later. Finalize of the same block, or RollBack, precedes the next Execute.
type Execute struct {
	ID    signing.Digest
	Block *pb.Block
}

// Finalize makes the executed block final. After a checkpoint that ends the epoch, no further block is executed.
type Finalize struct {
	ID    signing.Digest
	Block *pb.Block
}

// RollBack undoes Execute. The host then calls Core.InstallSnapshot with the last finalized block.
type RollBack struct{}

// Certify delivers a verified certificate whose checkpoint is of a finalized block. Checkpoint heights never decrease.
type Certify struct{ Certificate *pb.QuorumCertificate }

// EnterTerm announces the initial term and each later one. Terms may be skipped.
type EnterTerm struct {
	Term   uint64
	Leader int
}

// PrefetchBlocks announces unverified blocks that a lagging replica expects to finalize next. The host may ignore it.
type PrefetchBlocks struct{ Blocks []*pb.Block }

// RequestSnapshot asks the host to fetch the snapshot that the certified Checkpoint names, and to call
// Core.InstallSnapshot. It is repeated while the snapshot is needed. Blocks may be finalized in the meantime.
type RequestSnapshot struct{ Checkpoint *pb.Checkpoint }

// Halt reports ErrDiverged or ErrForked. The Core signs and finalizes nothing afterwards, and the host must stop serving.
type Halt struct{ Cause error }

// ErrDiverged means that executing the finalized blocks gave another result than a quorum has certified.
var ErrDiverged = errors.New("the local checkpoint differs from the certified one")

// ErrForked means that a quorum has finalized a chain without a block that the replica has finalized.
var ErrForked = errors.New("a quorum has certified a second history")

func (Halt) isEffect()              {}
func (Send) isEffect()              {}
func (Broadcast) isEffect()         {}
func (SendBlocks) isEffect()        {}
func (StoreBlock) isEffect()        {}
func (Persist) isEffect()           {}
func (PrepareSafetyFile) isEffect() {}
func (BuildPayload) isEffect()      {}
func (Execute) isEffect()           {}
func (Finalize) isEffect()          {}
func (RollBack) isEffect()          {}
func (Certify) isEffect()           {}
func (EnterTerm) isEffect()         {}
func (PrefetchBlocks) isEffect()    {}
func (RequestSnapshot) isEffect()   {}

// TakeEffects removes the pending effects in the order in which the host must apply them.
// The loop body may call the Core; the iteration includes the resulting effects.
func (c *Core) TakeEffects() iter.Seq[Effect] {
	return func(yield func(Effect) bool) {
		for c.takenCount < len(c.effects) {
			c.takenCount++
			if !yield(c.effects[c.takenCount-1]) {
				return
			}
		}
		clear(c.effects)
		c.effects, c.takenCount = c.effects[:0], 0
	}
}

func (c *Core) emitEffect(effect Effect) { c.effects = append(c.effects, effect) }
