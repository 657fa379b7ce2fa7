package load

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
	"github.com/pilgrim-cloud/declog/internal/require"
)

type transfer struct {
	permit         *Permit
	remainingBytes float64
}

// floodSharedLink keeps the queues of all ingresses full for two minutes. Their started bundles share one link equally.
// It returns the longest storage delay and the link's utilization, both after warmUp.
func floodSharedLink(ingressCount int, bytesPerSecond float64, warmUp time.Duration) (maxDelay time.Duration, utilization float64) {
	const bundleBytes, step, duration = 1_000_000, 10 * time.Millisecond, 2 * time.Minute
	var now time.Duration
	var transfers []*transfer
	var controllers []*Controller
	var started []**Permit
	conditions := Conditions{
		MaxPending: 1 << 20, Transfers: TransferLimits{TargetDelay: GetTargetTransferDelay(10_000), IngressCount: ingressCount},
	}
	for seed := range uint64(ingressCount) {
		controllers = append(controllers, NewController(ControllerConfig{Seed: seed, CoreCount: 64, ValidatorCount: 64, GetElapsed: func() time.Duration { return now }}))
	}
	for ; now < duration; now += step {
		for index, c := range controllers {
			if c.Update(conditions); len(c.waiting) == 0 && now >= time.Duration(index)*step {
				permit := new(*Permit)
				*permit = require.Value(c.AcquirePermit(strconv.Itoa(int(now/step%4)), bundleBytes, NoTimeout, func(error) { started = append(started, permit) }))
			}
		}
		for len(started) > 0 {
			permit := *started[0]
			started, transfers = started[1:], append(transfers, &transfer{permit, bundleBytes})
			permit.FinishPreparation(0)
		}
		share := bytesPerSecond * step.Seconds() / float64(len(transfers))
		if now >= warmUp && len(transfers) > 0 {
			utilization += float64(step) / float64(duration-warmUp)
		}
		transfers = slices.DeleteFunc(transfers, func(t *transfer) bool {
			if t.remainingBytes -= share; t.remainingBytes > 0 {
				return false
			}
			if t.permit.Release(); now >= warmUp {
				maxDelay = max(maxDelay, now-t.permit.startedAt)
			}
			return true
		})
	}
	return maxDelay, utilization
}

func TestIngressesPaceLargeBundlesToTheirSharedLink(t *testing.T) {
	for _, ingressCount := range []int{1, 4, 16} {
		for _, bytesPerSecond := range []float64{2.5e6, 12.5e6, 100e6} {
			if maxDelay, utilization := floodSharedLink(ingressCount, bytesPerSecond, 30*time.Second); maxDelay > 5*time.Second || utilization < 0.9 {
				t.Errorf("%d ingresses at %g bytes/s use %.2f of the link, with delays of up to %v; expected 0.9 and 5s", ingressCount, bytesPerSecond, utilization, maxDelay)
			}
		}
	}
}

// storeBundles lets all started bundles end after delay, and returns how many of them there were.
func (h *controllerHarness) storeBundles(delay time.Duration, isUnavailable bool) (count int) {
	started := slices.DeleteFunc(slices.Clone(h.permits), func(permit *Permit) bool {
		permit.FinishPreparation(0)
		return permit.state != permitUnstored
	})
	h.now += delay
	h.transfers.applyLimits(isUnavailable, h.now)
	for _, permit := range started {
		permit.Release()
	}
	return len(started)
}

func TestNeitherDistanceNorAnOutageIsTakenForAFullLink(t *testing.T) {
	h := newControllerHarness(t, 64, 512, 64)
	h.conditions.Transfers = TransferLimits{TargetDelay: GetTargetTransferDelay(10_000), IngressCount: 16}
	h.offerPermits("client", 40, MinLargeBundleBytes)
	var counts []int
	for range 3 {
		counts = append(counts, h.storeBundles(2200*time.Millisecond, false))
	}
	counts = append(counts, h.storeBundles(9*time.Second, true), h.storeBundles(time.Millisecond, false))
	if counts[2] < 4 || counts[4] == 0 {
		t.Errorf("the rounds stored %d bundles, expected growth in the first three, and no pause after the fourth", counts)
	}
}

func TestDelayThatBeginsAfterAPromptBundleIsNotTakenForAFullLink(t *testing.T) {
	h := newControllerHarness(t, 64, 512, 64)
	h.conditions.Transfers = TransferLimits{TargetDelay: GetTargetTransferDelay(10_000), IngressCount: 1}
	h.offerPermits("client", 40, MinLargeBundleBytes)
	counts := []int{h.storeBundles(50*time.Millisecond, false)}
	for range 7 {
		counts = append(counts, h.storeBundles(2600*time.Millisecond, false))
	}
	if slices.Max(counts[2:]) < 4 {
		t.Errorf("the rounds stored %d bundles, expected growth after the first decrease", counts)
	}
}

func TestOnsetOfAFloodAtAllIngressesMeetsTheEvidenceTimeout(t *testing.T) {
	var violation error
	if maxDelay, _ := floodSharedLink(64, 2.5e6, 0); maxDelay > 10*time.Second {
		violation = fmt.Errorf("a bundle took %v", maxDelay)
	}
	knownbug.ExpectFailure(t, "V5-114", violation, "a bundle took")
}
