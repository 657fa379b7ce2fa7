// Package ports reserves loopback TCP ports for servers that start, stop and restart later, also in child processes.
package ports

import (
	"fmt"
	"math/rand/v2"
	"syscall"
)

const (
	// Ports are drawn from below the kernel's ephemeral range, so that no outgoing connection has one
	// when a later process resumes a cluster.
	minPort, maxPort = 10_000, 32_000
	maxSearches      = 100
)

// Reserve returns the first of portCount consecutive free ports. On Linux, no other call in any process
// returns one of them until this process exits. A server can listen on them with SO_REUSEADDR, as net.Listen does.
func Reserve(portCount int) (int, error) {
	if portCount >= maxPort-minPort {
		return 0, fmt.Errorf("portCount is %d, expected less than %d", portCount, maxPort-minPort)
	}
	var err error
	for range maxSearches {
		basePort := minPort + rand.IntN(maxPort-minPort-portCount)
		if err = reserveRange(basePort, portCount); err == nil {
			return basePort, nil
		}
	}
	return 0, fmt.Errorf("found no %d consecutive free ports: %w", portCount, err)
}

func reserveRange(basePort, portCount int) error {
	var sockets []int
	for port := basePort; port < basePort+portCount; port++ {
		socket, err := bindExclusively(port)
		if err != nil {
			closeSockets(sockets)
			return fmt.Errorf("bind port %d: %w", port, err)
		}
		sockets = append(sockets, socket)
	}
	return retainSockets(sockets)
}

// bindExclusively fails if any other socket has the port. The socket never listens: a concurrent fork
// would keep a closed listener open until its exec, and the server could not start in that time.
func bindExclusively(port int) (int, error) {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err != nil {
		return 0, err
	}
	syscall.CloseOnExec(socket)
	if err := syscall.Bind(socket, &syscall.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}, Port: port}); err != nil {
		closeSockets([]int{socket})
		return 0, err
	}
	return socket, nil
}

func closeSockets(sockets []int) {
	for _, socket := range sockets {
		_ = syscall.Close(socket) // It has carried no data.
	}
}
