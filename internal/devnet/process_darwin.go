package devnet

import "syscall"

// newProcessAttributes returns the defaults: macOS has no parent-death signal.
func newProcessAttributes() *syscall.SysProcAttr { return nil }
