package judge

import (
	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// OpenCase validates a case that belongs to no proposal. It does not verify attestor signatures.
func OpenCase(change *pb.Change, evidence *pb.Evidence, policy *justification.Policy, expiresAtMs int64, maxBundleBytes uint64) (*justification.Case, error) {
	parsed, err := justification.ParseChange(change)
	if err != nil {
		return nil, err
	}
	manifestDigest := signing.HashManifest(evidence.GetManifest())
	opened, err := bundle.Open(evidence, manifestDigest[:], maxBundleBytes)
	if err != nil {
		return nil, err
	}
	return &justification.Case{Change: parsed, Bundle: opened, Policy: policy, ExpiresAtMs: expiresAtMs}, nil
}

// NewAbstention returns a vote that abstains for reason.
func NewAbstention(reason pb.AbstentionReason) *pb.Vote {
	return &pb.Vote{Verdict: pb.Verdict_VERDICT_ABSTAIN, AbstentionReason: reason}
}
