package node

import "testing"

func TestAPIConnectionsFitTheDescriptorLimitAndTheMemoryBudget(t *testing.T) {
	for _, test := range []struct {
		descriptorLimit   uint64
		memoryBudgetBytes int64
		expected          int
	}{
		{256, 0, 64}, {1024, 2 << 30, 224}, {65536, 2 << 30, 16384}, {65536, 16 << 30, 32480},
		{1<<64 - 1, 512 << 20, 4096},
	} {
		if actual := getMaxAPIConnections(test.descriptorLimit, test.memoryBudgetBytes); actual != test.expected {
			t.Errorf("getMaxAPIConnections returned %d for %+v", actual, test)
		}
	}
}
