package remote

import (
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// faultyProxy forwards TCP connections. Its faults affect only the existing ones.
type faultyProxy struct {
	Config
	// connections has the keys *proxiedConnection.
	connections sync.Map
}

type proxiedConnection struct {
	net.Conn
	isStalled atomic.Bool
}

func (c *proxiedConnection) Write(data []byte) (int, error) {
	if c.isStalled.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func startFaultyProxy(t *testing.T, target string) *faultyProxy {
	listener := require.Value(net.Listen("tcp", loopbackAddress))
	proxy := &faultyProxy{Config: Config{JudgeVersion: "v1", Address: listener.Addr().String()}}
	t.Cleanup(func() {
		_ = listener.Close()
		proxy.closeConnections()
	})
	forwardData := func(source, destination net.Conn) {
		proxied := &proxiedConnection{Conn: destination}
		proxy.connections.Store(proxied, true)
		go func() { _, _ = io.Copy(proxied, source) }()
	}
	go func() {
		for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
			if dialed, err := net.Dial("tcp", target); err == nil {
				forwardData(dialed, accepted)
				forwardData(accepted, dialed)
			}
		}
	}()
	return proxy
}

func (p *faultyProxy) stallConnections() {
	for proxied := range p.connections.Range {
		proxied.(*proxiedConnection).isStalled.Store(true)
	}
}

func (p *faultyProxy) closeConnections() {
	for proxied := range p.connections.Range {
		_ = proxied.(*proxiedConnection).Close()
	}
}

// The raw agent cannot resume calls.
func TestNewCallAvoidsAStalledConnection(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	proxy := startFaultyProxy(t, startRawAgent(t, encodeRejection("")))
	router, c := newProbedRouter(t, longTimeouts, proxy.Config), buildCase(t, "v1")
	startCall(t, router, c)()
	proxy.stallConnections()
	startCall(t, router, c)
	waitUntil(t, "the retirement of the connection", func() bool {
		stalled := router.agents["v1"]
		stalled.mutex.Lock()
		defer stalled.mutex.Unlock()
		return stalled.endpoints[0].connections[0].isRetired
	})
	startCall(t, router, c)()
}

func TestCallLeavesAStalledConnectionWithoutASecondDraw(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	mock := startMockEndpoint(t)
	proxy, release := startFaultyProxy(t, mock.Address), mock.holdLiveCalls()
	requireRejection := startCall(t, newProbedRouter(t, longTimeouts, proxy.Config), buildCase(t, "v1"))
	mock.waitForLiveCalls(t, 1)
	proxy.stallConnections()
	release()
	requireRejection()
	mock.requireLiveCallCount(t, 1)
}

func TestCallSurvivesALostConnectionAndARestartOfTheValidator(t *testing.T) {
	t.Parallel()
	for name, interruptCall := range map[string]func(*faultyProxy, *Router){
		"lost connection": func(proxy *faultyProxy, _ *Router) { proxy.closeConnections() },
		"restart":         func(_ *faultyProxy, router *Router) { router.Close() },
	} {
		t.Run(name, func(t *testing.T) {
			mock, agentKey, options, c := &mockEndpoint{}, signing.GenerateKey(), longTimeouts, buildCase(t, "v1")
			options.Key, c.ProposalID = signing.GenerateKey(), signing.Digest{1}
			mock.setBehavior(newRejecter("v1"))
			config := Config{JudgeVersion: "v1", Address: startAgent(t, loopbackAddress, encodeKey(options.Key), agentKey, mock), PublicKey: encodeKey(agentKey)}
			proxy, release := startFaultyProxy(t, config.Address), mock.holdLiveCalls()
			if name == "lost connection" {
				config.Address = proxy.Address
			}
			router, errs := newTestRouter(t, options, config), make(chan error)
			go func() {
				judgment, err := router.Judge(t.Context(), c)
				if err == nil && judgment.Vote.GetVerdict() != pb.Verdict_VERDICT_REJECT {
					err = fmt.Errorf("the vote is {%v}, expected a rejection", judgment.Vote)
				}
				errs <- err
			}()
			mock.waitForLiveCalls(t, 1)
			interruptCall(proxy, router)
			if name == "restart" {
				require.ErrorIs(t, <-errs, ErrUnavailable)
			}
			requireRejection := startCall(t, newProbedRouter(t, options, config), c)
			release()
			requireRejection()
			if name == "lost connection" { // The router resumes the call itself.
				require.NoError(t, <-errs)
			}
			mock.requireLiveCallCount(t, 1)
		})
	}
}

func TestValidatorsThatShareAnAgentGetSeparateCalls(t *testing.T) {
	mock, options, c := startMockEndpoint(t), longTimeouts, buildCase(t, "v1")
	for range 2 {
		options.Key, c.ProposalID = signing.GenerateKey(), signing.Digest{1}
		startCall(t, newTestRouter(t, options, mock.Config), c)()
	}
	mock.requireLiveCallCount(t, 2)
}

func TestUnresumableCallIsRepeatedAfterAPartition(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	proxy := startFaultyProxy(t, startRawAgent(t, encodeRejection("")))
	router, c := newProbedRouter(t, longTimeouts, proxy.Config), buildCase(t, "v1")
	startCall(t, router, c)()
	proxy.stallConnections()
	requireRejection := startCall(t, router, c)
	waitUntil(t, "the start of the call", func() bool {
		partitioned := router.agents["v1"]
		partitioned.mutex.Lock()
		defer partitioned.mutex.Unlock()
		if partitioned.endpoints[0].usedSlotCount > 0 {
			partitioned.endpoints[0].setFault("is unreachable")
		}
		return partitioned.endpoints[0].fault != nil
	})
	requireRejection()
}
