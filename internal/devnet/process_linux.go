package devnet

import "syscall"

// newProcessAttributes makes the kernel kill a child when this process dies, even by SIGKILL.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
}
