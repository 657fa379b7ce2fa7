// Package rpc holds the wire settings that the API server and the Go client share.
package rpc

import (
	"net/http"
	"time"
)

// MaxWait is the upper bound of a request's wait_ms.
const MaxWait = 30 * time.Second

// EpochHeader holds the latest epoch that the sender of a request or response knows. It is absent in the first epoch.
// A request with it gets certificates without epoch proofs.
const EpochHeader = "Declog-Epoch"

// LogIDHeader names the log that a request is for. It is also in the response to a HEAD request, so that a preflight check can compare its genesis with a peer's.
const LogIDHeader = "Declog-Log-Id"

// ClockHeader is in the response to GetEpochs from protocol version 5 on. It has the validator's clock, in milliseconds of Unix time.
const ClockHeader = "Declog-Clock-Ms"

// PinnedSizeHeader holds the log size of the client's pinned checkpoint, or 0 without one. It requests a ConsistencyChain.
const PinnedSizeHeader = "Declog-Pinned-Size"

// MaxEpochsPerResponse bounds the proofs in one answer to GetEpochs.
const MaxEpochsPerResponse = 16

// MaxBallotProofBytes is the upper bound of the ballots in one full certificate.
const MaxBallotProofBytes = 64 << 20

// NewHTTP2Config returns windows and frames large enough that a typical bundle is one write with no flow-control
// stall, and pings that close a connection whose peer went silent before TCP would.
func NewHTTP2Config() *http.HTTP2Config {
	return &http.HTTP2Config{
		MaxConcurrentStreams:          8192,
		MaxReadFrameSize:              64 << 10, // Each connection keeps a buffer as large as its largest frame.
		MaxReceiveBufferPerConnection: 4<<20 - 1,
		MaxReceiveBufferPerStream:     2 << 20,
		SendPingTimeout:               3 * time.Second,
		PingTimeout:                   5 * time.Second,
	}
}
