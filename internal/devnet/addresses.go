package devnet

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
)

const (
	loopbackHost = "127.0.0.1"
	// portsPerValidator is a peer port, then an API port.
	portsPerValidator = 2
	// Free ports are drawn from below the kernel's ephemeral range. A port inside it could be taken by one of
	// the cluster's thousands of outgoing connections before its validator starts or restarts.
	minFreePort, maxFreePort = 10_000, 32_000
	maxPortSearches          = 100
)

type nodeAddresses struct {
	peer, api             string
	peerListen, apiListen string
}

// assignAddresses gives the validators of each host consecutive ports from the base port.
func assignAddresses(options Options) ([]nodeAddresses, error) {
	hosts, listenHost, basePort := options.Hosts, "0.0.0.0", options.BasePort
	if len(hosts) == 0 {
		hosts, listenHost = slices.Repeat([]string{loopbackHost}, options.ValidatorCount), loopbackHost
		if basePort == 0 {
			var err error
			if basePort, err = FindFreePorts(len(hosts) * portsPerValidator); err != nil {
				return nil, err
			}
		}
	}
	var addresses []nodeAddresses
	nextPorts := map[string]int{}
	for _, host := range hosts {
		if _, err := netip.ParseAddr(host); err != nil && (host == "" || strings.ContainsAny(host, ":/[], \t")) {
			return nil, fmt.Errorf("host is %q, expected a host name or IP address without a port", host)
		}
		port := cmp.Or(nextPorts[host], basePort)
		nextPorts[host] = port + portsPerValidator
		if port < 1 || port >= math.MaxUint16 {
			return nil, fmt.Errorf("base port %d gives a validator the ports %d and %d, expected 1 to %d", basePort, port, port+1, math.MaxUint16)
		}
		addresses = append(addresses, nodeAddresses{
			peer: joinAddress(host, port), api: joinAddress(host, port+1),
			peerListen: joinAddress(listenHost, port), apiListen: joinAddress(listenHost, port+1),
		})
	}
	return addresses, nil
}

// FindFreePorts returns the first of portCount consecutive loopback ports on which nothing listens.
func FindFreePorts(portCount int) (int, error) {
	var err error
	for range maxPortSearches {
		basePort := minFreePort + rand.IntN(maxFreePort-minFreePort-portCount)
		if err = checkPorts(basePort, portCount); err == nil {
			return basePort, nil
		}
	}
	return 0, fmt.Errorf("found no %d consecutive free ports: %w", portCount, err)
}

func checkPorts(basePort, portCount int) error {
	for offset := range portCount {
		if err := checkAddress(joinAddress(loopbackHost, basePort+offset)); err != nil {
			return err
		}
	}
	return nil
}

// checkAddress returns an error if a process could not listen on address.
func checkAddress(address string) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	return listener.Close()
}

func joinAddress(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }
