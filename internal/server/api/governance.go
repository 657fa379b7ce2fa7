package api

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/net/rpc"
	"github.com/pilgrim-cloud/declog/internal/server/execution"
	"github.com/pilgrim-cloud/declog/internal/server/ingress"
	"github.com/pilgrim-cloud/declog/internal/store/archive"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// cachedConfigurationCount earlier configurations stay compiled for the certificates of their entries.
const cachedConfigurationCount = 8

// actionSearchTime bounds the search of the archive that precedes the refusal of an action.
const actionSearchTime = 10 * time.Second

func newConfigurationCache() *lru.Cache[uint64, *genesis.Log] {
	cache, _ := lru.New[uint64, *genesis.Log](cachedConfigurationCount) // Fails only for a size below 1.
	return cache
}

// findCaller returns the client that has the key in the validator's latest state, or nil. hasView is false while the
// validator is catching up; it then serves no part of the log.
func findCaller(config Config, publicKey []byte) (client *genesis.Client, state governance.State, hasView bool) {
	backend := config.GetBackend()
	if backend == nil {
		return findKeyOwner(config.Log.GetRoot(), publicKey), state, false
	}
	hasView = backend.Replica.GetView() != nil
	state = backend.Replica.GetGovernance()
	log := state.Log
	if log.Version == nil { // After the first epoch, the replica awaits a snapshot.
		log = log.GetRoot()
	}
	return findKeyOwner(log, publicKey), state, hasView
}

// isKeyRefused reports whether a validator that has caught up knows the key as neither a client's nor a validator's.
func isKeyRefused(config Config, publicKey []byte) bool {
	client, _, hasView := findCaller(config, publicKey)
	return client == nil && hasView && config.Log.FindFormerOrCurrentValidator(publicKey) == nil
}

// loadConfiguration returns the configuration that an entry of this log names.
func (s *service) loadConfiguration(ctx context.Context, backend *Backend, reference *pb.ConfigurationReference) (*genesis.Log, error) {
	if reference == nil {
		return backend.Log.GetRoot(), nil
	}
	if current := backend.Replica.GetGovernance().Log; current.Sequence == reference.GetSequence() {
		return current, nil
	}
	if log, isCached := s.configurations.Get(reference.GetSequence()); isCached {
		return log, nil
	}
	entry, err := backend.readEntry(ctx, reference.GetEntryIndex())
	if err != nil {
		return nil, err
	}
	log, err := backend.Log.OpenVersion(entry.GetGovernance().GetInstalled())
	if err == nil {
		s.configurations.Add(log.Sequence, log)
	}
	return log, err
}

func (s *service) SubmitAction(ctx context.Context, request *pb.SubmitActionRequest) (*pb.SubmitActionResponse, error) {
	if err := checkSubmitter(getCaller(ctx).client, request.GetSignedAction().GetAction()); err != nil {
		return nil, err
	}
	backend, _, err := getView(s.config)
	if err != nil {
		return nil, err
	}
	action, err := backend.Replica.GetActionSubmitter().PrepareAction(request.GetSignedAction())
	if err == nil {
		err = s.checkRedactedBundles(ctx, action, request.GetSignedAction().GetAction().GetRedaction())
	}
	if err == nil {
		err = checkConversion(ctx, backend, action, request)
	}
	if err == nil && action.DecidedIndex == nil {
		err = s.checkInheritedDenials(ctx, backend, request.GetSignedAction().GetAction().GetResolution())
	}
	var index uint64
	if err == nil {
		index, err = callOnLoop(ctx, backend, func(done func(uint64, error)) { backend.Replica.GetActionSubmitter().SubmitAction(action, done) })
	}
	if ingress.MayFollowOwnEntry(err) {
		index, err = s.findArchivedAction(ctx, request.GetSignedAction().GetAction(), err)
	}
	if err != nil {
		return nil, err
	}
	certificate, err := s.waitForReceipt(ctx, index)
	return &pb.SubmitActionResponse{Certificate: certificate}, err
}

