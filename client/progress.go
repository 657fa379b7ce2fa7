package client

import (
	"context"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pilgrim-cloud/declog/internal/net/rpc"
)

// minUploadRate, in bytes per second, bounds the time for which a validator can delay a hedge by reading an upload slowly.
const minUploadRate = 64 << 10

// uploadWindowBytes is the validators' HTTP/2 stream window. That much of an upload may be in buffers.
const uploadWindowBytes = 2 << 20

type countingBody struct {
	io.ReadCloser
	byteCount *atomic.Int64
}

func (b countingBody) Read(buffer []byte) (int, error) {
	byteCount, err := b.ReadCloser.Read(buffer)
	b.byteCount.Add(int64(byteCount))
	return byteCount, err
}

// cancelSlowerDownloads cancels each request whose response has not arrived twice as fast as an earlier one since the previous call.
// The client's own link is then the limit, and the responses would only share it. It reports whether it canceled any.
func (e *execution[T]) cancelSlowerDownloads() bool {
	fastest, count := &sentRequest{}, len(e.inFlight)
	e.inFlight = slices.DeleteFunc(e.inFlight, func(pending *sentRequest) bool {
		pending.recentBytes = pending.responder.receivedBytes.Swap(0)
		if pending.totalBytes += uint64(pending.recentBytes); pending.totalBytes > e.getMaxBytes() {
			pending.recentBytes = 0
		}
		if pending.recentBytes > 0 && pending.recentBytes <= 2*fastest.recentBytes {
			pending.cancel()
			fastest.promisedBytes = fastest.recentBytes
			return true
		}
		// A liar could otherwise send a burst during each hedge, and next to nothing in between.
		pending.hasSlowedDown = pending.hasSlowedDown || pending.recentBytes < pending.promisedBytes/2
		if !pending.hasSlowedDown && pending.recentBytes > fastest.recentBytes {
			fastest = pending
		}
		return false
	})
	return len(e.inFlight) < count
}

// upload is the transfer of a bundle.
type upload struct {
	responder *responder
	// deadline is the end of a transfer at minUploadRate.
	deadline time.Time
	// nextProbeAt is the earliest start of a probe: a concurrent upload that tests whether another route is faster.
	// probePause is the latest pause between probes. submission.mutex guards both.
	nextProbeAt time.Time
	probePause  time.Duration
}

// isProgressing reports whether the validator still reads the bundle, as its flow control frames show. u may be nil.
func (u *upload) isProgressing() bool {
	if u == nil || time.Now().After(u.deadline) {
		return false
	}
	connection := u.responder.connection.Load()
	return connection != nil && time.Since(connection.GetLastReadTime()) < baseHedgeDelay
}

// reserveProbe reports whether a probe may compete with current now.
func (s *submission) reserveProbe(current *upload) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if time.Now().Before(current.nextProbeAt) {
		return false
	}
	current.nextProbeAt = time.Now().Add(getHedgeDelay(s.bundle.GetSize()) + baseHedgeDelay)
	return true
}

func (s *submission) postponeProbe(winner *upload) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	winner.probePause = abandonFactor * max(winner.probePause, 2*getHedgeDelay(s.bundle.GetSize()))
	winner.nextProbeAt = time.Now().Add(winner.probePause)
}

// trackUpload records a large upload that starts now, and returns its context. If current is not nil, the upload is a probe.
// A probe that is neither acknowledged nor twice as fast as current after one hedge delay is canceled with errHedgeUnneeded,
// because the two probably share the client's link.
func (s *submission) trackUpload(ctx context.Context, current *upload) (_ context.Context, stop func()) {
	size := s.bundle.GetSize()
	started := &upload{responder: getResponder(ctx), deadline: time.Now().Add(time.Duration(size/minUploadRate) * time.Second)}
	if current == nil {
		s.upload.Store(started)
		return ctx, func() { s.upload.CompareAndSwap(started, nil) }
	}
	ctx, cancel := context.WithCancelCause(ctx)
	initialBytes := current.responder.sentBytes.Load()
	timer := time.AfterFunc(getHedgeDelay(size), func() {
		isFaster := started.responder.sentBytes.Load()-uploadWindowBytes > 2*(current.responder.sentBytes.Load()-initialBytes)
		if isFaster {
			s.postponeProbe(started)
		}
		if isFaster || s.findProgressingUpload() == nil {
			s.upload.Store(started)
			return
		}
		if started.isProgressing() { // A silent validator shows nothing about the link.
			s.postponeProbe(current)
		}
		cancel(errHedgeUnneeded)
	})
	return ctx, func() {
		timer.Stop()
		cancel(nil)
		s.upload.CompareAndSwap(started, nil)
	}
}

// findProgressingUpload returns nil unless a validator still reads an unacknowledged large bundle.
func (s *submission) findProgressingUpload() *upload {
	if current := s.upload.Load(); current.isProgressing() && current.responder.phase.Load().progress == rpc.ProgressSent {
		return current
	}
	return nil
}
