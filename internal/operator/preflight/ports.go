package preflight

import (
	"context"
	"errors"
	"io"
	"log"
	"net"
	"net/http"

	"github.com/pilgrim-cloud/declog/internal/net/identity"
	"github.com/pilgrim-cloud/declog/internal/net/rpc"
	"github.com/pilgrim-cloud/declog/internal/server/node"
)

// checkOwnAddresses probes the addresses under which others look for this validator, while its ports are open.
// A timeout is no failure, because some networks route no connection from a host to its own public address.
func checkOwnAddresses(ctx context.Context, self *node.Identity) Result {
	const name = "addresses"
	validator := self.Log.Validators[self.Self]
	err := probePeer(ctx, self, self.Self).err
	if err == nil {
		return newResult(name, StatusPass, "this host answers at the validator's addresses")
	}
	status := StatusFail
	if errors.Is(err, context.DeadlineExceeded) {
		status = StatusWarning
	}
	return newResult(name, status, "the log has the addresses %s and %s, which must lead to peer_listen and api_listen: %v", validator.GetPeerAddress(), validator.GetApiAddress(), err)
}

type isAPIListenerKey struct{}

// openPorts listens on the validator's addresses until closePorts is called, and answers probes on them.
func openPorts(config node.Config, self *node.Identity) (results []Result, closePorts func()) {
	// The answer holds only the time and the log ID, so any key may ask.
	tlsConfig, err := identity.NewServerConfig(self.Key, func([]byte) error { return nil })
	if err != nil {
		return []Result{newResult("ports", StatusFail, "%v", err)}, func() {}
	}
	var apiListener net.Listener
	server := &http.Server{
		BaseContext: func(listener net.Listener) context.Context {
			return context.WithValue(context.Background(), isAPIListenerKey{}, apiListener == nil || listener.Addr().String() == apiListener.Addr().String())
		},
		Handler: http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			response.Header().Set(rpc.LogIDHeader, self.Log.ID.String())
			if self.Self >= 0 && request.Host == self.Log.ListPeers()[self.Self].GetApiAddress() && request.Context().Value(isAPIListenerKey{}) == false {
				response.WriteHeader(http.StatusMisdirectedRequest)
			}
		}),
		TLSConfig: tlsConfig, ReadTimeout: probeTimeout, ErrorLog: log.New(io.Discard, "", 0),
	}
	var listeners []net.Listener
	for _, port := range [][2]string{{"peer_listen", config.PeerListen}, {"api_listen", config.APIListen}, {"monitoring_listen", config.MonitoringListen}} {
		name, address := port[0], port[1]
		if address == "" {
			continue
		}
		listener, err := net.Listen("tcp", address)
		if err != nil {
			results = append(results, newResult(name, StatusFail, "%v; stop the validator before this check", err))
			continue
		}
		if name == "api_listen" {
			apiListener = listener
		}
		listeners, results = append(listeners, listener), append(results, newResult(name, StatusPass, "%s is free", address))
	}
	for _, listener := range listeners {
		go func() { _ = server.ServeTLS(listener, "", "") }() // It ends with closePorts.
	}
	return results, func() {
		_ = server.Close()
		for _, listener := range listeners {
			_ = listener.Close() // The server may not have taken it yet.
		}
	}
}
