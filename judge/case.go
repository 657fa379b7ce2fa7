package judge

import (
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const maxCachedPolicies = 64

// policyCompilation compiles in its first call, and returns the same result in all.
type policyCompilation func() (*justification.Policy, error)

// CaseOpener validates cases that belong to no proposal and come with their own policy. It is safe for concurrent use.
type CaseOpener struct {
	maxBundleBytes uint64
	policies       *lru.Cache[signing.Digest, policyCompilation]
}

// NewCaseOpener returns an opener that refuses evidence of more than maxBundleBytes.
func NewCaseOpener(maxBundleBytes uint64) *CaseOpener {
	policies, _ := lru.New[signing.Digest, policyCompilation](maxCachedPolicies) // It fails only for a size below 1.
	return &CaseOpener{maxBundleBytes: maxBundleBytes, policies: policies}
}

// OpenCase does not verify attestor signatures.
func (o *CaseOpener) OpenCase(change *pb.Change, evidence *pb.Evidence, source *pb.Policy, expiresAtMs int64) (*justification.Case, error) {
	policy, err := o.compilePolicy(source)
	if err != nil {
		return nil, err
	}
	parsed, err := justification.ParseChange(change)
	if err != nil {
		return nil, err
	}
	manifestDigest := signing.HashManifest(evidence.GetManifest())
	opened, err := bundle.Open(evidence, manifestDigest[:], o.maxBundleBytes)
	if err != nil {
		return nil, err
	}
	return &justification.Case{Change: parsed, Bundle: opened, Policy: policy, ExpiresAtMs: expiresAtMs}, nil
}

// compilePolicy compiles a policy once, although an agent that starts beside a backlog gets all its cases together.
func (o *CaseOpener) compilePolicy(source *pb.Policy) (*justification.Policy, error) {
	digest := signing.HashPolicy(source)
	compile, isCached := o.policies.Get(digest)
	if !isCached {
		compile = sync.OnceValues(func() (*justification.Policy, error) { return justification.CompilePolicy(source) })
		if earlier, hasEarlier, _ := o.policies.PeekOrAdd(digest, compile); hasEarlier {
			compile = earlier
		}
	}
	return compile()
}

// NewAbstention returns a vote that abstains for reason.
func NewAbstention(reason pb.AbstentionReason) *pb.Vote {
	return &pb.Vote{Verdict: pb.Verdict_VERDICT_ABSTAIN, AbstentionReason: reason}
}

// IsFailureReason reports whether an abstention for reason means that the judge has not assessed the case.
func IsFailureReason(reason pb.AbstentionReason) bool {
	switch reason {
	case pb.AbstentionReason_ABSTENTION_REASON_JUDGE_TIMEOUT, pb.AbstentionReason_ABSTENTION_REASON_JUDGE_UNAVAILABLE,
		pb.AbstentionReason_ABSTENTION_REASON_JUDGE_VERSION_MISMATCH:
		return true
	default:
		return false
	}
}
