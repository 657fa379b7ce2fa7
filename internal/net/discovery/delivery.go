package discovery

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"net"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/net/identity"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// A node that is behind may know no address of the current committee, so validators also deliver epochs to its
// peer port. The receiver sends an EpochDeliveryRequest, and the sender answers with an EpochChain from the first proof that it lacks.
// After a fork, that is a second proof of an epoch that the receiver knows.
// Either side may have any key, because proofs need no trust.

const (
	// deliveryBatchBytes is the size at which a delivery ends; its last proof may exceed it.
	deliveryBatchBytes = 256 << 10
	maxDeliveryBytes   = deliveryBatchBytes + genesis.MaxConfigurationBytes + 64<<10
	maxComparedEpochs  = 4096
	maxRequestBytes    = 64 + 8*maxComparedEpochs
	// maxConcurrentDeliveries bounds the memory and CPU time that unknown keys can use.
	maxConcurrentDeliveries = 16
)

// formatDeliveryProtocol names no version, because the receiver learns that from the proofs.
func formatDeliveryProtocol(logID signing.Digest) string {
	return fmt.Sprintf("declog/%s/epochs", logID)
}

func acceptAnyKey([]byte) error { return nil }

// DialReceiver connects to the Receiver on the peer port at address. The handshake fails for another log,
// and for a release before 0.6.
func DialReceiver(ctx context.Context, key signing.Key, address string, logID signing.Digest, checkServerKey func([]byte) error) (net.Conn, error) {
	config, err := identity.NewClientConfig(key, checkServerKey)
	if err != nil {
		return nil, err
	}
	config.NextProtos = []string{formatDeliveryProtocol(logID)}
	return (&tls.Dialer{Config: config}).DialContext(ctx, "tcp", address)
}

// getOriginPrefix abbreviates the ID of the block that precedes epoch, which log knows.
func getOriginPrefix(log *genesis.Log, epoch uint64) uint64 {
	originID := log.FindEpoch(epoch).Committee.GetOriginID()
	return binary.BigEndian.Uint64(originID[:])
}

// findLastCommonEpoch returns the epoch up to which the sender of request has the history of known.
func findLastCommonEpoch(request *pb.EpochDeliveryRequest, known *genesis.Log) uint64 {
	commonEpoch := max(request.GetKnownEpoch(), genesis.Epoch)
	for index, prefix := range request.GetEpochEndIds() {
		if epoch := request.GetKnownEpoch() - uint64(index); epoch > genesis.Epoch && epoch <= known.GetEpoch() && prefix != getOriginPrefix(known, epoch) {
			commonEpoch = epoch - 1
		}
	}
	return commonEpoch
}

// DeliverEpochs gives the peer port at address the next proofs of known that it lacks. isCurrent reports that it lacked none.
func DeliverEpochs(ctx context.Context, key signing.Key, address string, known *genesis.Log) (isCurrent bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	conn, err := DialReceiver(ctx, key, address, known.ID, acceptAnyKey)
	if err != nil {
		return false, err
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	request := &pb.EpochDeliveryRequest{}
	if err := readMessage(conn, request, maxRequestBytes); err != nil {
		return false, err
	}
	receiverEpoch := findLastCommonEpoch(request, known)
	if receiverEpoch >= known.GetEpoch() {
		return true, nil
	}
	chain, chainBytes := &pb.EpochChain{}, 0
	for _, proof := range known.ListEpochProofs()[receiverEpoch-genesis.Epoch:] {
		chain.Proofs = append(chain.Proofs, proof)
		if chainBytes += proto.Size(proof); chainBytes >= deliveryBatchBytes {
			break
		}
	}
	_, err = protodelim.MarshalTo(conn, chain)
	return false, err
}

// Receiver is the other side of DeliverEpochs. It implements transport.ProtocolServer.
type Receiver struct {
	known     *genesis.Log
	onReceive func(*genesis.Log, bool)
	onFork    func(error, *pb.QuorumCertificate)
	tlsConfig *tls.Config
	slots     chan struct{}
}

// NewReceiver returns a Receiver that passes the start of the latest verified epoch of each delivery to onReceive,
// and genesis.ErrConflictingEpochEnds, with the certificate of the conflicting proof, to onFork.
func NewReceiver(key signing.Key, known *genesis.Log, onReceive func(latest *genesis.Log, hasSenderDeparted bool), onFork func(error, *pb.QuorumCertificate)) (*Receiver, error) {
	config, err := identity.NewServerConfig(key, acceptAnyKey)
	if err != nil {
		return nil, err
	}
	config.NextProtos = []string{formatDeliveryProtocol(known.ID)}
	return &Receiver{known: known, onReceive: onReceive, onFork: onFork, tlsConfig: config, slots: make(chan struct{}, maxConcurrentDeliveries)}, nil
}

// GetTLSConfig returns the server configuration, which has one ALPN protocol.
func (r *Receiver) GetTLSConfig() *tls.Config { return r.tlsConfig }

// ServeConnection takes one delivery, and closes conn.
func (r *Receiver) ServeConnection(ctx context.Context, conn net.Conn) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	context.AfterFunc(ctx, func() { conn.Close() })
	request := &pb.EpochDeliveryRequest{KnownEpoch: r.known.GetEpoch()}
	for epoch := r.known.GetEpoch(); epoch > genesis.Epoch && len(request.EpochEndIds) < maxComparedEpochs; epoch-- {
		request.EpochEndIds = append(request.EpochEndIds, getOriginPrefix(r.known, epoch))
	}
	if _, err := protodelim.MarshalTo(conn, request); err != nil {
		return err
	}
	select {
	case r.slots <- struct{}{}:
		defer func() { <-r.slots }()
	case <-ctx.Done():
		return ctx.Err()
	}
	chain := &pb.EpochChain{}
	if err := readMessage(conn, chain, maxDeliveryBytes); err != nil {
		return err
	}
	latest, err := r.known.OpenEpochs(chain.GetProofs()...)
	if errors.Is(err, genesis.ErrConflictingEpochEnds) {
		r.onFork(err, r.findConflictingProof(chain).GetCertificate())
	} else if err == nil && latest.GetEpoch() > r.known.GetEpoch() {
		tlsConn, isTLS := conn.(*tls.Conn)
		r.onReceive(latest, isTLS && hasDeparted(latest, identity.GetPeerKey(new(tlsConn.ConnectionState()))))
	}
	return err
}

func (r *Receiver) findConflictingProof(chain *pb.EpochChain) *pb.EpochProof {
	for _, proof := range chain.GetProofs() {
		if _, err := r.known.OpenEpochs(proof); errors.Is(err, genesis.ErrConflictingEpochEnds) {
			return proof
		}
	}
	return nil
}

func readMessage(conn net.Conn, message proto.Message, maxBytes int64) error {
	options := protodelim.UnmarshalOptions{MaxSize: maxBytes, UnmarshalOptions: proto.UnmarshalOptions{DiscardUnknown: true}}
	return options.UnmarshalFrom(bufio.NewReader(conn), message)
}
