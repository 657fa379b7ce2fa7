package chaos

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/pilgrim-cloud/declog/internal/chaos/checker"
	"github.com/pilgrim-cloud/declog/internal/chaos/history"
	"github.com/pilgrim-cloud/declog/internal/clock"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	followerCount = 2
	// randomReadInterval is the time between two random reads from one honest validator.
	randomReadInterval = 500 * time.Millisecond
	requestTimeout     = 2 * time.Second
)

// startReaders runs the followers, and a random reader for each honest validator, until ctx ends.
func (r *recorder) startReaders(ctx context.Context, group *sync.WaitGroup) {
	for number := range followerCount {
		group.Go(func() {
			r.followLog(ctx, fmt.Sprintf("%x-%d", r.Seed, number))
		})
	}
	for _, validator := range r.honest {
		group.Go(func() {
			for random := rand.New(rand.NewPCG(r.Seed, streamReaders+uint64(validator))); clock.Sleep(ctx, randomReadInterval); {
				r.readEntry(ctx, validator, random.Uint64N(r.confirmedSize.Load()+1))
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

// readEntry records only an answer: a validator may be down or stale.
func (r *recorder) readEntry(ctx context.Context, validator int, index uint64) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	response, err := r.services[validator].GetDecision(ctx, &pb.GetDecisionRequest{Selector: &pb.GetDecisionRequest_Index{Index: index}})
	if err == nil {
		certificate := response.GetCertificate()
		r.writer.WriteRecord(history.Record{Read: &history.Read{
			Validator: validator, Receipt: r.recordCertificate(certificate, index), InclusionProof: certificate.GetInclusionProof(),
		}})
	}
}
