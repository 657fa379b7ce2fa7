package verify

import (
	"errors"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/knownbug"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/signing"
)

func TestGateWithoutTheLaterEpochRefusesACheckpointOfRetiredKeys(t *testing.T) {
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
	var violation error
	if authorizeChange(New(first.Log)) == nil {
		violation = errors.New("a verifier without epoch 2 accepts a checkpoint that the keys of epoch 1 forged")
	}
	knownbug.ExpectFailure(t, "P13", violation)
}
