package sim

import (
	"flag"
	"math"
	"runtime"
	"runtime/debug"
	"strconv"
	"testing"
)

const (
	// defaultMemoryLimit applies without GOMEMLIMIT.
	defaultMemoryLimit = 5 << 30
	// memoryPerSimulation leaves room for garbage. Most runs need less, and one with 64 validators up to twice as much.
	memoryPerSimulation = 512 << 20
)

// TestMain spends the memory limit on garbage: with the default of 100 percent, its collection takes a sixth of the
// CPU time. The limit also sets the default of -parallel, because live data near it would keep the collector running.
func TestMain(m *testing.M) {
	debug.SetGCPercent(400)
	if debug.SetMemoryLimit(-1) == math.MaxInt64 {
		debug.SetMemoryLimit(defaultMemoryLimit)
	}
	simulationCount := min(runtime.GOMAXPROCS(0), max(int(debug.SetMemoryLimit(-1)/memoryPerSimulation), 1))
	requireNoError(flag.Set("test.parallel", strconv.Itoa(simulationCount)))
	m.Run()
}
