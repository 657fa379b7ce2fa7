// Package providerproxy stands between Terraform and its providers, in versions 5 and 6 of the plugin protocol.
//
// Invariant: a call reaches a provider only if it is in passiveMethods, is a harmless read, or is a write that the Gate has forwarded.
package providerproxy

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/pilgrim-cloud/declog/internal/rawproto"
	"github.com/pilgrim-cloud/declog/terraform"
)

// passiveMethods change nothing in the cloud. Any other method fails, including those of later protocol versions.
var passiveMethods = strings.Fields(`CallFunction CloseEphemeralResource Configure ConfigureProvider GetFunctions GetMetadata GetProviderSchema
	GetResourceIdentitySchemas GetSchema MoveResourceState PlanResourceChange PrepareProviderConfig ReadResource RenewEphemeralResource Stop StopProvider
	UpgradeResourceIdentity UpgradeResourceState ValidateDataResourceConfig ValidateDataSourceConfig ValidateEphemeralResourceConfig
	ValidateProviderConfig ValidateResourceConfig ValidateResourceTypeConfig`)

// Forward sends a write to the provider. newState is nil if the object does not exist afterwards, or if the provider did not answer.
type Forward func() (newState map[string]any, isApplied bool)

// Gate either calls forward once and returns nil, or returns the reason for its refusal. It is called concurrently.
type Gate func(ctx context.Context, write *terraform.Write, forward Forward) error

// ReadObserver gets the result of a data source before Terraform does. It is called concurrently.
type ReadObserver func(resourceType string, values map[string]any)

// Proxy serves one socket for each provider. Terraform opens a connection for each provider block, and each connection gets its own process.
type Proxy struct {
	// Environment is the variable that makes Terraform use the proxy, as NAME=VALUE.
	Environment string

	directory   string
	gate        Gate
	observeRead ReadObserver
	servers     []*http.Server
	cancel      context.CancelFunc
	// callMutex is read-locked during each call. Close locks it for good.
	callMutex sync.RWMutex
	// running counts the servers and the provider processes.
	running sync.WaitGroup
}

// Start creates its sockets in directory, which only the user may access. The caller must call Close.
func Start(providers []terraform.InstalledProvider, directory string, gate Gate, observeRead ReadObserver) (*Proxy, error) {
	ctx, cancel := context.WithCancel(context.Background())
	p := &Proxy{directory: directory, gate: gate, observeRead: observeRead, cancel: cancel}
	configurations := map[string]any{}
	for index, provider := range providers {
		socketPath := filepath.Join(directory, fmt.Sprint(index))
		version, err := p.serveProvider(ctx, provider, socketPath)
		if err != nil {
			p.Close()
			return nil, fmt.Errorf("start the proxy of provider %s: %w", provider.Address, err)
		}
		// With Test, Terraform does not kill the process Pid.
		configurations[provider.Address] = map[string]any{
			"Protocol": "grpc", "ProtocolVersion": version, "Pid": os.Getpid(), "Test": true, "Addr": map[string]string{"Network": "unix", "String": socketPath},
		}
	}
	encoded, _ := json.Marshal(configurations) // These types cannot fail.
	p.Environment = "TF_REATTACH_PROVIDERS=" + string(encoded)
	return p, nil
}

// Close ends all provider processes, and waits for the calls of the Gate.
func (p *Proxy) Close() {
	for _, server := range p.servers {
		_ = server.Close() // The error is that of a listener, which is closed anyway.
	}
	p.cancel()
	p.callMutex.Lock()
	p.running.Wait()
}

type connectionKey struct{}

// serveProvider returns the provider's protocol version. The process that reveals it serves the first connection.
func (p *Proxy) serveProvider(ctx context.Context, provider terraform.InstalledProvider, socketPath string) (int, error) {
	first, err := p.startProcess(ctx, provider)
	if err != nil {
		return 0, err
	}
	unused := make(chan *process, 1)
	unused <- first
	listener, err := net.Listen("unix", socketPath)
	if err != nil {
		return 0, err
	}
	server := &http.Server{
		Protocols: newProtocols(), Handler: http.HandlerFunc(p.serveCall),
		ConnContext: func(connectionContext context.Context, _ net.Conn) context.Context {
			return context.WithValue(connectionContext, connectionKey{}, sync.OnceValues(func() (*process, error) {
				select {
				case started := <-unused:
					return started, nil
				default:
					return p.startProcess(ctx, provider)
				}
			}))
		},
	}
	p.servers = append(p.servers, server)
	p.running.Go(func() { _ = server.Serve(listener) }) // After a failure, Terraform's calls fail.
	return first.version, nil
}

func (p *Proxy) serveCall(writer http.ResponseWriter, request *http.Request) {
	_, method, isProviderCall := strings.Cut(request.URL.Path, ".Provider/")
	if !isProviderCall || !p.callMutex.TryRLock() { // Terraform needs none of the plugin system's own services.
		http.NotFound(writer, request)
		return
	}
	defer p.callMutex.RUnlock()
	connect.NewUnaryHandlerSimple(request.URL.Path, func(ctx context.Context, message *emptypb.Empty) (*emptypb.Empty, error) {
		target, err := ctx.Value(connectionKey{}).(func() (*process, error))()
		if err != nil {
			return nil, err
		}
		response, err := p.handleCall(ctx, target, method, message.ProtoReflect().GetUnknown())
		return wrapMessage(response), err
	}).ServeHTTP(writer, request)
}

func (p *Proxy) handleCall(ctx context.Context, target *process, method string, request []byte) ([]byte, error) {
	switch method {
	case "ApplyResourceChange":
		return p.handleWrite(ctx, target, request)
	case "ReadDataSource", "OpenEphemeralResource":
		if resourceType := string(rawproto.GetField(request, typeNameField)); !terraform.IsHarmlessRead(target.address, resourceType, method != "ReadDataSource") {
			return nil, connect.NewError(connect.CodePermissionDenied, fmt.Errorf("declog does not permit %s for type %s, which can have an effect", method, resourceType))
		}
	default:
		if !slices.Contains(passiveMethods, method) {
			return nil, connect.NewError(connect.CodePermissionDenied, fmt.Errorf("declog does not permit the method %s", method))
		}
	}
	response, err := target.callMethod(ctx, method, request)
	if state := rawproto.GetField(response, stateField); method == "ReadDataSource" && state != nil {
		values, err := decodeObject(state)
		if err != nil {
			return nil, fmt.Errorf("decode the result of %s: %w", method, err)
		}
		p.observeRead(string(rawproto.GetField(request, typeNameField)), values)
	}
	return response, err
}

func (p *Proxy) handleWrite(ctx context.Context, target *process, request []byte) (response []byte, err error) {
	write, refusal := target.decodeWrite(ctx, request)
	if refusal == nil {
		refusal = p.gate(ctx, write, func() (map[string]any, bool) {
			response, err = target.callMethod(ctx, "ApplyResourceChange", request)
			newState, decodingErr := decodeObject(rawproto.GetField(response, stateField))
			return newState, err == nil && decodingErr == nil && findError(response, applyDiagnosticsField) == nil
		})
	}
	if refusal != nil {
		return encodeRefusal(refusal), nil
	}
	if write.HasMarkedPrior && findError(response, applyDiagnosticsField) != nil { // The next refresh reads what the write has changed.
		return selectDiagnostics(response), err
	}
	return response, err
}
