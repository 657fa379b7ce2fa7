package bench

import (
	"os"
	"syscall"
)

// isShortOfDescriptors reports whether three quarters of the process's file descriptors are in use.
// A new file gets the lowest free descriptor, so all below it are in use.
func isShortOfDescriptors() bool {
	file, err := os.Open(os.DevNull)
	if err != nil {
		return true
	}
	defer file.Close()
	var limit syscall.Rlimit
	return syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) == nil && uint64(file.Fd()) >= limit.Cur/4*3
}

// releaseDescriptors closes the idle connections of the long-lived clients if descriptors are short.
// Each client may keep one to every validator, which for 1,000 clients exceeds usual limits.
func (c *Callers) releaseDescriptors() {
	const checkInterval = 8 // A check takes four system calls.
	if c.callCount.Add(1)%checkInterval != 0 || !c.releaseMutex.TryLock() {
		return
	}
	defer c.releaseMutex.Unlock()
	if !isShortOfDescriptors() {
		return
	}
	for _, value := range c.residents.Range {
		if process := value.(*clientProcess); process.isOpen.Load() {
			process.client.Close() // It closes only idle connections, and the client stays usable.
		}
	}
}
