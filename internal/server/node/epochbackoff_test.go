package node

import (
	"context"
	"net"
	"slices"
	"testing"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/net/discovery"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/signing"
)

func TestEpochPollsBackOffUnlessTheDialFails(t *testing.T) {
	listener := require.Value(net.Listen("tcp", "127.0.0.1:0"))
	log := genesistest.New(4, signing.Ed25519Verifier{}).Log
	require.NoError(t, listener.Close())
	_, dialError := discovery.FetchEpochs(t.Context(), genesistest.DeriveKey("poller"), listener.Addr().String(), log)

	var backoff epochPollBackoff
	for _, test := range []struct {
		pollError     error
		tickCount     int
		expectedTicks []int
	}{
		{nil, 100, []int{0, 1, 3, 7, 15, 31, 56, 81}},
		{context.DeadlineExceeded, 10, []int{0, 1, 3, 7}},
		{dialError, 5, []int{0, 1, 2, 3, 4}},
	} {
		backoff.resetInterval()
		var ticks []int
		for tick := range test.tickCount {
			if backoff.advanceTick() {
				ticks = append(ticks, tick)
				backoff.recordFailure(test.pollError)
			}
		}
		if !slices.Equal(ticks, test.expectedTicks) {
			t.Errorf("polls with error %v are at ticks %v, expected %v", test.pollError, ticks, test.expectedTicks)
		}
	}
}
