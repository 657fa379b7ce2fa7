package client

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/net/rpc"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// unansweredTimeout ends a call that must not succeed.
const unansweredTimeout = time.Second

func getError[T any](_ T, err error) error { return err }

func TestValidatorWithSeveralEndpointsIsNoQuorum(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	shared := newMockLog("a")
	for name, call := range map[string]func(context.Context, *Client) error{
		"SubmitDetached": func(ctx context.Context, c *Client) error { return getError(c.SubmitDetached(ctx, newRequest("b"))) },
		"GetByIndex":     func(ctx context.Context, c *Client) error { return getError(c.GetByIndex(ctx, 1)) },
		"GetLogSize":     func(ctx context.Context, c *Client) error { return getError(c.GetLogSize(ctx)) },
		"GetGovernance":  func(ctx context.Context, c *Client) error { return getError(c.GetGovernance(ctx)) },
		"CheckHistory":   func(ctx context.Context, c *Client) error { return c.CheckHistory(ctx, shared.buildReceipt(0)) },
		"ReadLog":        func(ctx context.Context, c *Client) error { return getError(collectResources(c.ReadLog(ctx, 0))) },
		"Search":         func(ctx context.Context, c *Client) error { return getError(collectResources(c.Search(ctx, nil, 0))) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var aliases []*mockValidator
			for range 3 {
				aliases = append(aliases, &mockValidator{log: shared, behavior: answerHonestly, key: getFixture().ValidatorKeys[0]})
			}
			if err := call(newContext(t, unansweredTimeout), startValidators(t, aliases...)); err == nil || errors.Is(err, ErrNotFound) {
				t.Errorf("error is %v, expected a failure without an answer", err)
			}
		})
	}
}

// startAlertServer returns the address of a server that answers each ClientHello with a plaintext bad_certificate alert.
func startAlertServer(t *testing.T) string {
	listener := require.Value(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			_, _ = connection.Read(make([]byte, 16<<10))
			_, _ = connection.Write([]byte{21, 3, 3, 0, 2, 2, rpc.BadCertificateAlert})
			connection.Close()
		}
	}()
	return listener.Addr().String()
}

func TestAlertOfAnUnauthenticatedServerIsNoRefusal(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	endpoints := []string{startAlertServer(t), startAlertServer(t), startAlertServer(t)}
	c := require.Value(New(getFixture().Log, genesistest.ClientName, getFixture().ClientKey, endpoints))
	defer c.Close()
	if _, err := c.GetByIndex(newContext(t, unansweredTimeout), 0); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("error is %v, expected %v", err, context.DeadlineExceeded)
	}
}

func TestReadLogFailsUnlessItsEndIsConfirmed(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	stale, current, unavailable := newMockLog("a", "b", "c"), newMockLog("a", "b", "c", "d"), failWith(connect.CodeUnavailable)
	withOneValidator, _ := startCluster(t, stale, answerHonestly, unavailable, unavailable)
	withLaterEntry, _ := startCluster(t, stale, answerHonestly, answerHonestly, answerHonestly, unavailable)
	require.Value(withLaterEntry.verifyCertificate(current.buildReceipt(3)))
	for name, c := range map[string]*Client{"one validator answers": withOneValidator, "a later entry is verified": withLaterEntry} {
		if resources, err := collectResources(c.ReadLog(newContext(t, unansweredTimeout), 0)); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("%s: read %q with error %v, expected %v", name, resources, err, context.DeadlineExceeded)
		}
	}
}

func TestLyingValidatorsNeitherAddNorHideASuspension(t *testing.T) {
	t.Parallel()
	one, repeated := []*pb.SuspensionRecord{{Domain: "firewall"}}, []*pb.SuspensionRecord{{Domain: "access"}, {Domain: "access"}, {Domain: "access"}}
	for name, test := range map[string]struct {
		lying, honest []*pb.SuspensionRecord
	}{"added": {one, nil}, "hidden": {nil, one}, "repeated": {repeated, one}} {
		var validators []*mockValidator
		for _, suspensions := range [][]*pb.SuspensionRecord{test.lying, test.lying, test.honest, test.honest, test.honest} {
			validators = append(validators, &mockValidator{suspensions: suspensions})
		}
		c := startValidators(t, validators...)
		if state, err := c.GetGovernance(newContext(t, testTimeout)); err != nil || len(state.Suspensions) != len(test.honest) {
			t.Errorf("%s: suspensions are %v with error %v, expected %d", name, state.Suspensions, err, len(test.honest))
		}
	}
}
