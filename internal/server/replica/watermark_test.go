package replica

import (
	"testing"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/signing"
)

func TestUnsignedWatermarkBindsEachValidatorThatMayHaveWrittenIt(t *testing.T) {
	fixture, _ := genesistest.New(4, signing.Ed25519Verifier{}).ReplaceValidator(1, 4, 10)
	fixture, _ = fixture.ReplaceValidator(2, 5, 20)
	for index, proof := range fixture.Log.ListEpochProofs() {
		proof.Certificate.Header.Version = uint32(3 + index)
	}
	// Validator 0 is a founder, validator 1 joined under release 0.3, and validator 2 under release 0.4.
	for validator, expected := range []bool{false, false, true} {
		if isInherited := isUnsignedHeightInherited(fixture.Log, validator); isInherited != expected {
			t.Errorf("isUnsignedHeightInherited(validator %d) = %t, expected %t", validator, isInherited, expected)
		}
	}
}
