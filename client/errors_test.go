package client

import (
	"context"
	"errors"
	"strings"
	"testing"

	"connectrpc.com/connect"
)

func TestConnectionErrorDoesNotHideAnAnswer(t *testing.T) {
	t.Parallel()
	c, _ := startCluster(t, newMockLog(), answerHonestly, answerHonestly)
	ctx, cancel := context.WithCancel(newContext(t, testTimeout))
	defer cancel()
	failures := make(chan error, 2)
	failures <- connect.NewWireError(connect.CodeResourceExhausted, errors.New("hot window is full"))
	failures <- connect.NewError(connect.CodeUnavailable, errors.New("connection refused"))
	send := func(context.Context, *endpoint, []*sentRequest) (any, error) {
		select {
		case err := <-failures:
			return nil, err
		default:
			cancel()
			return nil, ctx.Err()
		}
	}
	_, err := execute(ctx, c.pool, operation[any]{send: send, hedgeDelay: testTimeout})
	if err == nil || !strings.Contains(err.Error(), "hot window is full") {
		t.Errorf("error is %v, expected the answer of the first validator", err)
	}
}
