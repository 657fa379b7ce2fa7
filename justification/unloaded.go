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
// No other goroutine may be using c, whose bundle must have passed Policy.CheckRecordCounts.
// Unless recycleBundle is nil, the first LoadCase returns c itself, and FinishReading or DropLentBundle calls that.
func (c *Case) UnloadCase(recycleBundle func()) *Case {
	c.retained = &retainedChecks{}
	c.retained.support, _ = FindSupport(c)
	c.retained.passed = make([]citationKey, len(c.retained.support), 2*len(c.retained.support))
	for index, citation := range c.retained.support {
		c.retained.passed[index] = newEndorsementKey(citation)
	}
	if c.recycleBundle = recycleBundle; recycleBundle != nil {
		c.retained.lent = c
	}
	unloaded := c.WithBundle(nil)
	unloaded.retained = c.retained
	return unloaded
}

// FinishReading lets a validator reuse the memory of a result of LoadCase before the judge has answered.
// The caller must not read the evidence through c afterwards. Calling it is optional.
func (c *Case) FinishReading() {
	if recycleBundle := c.recycleBundle; recycleBundle != nil {
		c.recycleBundle = nil
		recycleBundle()
	}
}

// DropLentBundle frees the bundle of UnloadCase, unless LoadCase has taken it.
func (c *Case) DropLentBundle() {
	if c.retained != nil {
		if lent := c.retained.takeLent(); lent != nil {
			lent.FinishReading()
		}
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
