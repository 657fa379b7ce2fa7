package providerproxy

import "syscall"

// newProcessAttributes makes the kernel end a provider, which holds credentials, if this process is killed.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
}
