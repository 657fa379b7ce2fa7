package api

import (
	"context"
	"fmt"
	"math/rand/v2"

	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	// A reference case is drawn from the last maxReferenceCount suitable commits, so that no single one decides for long.
	maxReferenceCount, maxReferenceLookback = 16, 4096
	maxReferenceBytes                       = 1 << 20
)

// ReadReferenceCase is remote.Options.ReadReferenceCase. It returns a small, recent commit under a policy in force.
func (s *Server) ReadReferenceCase(ctx context.Context, judgeVersion string) (*justification.Case, error) {
	backend, view, err := getView(s.config)
	if err != nil {
		return nil, err
	}
	log, endIndex := backend.Replica.GetGovernance().Log, view.GetLogSize()
	var commits []*pb.Entry
	for offset := uint64(1); offset <= min(endIndex, maxReferenceLookback) && len(commits) < maxReferenceCount; offset++ {
		entry, err := backend.readEntry(ctx, endIndex-offset)
		if err != nil {
			break // Retention may have deleted the earlier ones.
		}
		decision := entry.GetDecision()
		if decision.GetOutcome() == pb.Outcome_OUTCOME_COMMITTED && log.FindDomainByPolicy(decision.GetPolicyDigest()) != nil &&
			decision.GetEncoding().GetPackedSize() <= maxReferenceBytes && backend.checkBundleNotRedacted(entry) == nil {
			commits = append(commits, entry)
		}
	}
	if len(commits) == 0 {
		return nil, fmt.Errorf("none of the last %d entries is a suitable commit", min(endIndex, maxReferenceLookback))
	}
	index := commits[rand.N(len(commits))].GetIndex()
	c, err := readDecidedCase(ctx, backend, index, judgeVersion)
	if err != nil {
		return nil, err
	}
	return c, s.CheckShadowRedactions(ctx, index, c.Bundle.Manifest)
}
