package devnet

import (
	"cmp"
	"fmt"
	"math"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/pilgrim-cloud/declog/internal/lab/ports"
)

const (
	loopbackHost = "127.0.0.1"
	// portsPerValidator is a peer port, then an API port.
	portsPerValidator = 2
	probeTimeout      = time.Second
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
			if basePort, err = ports.Reserve(len(hosts) * portsPerValidator); err != nil {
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

// isListening reports whether a server accepts connections on address.
func isListening(address string) bool {
	connection, err := net.DialTimeout("tcp", address, probeTimeout)
	if err == nil {
		_ = connection.Close() // It has carried no data.
	}
	return err == nil
}

func joinAddress(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }
