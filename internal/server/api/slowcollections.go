package api

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	// minSlowCollectionTime is the time for which a call must have collected ballots before its end starts a slowCollection.
	minSlowCollectionTime = 10 * time.Second
	maxSlowCollections    = 8
)

// slowCollections collects the ballots of a decision that was pending for more blocks than a call can read, so that a retry
// succeeds. One collection runs at a time, and the latest results are kept. It is safe for concurrent use.
type slowCollections struct {
	mutex       sync.Mutex
	collections []*slowCollection
	isRunning   bool
}

type slowCollection struct {
	entryIndex uint64
	// result and err are valid once finished is closed. result has only ballots and attempts.
	finished chan struct{}
	result   *pb.Certificate
	err      error
}

// attachBallots takes the result of a slowCollection for the entry of certificate, or else calls collect.
func (s *slowCollections) attachBallots(ctx context.Context, certificate *pb.Certificate, collect func(context.Context, *pb.Certificate) error) error {
	collection := s.findCollection(certificate.GetEntry().GetIndex())
	if collection == nil {
		startedAt := time.Now()
		err := collect(ctx, certificate)
		if err != nil && ctx.Err() != nil && time.Since(startedAt) >= minSlowCollectionTime {
			s.startCollection(proto.CloneOf(certificate), collect)
		}
		return err
	}
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-collection.finished:
		proto.Merge(certificate, collection.result)
		return collection.err
	}
}

func (s *slowCollections) findCollection(entryIndex uint64) *slowCollection {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, collection := range s.collections {
		if collection.entryIndex == entryIndex {
			return collection
		}
	}
	return nil
}

// startCollection takes ownership of certificate. The collection has no caller, because the call's lease has ended.
func (s *slowCollections) startCollection(certificate *pb.Certificate, collect func(context.Context, *pb.Certificate) error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isRunning {
		return
	}
	started := &slowCollection{entryIndex: certificate.GetEntry().GetIndex(), finished: make(chan struct{})}
	s.isRunning, s.collections = true, append(slices.Delete(s.collections, 0, max(len(s.collections)+1-maxSlowCollections, 0)), started)
	go func() {
		defer close(started.finished)
		started.err = collect(context.Background(), certificate)
		started.result = &pb.Certificate{Ballots: certificate.GetBallots(), Attempts: certificate.GetAttempts()}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.isRunning = false; started.err != nil {
			s.collections = s.collections[:len(s.collections)-1]
		}
	}()
}
