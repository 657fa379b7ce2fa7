package verify

import (
	"fmt"
	"strings"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// DescribeRestriction returns what a restriction covers, as the object of a sentence.
func DescribeRestriction(restriction *pb.Restriction) string {
	if len(restriction.GetActions()) == 0 {
		return fmt.Sprintf("all changes of %q", restriction.GetResource())
	}
	return fmt.Sprintf("%s of %q", strings.Join(restriction.GetActions(), ", "), restriction.GetResource())
}

func describeRestrictionRelease(release *pb.RestrictionRelease) string {
	records := release.GetRestrictions()
	if len(records) > 1 {
		return fmt.Sprintf("%d restrictions, of entries %d to %d", len(records), records[0].GetEntryIndex(), records[len(records)-1].GetEntryIndex())
	}
	return fmt.Sprintf("the restriction of entry %d on %s", records[0].GetEntryIndex(), DescribeRestriction(records[0].GetRestriction()))
}

// checkRestrictionIndex requires that a decision names an earlier entry exactly if it escalates as restricted.
// Only the checkpoint vouches that the restriction was in force.
func checkRestrictionIndex(entry *pb.Entry) error {
	record := entry.GetDecision()
	isRestricted := record.GetEscalationReason() == pb.EscalationReason_ESCALATION_REASON_RESTRICTED
	if isRestricted != (record.RestrictionIndex != nil) || isRestricted && record.GetRestrictionIndex() >= entry.GetIndex() {
		return fmt.Errorf("restriction_index is %d with escalation_reason %v, expected an earlier entry exactly with ESCALATION_REASON_RESTRICTED",
			record.GetRestrictionIndex(), record.GetEscalationReason())
	}
	return nil
}
