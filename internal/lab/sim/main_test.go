package sim

import (
	"runtime/debug"
	"testing"
)

// TestMain trades memory for CPU time: with the default of 100 percent, garbage collection takes a sixth of it.
func TestMain(m *testing.M) {
	debug.SetGCPercent(400)
	m.Run()
}
