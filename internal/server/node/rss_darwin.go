package node

import "syscall"

// getMaxRSSBytes returns the peak resident set size.
func getMaxRSSBytes() uint64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for an invalid argument.
	return uint64(usage.Maxrss)
}