// checkSubmitter limits a client without the operator role to the emergency authorizations that name it.
func checkSubmitter(client *genesis.Client, action *pb.Action) error {
	if client.IsReviewer() {
		return checkReviewerAction(client, action)
	}
	if !client.HasRole(pb.Role_ROLE_OPERATOR) && action.GetEmergency().GetClient() != client.Name {
		return newError(connect.CodePermissionDenied,
			"client %q has none of the roles [ROLE_OPERATOR], so it may submit only its own emergency authorizations",
			client.Name)
	}
	return nil
}

// findArchivedAction returns the index of the entry of an action that was refused, or else refusal.
func (s *service) findArchivedAction(ctx context.Context, action *pb.Action, refusal error) (uint64, error) {
	var minLogSize uint64
	rejection, isRejected := errors.AsType[*ingress.RejectedActionError](refusal)
	isSuperseded := isRejected && errors.Is(rejection.Cause, ingress.ErrSuperseded)
	if isSuperseded { // That is final once the search has covered all entries before the rejection.
		refusal, minLogSize = rejection.Cause, rejection.LogSize
	}
	backend, view, err := waitForLogSize(ctx, s.config, minLogSize, uint32(rpc.MaxWait.Milliseconds()))
	if err != nil {
		return 0, err
	} else if getLogSize(view) < minLogSize {
		return 0, rejection
	}
	actionID, firstIndex := signing.HashAction(action), uint64(0)
	query := &pb.SearchQuery{ProposalId: actionID[:]}
	if resolution := action.GetResolution(); resolution != nil {
		firstIndex, query = resolution.GetEscalationIndex(), &pb.SearchQuery{ResolutionOf: &resolution.EscalationIndex}
	} else if label := action.GetLabel(); label != nil {
		firstIndex, query = label.GetEntryIndex(), &pb.SearchQuery{LabelOf: &label.EntryIndex}
	} else if withdrawal := action.GetWithdrawal(); withdrawal != nil && isSuperseded {
		// No query selects the withdrawal of one entry, so only the ledger's rejection justifies reading all later ones.
		firstIndex, query = withdrawal.GetEntryIndex(), &pb.SearchQuery{Outcome: pb.Outcome_OUTCOME_WITHDRAWN}
	}
	hasKey := func(entry *pb.Entry) bool {
		return signing.HashActionKey(entry.GetGovernance().GetAction()) == signing.HashActionKey(action)
	}
	switch entry, err := backend.searchEntry(ctx, query, firstIndex, getLogSize(view), hasKey); {
	case err != nil:
		return 0, newError(connect.CodeUnavailable, "the search for an entry of action %s failed (%s); if it has none, %s", actionID, err.Error(), refusal.Error())
	case entry == nil:
		return 0, refusal
	case signing.HashAction(entry.GetGovernance().GetAction()) != actionID:
		return 0, ingress.NewSupersededError(entry.GetIndex())
	default:
		return entry.GetIndex(), nil
	}
}

// searchEntry returns the first match of query that satisfies isSelected, or nil. It fails after actionSearchTime.
func (b *Backend) searchEntry(ctx context.Context, query *pb.SearchQuery, firstIndex, endIndex uint64, isSelected func(*pb.Entry) bool) (*pb.Entry, error) {
	for deadline := time.Now().Add(actionSearchTime); firstIndex < endIndex; {
		if time.Now().After(deadline) {
			return nil, fmt.Errorf("it reached index %d in %v", firstIndex, actionSearchTime)
		}
		result, err := b.searchFirstMatch(ctx, query, firstIndex, endIndex, time.Until(deadline))
		if err != nil {
			return nil, err
		}
		if firstIndex = result.NextIndex; len(result.Indexes) > 0 {
			entry, err := b.readEntry(ctx, result.Indexes[0])
			if err != nil || isSelected(entry) {
				return entry, err
			}
		}
	}
	return nil, nil
}

