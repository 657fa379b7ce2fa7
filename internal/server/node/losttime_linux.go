package node

import "github.com/prometheus/procfs"

// readStolenTime returns zeros if /proc/stat is unreadable.
func readStolenTime() (stolenSeconds, totalSeconds float64) {
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, 0
	}
	stat, _ := fileSystem.Stat()
	cpu := stat.CPUTotal
	return cpu.Steal, cpu.User + cpu.Nice + cpu.System + cpu.Idle + cpu.Iowait + cpu.IRQ + cpu.SoftIRQ + cpu.Steal
}
