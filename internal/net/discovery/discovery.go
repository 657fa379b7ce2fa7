// Package discovery lets a client or node that knows an old committee learn the current one.
package discovery

import (
	"context"
	"math"
	"strconv"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/net/rpc"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/proto/declog/v1/declogv1connect"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	requestTimeout = 3 * time.Second
	// maxOfferedBytes is the size at which an offer ends. With its last proof, it stays within the size limit of a request.
	maxOfferedBytes = 128 << 10
	// maxResponseBytes leaves room for a certificate beside each membership.
	maxResponseBytes = rpc.MaxEpochsPerResponse * (genesis.MaxConfigurationBytes + 64<<10)
)

// FetchEpochs asks the API at address for the epochs after known, and returns the start of the latest that it could
// verify, also with an error. The server may have any key: the request holds no secret, and proofs need no trust.
func FetchEpochs(ctx context.Context, key signing.PrivateKey, address string, known *genesis.Log) (*genesis.Log, error) {
	service, closeConnections, err := connectService(key, address)
	if err != nil {
		return known, err
	}
	defer closeConnections()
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

// DeliverEpochs gives the API at address the next proofs of known that it lacks. A validator whose disk is lost
// may know no address of the current committee, so it cannot ask. isCurrent reports that it lacked none.
func DeliverEpochs(ctx context.Context, key signing.PrivateKey, address string, known *genesis.Log) (isCurrent bool, err error) {
	service, closeConnections, err := connectService(key, address)
	if err != nil {
		return false, err
	}
	defer closeConnections()
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	request := &pb.GetEpochsRequest{KnownEpoch: math.MaxUint64}
	callCtx, call := connect.NewClientContext(ctx)
	if _, err := service.GetEpochs(callCtx, request); err != nil {
		return false, err
	}
	serverEpoch, _ := strconv.ParseUint(call.ResponseHeader().Get(rpc.EpochHeader), 10, 64) // The header is absent in the first epoch.
	if serverEpoch = max(serverEpoch, genesis.Epoch); serverEpoch >= known.GetEpoch() {
		return true, nil
	}
	offeredBytes := 0
	for _, proof := range known.ListEpochProofs()[serverEpoch-genesis.Epoch:] {
		request.OfferedProofs = append(request.OfferedProofs, proof)
		if offeredBytes += proto.Size(proof); offeredBytes >= maxOfferedBytes {
			break
		}
	}
	_, err = service.GetEpochs(ctx, request)
	return false, err
}

func connectService(key signing.PrivateKey, address string) (service declogv1connect.DecisionServiceClient, closeConnections func(), err error) {
	transport, err := rpc.NewTransport(key, func([]byte) error { return nil })
	if err != nil {
		return nil, nil, err
	}
	return declogv1connect.NewDecisionServiceClient(rpc.NewHTTPClient(transport), "https://"+address,
		rpc.NewClientOptions(), connect.WithReadMaxBytes(maxResponseBytes)), transport.CloseIdleConnections, nil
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
