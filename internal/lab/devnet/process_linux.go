package devnet

import (
	"errors"
	"fmt"
	"os/exec"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

// cpusPerGroup is the number of CPUs to which a validator is confined if validators outnumber CPUs. Under that load
// Linux otherwise leaves a tenth of a large machine idle while threads wait. See journal/decisions/rounds.md.
const cpusPerGroup = 4

// newProcessAttributes makes the kernel kill a child when this process dies, even by SIGKILL.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
}

// startOnCPUGroup starts the command of one of validatorCount validators, with the CPU affinity of its group.
func startOnCPUGroup(command *exec.Cmd, validator, validatorCount int) error {
	runtime.LockOSThread() // The child inherits the affinity of this thread.
	defer runtime.UnlockOSThread()
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return fmt.Errorf("read the CPU affinity: %w", err)
	}
	group := selectCPUGroup(allowed, validator, validatorCount)
	if group == allowed {
		return command.Start()
	}
	if err := unix.SchedSetaffinity(0, &group); err != nil {
		return fmt.Errorf("set the CPU affinity: %w", err)
	}
	return errors.Join(command.Start(), unix.SchedSetaffinity(0, &allowed))
}

// selectCPUGroup divides allowed into groups of adjacent CPUs, which the validators take in turn.
func selectCPUGroup(allowed unix.CPUSet, validator, validatorCount int) (group unix.CPUSet) {
	cpuCount := allowed.Count()
	groupCount := cpuCount / cpusPerGroup
	if groupCount < 2 || validatorCount <= cpuCount {
		return allowed
	}
	for cpu, rank := 0, 0; rank < cpuCount; cpu++ {
		if !allowed.IsSet(cpu) {
			continue
		}
		if rank*groupCount/cpuCount == validator%groupCount {
			group.Set(cpu)
		}
		rank++
	}
	return group
}
