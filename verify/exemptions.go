package verify

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/pilgrim-cloud/declog/genesis"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// ErrExemptions means that a list of exemptions is not the one that operators have put in force.
var ErrExemptions = errors.New("exemptions are not those in force")

// AuthorizeExemptions returns a nil error only if receipt, a result of client.Client.ClaimExemptions, proves that list was
// in force within the execution window before the time now.
func (v *Verifier) AuthorizeExemptions(receipt *pb.Certificate, list *pb.ExemptionList, options GateOptions, now time.Time) (*Decision, error) {
	decision, err := v.VerifyCertificate(receipt)
	if err != nil {
		return nil, fmt.Errorf("certificate is invalid: %w", err)
	}
	// Another kind of entry can name an earlier configuration, or none.
	if decision.GetClaim().GetKind() != pb.ClaimKind_CLAIM_KIND_EXEMPT {
		return nil, fmt.Errorf("entry %d is not a claim of exemptions", decision.Index)
	}
	expected := receipt.GetConfiguration().GetHeader().GetExemptionsDigest()
	if decision.Entry.GetConfiguration() == nil {
		expected = genesis.IdentifyExemptions(decision.Configuration.Configuration.GetExemptions())
	}
	if !bytes.Equal(genesis.IdentifyExemptions(list), expected) {
		return nil, fmt.Errorf("%w at entry %d; submit the plan again", ErrExemptions, decision.Index)
	}
	if err := v.CheckCommittee(receipt); err != nil {
		return nil, err
	}
	return decision, decision.CheckValidity(options, now)
}
