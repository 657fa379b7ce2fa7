package console

import (
	"fmt"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/verify"
)

// RunWithVerifier passes run a verifier that knows the stored epochs, and then stores those that it has learned.
// A read-only store does not change the result, because the verifier's knowledge was the same in this run.
func (app *Application) RunWithVerifier(genesisPath string, run func(*verify.Verifier) error) error {
	log, store, err := genesis.ReadLatestEpoch(genesisPath)
	if err != nil {
		return err
	}
	verifier := verify.New(log)
	err = run(verifier)
	if saveErr := store.SaveProofs(verifier.GetLatestEpoch()); saveErr != nil {
		fmt.Fprintln(app.Stderr, "declog: warning:", saveErr)
	}
	return err
}
