package ports

import (
	"fmt"
	"syscall"
)

// retainSockets leaves the sockets open and lets a listener share each port. Connections are refused while none does.
func retainSockets(sockets []int) error {
	for _, socket := range sockets {
		if err := syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1); err != nil {
			closeSockets(sockets)
			return fmt.Errorf("set SO_REUSEADDR: %w", err)
		}
	}
	return nil
}
