package verify

import (
	"errors"
	"fmt"
	"strings"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// checkOutage validates the form of an outage entry. It follows from ordered ballots, so only the checkpoint vouches for it.
func checkOutage(entry *pb.Entry, outage *pb.Outage) error {
	switch {
	case outage.GetEntryIndex() != entry.GetIndex():
		return fmt.Errorf("outage has entry_index %d, expected %d", outage.GetEntryIndex(), entry.GetIndex())
	case outage.GetLineage() == "" || outage.GetWaived() && len(outage.GetDomains()) == 0:
		return errors.New("outage has no lineage, or is waived without a domain")
	case len(entry.GetGovernance().GetSignatures()) > 0:
		return errors.New("outage has operators' signatures, expected none")
	default:
		return nil
	}
}

func describeOutage(outage *pb.Outage) string {
	if len(outage.GetDomains()) == 0 {
		return fmt.Sprintf("the outage of lineage %q ended", outage.GetLineage())
	}
	waiver := "it keeps its veto unless operators waive it"
	if outage.GetWaived() {
		waiver = "it is waived where the policy continues in an outage"
	}
	return fmt.Sprintf("lineage %q is in an outage in %s, with %d unusable members; %s",
		outage.GetLineage(), strings.Join(outage.GetDomains(), ", "), len(outage.GetUnusableValidators()), waiver)
}

// DescribeWaiver returns the lineage, domains and expiry of a waiver that names a lineage.
func DescribeWaiver(waiver *pb.Waiver) string {
	domains := "all domains"
	if len(waiver.GetDomains()) > 0 {
		domains = strings.Join(waiver.GetDomains(), ", ")
	}
	return fmt.Sprintf("lineage %q in %s until %s", waiver.GetLineage(), domains, time.UnixMilli(waiver.GetExpiresAtMs()).UTC().Format(time.RFC3339))
}
