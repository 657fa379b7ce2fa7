package console

import (
	"os"
	"runtime/debug"
)

const clientGCPercent = 400

// ReduceGarbageCollection suits a client, whose live heap is small. With Go's default, the collector runs
// several times while genesis loads, and takes a fifth of the time of reading the log. GOGC takes precedence.
func ReduceGarbageCollection() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(clientGCPercent)
	}
}
