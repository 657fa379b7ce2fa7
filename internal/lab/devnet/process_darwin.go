package devnet

import (
	"os/exec"
	"syscall"
)

// newProcessAttributes returns the defaults: macOS has no parent-death signal.
func newProcessAttributes() *syscall.SysProcAttr { return nil }

// startOnCPUGroup only starts the command, because macOS has no CPU affinity.
func startOnCPUGroup(command *exec.Cmd, _, _ int) error { return command.Start() }
