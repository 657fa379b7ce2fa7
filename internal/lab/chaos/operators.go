package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/clock"
	"github.com/pilgrim-cloud/declog/internal/lab/chaos/checker"
	"github.com/pilgrim-cloud/declog/internal/lab/chaos/history"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	// actionTimeout covers the drain before a membership change, and an outage that overlaps it.
	actionTimeout = 2 * time.Minute
	actionReason  = "fault run"
	// revokedClient is the position of the load client that loses its key. It sends a few percent of the proposals.
	revokedClient = 3
)

// submitAction drafts, signs and submits an action, and drafts it again if another came first. A nil draft submits nothing.
func (r *recorder) submitAction(ctx context.Context, draft func(governance.State) (*pb.SignedAction, error)) error {
	return retryCall(ctx, actionTimeout, func(ctx context.Context) error {
		state, err := r.client.GetGovernance(ctx)
		if err != nil {
			return err
		}
		signed, err := draft(state)
		if err != nil || signed == nil {
			return err
		}
		return r.signAndSubmit(ctx, state, signed)
	})
}

func (r *recorder) signAndSubmit(ctx context.Context, state governance.State, signed *pb.SignedAction) error {
	for _, path := range r.deployment.ListOperatorKeyPaths(state.Log) {
		key, err := signing.ReadKeyFile(path)
		if err == nil {
			err = governance.Sign(state.Log, signed, key)
		}
		if err != nil {
			return err
		}
	}
	decision, err := r.client.SubmitAction(ctx, signed)
	if err == nil {
		r.writer.WriteRecord(history.Record{Action: &history.Action{
			ActionID: checker.HashAction(signed.GetAction()), Receipt: r.recordCertificate(decision.Certificate, decision.Index),
		}})
	}
	return err
}

func (r *recorder) submitOperations(ctx context.Context, listOperations func(governance.State) []*pb.Operation) error {
	return r.submitAction(ctx, func(state governance.State) (*pb.SignedAction, error) {
		if operations := listOperations(state); len(operations) > 0 {
			return state.DraftChange(actionReason, operations...)
		}
		return nil, nil
	})
}

// changeProfile renews the profile of the first domain. It removes the panels, or restores those of genesis.
func (s *schedule) changeProfile(ctx context.Context, _ []int) error {
	original := s.log.ListDomains()[0]
	return s.submitOperations(ctx, func(state governance.State) []*pb.Operation {
		profile := proto.CloneOf(state.Log.FindDomain(original.Name).Rule.Profile)
		profile.ExpiresAtMs += time.Hour.Milliseconds()
		if profile.Panels == nil {
			profile.Panels = original.Rule.Profile.GetPanels()
		} else {
			profile.Panels = nil
		}
		return []*pb.Operation{{Body: &pb.Operation_InstallProfile{InstallProfile: profile}}}
	})
}

func (s *schedule) suspendDomain(ctx context.Context, _ []int) error {
	domain := s.log.ListDomains()[0].Name
	err := s.submitAction(ctx, func(state governance.State) (*pb.SignedAction, error) {
		return state.DraftSuspension(actionReason, domain)
	})
	if err != nil {
		return err
	}
	return s.resolveEscalation(ctx)
}

func (s *schedule) resumeDomain(ctx context.Context, _ []int) error {
	return s.liftSuspension(ctx, s.log.ListDomains()[0].Name)
}

func (r *recorder) liftSuspension(ctx context.Context, domain string) error {
	return r.submitOperations(ctx, func(state governance.State) []*pb.Operation {
		if record := state.FindSuspension(domain); record != nil {
			return []*pb.Operation{{Body: &pb.Operation_Resume{Resume: record}}}
		}
		return nil
	})
}

// resolveEscalation approves and denies the latest escalation at once. The log must accept only one of them.
func (r *recorder) resolveEscalation(ctx context.Context) error {
	escalation := r.lastEscalation.Load()
	if escalation == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, actionTimeout)
	defer cancel()
	state, err := r.client.GetGovernance(ctx)
	if err != nil {
		return err
	}
	var group errgroup.Group
	for _, isApproved := range []bool{true, false} {
		group.Go(func() error {
			signed, err := state.DraftResolution(actionReason, escalation, isApproved)
			if err == nil {
				err = r.signAndSubmit(ctx, state, signed)
			}
			if errors.Is(err, client.ErrKeyConflict) {
				return nil
			}
			return err
		})
	}
	return group.Wait()
}

func (s *schedule) getRevokedClient() *pb.Client {
	name, clients := s.keys.Clients[min(revokedClient, len(s.keys.Clients)-1)].Name, s.log.Configuration.GetClients()
	return clients[slices.IndexFunc(clients, func(registered *pb.Client) bool { return registered.GetName() == name })]
}

func (s *schedule) revokeClient(ctx context.Context, _ []int) error {
	return s.submitOperations(ctx, func(governance.State) []*pb.Operation {
		return []*pb.Operation{{Body: &pb.Operation_RevokeClient{RevokeClient: s.getRevokedClient().GetName()}}}
	})
}

func (s *schedule) registerClient(ctx context.Context, _ []int) error {
	return s.submitOperations(ctx, func(governance.State) []*pb.Operation {
		return []*pb.Operation{{Body: &pb.Operation_RegisterClient{RegisterClient: s.getRevokedClient()}}}
	})
}

func (s *schedule) flipLineage(_ context.Context, validators []int) error {
	s.flippedLineage.Store(new(s.log.Validators[validators[0]].GetLineage()))
	return nil
}

// restoreLineage also resumes the canaries' domain, if the drift test has suspended it.
func (s *schedule) restoreLineage(ctx context.Context, _ []int) error {
	s.flippedLineage.Store(nil)
	// A domain's canaries are decided in order. A pending one could suspend the domain after it is resumed.
	restoredAt := time.Now().Add(faultInterval)
	for s.lastCanarySentMs.Load() < restoredAt.UnixMilli() && time.Since(restoredAt) < s.Timeout && time.Now().Before(s.end) && ctx.Err() == nil {
		clock.Sleep(ctx, retryInterval)
	}
	if err := s.liftSuspension(ctx, s.getCanaryDomain()); err != nil {
		return fmt.Errorf("resume domain %s: %w", s.getCanaryDomain(), err)
	}
	return nil
}
