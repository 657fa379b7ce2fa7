package api

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestRetriesGetBallotsWhoseCollectionOutlastsACall(t *testing.T) {
	t.Parallel()
	for _, failureCount := range []int64{0, 1} {
		synctest.Test(t, func(t *testing.T) {
			var collections slowCollections
			var finishedCount atomic.Int64
			collect := func(ctx context.Context, certificate *pb.Certificate) error {
				select {
				case <-ctx.Done():
					return ctx.Err()
				case <-time.After(maxRequestTime * 5 / 2):
				}
				if finishedCount.Add(1) <= failureCount {
					return errors.New("a block is unavailable")
				}
				certificate.Ballots = []*pb.BallotProof{{}}
				return nil
			}
			certificate := &pb.Certificate{Entry: &pb.Entry{Index: 7}}
			for callCount := 0; callCount < 10 && len(certificate.GetBallots()) == 0; callCount++ {
				ctx, cancel := context.WithTimeout(t.Context(), maxRequestTime)
				if err := collections.attachBallots(ctx, certificate, collect); (err == nil) != (len(certificate.GetBallots()) == 1) {
					t.Errorf("attachBallots returned error %v with %d ballots", err, len(certificate.GetBallots()))
				}
				cancel()
			}
			if len(certificate.GetBallots()) != 1 || finishedCount.Load() != failureCount+1 {
				t.Errorf("the certificate has %d ballots after %d collections, expected 1 after %d", len(certificate.GetBallots()), finishedCount.Load(), failureCount+1)
			}
		})
	}
}
