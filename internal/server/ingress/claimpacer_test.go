package ingress

import (
	"fmt"
	"testing"
	"time"
)

func addPacedClaim(pacer *claimPacer, client string, entryCount int, now time.Duration) *queuedClaim {
	claim := &queuedClaim{Claim: &Claim{client: client, entryCount: entryCount}}
	pacer.addClaim(claim, now)
	return claim
}

func TestLargeClaimsTakeABoundedShareOfTheLoop(t *testing.T) {
	t.Parallel()
	const claimTime, duration, step = 50 * time.Millisecond, 100 * time.Second, 10 * time.Millisecond
	for _, clientCount := range []int{1, 8} {
		pacer, claims, times := newClaimPacer(), make([]*queuedClaim, clientCount), make([]time.Duration, clientCount)
		for now := time.Duration(0); now < duration; now += step {
			for index, claim := range claims {
				if claim != nil && claim.isHeld {
					continue
				} else if claim != nil {
					pacer.chargeClient(claim.client, claimTime, now)
					pacer.removeClaim(claim)
					times[index] += claimTime
				}
				claims[index] = addPacedClaim(pacer, fmt.Sprint(index), 1000, now)
			}
			pacer.releaseClaims(now)
		}
		expected := duration / claimShareDivisor / time.Duration(clientCount)
		for _, actual := range times {
			if (actual - expected).Abs() > expected/4 {
				t.Errorf("one of %d clients took %v of the loop, expected about %v", clientCount, actual, expected)
			}
		}
	}
}

func TestDebtHoldsOnlyItsClientsClaimsOfSeveralEntries(t *testing.T) {
	t.Parallel()
	pacer := newClaimPacer()
	pacer.chargeClient("heavy", time.Hour, 0) // Another validator was the ingress.
	large, abandoned := addPacedClaim(pacer, "heavy", 2, 0), addPacedClaim(pacer, "heavy", 2, 0)
	single, other := addPacedClaim(pacer, "heavy", 1, 0), addPacedClaim(pacer, "light", 10_000, 0)
	if !large.isHeld || single.isHeld || other.isHeld {
		t.Fatalf("isHeld is %t, %t and %t, expected true, false and false", large.isHeld, single.isHeld, other.isHeld)
	}
	pacer.removeClaim(abandoned)
	if pacer.releaseClaims(maxClaimDebt-1) || !pacer.releaseClaims(maxClaimDebt) || large.isHeld {
		t.Fatalf("the claim was not released at exactly maxClaimDebt")
	}
	for _, claim := range []*queuedClaim{large, single, other} {
		pacer.removeClaim(claim)
	}
	if pacer.releaseClaims(maxClaimDebt + claimBurstTime); len(pacer.accounts) != 0 {
		t.Errorf("%d accounts remain, expected 0", len(pacer.accounts))
	}
}

func TestUnchargedClaimsAreBoundedByTheirEntries(t *testing.T) {
	t.Parallel()
	pacer := newClaimPacer()
	var claims []*queuedClaim
	requireReleased := func(expectedCount int) {
		t.Helper()
		for index, claim := range claims {
			if claim.isHeld != (index >= expectedCount) {
				t.Fatalf("isHeld of claim %d is %t, expected %d released claims", index, claim.isHeld, expectedCount)
			}
		}
	}
	for _, entryCount := range []int{2, maxReleasedEntries - 2, 10_000, 2} {
		claims = append(claims, addPacedClaim(pacer, "pipeline", entryCount, 0))
	}
	for index, expectedCount := range []int{2, 2, 3, 4} {
		requireReleased(expectedCount)
		pacer.removeClaim(claims[index])
		pacer.releaseClaims(0)
	}
}
