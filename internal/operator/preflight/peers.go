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
	"github.com/pilgrim-cloud/declog/internal/net/discovery"
	"github.com/pilgrim-cloud/declog/internal/net/rpc"
	"github.com/pilgrim-cloud/declog/internal/server/node"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	probeTimeout  = 2 * time.Second
	retryInterval = 200 * time.Millisecond
	// minTimeoutCount is the number of probes that must time out before a peer counts as unreachable rather than busy.
	minTimeoutCount = 5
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
	// lacksSkew means that only the peer port answered, which reports no time.
	lacksSkew bool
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
			for probeCount := 1; ; probeCount++ {
				probes[index] = probePeer(ctx, self, index)
				err := probes[index].err
				mayBeBusy := errors.Is(err, context.DeadlineExceeded) && probeCount < minTimeoutCount
				if err == nil || errors.Is(err, errOtherLog) || time.Now().After(deadline) && !mayBeBusy || !clock.Sleep(ctx, retryInterval) {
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

// probePeer tries each address that the validator would dial. Of several errors, a refused connection has the lowest priority.
func probePeer(ctx context.Context, self *node.Identity, index int) (result probe) {
	for _, address := range self.Peers[index].ListAddresses() {
		current := probeAddress(ctx, self, index, address)
		if current.err == nil {
			return current
		}
		if result.err == nil || errors.Is(result.err, syscall.ECONNREFUSED) {
			result = current
		}
	}
	return result
}

// probeAddress connects to the peer port, and makes a request to the API, which must have the validator's key.
func probeAddress(ctx context.Context, self *node.Identity, index int, peerAddress string) probe {
	validator := self.Log.Validators[index]
	result := probe{name: validator.GetName()}
	connection, err := (&net.Dialer{Timeout: probeTimeout}).DialContext(ctx, "tcp", peerAddress)
	if err != nil {
		return probe{name: result.name, err: err}
	}
	_ = connection.Close() // Nothing was written.
	result.skew, result.err = measureSkew(ctx, self, validator.GetApiAddress(), validator.GetPublicKey())
	if result.err == nil || errors.Is(result.err, errOtherLog) || peerAddress == validator.GetPeerAddress() {
		return result
	}
	return probeMovedPeer(ctx, self, validator, peerAddress)
}

// probeMovedPeer checks a validator at an address from peers, which has no API addresses. It tries the log's API port on
// that host, then the peer port, on which either another preflight or the validator answers.
func probeMovedPeer(ctx context.Context, self *node.Identity, validator *pb.Validator, peerAddress string) probe {
	result, addresses := probe{name: validator.GetName()}, []string{peerAddress}
	host, _, _ := net.SplitHostPort(peerAddress) // The caller has dialed it.
	if _, apiPort, err := net.SplitHostPort(validator.GetApiAddress()); err == nil {
		addresses = []string{net.JoinHostPort(host, apiPort), peerAddress}
	}
	for _, address := range addresses {
		if result.skew, result.err = measureSkew(ctx, self, address, validator.GetPublicKey()); result.err == nil || errors.Is(result.err, errOtherLog) {
			return result
		}
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	connection, err := discovery.DialReceiver(ctx, self.Key, peerAddress, self.Log.ID, newKeyCheck(validator.GetPublicKey()))
	if err != nil {
		return probe{name: result.name, err: fmt.Errorf("%s does not answer with its key for this log and protocol version: %w", peerAddress, err)}
	}
	_ = connection.Close() // The handshake is the whole check.
	return probe{name: result.name, lacksSkew: true}
}

func newKeyCheck(expectedKey []byte) func(key []byte) error {
	return func(key []byte) error {
		if !bytes.Equal(key, expectedKey) {
			return fmt.Errorf("the server has key %x, expected %x", key, expectedKey)
		}
		return nil
	}
}

func measureSkew(ctx context.Context, self *node.Identity, address string, expectedKey []byte) (time.Duration, error) {
	if address == "" {
		return 0, errors.New("genesis has no api_address for it")
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	transport, err := rpc.NewTransport(self.Key, newKeyCheck(expectedKey))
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
	if response.StatusCode == http.StatusMisdirectedRequest {
		return 0, fmt.Errorf("%s leads to another listener than api_listen", address)
	}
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
	answered = slices.DeleteFunc(slices.Clone(answered), func(p probe) bool { return p.lacksSkew })
	if len(answered) == 0 {
		return newResult(name, StatusWarning, "not checked, because no peer answered on the API port in the log")
	}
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
