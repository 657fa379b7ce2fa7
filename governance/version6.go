package governance

import (
	"fmt"

	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// HasVersion6Field reports whether the operation has a field that earlier releases discarded. That invalidated
// the signatures of its action, so a block of an earlier version must not apply it.
func HasVersion6Field(operation *pb.Operation) bool {
	return operation.GetInstallProfile().GetDerivationVersion() != 0
}

// checkRequiredFields refuses a new operation that lacks a field of version 6.
func checkRequiredFields(operations []*pb.Operation) error {
	for _, operation := range operations {
		if profile := operation.GetInstallProfile(); profile != nil {
			if err := policy.CheckDerivationVersion(profile); err != nil {
				return fmt.Errorf("domain %q: %w; draft the action again with --votes or --retained-votes",
					profile.GetDomain(), err)
			}
		}
	}
	return nil
}
