package client

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestClientLeavesPreferredIngressesThatAlwaysRefuse(t *testing.T) {
	getFixture()
	synctest.Test(t, func(t *testing.T) {
		const liarCount = 4
		c, _ := newInProcessCluster(newMockLog(), slices.Concat(slices.Repeat([]behavior{refuseSubmissions}, liarCount), slices.Repeat([]behavior{answerHonestly}, 20))...)
		c.pool.current.Load().claimQuorum = liarCount + 1
		if count := countFailedCalls(t, c, time.Now().Add(15*time.Second)); count > 0 {
			t.Errorf("%d calls failed that began after 15 s", count)
		}
	})
}

func TestOnlyALongRefusalStreakMakesAnIngressSuspect(t *testing.T) {
	getFixture()
	synctest.Test(t, func(t *testing.T) {
		c, _ := newInProcessCluster(newMockLog(), answerHonestly)
		ingress := c.pool.listEndpoints()[0]
		checkBurst := func(expected bool) {
			t.Helper()
			for range 100 {
				c.pool.extendRefusalStreak(ingress)
			}
			if ingress.isSuspect(time.Now()) != expected {
				t.Errorf("expected isSuspect = %t", expected)
			}
			time.Sleep(maxRefusalStreakDuration)
		}
		checkBurst(false)
		requireDecision(t, c, "resource")
		checkBurst(false)
		checkBurst(true)
	})
}
