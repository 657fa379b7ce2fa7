package governance

import (
	"fmt"

	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// HasVersion6Field reports whether the operation has a field that earlier releases discarded. That invalidated
// the signatures of its action, so a block of an earlier version must not apply it.
func HasVersion6Field(operation *pb.Operation) bool {
	profile := operation.GetInstallProfile()
	return profile.GetDerivationVersion() != 0 || len(profile.GetSampleSecrets()) > 0 ||
		len(operation.GetDrawSample().GetSecretHash()) > 0 ||
		operation.GetSetClientGroup() != nil || operation.GetRemoveClientGroup() != "" ||
		operation.GetAddEmergencyAction() != "" || operation.GetRemoveEmergencyAction() != ""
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
		if draw := operation.GetDrawSample(); draw != nil && len(draw.GetSecretHash()) != len(signing.Digest{}) {
			return fmt.Errorf("the draw of domain %q has a secret_hash of %d bytes, expected %d; "+
				"draft the action again with --draw-sample", draw.GetDomain(), len(draw.GetSecretHash()), len(signing.Digest{}))
		}
	}
	return nil
}
