package ballot

import (
	"strconv"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// NewRefutation states that the citation of the rejecter's rejection fails the check. It is encoded as the confirmation of an
// endorsement's citation without an item, which no vote table has, so it has no effect in blocks before version 3.
func NewRefutation(rejecter int) Confirmation {
	return Confirmation{Verdict: pb.Verdict_VERDICT_ENDORSE, Citation: &pb.Citation{Location: strconv.Itoa(rejecter)}}
}

// ParseRefutation is the inverse of NewRefutation. The rejecter is below validatorset.MaxValidators.
func (x *Index) ParseRefutation(confirmation IndexedCitation) (rejecter int, isRefutation bool) {
	if confirmation.GetVerdict() != pb.Verdict_VERDICT_ENDORSE || confirmation.GetObligation() != 0 || confirmation.GetItem() != 0 {
		return 0, false
	}
	location, _ := x.GetLocation(confirmation)
	number, err := strconv.ParseUint(string(location), 10, 8)
	return int(number), err == nil
}
