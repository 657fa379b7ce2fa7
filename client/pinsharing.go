package client

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/proto/declog/v1/declogv1connect"
)

const (
	// sharedProofWait bounds the delay that one silent validator causes for the answers of the others.
	sharedProofWait = 250 * time.Millisecond
	// sharedProofLifetime is short, so that a log that is rolled back to a confirmed checkpoint is still detected.
	sharedProofLifetime = time.Second
)

// sharedProofs maps a checkpointKey to its *sharedProof, which is running or has recently succeeded.
type sharedProofs struct{ byCheckpoint sync.Map }

type checkpointKey struct {
	logSize uint64
	logRoot string
}

func getCheckpointKey(header *pb.BlockHeader) checkpointKey {
	return checkpointKey{logSize: header.GetCheckpoint().GetLogSize(), logRoot: string(header.GetCheckpoint().GetLogRoot())}
}

type sharedProof struct {
	done         chan struct{}
	finish       sync.Once
	attemptCount atomic.Int32
	isConfirmed  atomic.Bool
}

func (s *sharedProofs) isConfirmed(header *pb.BlockHeader) bool {
	proof, isFound := s.byCheckpoint.Load(getCheckpointKey(header))
	return isFound && proof.(*sharedProof).isConfirmed.Load()
}

// confirmCheckpoint is proveCheckpoint with one proof for all answers of a block. A failure is not shared, because it is the claim of one source.
func (p *pool) confirmCheckpoint(ctx context.Context, source declogv1connect.DecisionServiceClient, header *pb.BlockHeader) error {
	key := getCheckpointKey(header)
	if key.logSize == 0 { // It can pass without a proof.
		return p.proveCheckpoint(ctx, source, header)
	}
	loaded, isWaiting := p.proofs.byCheckpoint.LoadOrStore(key, &sharedProof{done: make(chan struct{})})
	proof := loaded.(*sharedProof)
	for isWaiting { // Each timeout lets only one of the waiting calls ask its own source, so a slow proof causes little more work.
		attemptCount := proof.attemptCount.Load()
		select {
		case <-proof.done:
			if proof.isConfirmed.Load() {
				return nil
			}
			return p.proveCheckpoint(ctx, source, header)
		case <-time.After(sharedProofWait):
			isWaiting = !proof.attemptCount.CompareAndSwap(attemptCount, attemptCount+1)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	err := p.proveCheckpoint(ctx, source, header)
	p.proofs.finishProof(key, proof, err == nil)
	return err
}

// recordConfirmation also ends the wait for a running proof of the checkpoint.
func (s *sharedProofs) recordConfirmation(header *pb.BlockHeader) {
	key := getCheckpointKey(header)
	proof, _ := s.byCheckpoint.LoadOrStore(key, &sharedProof{done: make(chan struct{})})
	s.finishProof(key, proof.(*sharedProof), true)
}

func (s *sharedProofs) finishProof(key checkpointKey, proof *sharedProof, isConfirmed bool) {
	proof.finish.Do(func() {
		if proof.isConfirmed.Store(isConfirmed); isConfirmed {
			time.AfterFunc(sharedProofLifetime, func() { s.byCheckpoint.Delete(key) })
		} else {
			s.byCheckpoint.Delete(key)
		}
		close(proof.done)
	})
}
