package governance

import (
	"fmt"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// setExemptions stores an empty list as none, so that it adds nothing to receipts.
func (e *editor) setExemptions(list *pb.ExemptionList) {
	if e.Exemptions = list; len(list.GetExemptions()) == 0 {
		e.Exemptions = nil
	}
}

func describeExemptions(list *pb.ExemptionList) []string {
	lines := []string{fmt.Sprintf("Replace all exemptions by these %d. The Terraform changes that they cover pass the gate without a decision.", len(list.GetExemptions()))}
	for _, exemption := range list.GetExemptions() {
		lines = append(lines, "  "+DescribeExemption(exemption))
	}
	return lines
}

// DescribeExemption returns all conditions of an exemption in one line.
func DescribeExemption(exemption *pb.Exemption) string {
	text := fmt.Sprintf("%q: %q of the types %q of provider %q", exemption.GetName(), exemption.GetOperations(), exemption.GetResourceTypes(), exemption.GetProvider())
	if excluded := exemption.GetExcludedTypes(); len(excluded) > 0 {
		text += fmt.Sprintf(" except %q", excluded)
	}
	text += fmt.Sprintf(", with the attributes %q", exemption.GetAttributes())
	if required := exemption.GetRequiredValues(); len(required) > 0 {
		text += fmt.Sprintf(", if %q", required)
	}
	return text
}
