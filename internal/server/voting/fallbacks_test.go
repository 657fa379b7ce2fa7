package voting

import "testing"

func TestFallbackBudgetIsSharedEquallyAmongIngresses(t *testing.T) {
	budget := fallbackBudget{admittedCount: 11 * attemptsPerFallback}
	var startedCounts [4]int
	for ingress, queuedCount := range []int{1000, 3, 1000, 1000} {
		for range queuedCount {
			budget.queueFallback(ingress, func() bool {
				if ingress == 3 { // Its fallbacks are already in progress.
					return false
				}
				startedCounts[ingress]++
				return true
			})
		}
	}
	budget.runFallbacks()
	const share = (baseFallbackCount + 11 - 3) / 2
	if expected := [4]int{share, 3, share, 0}; startedCounts != expected {
		t.Errorf("started fallbacks by ingress are %v, expected %v", startedCounts, expected)
	}
}
