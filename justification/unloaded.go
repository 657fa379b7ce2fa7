package justification

import (
	"slices"
	"sync"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// retainedChecks holds what a Case keeps while its evidence is compressed, and shares with its loaded copies.
//
// Invariant: each element of passed has passed CheckCitation for an endorsement, on a copy with the same fields.
type retainedChecks struct {
	support []*pb.Citation

	mutex  sync.Mutex
	passed []citationKey
	// lent is the result of the next LoadCase, or nil.
	lent *Case
}

func newEndorsementKey(citation *pb.Citation) citationKey {
	return citationKey{true, citation.GetObligation(), citation.GetItem(), citation.GetLocation()}
}

func (r *retainedChecks) addPassed(key citationKey) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.passed) < maxMemoizedCitations && !slices.Contains(r.passed, key) {
		r.passed = append(r.passed, key)
	}
}

// retainResult returns err, which is the result of CheckCitation for an endorsement.
func (c *Case) retainResult(key citationKey, err error) error {
	if err == nil && c.retained != nil {
		c.retained.addPassed(key)
	}
	return err
}

func (r *retainedChecks) takeLent() (lent *Case) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	lent, r.lent = r.lent, nil
	return lent
}

// UnloadCase returns a copy of c without its bundle, which retains what has passed. The caller sets its LoadBundle.
// If isLent, the first LoadCase returns c itself. No other goroutine may be using c, whose bundle must have passed
// Policy.CheckRecordCounts.
func (c *Case) UnloadCase(isLent bool) *Case {
	c.retained = &retainedChecks{}
	c.retained.support, _ = FindSupport(c)
	for _, citation := range c.retained.support {
		c.retained.addPassed(newEndorsementKey(citation))
	}
	if isLent {
		c.retained.lent = c
	}
	unloaded := c.WithBundle(nil)
	unloaded.retained = c.retained
	return unloaded
}

// DropLentBundle frees the bundle of UnloadCase, unless LoadCase has taken it.
func (c *Case) DropLentBundle() {
	if c.retained != nil {
		c.retained.takeLent()
	}
}

// GetRetainedSupport returns the citations of FindSupport for a result of UnloadCase, and otherwise nil.
func (c *Case) GetRetainedSupport() []*pb.Citation {
	if c.retained == nil {
		return nil
	}
	return c.retained.support
}

// IsKnownEndorsement reports whether c is a result of UnloadCase, and earlier checks show that vote is an endorsement
// that passes CheckVote. It reads no evidence.
func (c *Case) IsKnownEndorsement(vote *pb.Vote) bool {
	if c.retained == nil || vote.GetVerdict() != pb.Verdict_VERDICT_ENDORSE ||
		checkVoteForm(vote, len(c.Policy.predicates)) != nil {
		return false
	}
	c.retained.mutex.Lock()
	defer c.retained.mutex.Unlock()
	return !slices.ContainsFunc(vote.GetCitations(), func(citation *pb.Citation) bool {
		return !slices.Contains(c.retained.passed, newEndorsementKey(citation))
	})
}
