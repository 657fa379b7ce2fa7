package client

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/signing"
)

// newFallbackCluster returns an in-process client that lists only the first validator. The others are its fallbacks.
func newFallbackCluster(behaviors ...behavior) (*Client, []*mockValidator) {
	c, validators := newInProcessCluster(newMockLog(), behaviors...)
	current := c.pool.current.Load()
	current.fallbacks, current.agreementCount = current.endpoints[1:], 1
	current.endpoints, current.rotation = current.endpoints[:1], current.rotation[:1]
	for _, fallback := range current.fallbacks {
		fallback.isFallback = true
	}
	return c, validators
}

func TestFallbacksAreUnlistedMembersOfAReachableCommittee(t *testing.T) {
	t.Parallel()
	source := proto.CloneOf(getFixture().Log.Genesis)
	for index, validator := range source.GetConfiguration().GetValidators() {
		validator.ApiAddress = fmt.Sprint("member.invalid:", index+1)
	}
	log := require.Value(genesis.New(source, signing.Ed25519Verifier{}))
	for listed, expectedCount := range map[string]int{"member.invalid:1": standbyCount, "proxy.invalid:1": 0} {
		c := require.Value(New(log, genesistest.ClientName, getFixture().ClientKey, []string{listed}))
		fallbacks := c.pool.current.Load().fallbacks
		isListed := func(target *endpoint) bool { return target.address == listed }
		if len(fallbacks) != expectedCount || slices.ContainsFunc(fallbacks, isListed) || len(c.GetEndpoints()) != 1 {
			t.Errorf("a client of %s has %d fallbacks, expected %d unlisted ones", listed, len(fallbacks), expectedCount)
		}
	}
}

func TestSubmissionsLeaveTheOnlyEndpointWhileItIsSilent(t *testing.T) {
	t.Parallel()
	getFixture()
	synctest.Test(t, func(t *testing.T) {
		c, validators := newFallbackCluster(answerHonestly, answerHonestly)
		if requireDecision(t, c, "a"); validators[1].requestCount.Load() != 0 {
			t.Error("a client with a healthy endpoint has used a fallback")
		}
		validators[0].behavior = staySilent
		requireDecision(t, c, "b")
		startedAt := time.Now()
		if requireDecision(t, c, "c"); time.Since(startedAt) > 0 {
			t.Errorf("the next submission took %v, expected that it begins at the fallback", time.Since(startedAt))
		}
		if _, err := c.GetByIndex(newContext(t, time.Second), 0); err == nil {
			t.Error("a read has used a fallback")
		}
		synctest.Wait()
		validators[0].behavior = answerHonestly
		time.Sleep(minTrialInterval)
		if requireDecision(t, c, "d"); validators[0].submitCount.Load() != 3 {
			t.Errorf("the listed endpoint has %d uploads, expected a, b and d", validators[0].submitCount.Load())
		}
	})
}

func TestRefusalOfAFallbackNeedsMoreValidatorsThanMayLie(t *testing.T) {
	t.Parallel()
	getFixture()
	down, lying := failWith(connect.CodeUnavailable), failWith(connect.CodeInvalidArgument)
	synctest.Test(t, func(t *testing.T) {
		c, _ := newFallbackCluster(down, lying, lying, answerHonestly)
		requireDecision(t, c, "a")
		c, _ = newFallbackCluster(down, lying, lying, lying)
		if _, err := c.Submit(newContext(t, time.Minute), newRequest("a")); !errors.Is(err, ErrInvalid) {
			t.Errorf("error after three refusals is %v, expected ErrInvalid", err)
		}
	})
}