// searchFirstMatch is searchLog for one match, within the caller's scan slots.
func (b *Backend) searchFirstMatch(ctx context.Context, query *pb.SearchQuery, firstIndex, endIndex uint64, timeout time.Duration) (archive.SearchResult, error) {
	release, err := getCaller(ctx).lease.acquireScanSlot(ctx, getCaller(ctx).procedure)
	if err != nil {
		return archive.SearchResult{}, err
	}
	defer release()
	return b.searchLog(ctx, query, firstIndex, endIndex, 1, time.Now().Add(timeout))
}

// waitForReceipt returns the receipt of a finalized entry, once a signed checkpoint covers it.
func (s *service) waitForReceipt(ctx context.Context, index uint64) (*pb.Certificate, error) {
	backend, view, err := waitForLogSize(ctx, s.config, index+1, uint32(rpc.MaxWait.Milliseconds()))
	if err != nil {
		return nil, err
	}
	if index >= getLogSize(view) {
		return nil, fmt.Errorf("no signed checkpoint covers entry %d yet", index)
	}
	return s.buildReceipt(ctx, backend, view, index)
}

func (s *service) GetConfiguration(ctx context.Context, request *pb.GetConfigurationRequest) (*pb.GetConfigurationResponse, error) {
	if request.GetRequireCurrent() {
		if err := s.barrier.requireCurrent(ctx, "configuration"); err != nil {
			return nil, err
		}
	}
	backend, _, err := getView(s.config)
	if err != nil {
		return nil, err
	}
	state := backend.Replica.GetGovernance()
	return &pb.GetConfigurationResponse{Version: state.Log.Version, Suspensions: state.Suspensions, Restrictions: state.Restrictions}, nil
}

// waitForResolution is findResolution for a resolution that may follow within waitMs.
func (s *service) waitForResolution(ctx context.Context, escalationIndex uint64, waitMs uint32) (uint64, error) {
	index, err := s.findResolution(ctx, escalationIndex)
	if waitMs == 0 || connect.CodeOf(err) != connect.CodeNotFound {
		return index, err
	}
	isResolved := func(*Backend, *execution.View) bool {
		return s.hasIndexedMatch(ctx, &pb.SearchQuery{ResolutionOf: &escalationIndex})
	}
	if _, _, err := waitForView(ctx, s.config, waitMs, isResolved); err != nil {
		return 0, err
	}
	return s.findResolution(ctx, escalationIndex)
}

// findResolution returns the index of the entry that resolves an escalation.
func (s *service) findResolution(ctx context.Context, escalationIndex uint64) (uint64, error) {
	backend, view, err := getView(s.config)
	if err != nil {
		return 0, err
	}
	query := &pb.SearchQuery{ResolutionOf: &escalationIndex}
	if escalationIndex < backend.Store.GetLowWatermark().Index { // The time range bounds the search of the archive.
		escalation, err := backend.readEntry(ctx, escalationIndex)
		if err != nil {
			return 0, err
		}
		query.EndTimeMs = escalation.GetLedgerTimeMs() + governance.ResolutionWindowMs + 1
	}
	result, err := backend.searchFirstMatch(ctx, query, escalationIndex, getLogSize(view), rpc.MaxWait)
	switch {
	case err != nil:
		return 0, fmt.Errorf("find the resolution of entry %d: %w", escalationIndex, err)
	case len(result.Indexes) > 0:
		return result.Indexes[0], nil
	case result.NextIndex < getLogSize(view):
		return 0, newError(connect.CodeDeadlineExceeded, "entry %d has no resolution below index %d; Search can go on from there", escalationIndex, result.NextIndex)
	default:
		return 0, newError(connect.CodeNotFound, "entry %d has no resolution", escalationIndex)
	}
}
