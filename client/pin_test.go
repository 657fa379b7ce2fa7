package client

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func (v *mockValidator) ProveConsistency(ctx context.Context, request *pb.ProveConsistencyRequest) (*pb.ProveConsistencyResponse, error) {
	return serveRequest(ctx, v, request, func(context.Context, *pb.ProveConsistencyRequest) (*pb.ProveConsistencyResponse, error) {
		v.log.mutex.Lock()
		defer v.log.mutex.Unlock()
		if v.log.tree.Size() < request.GetSecondSize() {
			return nil, newMockError(connect.CodeNotFound)
		}
		hashes, err := v.log.tree.ConsistencyProof(request.GetFirstSize(), request.GetSecondSize())
		return &pb.ProveConsistencyResponse{FirstRoot: v.log.tree.HashAt(request.GetFirstSize()), Hashes: hashes}, err
	})
}

// proveFrom answers the requests for consistency proofs from log, and all others honestly.
func proveFrom(log *mockLog) behavior {
	return func(_ context.Context, request any, honest func() (any, error)) (any, error) {
		if proofRequest, isProof := request.(*pb.ProveConsistencyRequest); isProof {
			return (&mockValidator{log: log, behavior: answerHonestly}).ProveConsistency(context.Background(), proofRequest)
		}
		return honest()
	}
}

func createEpochStore(t *testing.T) *genesis.EpochStore {
	path := filepath.Join(t.TempDir(), "genesis.json")
	require.NoError(t, genesis.WriteFile(path, getFixture().Log.Genesis))
	_, store, err := genesis.ReadLatestEpoch(path)
	require.NoError(t, err)
	return store
}

// startPinnedCluster returns a client that shares only the files of store with others, as another process does.
// The validators with the given behaviors precede three honest ones.
func startPinnedCluster(t *testing.T, store *genesis.EpochStore, shared *mockLog, behaviors ...behavior) *Client {
	c, _ := startCluster(t, shared, append(behaviors, answerHonestly, answerHonestly, answerHonestly)...)
	c.pool.pin = store.OpenPin()
	return c
}

func pinResources(t *testing.T, resources ...string) *genesis.EpochStore {
	store := createEpochStore(t)
	require.Value(startPinnedCluster(t, store, newMockLog(resources...)).GetByIndex(newContext(t, testTimeout), 0))
	return store
}

func requirePinnedSize(t *testing.T, store *genesis.EpochStore, expected uint64) {
	t.Helper()
	if size := require.Value(store.OpenPin().ReadCheckpoint()).GetLogSize(); size != expected {
		t.Errorf("the pin has log_size %d, expected %d", size, expected)
	}
}

func TestPinRefusesASecondHistoryOfAnyLength(t *testing.T) {
	t.Parallel()
	ctx, store := newContext(t, testTimeout), pinResources(t, "a", "b", "c")
	for _, resources := range [][]string{{}, {"a"}, {"a", "x"}, {"a", "x", "y"}, {"a", "b", "x", "y", "z"}} {
		c := startPinnedCluster(t, store, newMockLog(resources...))
		require.ErrorIs(t, getError(c.GetByIndex(ctx, 0)), ErrForked)
		require.ErrorIs(t, getError(c.GetByIndex(ctx, 100)), ErrForked)
		require.ErrorIs(t, getError(collectResources(c.ReadLog(ctx, 0))), ErrForked)
		require.ErrorIs(t, getError(collectResources(c.Search(ctx, &pb.SearchQuery{ProposalId: make([]byte, 32)}, 0))), ErrForked)
		require.ErrorIs(t, getError(c.GetGovernance(ctx)), ErrForked)
		require.ErrorIs(t, getError(c.Submit(ctx, newRequest("new"))), ErrForked)
	}
	requirePinnedSize(t, store, 3)
}

func TestPinAcceptsASmallerCheckpointOnlyWithAProof(t *testing.T) {
	t.Parallel()
	ctx, store := newContext(t, testTimeout), pinResources(t, "a", "b", "c")
	c := startPinnedCluster(t, store, newMockLog("a", "b", "c", "d"))
	require.Value(c.renewCertificate(ctx, require.Value(c.verifyCertificate(newMockLog("a", "b").buildReceipt(0)))))
	require.ErrorIs(t, getError(c.renewCertificate(ctx, require.Value(c.verifyCertificate(newMockLog("a", "x").buildReceipt(1))))), ErrForked)
	requirePinnedSize(t, store, 3)
	require.Value(c.GetByIndex(ctx, 0))
	requirePinnedSize(t, store, 4)
}

func TestLyingValidatorsCauseNoForkErrorAndMoveNoPin(t *testing.T) {
	t.Parallel()
	for _, lie := range []behavior{
		alterResponse(func(response *pb.ProveConsistencyResponse) { response.FirstRoot = make([]byte, 32) }),
		alterResponse(func(response *pb.GetDecisionResponse) {
			response.Certificate.Checkpoint.Header.Checkpoint.LogSize = 100
		}),
		failWith(connect.CodeNotFound),
	} {
		for _, store := range []*genesis.EpochStore{createEpochStore(t), pinResources(t, "a")} {
			require.Value(startPinnedCluster(t, store, newMockLog("a", "b"), lie, lie).GetByIndex(newContext(t, testTimeout), 1))
			requirePinnedSize(t, store, 2)
		}
	}
}

