package api_test

import (
	"context"
	"regexp"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/internal/clock"
	"github.com/pilgrim-cloud/declog/proto/declog/v1/declogv1connect"
)

// stallPattern matches the errors that a healthy validator returns if the test process was paused or starved
// for a few leader timeouts. They say nothing about the request.
var stallPattern = regexp.MustCompile(`validator is unavailable: (no block was finalized|it is catching up|` +
	`.* was not ordered (within|in time)|a quorum did not store the evidence in time)`)

// callUntilNoStall repeats call after an error that matches stallPattern, until ctx ends.
func callUntilNoStall(ctx context.Context, call func() error) error {
	for {
		err := call()
		isStall := connect.CodeOf(err) == connect.CodeUnavailable && stallPattern.MatchString(err.Error())
		if !isStall || !clock.Sleep(ctx, 50*time.Millisecond) {
			return err
		}
	}
}

var retryOption = connect.WithInterceptors(connect.UnaryInterceptorFunc(retryStalls))

func retryStalls(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (response connect.AnyResponse, err error) {
		err = callUntilNoStall(ctx, func() error {
			response, err = next(ctx, request)
			return err
		})
		return response, err
	}
}

// connectAs returns an RPC client for a validator of a healthy cluster. It verifies nothing, and retries only stalls.
func connectAs(
	t *testing.T, clientName, endpoint string, options ...connect.ClientOption,
) declogv1connect.DecisionServiceClient {
	return connectWithoutRetries(t, clientName, endpoint, append(options, retryOption)...)
}

// connectWithoutRetries returns a plain RPC client, for a validator that the test has made unavailable.
func connectWithoutRetries(
	t *testing.T, clientName, endpoint string, options ...connect.ClientOption,
) declogv1connect.DecisionServiceClient {
	httpClient := newHTTPClient(t, newTLSConfig(clientName), true)
	return declogv1connect.NewDecisionServiceClient(httpClient, "https://"+endpoint, options...)
}
