package api

import (
	"context"
	"fmt"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/net/rpc"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/server/ingress"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// checkInheritedDenials refuses a team's approval of what the operators denied before version 5. The ledger's state lacks those denials,
// so the ingress searches the log for them, and the ledger requires more than f ingresses.
// It returns nil for any other resolution, and for nil.
func (s *service) checkInheritedDenials(ctx context.Context, backend *Backend, resolution *pb.Resolution) error {
	if resolution.GetTeam() == "" || !resolution.GetApproved() {
		return nil
	}
	endIndex, err := callOnLoop(ctx, backend, func(done func(uint64, error)) {
		if endIndex, isKnown := backend.Replica.GetEndIndexBeforeVersion5(); isKnown {
			done(endIndex, nil)
		} else {
			done(0, newError(connect.CodeUnavailable, "the validator has executed no block of protocol version 5 yet"))
		}
	})
	if err != nil || endIndex == 0 {
		return err
	}
	backend, view, err := waitForLogSize(ctx, s.config, endIndex, uint32(rpc.MaxWait.Milliseconds()))
	if err != nil {
		return err
	} else if getLogSize(view) < endIndex {
		return newError(connect.CodeUnavailable, "no signed checkpoint covers the %d entries from before the upgrade yet", endIndex)
	}
	return searchDenials(resolution, backend.Replica.GetLedgerTimeMs(), func(query *pb.SearchQuery, isSelected func(*pb.Entry) bool) (*pb.Entry, error) {
		return backend.searchEntry(ctx, query, 0, endIndex, isSelected)
	})
}

// searchDenials returns nil only if searchEntry succeeds, and finds no denial by the operators that binds the approval at nowMs.
func searchDenials(approval *pb.Resolution, nowMs int64, searchEntry func(*pb.SearchQuery, func(*pb.Entry) bool) (*pb.Entry, error)) error {
	// The index has only the literal resource, so the query selects all denials.
	query := &pb.SearchQuery{Outcome: pb.Outcome_OUTCOME_RESOLVED_DENIED, FirstTimeMs: max(nowMs-governance.ResolutionWindowMs, 0)}
	denial, err := searchEntry(query, func(entry *pb.Entry) bool {
		denied := entry.GetGovernance().GetAction().GetResolution()
		return denied != nil && denied.GetTeam() == "" && ledger.IsBoundByDenial(approval.GetProposal().GetChange(), denied.GetProposal().GetChange())
	})
	if err != nil {
		return newError(connect.CodeUnavailable, "the search for a denial from before the upgrade failed: %s", err.Error())
	} else if denial == nil {
		return nil
	}
	return fmt.Errorf("%w: %w %d: the operators have denied the same action on this resource in entry %d",
		ingress.ErrInvalidAction, ledger.ErrTeamCanOnlyDeny, approval.GetEscalationIndex(), denial.GetIndex())
}
