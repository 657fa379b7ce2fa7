package chaos

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/internal/clock"
	"github.com/pilgrim-cloud/declog/internal/lab/chaos/checker"
	"github.com/pilgrim-cloud/declog/internal/lab/chaos/history"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	followerCount = 2
	// randomReadInterval is the time between two random reads from one honest validator.
	randomReadInterval = 500 * time.Millisecond
	requestTimeout     = 2 * time.Second
	// One in readsPerRetrieval random reads also fetches the evidence.
	readsPerRetrieval = 4
)

// startReaders runs the followers, the access probes, and a random reader for each honest validator, until ctx ends.
func (r *recorder) startReaders(ctx context.Context, group *sync.WaitGroup) {
	for number := range followerCount {
		group.Go(func() {
			r.followLog(ctx, fmt.Sprintf("%x-%d", r.Seed, number))
		})
	}
	group.Go(func() { r.probeAccess(ctx) })
	for _, validator := range r.honest {
		group.Go(func() {
			for random := rand.New(rand.NewPCG(r.Seed, streamReaders+uint64(validator))); clock.Sleep(ctx, randomReadInterval); {
				confirmedSize := r.confirmedSize.Load()
				r.readEntry(ctx, validator, random.Uint64N(confirmedSize+1), confirmedSize, random.IntN(readsPerRetrieval) == 0)
			}
		})
	}
}

func (r *recorder) followLog(ctx context.Context, name string) {
	var index uint64
	for decision, err := range r.client.FollowLog(ctx, 0) {
		followed := &history.FollowedEntry{Follower: name, ExpectedIndex: index}
		switch {
		case err == nil:
			followed.LeafHash = checker.HashLeaf(checker.EncodeMessage(decision.Entry))
		case ctx.Err() == nil:
			followed.Error = err.Error()
		default:
			return
		}
		r.writer.WriteRecord(history.Record{FollowedEntry: followed})
		index++
	}
}

// readEntry records only an answer: a validator may be down or stale. It may not deny an entry below confirmedSize.
func (r *recorder) readEntry(ctx context.Context, validator int, index, confirmedSize uint64, withEvidence bool) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	response, err := r.getService(validator).GetDecision(ctx, &pb.GetDecisionRequest{Selector: &pb.GetDecisionRequest_Index{Index: index}, KnownLogSize: confirmedSize})
	if err != nil {
		if index < confirmedSize {
			r.recordMiss(validator, index, err)
		}
		return
	}
	certificate := response.GetCertificate()
	r.writer.WriteRecord(history.Record{Read: &history.Read{
		Validator: validator, Receipt: r.recordCertificate(certificate, index), InclusionProof: certificate.GetInclusionProof(),
	}})
	if withEvidence && certificate.GetEntry().GetDecision() != nil {
		if evidence, err := r.fetchEvidence(ctx, validator, index); err == nil {
			r.writeRetrieval(&history.Retrieval{Index: index, IsUnderLoad: true}, evidence, nil)
		}
	}
}

// fetchEvidence asks a validator that has served the entry at index.
func (r *recorder) fetchEvidence(ctx context.Context, validator int, index uint64) (*pb.Evidence, error) {
	response, err := r.getService(validator).GetEvidence(ctx, &pb.GetEvidenceRequest{Index: index})
	r.recordMiss(validator, index, err)
	return &pb.Evidence{Manifest: response.GetManifest(), Contents: response.GetContents()}, err
}

// recordMiss records err if it claims that the entry or its evidence does not exist.
func (r *recorder) recordMiss(validator int, index uint64, err error) {
	if connect.CodeOf(err) == connect.CodeNotFound {
		r.writer.WriteRecord(history.Record{Miss: &history.Miss{TimeMs: time.Now().UnixMilli(), Validator: validator, Index: index, Error: err.Error()}})
	}
}
