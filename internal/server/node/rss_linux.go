package node

import "github.com/prometheus/procfs"

// getMaxRSSBytes returns the peak resident set size, or 0 without /proc.
// Linux's getrusage is unsuitable: its peak includes that of the parent process before exec.
func getMaxRSSBytes() uint64 {
	process, err := procfs.Self()
	if err != nil {
		return 0
	}
	status, err := process.NewStatus()
	if err != nil {
		return 0
	}
	return status.VmHWM
}
