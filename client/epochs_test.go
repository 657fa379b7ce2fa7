package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"testing"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/lab/ports"
	"github.com/pilgrim-cloud/declog/internal/net/rpc"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

func TestSearchResultOfALaterEpochVerifiesFromGenesis(t *testing.T) {
	t.Parallel()
	next, _ := getFixture().ReplaceValidator(0, 24, 0)
	receipt := newMockLog("a").buildReceipt(0)
	header := receipt.GetCheckpoint().GetHeader()
	header.Epoch = 2
	receipt.Checkpoint = next.CertifyHeader(header)

	c := require.Value(New(next.Log, genesistest.ClientName, next.ClientKey, []string{"127.0.0.1:1"}))
	defer c.Close()
	answerSearch := func(context.Context, connect.AnyRequest) (connect.AnyResponse, error) {
		return connect.NewResponse(&pb.SearchResponse{Certificates: []*pb.Certificate{receipt}}), nil
	}
	require.Value(followEpochs("127.0.0.1:1")(answerSearch)(boundStub{pool: c.pool}.bindContext(t.Context()), connect.NewRequest(&pb.SearchRequest{})))
	if _, err := verify.New(getFixture().Log).VerifyCertificate(receipt); err != nil {
		t.Errorf("verify from genesis: %v", err)
	}
}

func TestUnknownServerKeyIsFinalUnlessTheDiscoveryOfEpochsWasInterrupted(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		serveConnection func(net.Conn)
		isFinal         bool
		expectedText    string
	}{
		"server stops": {func(net.Conn) {}, false, "did not prove epoch 2"},
		"client is revoked": {func(connection net.Conn) {
			_, _ = connection.Write([]byte{21, 3, 3, 0, 2, 2, rpc.BadCertificateAlert}) // A TLS record with a fatal alert.
			_, _ = io.Copy(io.Discard, connection)
		}, true, "was revoked"},
	} {
		t.Run(name, func(t *testing.T) {
			listener := require.Value(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))
			defer listener.Close()
			go func() {
				for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
					test.serveConnection(connection)
					connection.Close()
				}
			}()
			fixture, address := getFixture(), listener.Addr().String()
			c := require.Value(New(fixture.Log, genesistest.ClientName, fixture.ClientKey, []string{address}))
			defer c.Close()
			presentUnknownKey := func(context.Context, connect.AnyRequest) (connect.AnyResponse, error) {
				return nil, checkServerKey(fixture.Log, signing.GenerateKey().GetPublicKey())
			}
			_, err := followEpochs(address)(presentUnknownKey)(boundStub{pool: c.pool}.bindContext(t.Context()), connect.NewRequest(&pb.SearchRequest{}))
			require.ErrorContains(t, err, test.expectedText)
			if errors.Is(err, ErrVerification) != test.isFinal || findUnverifiedError(err) != nil {
				t.Errorf("error is %v, expected no claim, and ErrVerification only if isFinal (%t)", err, test.isFinal)
			}
		})
	}
}

func TestClientFindsAValidatorThatHasMovedBackToItsFormerAddress(t *testing.T) {
	t.Parallel()
	const movedIndex = 3
	formerAddress := fmt.Sprint("127.0.0.1:", require.Value(ports.Reserve(1)))
	fixture := genesistest.New(4, signing.Ed25519Verifier{}, func(source *pb.Genesis) {
		for index, validator := range source.GetConfiguration().GetValidators() {
			validator.PeerAddress, validator.ApiAddress = fmt.Sprint("127.0.0.1:", 11+index), fmt.Sprint("127.0.0.1:", 1+index)
		}
		source.Configuration.Validators[movedIndex].ApiAddress = formerAddress
	})
	next, _ := fixture.ReplaceValidator(movedIndex, movedIndex, 0)
	for key, isFound := range map[*signing.PrivateKey]bool{&fixture.ValidatorKeys[movedIndex]: false, &next.ValidatorKeys[movedIndex]: true} {
		validator := &mockValidator{key: *key, logID: fixture.Log.ID.String()}
		validator.startServer(t, formerAddress)
		c := require.Value(New(next.Log, genesistest.ClientName, next.ClientKey, []string{formerAddress}))
		if _, err := c.GetStatus(newContext(t, testTimeout), 0); err == nil {
			t.Error("a validator without a server has a status")
		}
		if endpoints := c.GetEndpoints(); len(endpoints) != 4 || (endpoints[movedIndex] == formerAddress) != isFound {
			t.Errorf("the endpoints are %q, expected 4, with the former address: %t", endpoints, isFound)
		}
		c.Close()
		require.NoError(t, validator.server.Close())
	}
}
