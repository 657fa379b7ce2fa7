package verify

import (
	"errors"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/signing"
)

// A gate without the later epoch has the same inputs as one of a log whose committee has not changed.
func TestRetiredKeysPassAnOfflineGateOnlyUntilItLearnsTheLaterEpoch(t *testing.T) {
	first := genesistest.New(4, signing.Ed25519Verifier{})
	second, _ := first.ReplaceValidator(0, 4, 1000)
	forger := newBuilder(t, first, workload.Valid)
	receipt := forger.buildReceipt()
	authorizeChange := func(verifier *Verifier) error {
		_, err := verifier.AuthorizeChange(receipt, forger.labelled.Change, GateOptions{AllowSimulation: true}, time.UnixMilli(testTimeMs))
		return err
	}
	if err := authorizeChange(New(second.Log)); !errors.Is(err, ErrRetiredEpoch) {
		t.Fatalf("with epoch 2 the error is %v, expected %v", err, ErrRetiredEpoch)
	}
	verifier := New(first.Log)
	require.NoError(t, authorizeChange(verifier))
	require.NoError(t, verifier.AddEpochs(second.Log.ListEpochProofs()...))
	require.ErrorIs(t, authorizeChange(verifier), ErrRetiredEpoch)
}
