//go:build !linux

package providerproxy

import "syscall"

func newProcessAttributes() *syscall.SysProcAttr { return nil }
