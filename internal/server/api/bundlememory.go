package api

import (
	"cmp"
	"fmt"

	"github.com/pilgrim-cloud/declog/internal/net/rpc"
	"github.com/pilgrim-cloud/declog/internal/server/load"
)

const (
	// transferDivisor is the ratio of the memory budget to the request bodies.
	transferDivisor = 8
	// bundleMemoryFactor is the multiple of its size that one bundle takes at its ingress.
	bundleMemoryFactor = 8
	// largestBundleDivisor is the ratio of the memory budget to the largest admitted bundle. Other ingresses admit such bundles at the same time.
	largestBundleDivisor = 32
	// concurrentPushCount largest bundles of peers are assumed to arrive meanwhile.
	concurrentPushCount = 3
	// smallRequestsBytes remain beside a largest request.
	smallRequestsBytes = 4 << 20
)

func (c Config) getMemoryBytes() int64 { return cmp.Or(c.MemoryBytes, load.DefaultMemoryBytes) }

// checkBundleFits refuses a bundle that could exceed the memory budget beside concurrent ones. A validator with a larger one may admit it.
func (c Config) checkBundleFits(bundleBytes int64) error {
	const maxOverheadBytes = 1 << 20
	if maxBytes := c.getMemoryBytes() / largestBundleDivisor; bundleBytes > maxBytes+maxOverheadBytes {
		return rpc.NewBundleLimitError(fmt.Errorf("the bundle exceeds %d bytes, the most that this validator's memory_bytes of %d permits", maxBytes, c.getMemoryBytes()), maxBytes)
	}
	return nil
}
