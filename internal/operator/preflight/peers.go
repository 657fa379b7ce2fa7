package preflight

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/pilgrim-cloud/declog/internal/clock"
	"github.com/pilgrim-cloud/declog/internal/net/rpc"
	"github.com/pilgrim-cloud/declog/internal/server/node"
)

const (
	probeTimeout  = 2 * time.Second
	retryInterval = 200 * time.Millisecond
	// maxClockSkew is far below what admission tolerates, and above the one-second resolution of the Date header.
	maxClockSkew = 2 * time.Second
)

var errOtherLog = errors.New("its genesis is that of another log")

// probe is the answer of one peer.
type probe struct {
	name string
	err  error
	// skew is a lower bound on how far the peer's clock is ahead or, if negative, behind.
	skew time.Duration
}

func checkPeers(ctx context.Context, self *node.Identity, timeout time.Duration) []Result {
	if self.Self < 0 {
		return []Result{newResult("peers", StatusWarning, "not checked, because validators accept only keys of the committee")}
	}
	deadline := time.Now().Add(timeout)
	probes := make([]probe, len(self.Log.Validators))
	var group sync.WaitGroup
	for index := range probes {
		if index == self.Self {
			continue
		}
		group.Go(func() {
			for {
				probes[index] = probePeer(ctx, self, index)
				if err := probes[index].err; err == nil || errors.Is(err, errOtherLog) || time.Now().After(deadline) || !clock.Sleep(ctx, retryInterval) {
					return
				}
			}
		})
	}
	group.Wait()
	// A peer that has just answered may have yet to repeat its own probe.
	clock.Sleep(ctx, min(time.Until(deadline), probeTimeout+retryInterval))
	return summarizeProbes(slices.DeleteFunc(probes, func(p probe) bool { return p.name == "" }), timeout > 0)
}

// probePeer connects to the peer port, and makes a request to the API, which must have the validator's key.
func probePeer(ctx context.Context, self *node.Identity, index int) probe {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	peer := self.Peers[index]
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", peer.Address)
	if err != nil {
		return probe{name: peer.Name, err: err}
	}
	_ = connection.Close() // Nothing was written.
	result := probe{name: peer.Name}
	result.skew, result.err = measureSkew(ctx, self, self.Log.Validators[index].GetApiAddress(), peer.PublicKey)
	return result
}

func measureSkew(ctx context.Context, self *node.Identity, address string, expectedKey []byte) (time.Duration, error) {
	if address == "" {
		return 0, errors.New("genesis has no api_address for it")
	}
	transport, err := rpc.NewTransport(self.Key, func(key []byte) error {
		if !bytes.Equal(key, expectedKey) {
			return fmt.Errorf("the server has key %x, expected %x", key, expectedKey)
		}
		return nil
	})
	if err != nil {
		return 0, err
	}
	defer transport.CloseIdleConnections()
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, "https://"+address, nil)
	if err != nil {
		return 0, err
	}
	sentAt := time.Now()
	response, err := rpc.NewHTTPClient(transport).Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	if logID := response.Header.Get(rpc.LogIDHeader); logID != "" && logID != self.Log.ID.String() {
		return 0, fmt.Errorf("%w, %.64q", errOtherLog, logID)
	}
	date, err := http.ParseTime(response.Header.Get("Date"))
	if err != nil {
		return 0, fmt.Errorf("header Date: %w", err)
	}
	return boundSkew(sentAt, time.Now(), date), nil
}

// boundSkew returns the skew nearest to 0 that explains date, which is truncated to seconds.
func boundSkew(sentAt, receivedAt, date time.Time) time.Duration {
	return max(date.Sub(receivedAt), 0) + min(date.Add(time.Second).Sub(sentAt), 0)
}

// summarizeProbes accepts a closed port unless isAnswerExpected: the host is reachable, but its validator is not running.
func summarizeProbes(probes []probe, isAnswerExpected bool) []Result {
	var results []Result
	var closed []string
	var answered []probe
	for _, p := range probes {
		switch {
		case p.err == nil:
			answered = append(answered, p)
		case errors.Is(p.err, syscall.ECONNREFUSED) && !isAnswerExpected:
			closed = append(closed, p.name)
		default:
			results = append(results, newResult("peers", StatusFail, "%s: %v", p.name, p.err))
		}
	}
	if len(closed) > 0 {
		results = append(results, newResult("peers", StatusWarning, "nothing listens at %q; before the first start, run this check with --wait on all hosts at once", closed))
	}
	if len(answered) == 0 {
		return append(results, newResult("clock", StatusWarning, "not checked, because no peer answered"))
	}
	return append(results, newResult("peers", StatusPass, "%d of %d answered with their keys", len(answered), len(probes)), checkClock(answered))
}

// checkClock fails if the local clock disagrees with most peers.
func checkClock(answered []probe) Result {
	const name = "clock"
	var skewed []string
	for _, p := range answered {
		if p.skew.Abs() > maxClockSkew {
			skewed = append(skewed, fmt.Sprintf("%s by %+.0f s", p.name, p.skew.Seconds()))
		}
	}
	switch {
	case len(skewed) == 0:
		return newResult(name, StatusPass, "no peer's clock differs by more than %s", maxClockSkew)
	case 2*len(skewed) > len(answered):
		return newResult(name, StatusFail, "this host's clock is wrong: most peers differ by more than %s: %q", maxClockSkew, skewed)
	default:
		return newResult(name, StatusWarning, "some peers' clocks differ by more than %s: %q", maxClockSkew, skewed)
	}
}
