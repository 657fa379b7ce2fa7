package client

import (
	"context"
	"sync"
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

type sharedProof struct {
	done        chan struct{}
	isConfirmed bool
}

// confirmCheckpoint is proveCheckpoint with one proof for all answers of a block. A failure is not shared, because it is the claim of one source.
func (p *pool) confirmCheckpoint(ctx context.Context, source declogv1connect.DecisionServiceClient, header *pb.BlockHeader) error {
	key := checkpointKey{logSize: header.GetCheckpoint().GetLogSize(), logRoot: string(header.GetCheckpoint().GetLogRoot())}
	if key.logSize == 0 || header.GetVersion() < firstPinnedVersion { // These can pass without a proof.
		return p.proveCheckpoint(ctx, source, header)
	}
	own := &sharedProof{done: make(chan struct{})}
	if loaded, isLoaded := p.proofs.byCheckpoint.LoadOrStore(key, own); isLoaded {
		select {
		case <-loaded.(*sharedProof).done:
			if loaded.(*sharedProof).isConfirmed {
				return nil
			}
		case <-time.After(sharedProofWait):
		case <-ctx.Done():
			return ctx.Err()
		}
		return p.proveCheckpoint(ctx, source, header)
	}
	defer close(own.done)
	err := p.proveCheckpoint(ctx, source, header)
	if own.isConfirmed = err == nil; own.isConfirmed {
		time.AfterFunc(sharedProofLifetime, func() { p.proofs.byCheckpoint.Delete(key) })
	} else {
		p.proofs.byCheckpoint.Delete(key)
	}
	return err
}
