package governance

import (
	"errors"
	"fmt"
	"slices"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

// MaxWaiverMs is the longest time from a waiver's entry to its expiry. A longer outage calls for a quarantine.
const MaxWaiverMs = 7 * 24 * 60 * 60 * 1000

// waiverClockToleranceMs lets a waiver of MaxWaiverMs apply although ledger time trails the operator's clock.
const waiverClockToleranceMs = 60_000

// DraftWaiver returns the unsigned action that sets or ends the operators' waiver.
func (s State) DraftWaiver(reason string, waiver *pb.Waiver) (*pb.SignedAction, error) {
	return s.wrapAction(&pb.Action{Reason: reason, Body: &pb.Action_Waiver{Waiver: waiver}}, nil)
}

func (s State) checkWaiverForm(waiver *pb.Waiver) error {
	lineage, domains := waiver.GetLineage(), waiver.GetDomains()
	if lineage == "" && len(domains) > 0 {
		return errors.New("waiver has domains but no lineage")
	}
	if lineage != "" && findNamed(s.Log.Validators, lineage, (*pb.Validator).GetLineage) < 0 {
		return fmt.Errorf("no lineage is named %q", lineage)
	}
	for index, domain := range domains {
		if s.Log.FindDomain(domain) == nil {
			return fmt.Errorf("domain %q has no policy", domain)
		}
		if slices.Contains(domains[:index], domain) {
			return fmt.Errorf("waiver lists domain %q twice", domain)
		}
	}
	return nil
}

func checkWaiverExpiry(waiver *pb.Waiver, ledgerTimeMs int64) error {
	if expiresAtMs := waiver.GetExpiresAtMs(); expiresAtMs <= ledgerTimeMs || expiresAtMs-ledgerTimeMs > MaxWaiverMs+waiverClockToleranceMs {
		return fmt.Errorf("waiver expires at %s, expected a time within 7 days after ledger time %s", formatTime(expiresAtMs), formatTime(ledgerTimeMs))
	}
	return nil
}

func describeWaiver(waiver *pb.Waiver) string {
	if waiver.GetLineage() == "" {
		return "End the operators' waiver. This action lapses at " + formatTime(waiver.GetExpiresAtMs()) + "."
	}
	return "Waive " + verify.DescribeWaiver(waiver) + ": proposals commit without its endorsements. This replaces any earlier waiver."
}
