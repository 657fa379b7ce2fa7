package genesis

import (
	"fmt"

	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// CheckNewPolicy returns an error if no new genesis or action may contain the policy. Stored policies need not pass it.
func CheckNewPolicy(source *pb.Policy) error {
	if source.GetContinueInOutage() {
		return fmt.Errorf("policy of domain %q sets continue_in_outage, but only operators can waive a lineage: remove the field, and sign `declog governance waive` during an outage",
			source.GetDomain())
	}
	for _, obligation := range source.GetObligations() {
		if obligation.GetItemKind() == "approval" && len(obligation.GetAttestors()) > 0 && !obligation.GetSingleUse() {
			return fmt.Errorf("obligation %q of domain %q needs single_use: true, without which an attested approval authorizes any number of executions, and a standing approval never expires",
				obligation.GetName(), source.GetDomain())
		}
	}
	opened, err := justification.OpenPolicy(source)
	if err != nil {
		return err
	}
	switch {
	case opened.CallsMayContain():
		return fmt.Errorf("policy of domain %q calls mayContain, which can miss a backup inside its resource: "+
			"require different values of the record's source_store and backup_store instead", source.GetDomain())
	case opened.FindDefect() != nil:
		return fmt.Errorf("domain %q: %w; install the shipped revision", source.GetDomain(), opened.FindDefect())
	}
	return nil
}
