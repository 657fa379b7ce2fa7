package connlimit

import (
	"fmt"
	"net"
	"net/http"
	"syscall"
)

const (
	// descriptorsPerConnection leaves descriptors for the work of each request, such as an upstream connection.
	descriptorsPerConnection = 4
	// maxServiceConnections bounds the memory, because RLIMIT_NOFILE can exceed 500,000.
	maxServiceConnections = 16384
)

// GetDescriptorLimit returns the soft RLIMIT_NOFILE.
func GetDescriptorLimit() (uint64, error) {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return 0, fmt.Errorf("read RLIMIT_NOFILE: %w", err)
	}
	return limit.Cur, nil
}

// LimitService is for the only server of a process. It sets the ConnState of server, and returns the listener for it.
func LimitService(server *http.Server, listener net.Listener) (net.Listener, error) {
	descriptorLimit, err := GetDescriptorLimit()
	if err != nil {
		return nil, err
	}
	server.ConnState = TrackState
	return NewListener(listener, int(min(descriptorLimit/descriptorsPerConnection, maxServiceConnections)), nil), nil
}
