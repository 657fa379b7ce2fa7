package client

import (
	"io"
	"slices"
	"sync/atomic"
	"time"
)

// minUploadRate, in bytes per second, bounds the time for which a validator can delay a hedge by reading an upload slowly.
const minUploadRate = 64 << 10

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
	var fastestBytes int64
	count := len(e.inFlight)
	e.inFlight = slices.DeleteFunc(e.inFlight, func(pending *request) bool {
		pending.recentBytes = pending.responder.receivedBytes.Swap(0)
		if pending.recentBytes > 0 && pending.recentBytes <= 2*fastestBytes {
			pending.cancel()
			return true
		}
		fastestBytes = max(fastestBytes, pending.recentBytes)
		return false
	})
	return len(e.inFlight) < count
}

// upload is the transfer of a bundle.
type upload struct {
	responder *responder
	// deadline is the end of a transfer at minUploadRate.
	deadline time.Time
}

// isProgressing reports whether the validator still reads the bundle, as its flow control frames show. u may be nil.
func (u *upload) isProgressing() bool {
	if u == nil || time.Now().After(u.deadline) {
		return false
	}
	connection := u.responder.connection.Load()
	return connection != nil && time.Since(connection.GetLastReadTime()) < baseHedgeDelay
}
