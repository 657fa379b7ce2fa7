package genesis

import (
	"fmt"
	"slices"
	"strings"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// IdentifyExemptions returns the value of ConfigurationHeader.exemptions_digest, which is empty for a nil list.
func IdentifyExemptions(list *pb.ExemptionList) []byte {
	if list == nil {
		return nil
	}
	digest := signing.Hash("exemptions", signing.Marshal(list))
	return digest[:]
}

// ValidateExemptions checks the form of a list, which may be nil.
func ValidateExemptions(list *pb.ExemptionList) error {
	isListed := map[string]bool{}
	for index, exemption := range list.GetExemptions() {
		if err := validateExemption(exemption); err != nil {
			return fmt.Errorf("exemption %d (%.*q): %w", index+1, MaxNameLength, exemption.GetName(), err)
		}
		if isListed[exemption.GetName()] {
			return fmt.Errorf("exemption name %q is repeated", exemption.GetName())
		}
		isListed[exemption.GetName()] = true
	}
	return nil
}

func validateExemption(exemption *pb.Exemption) error {
	if provider := exemption.GetProvider(); !strings.Contains(provider, "/") || strings.Contains(provider, "*") {
		return fmt.Errorf("provider is %q, expected an address such as hashicorp/aws", provider)
	}
	if len(exemption.GetResourceTypes()) == 0 || len(exemption.GetOperations()) == 0 {
		return fmt.Errorf("has %d resource_types and %d operations, expected at least 1 of each", len(exemption.GetResourceTypes()), len(exemption.GetOperations()))
	}
	for _, operation := range exemption.GetOperations() {
		if !slices.Contains([]string{"create", "update", "delete"}, operation) {
			return fmt.Errorf("operation is %q, expected create, update or delete", operation)
		}
	}
	for _, pattern := range slices.Concat(exemption.GetResourceTypes(), exemption.GetExcludedTypes(), exemption.GetAttributes()) {
		if pattern == "" || strings.ContainsAny(strings.TrimSuffix(pattern, "*"), "*?.=, ") {
			return fmt.Errorf("pattern is %q, expected the name of a type or of a top-level attribute, or a prefix followed by *", pattern)
		}
	}
	for _, requirement := range exemption.GetRequiredValues() {
		if strings.Index(requirement, "=") < 1 {
			return fmt.Errorf("required value is %q, expected PATH=VALUE", requirement)
		}
	}
	return validateName("exemption", exemption.GetName())
}
