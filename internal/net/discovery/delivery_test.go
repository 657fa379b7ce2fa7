package discovery

import (
	"crypto/tls"
	"testing"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

func TestDeliveryExtendsTheSameHistoryAndReportsAnother(t *testing.T) {
	// Each number is that of the validator that joins in one epoch.
	buildLog := func(numbers []int) *genesis.Log {
		fixture := genesistest.New(4, signing.Ed25519Verifier{})
		for _, number := range numbers {
			fixture, _ = fixture.ReplaceValidator(0, number, uint64(number))
		}
		return fixture.Log
	}
	for name, test := range map[string]struct {
		sender, receiver    []int
		isCurrent, isForked bool
		receivedEpoch       uint64
	}{
		"equal":                  {sender: []int{4, 5}, receiver: []int{4, 5}, isCurrent: true},
		"receiver ahead":         {sender: []int{4}, receiver: []int{4, 5}, isCurrent: true},
		"receiver behind":        {sender: []int{4, 5}, receiver: []int{4}, receivedEpoch: 3},
		"fork of the last epoch": {sender: []int{4, 5}, receiver: []int{4, 6}, isForked: true},
		"fork, receiver ahead":   {sender: []int{4, 5}, receiver: []int{4, 6, 7}, isForked: true},
		"fork, receiver behind":  {sender: []int{4, 5, 8}, receiver: []int{6, 7}, isForked: true},
	} {
		t.Run(name, func(t *testing.T) {
			var receivedEpoch uint64
			isForked, key := false, signing.GenerateKey()
			receiver := require.Value(NewReceiver(key, buildLog(test.receiver), func(latest *genesis.Log, _ bool) { receivedEpoch = latest.GetEpoch() }, func(_ error, certificate *pb.QuorumCertificate) { isForked = certificate != nil }))
			listener, served := require.Value(tls.Listen("tcp", "127.0.0.1:0", receiver.GetTLSConfig())), make(chan error)
			defer listener.Close()
			go func() { served <- receiver.ServeConnection(t.Context(), require.Value(listener.Accept())) }()
			isCurrent, err := DeliverEpochs(t.Context(), key, listener.Addr().String(), buildLog(test.sender))
			require.NoError(t, err)
			if err = <-served; isCurrent != test.isCurrent || isForked != test.isForked || receivedEpoch != test.receivedEpoch {
				t.Fatalf("isCurrent is %t, isForked %t and receivedEpoch %d with the error %v, expected %+v", isCurrent, isForked, receivedEpoch, err, test)
			}
		})
	}
}
