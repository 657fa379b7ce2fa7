package remote

import (
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const loopbackAddress = "127.0.0.1:0"

type judgeFunc func(context.Context, *justification.Case) (judge.Judgment, error)

func (f judgeFunc) Judge(ctx context.Context, c *justification.Case) (judge.Judgment, error) {
	return f(ctx, c)
}

func newRejecter(version string) judgeFunc {
	return func(context.Context, *justification.Case) (judge.Judgment, error) {
		return judge.Judgment{Version: version, Vote: &pb.Vote{Verdict: pb.Verdict_VERDICT_REJECT}}, nil
	}
}

// newBlocker returns a judge that reports the start and the cancellation of each call.
func newBlocker() (blocker judgeFunc, started, canceled chan struct{}) {
	started, canceled = make(chan struct{}, 1024), make(chan struct{}, 1024)
	return func(ctx context.Context, _ *justification.Case) (judge.Judgment, error) {
		started <- struct{}{}
		<-ctx.Done()
		canceled <- struct{}{}
		return judge.Judgment{}, ctx.Err()
	}, started, canceled
}

func startAgent(t *testing.T, address, validatorKey string, key signing.PrivateKey, agent judge.Judge) string {
	server, err := Listen(address, validatorKey, key)
	require.NoError(t, err)
	stopped := make(chan error, 1)
	go func() { stopped <- server.Serve(t.Context(), agent) }()
	t.Cleanup(func() { require.NoError(t, <-stopped) })
	return server.GetAddress()
}

func newTestRouter(t *testing.T, options Options, configs ...Config) *Router {
	options.Logger = slog.New(slog.DiscardHandler)
	router, err := NewRouter(configs, options)
	require.NoError(t, err)
	t.Cleanup(router.Close)
	return router
}

var longTimeouts = Options{JudgeTimeout: time.Hour, CallTimeout: time.Hour}

func buildCase(t testing.TB, version string) *justification.Case {
	generator, err := workload.NewUnsigned(1, 1_800_000_000_000)
	require.NoError(t, err)
	generated, err := generator.Generate(0, workload.Options{})
	require.NoError(t, err)
	c, err := generator.BuildJudgeCase(generated)
	require.NoError(t, err)
	c.JudgeVersion = version
	return c
}

func encodeKey(key signing.PrivateKey) string {
	return base64.StdEncoding.EncodeToString(key.GetPublicKey())
}

func TestAgentReplacesStaleSocketAndReceivesTheCase(t *testing.T) {
	directory, err := os.MkdirTemp("", "agent") // The path of a Unix socket is too short for t.TempDir.
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	sent := buildCase(t, "v1")
	sent.Bundle, err = bundle.New([]bundle.Item{
		{Name: "empty", Kind: "log"}, {Name: "large", Kind: "log", Content: bytes.Repeat([]byte{0xff, 0, 1}, 2<<20)}, {Name: "small", Kind: "log", Content: []byte("x")},
	})
	require.NoError(t, err)
	received := make(chan *justification.Case, 1)
	path := filepath.Join(directory, "socket")
	stale, err := net.ListenUnix("unix", &net.UnixAddr{Name: path})
	require.NoError(t, err)
	if _, err := Listen(unixPrefix+path, "", nil); err == nil {
		t.Fatal("Listen replaced a socket that is in use")
	}
	stale.SetUnlinkOnClose(false)
	require.NoError(t, stale.Close())
	address := startAgent(t, unixPrefix+path, "", nil, judgeFunc(func(ctx context.Context, c *justification.Case) (judge.Judgment, error) {
		recordCase(received, c)
		return newRejecter("v1")(ctx, c)
	}))
	_, err = newTestRouter(t, longTimeouts, Config{JudgeVersion: "v1", Address: address}).Judge(t.Context(), sent)
	require.NoError(t, err)
	actual := <-received
	if !proto.Equal(actual.Change.Change, sent.Change.Change) || actual.Policy.Digest != sent.Policy.Digest ||
		actual.Bundle.GetDigest() != sent.Bundle.GetDigest() || actual.ExpiresAtMs != sent.ExpiresAtMs {
		t.Error("the received case differs from the sent one")
	}
}

func TestRouterSelectsAgentByVersion(t *testing.T) {
	router := newTestRouter(t, longTimeouts,
		Config{JudgeVersion: "v1", Address: startAgent(t, loopbackAddress, "", nil, newRejecter("v1"))},
		Config{JudgeVersion: "v2", Address: startAgent(t, loopbackAddress, "", nil, newRejecter("v2"))},
		Config{JudgeVersion: "v3", Address: startAgent(t, loopbackAddress, "", nil, newRejecter("replaced"))})
	for requested, reported := range map[string]string{"v1": "v1", "v2": "v2", "v3": "replaced", "v4": ""} {
		judgment, err := router.Judge(t.Context(), buildCase(t, requested))
		require.NoError(t, err)
		isMismatch := judgment.Vote.GetAbstentionReason() == pb.AbstentionReason_ABSTENTION_REASON_JUDGE_VERSION_MISMATCH
		if judgment.Version != reported || isMismatch != (requested != reported) {
			t.Errorf("version %s: judgment is %v of version %q", requested, judgment.Vote, judgment.Version)
		}
	}
}

func TestMutualTLSRequiresBothPinnedKeys(t *testing.T) {
	agentKey, validatorKey, otherKey := signing.GenerateKey(), signing.GenerateKey(), signing.GenerateKey()
	var callCount atomic.Int64
	address := startAgent(t, loopbackAddress, encodeKey(validatorKey), agentKey, judgeFunc(func(ctx context.Context, c *justification.Case) (judge.Judgment, error) {
		callCount.Add(1)
		return newRejecter("v1")(ctx, c)
	}))
	for index, keys := range [][2]signing.PrivateKey{{agentKey, validatorKey}, {otherKey, validatorKey}, {agentKey, otherKey}} {
		options := longTimeouts
		options.Key = keys[1]
		_, err := newTestRouter(t, options, Config{JudgeVersion: "v1", Address: address, PublicKey: encodeKey(keys[0])}).Judge(t.Context(), buildCase(t, "v1"))
		if errors.Is(err, ErrUnavailable) != (index > 0) || callCount.Load() != 1 {
			t.Errorf("key pair %d: error is %v after %d calls", index, err, callCount.Load())
		}
	}
}

func TestValidateRefusesUnpinnedNetworkAddresses(t *testing.T) {
	for expected, config := range map[string]Config{
		"requires the other side's public key": {JudgeVersion: "v1", Address: "192.0.2.1:7500"},
		"nor a loopback IP address":            {JudgeVersion: "v1", Address: "localhost:7500"},
		"neither a Unix socket":                {JudgeVersion: "v1", Address: ":7500"},
		"expected unix:PATH or host:port":      {JudgeVersion: "v1", Address: "unix:"},
		"not an Ed25519 key":                   {JudgeVersion: "v1", Address: "192.0.2.1:7500", PublicKey: "AAAA"},
		"judge_version is missing":             {Address: "unix:agent.sock"},
		"max_concurrency is 1":                 {JudgeVersion: "v1", Address: "unix:agent.sock", MaxConcurrency: 1},
	} {
		if err := config.Validate(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}

func TestLimitsAndCancellation(t *testing.T) {
	blocker, started, canceled := newBlocker()
	router := newTestRouter(t, longTimeouts, Config{JudgeVersion: "v1", Address: startAgent(t, loopbackAddress, "", nil, blocker), MaxConcurrency: 2, MaxQueued: 1})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	c, errs := buildCase(t, "v1"), make(chan error, 4)
	for range 4 {
		go func() {
			_, err := router.Judge(ctx, c)
			errs <- err
		}()
	}
	if err := <-errs; !errors.Is(err, ErrUnavailable) {
		t.Fatalf("the call beyond the queue has error %v", err)
	}
	<-started
	<-started
	if _, err := router.JudgeShadow(ctx, c); !errors.Is(err, ErrUnavailable) || len(started) > 0 {
		t.Errorf("a shadow call has error %v, and %d calls exceed max_concurrency", err, len(started))
	}
	cancel()
	<-canceled
	<-canceled
	for range 3 {
		if err := <-errs; err == nil {
			t.Error("a canceled call has no error")
		}
	}
}

func TestShadowCallsLeaveCapacityForLiveCalls(t *testing.T) {
	blocker, started, _ := newBlocker()
	live, shadow := buildCase(t, "v1"), buildCase(t, "v1")
	shadow.ExpiresAtMs++
	address := startAgent(t, loopbackAddress, "", nil, judgeFunc(func(ctx context.Context, c *justification.Case) (judge.Judgment, error) {
		if c.ExpiresAtMs != live.ExpiresAtMs {
			return blocker(ctx, c)
		}
		return newRejecter("v1")(ctx, c)
	}))
	router := newTestRouter(t, longTimeouts, Config{JudgeVersion: "v1", Address: address, MaxConcurrency: 2})
	for range 8 {
		go func() { _, _ = router.JudgeShadow(t.Context(), shadow) }()
	}
	<-started
	if judgment, err := router.Judge(t.Context(), live); judgment.Vote.GetVerdict() != pb.Verdict_VERDICT_REJECT || len(started) > 0 {
		t.Errorf("live vote is %v with error %v, beside %d shadow calls", judgment.Vote, err, 1+len(started))
	}
}

func FuzzAssembleCase(f *testing.F) {
	var header, data []byte
	require.NoError(f, sendCase(func(request *pb.JudgeRequest) error {
		if header == nil {
			header = signing.Marshal(request)
		}
		data = append(data, request.GetChunk()...)
		return nil
	}, signing.Digest{}, buildCase(f, "v1")))
	opener := judge.NewCaseOpener(maxCaseBytes)
	f.Add(header, data)
	f.Add(header, data[1:])
	f.Add([]byte{}, data)
	f.Fuzz(func(t *testing.T, header, data []byte) {
		first := &pb.JudgeRequest{}
		if signing.Unmarshal(header, first) != nil {
			return
		}
		c, err := assembleCase(opener, slices.Values([]*pb.JudgeRequest{first, {Part: &pb.JudgeRequest_Chunk{Chunk: data}}}))
		if err == nil && !bytes.Equal(slices.Concat(c.Bundle.Contents...), data) {
			t.Error("the contents differ from the chunks")
		}
	})
}

func TestRetryDelayStopsAllCalls(t *testing.T) {
	for _, isRateLimit := range []bool{true, false} {
		var callCount atomic.Int64
		address := startAgent(t, loopbackAddress, "", nil, judgeFunc(func(context.Context, *justification.Case) (judge.Judgment, error) {
			callCount.Add(1)
			return judge.Judgment{}, &judge.TransientError{IsRateLimit: isRateLimit, RetryAfter: time.Hour, Cause: errors.New("quota")}
		}))
		// The second router stands for a validator after a restart.
		for range 2 {
			router := newTestRouter(t, longTimeouts, Config{JudgeVersion: "v1", Address: address})
			calls := []judgeFunc{router.Judge, router.JudgeShadow}
			if isRateLimit {
				calls = append(calls, router.JudgeProbe)
			}
			for _, call := range calls {
				_, err := call(t.Context(), buildCase(t, "v1"))
				require.ErrorIs(t, err, ErrUnavailable)
				require.ErrorContains(t, err, "quota")
				if delay := judge.GetRetryDelay(err); judge.IsRateLimit(err) != isRateLimit || delay < time.Minute || delay > maxRetryDelay {
					t.Errorf("IsRateLimit is %t, expected %t; the delay is %v", judge.IsRateLimit(err), isRateLimit, delay)
				}
			}
			if !isRateLimit {
				ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
				_, err := router.JudgeProbe(ctx, buildCase(t, "v1"))
				cancel()
				require.ErrorIs(t, err, context.DeadlineExceeded)
			}
			delay := &router.agents["v1"].endpoints[0].pushback
			require.ErrorContains(t, delay.checkDelay(time.Now()), "quota")
			require.NoError(t, delay.checkDelay(time.Now().Add(maxRetryDelay+reservationDuration)))
		}
		if callCount.Load() != 1 {
			t.Errorf("the agent got %d calls, expected 1", callCount.Load())
		}
	}
}

func TestRateLimitsAreNoFailure(t *testing.T) {
	var callCount atomic.Int64
	address := startAgent(t, loopbackAddress, "", nil, judgeFunc(func(context.Context, *justification.Case) (judge.Judgment, error) {
		callCount.Add(1)
		return judge.Judgment{}, &judge.TransientError{IsRateLimit: true, RetryAfter: time.Millisecond, Cause: errors.New("quota")}
	}))
	router, c := newTestRouter(t, longTimeouts, Config{JudgeVersion: "v1", Address: address}), buildCase(t, "v1")
	for callCount.Load() <= 4*maxProbeFailures {
		if _, err := router.Judge(t.Context(), c); !judge.IsRateLimit(err) {
			t.Fatalf("error is %v, expected a rate limit", err)
		}
	}
}

func TestAgentsAbstentionIsFinalWhateverItsReason(t *testing.T) {
	var reason atomic.Int32
	address := startAgent(t, loopbackAddress, "", nil, judgeFunc(func(ctx context.Context, c *justification.Case) (judge.Judgment, error) {
		if c.Policy.Source.GetDomain() == "probe" {
			return newRejecter("v1").Judge(ctx, c)
		}
		return judge.Judgment{Version: "v1", Vote: &pb.Vote{Verdict: pb.Verdict_VERDICT_ABSTAIN, AbstentionReason: pb.AbstentionReason(reason.Load()), MissingObligation: 1}}, nil
	}))
	router := newTestRouter(t, longTimeouts, Config{JudgeVersion: "v1", Address: address})
	for number := range pb.AbstentionReason_name {
		expected := pb.AbstentionReason(number)
		if expected != pb.AbstentionReason_ABSTENTION_REASON_UNSPECIFIED && expected != pb.AbstentionReason_ABSTENTION_REASON_JUSTIFICATION_FAILED {
			expected = pb.AbstentionReason_ABSTENTION_REASON_UNCERTAIN
		}
		reason.Store(number)
		if vote := require.Value(router.Judge(t.Context(), buildCase(t, "v1"))).Vote; vote.GetAbstentionReason() != expected || vote.GetMissingObligation() != 1 {
			t.Errorf("the agent's %v gives the vote %v, expected %v", pb.AbstentionReason(number), vote, expected)
		}
	}
}

func TestCalibrationCaseHasTheTimesOfALiveProposal(t *testing.T) {
	received := make(chan *justification.Case, 1)
	address := startAgent(t, loopbackAddress, "", nil, judgeFunc(func(ctx context.Context, c *justification.Case) (judge.Judgment, error) {
		recordCase(received, c)
		return newRejecter("v1")(ctx, c)
	}))
	startedAt, options := time.Now().Truncate(time.Millisecond), longTimeouts
	options.SignatureLifetime = 45 * time.Second
	require.Value(newTestRouter(t, options, Config{JudgeVersion: "v1", Address: address}).JudgeShadow(t.Context(), buildCase(t, "v1")))
	actual := <-received
	if signedAt := time.UnixMilli(actual.ExpiresAtMs).Add(-options.SignatureLifetime); signedAt.Before(startedAt) || signedAt.After(time.Now()) {
		t.Errorf("the case appears to be signed at %v, expected %v", signedAt, startedAt)
	}
	if unmet := justification.ListUnmetObligations(actual); len(unmet) > 0 {
		t.Errorf("the agent's case has the unmet obligations %v", unmet)
	}
}

// recordCase omits probes, which follow any call that takes over a second.
func recordCase(received chan<- *justification.Case, c *justification.Case) {
	if c.Policy.Source.GetDomain() != "probe" {
		received <- c
	}
}