func TestConcurrentUsersOfAPinAcceptOnlyOneHistory(t *testing.T) {
	t.Parallel()
	store := pinResources(t, "a")
	var calls, firstProofs sync.WaitGroup
	var errs [2]error
	firstProofs.Add(len(errs))
	for index, shared := range []*mockLog{newMockLog("a", "b"), newMockLog("a", "x", "y")} {
		waitForOther := sync.OnceFunc(func() { firstProofs.Done(); firstProofs.Wait() })
		c := startPinnedCluster(t, store, shared, alterResponse(func(*pb.ProveConsistencyResponse) { waitForOther() }))
		calls.Go(func() { _, errs[index] = c.GetByIndex(newContext(t, testTimeout), 0) })
	}
	if calls.Wait(); errs[0] != nil && errs[1] != nil || !errors.Is(errors.Join(errs[:]...), ErrForked) {
		t.Errorf("errors are %v, expected one success and one ErrForked", errs)
	}
}

func TestClientWithoutFilesRefusesASecondHistory(t *testing.T) {
	t.Parallel()
	for otherResource, isForked := range map[string]bool{"a": false, "b": true} {
		first, _ := startCluster(t, newMockLog(), answerHonestly, answerHonestly, answerHonestly)
		require.Value(first.Submit(newContext(t, testTimeout), newRequest("a")))
		second, _ := startCluster(t, newMockLog(), answerHonestly, answerHonestly, answerHonestly)
		require.Value(second.Submit(newContext(t, testTimeout), newRequest(otherResource)))
		if !isForked {
			second = first
		}
		second.pool.pin = first.pool.pin
		if _, err := second.Submit(newContext(t, testTimeout), newRequest("c")); errors.Is(err, ErrForked) != isForked || !isForked && err != nil {
			t.Errorf("Submit returns %v, expected ErrForked: %t", err, isForked)
		}
	}
}

func TestOnlyListedProceduresAnswerWithoutThePin(t *testing.T) {
	for _, test := range []struct {
		request  connect.AnyRequest
		response connect.AnyResponse
	}{
		{connect.NewRequest(&pb.ListEscalationsRequest{}), connect.NewResponse(&pb.ListEscalationsResponse{})},
		{connect.NewRequest(&pb.SearchRequest{EndIndex: 1}), connect.NewResponse(&pb.SearchResponse{})},
		{connect.NewRequest(&pb.GetJudgeReportRequest{}), connect.NewResponse(&pb.GetJudgeReportResponse{})},
		{connect.NewRequest(&pb.SubmitRequest{}), connect.NewResponse(&pb.SubmitResponse{})},
		{connect.NewRequest(&pb.GetDecisionRequest{}), connect.NewResponse(&pb.GetDecisionResponse{})},
		{connect.NewRequest(&pb.ReadLogRequest{}), connect.NewResponse(&pb.ReadLogResponse{})},
		{connect.NewRequest(&pb.GetConfigurationRequest{RequireCurrent: true}), connect.NewResponse(&pb.GetConfigurationResponse{})},
	} {
		if !needsSourceConfirmation(test.request, test.response, nil) {
			t.Errorf("an empty %T is accepted without a comparison with the pin", test.response.Any())
		}
	}
	if needsSourceConfirmation(connect.NewRequest(&pb.GetStatusRequest{}), connect.NewResponse(&pb.GetStatusResponse{}), nil) {
		t.Error("a status needs the pin, so it cannot diagnose a fork")
	}
}

func TestCorruptPinIsAnErrorAndUnwritablePinStaysInMemory(t *testing.T) {
	t.Parallel()
	ctx, store := newContext(t, testTimeout), pinResources(t, "a")
	path := store.OpenPin().GetPath()
	require.NoError(t, errors.Join(os.Remove(path+".lock"), os.Mkdir(path+".lock", 0o700)))
	first, second := startPinnedCluster(t, store, newMockLog("a", "b")), startPinnedCluster(t, store, newMockLog("a", "x"))
	require.Value(first.GetByIndex(ctx, 0))
	second.pool.pin = first.pool.pin
	require.ErrorIs(t, getError(second.GetByIndex(ctx, 0)), ErrForked)
	for _, content := range []string{"", "{}", `{"log_size": 1`} {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		require.ErrorContains(t, getError(startPinnedCluster(t, store, newMockLog("a")).GetByIndex(ctx, 0)), path)
	}
}

func TestPinOlderThanRetentionIsRefusedWithItsRemedy(t *testing.T) {
	t.Parallel()
	store, expire := pinResources(t, "a"), failWith(connect.CodeOutOfRange)
	c, _ := startCluster(t, newMockLog("a", "b"), expire, expire, expire)
	c.pool.pin = store.OpenPin()
	err := c.confirmCertificate(newContext(t, testTimeout), newMockLog("a", "b").buildReceipt(1))
	require.ErrorIs(t, err, ErrCheckpointExpired)
	require.ErrorContains(t, err, c.pool.pin.GetPath())
	requirePinnedSize(t, store, 1)
}

func TestCheckHistoryReportsASecondHistoryWithoutAPin(t *testing.T) {
	t.Parallel()
	ctx, saved := newContext(t, testTimeout), newMockLog("a", "b", "c").buildReceipt(0)
	for _, resources := range [][]string{{"a"}, {"a", "x", "y"}, {"a", "b", "x", "y", "z"}} {
		c, _ := startCluster(t, newMockLog(resources...), answerHonestly, answerHonestly, answerHonestly)
		require.ErrorIs(t, c.CheckHistory(ctx, saved), ErrForked)
		require.NoError(t, ctx.Err())
	}
	lie := failWith(connect.CodeNotFound)
	c, _ := startCluster(t, newMockLog("a", "b", "c", "d"), lie, lie, answerHonestly, answerHonestly, answerHonestly)
	require.NoError(t, c.CheckHistory(ctx, saved))
}
