// Package discovery lets a client or node that knows an old committee learn the current one.
package discovery

import (
	"context"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/net/rpc"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/proto/declog/v1/declogv1connect"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	requestTimeout = 3 * time.Second
	// maxResponseBytes leaves room for a certificate beside each membership.
	maxResponseBytes = rpc.MaxEpochsPerResponse * (genesis.MaxConfigurationBytes + 64<<10)
)

// FetchEpochs asks the API at address for the epochs after known, and returns the start of the latest that it could
// verify, also with an error. The server may have any key: the request holds no secret, and proofs need no trust.
func FetchEpochs(ctx context.Context, key signing.Key, address string, known *genesis.Log) (*genesis.Log, error) {
	return fetchEpochs(ctx, key, address, known, acceptAnyKey)
}

// FetchEpochsFromMember is FetchEpochs, but returns known if the server has departed by the latest epoch.
func FetchEpochsFromMember(ctx context.Context, key signing.Key, address string, known *genesis.Log) (*genesis.Log, error) {
	var serverKey atomic.Value
	latest, err := fetchEpochs(ctx, key, address, known, func(publicKey []byte) error {
		serverKey.Store(publicKey)
		return nil
	})
	if publicKey, _ := serverKey.Load().([]byte); hasDeparted(latest, publicKey) {
		return known, err
	}
	return latest, err
}

// hasDeparted reports whether only an earlier epoch than that of log has publicKey, so that its holder was removed or replaced.
// It is false for an unknown key, which a member may have rotated to after the epoch of log.
func hasDeparted(log *genesis.Log, publicKey []byte) bool {
	_, isMember := log.FindValidatorByKey(publicKey)
	return !isMember && log.FindFormerOrCurrentValidator(publicKey) != nil
}

func fetchEpochs(ctx context.Context, key signing.Key, address string, known *genesis.Log, checkServerKey func([]byte) error) (*genesis.Log, error) {
	transport, err := rpc.NewTransport(key, checkServerKey)
	if err != nil {
		return known, err
	}
	defer transport.CloseIdleConnections()
	service := declogv1connect.NewDecisionServiceClient(rpc.NewHTTPClient(transport), "https://"+address,
		rpc.NewClientOptions(), connect.WithReadMaxBytes(maxResponseBytes))
	for {
		latest, err := fetchPage(ctx, service, known)
		if err != nil {
			return known, err
		}
		if latest.GetEpoch() < known.GetEpoch()+rpc.MaxEpochsPerResponse {
			return latest, nil
		}
		known = latest
	}
}

func fetchPage(ctx context.Context, service declogv1connect.DecisionServiceClient, known *genesis.Log) (*genesis.Log, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	chain, err := service.GetEpochs(ctx, &pb.GetEpochsRequest{KnownEpoch: known.GetEpoch()})
	if err != nil {
		return nil, err
	}
	return known.OpenEpochs(chain.GetProofs()...)
}
