package ballot

import (
	"strconv"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// ParseRefutation is the inverse of NewRefutation. The rejecter is below validatorset.MaxValidators.
func (x *Index) ParseRefutation(confirmation IndexedCitation) (rejecter int, isRefutation bool) {
	location := x.getItemlessLocation(confirmation)
	if location == nil {
		return 0, false
	}
	number, err := strconv.ParseUint(string(location), 10, 8)
	return int(number), err == nil
}

// getItemlessLocation is the inverse of newItemlessConfirmation. It returns nil for any other confirmation.
func (x *Index) getItemlessLocation(confirmation IndexedCitation) []byte {
	if confirmation.GetVerdict() != pb.Verdict_VERDICT_ENDORSE || confirmation.GetObligation() != 0 || confirmation.GetItem() != 0 {
		return nil
	}
	location, _ := x.GetLocation(confirmation)
	return location
}
