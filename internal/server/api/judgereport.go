package api

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/server/shadow"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	// maxShadowLoopDelay is the wait for the loop above which a validator has no time for a shadow judge.
	maxShadowLoopDelay = 40 * time.Millisecond
	// shadowEntryWaitMs covers the time from an entry's execution to its signed checkpoint.
	shadowEntryWaitMs = 5000
)

// GetJudgeReport shows a candidate's verdicts to operators only. They would tell a proposer which changes to repeat after the switch.
func (s *service) GetJudgeReport(ctx context.Context, request *pb.GetJudgeReportRequest) (*pb.GetJudgeReportResponse, error) {
	origin, response := getCaller(ctx), &pb.GetJudgeReportResponse{}
	release, err := origin.lease.acquireScanSlot(ctx, origin.procedure)
	if err != nil {
		return nil, err
	}
	defer release()
	if s.config.JudgeUsage != nil {
		response.Usage = s.config.JudgeUsage.SummarizeUsage(request, s.config.getJudgeVersion(origin.state.Log))
	}
	if origin.client.HasRole(pb.Role_ROLE_OPERATOR) {
		response.Shadow = s.config.Shadow.GetResults()
	} else {
		response.ShadowWithheld = s.config.Shadow != nil
	}
	return response, nil
}

func (c *Config) getJudgeVersion(log *genesis.Log) string {
	if index, isFound := log.FindValidatorByName(c.Name); isFound {
		return log.Validators[index].GetJudgeVersion()
	}
	return ""
}

// ReadShadowCase is shadow.Options.ReadCase.
func (s *Server) ReadShadowCase(ctx context.Context, index uint64, judgeVersion string) (*justification.Case, error) {
	backend, _, err := s.service.waitForEntry(ctx, index, shadowEntryWaitMs)
	if err != nil {
		return nil, err
	}
	log := backend.Replica.GetGovernance().Log
	if s.config.getJudgeVersion(log) == judgeVersion {
		return nil, shadow.ErrInForce
	}
	if err := backend.Replica.GetIngress().CheckCapacity(); err != nil {
		return nil, err
	}
	return readDecidedCase(ctx, backend, index, judgeVersion)
}

// readDecidedCase fails if the validator is busy.
func readDecidedCase(
	ctx context.Context, backend *Backend, index uint64, judgeVersion string,
) (*justification.Case, error) {
	entry, err := backend.readEntry(ctx, index)
	if err != nil {
		return nil, err
	}
	log := backend.Replica.GetGovernance().Log
	domain, signed := log.FindDomainByPolicy(entry.GetDecision().GetPolicyDigest()), entry.GetDecision().GetSignedProposal()
	if domain == nil {
		return nil, fmt.Errorf("the policy of entry %d is no longer in force", index)
	}
	change, err := justification.ParseChange(signed.GetProposal().GetChange())
	if err = cmp.Or(err, backend.checkBundleNotRedacted(entry)); err != nil {
		return nil, err
	}
	postedAt := time.Now()
	restored, err := callOnLoop(ctx, backend, func(done func(*bundle.Bundle, error)) {
		if delay := time.Since(postedAt); delay > maxShadowLoopDelay {
			done(nil, fmt.Errorf("the validator is busy: work waits %s for its loop, expected at most %s", delay.Round(time.Millisecond), maxShadowLoopDelay))
		} else {
			backend.Replica.RetrieveBundle(entry, done)
		}
	})
	if err != nil {
		return nil, fmt.Errorf("restore the evidence of entry %d: %w", index, err)
	}
	return &justification.Case{Change: change, Bundle: restored, Policy: domain.Policy, ExpiresAtMs: signed.GetExpiresAtMs(), JudgeVersion: judgeVersion}, nil
}

// CheckShadowRedactions is shadow.Options.CheckRedactions.
func (s *Server) CheckShadowRedactions(ctx context.Context, index uint64, manifest *pb.Manifest) error {
	if err := s.barrier.waitUntilCurrent(ctx); err != nil {
		return fmt.Errorf("the validator's redactions may be outdated: %w", err)
	}
	backend, _, err := s.service.waitForEntry(ctx, index, shadowEntryWaitMs)
	if err != nil {
		return err
	}
	entry, err := backend.readEntry(ctx, index)
	if err != nil {
		return err
	}
	return cmp.Or(backend.checkBundleNotRedacted(entry), backend.checkNotRedacted(index, manifest.GetItems()...))
}
