package api_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/clock"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

var retryableCodes = []connect.Code{connect.CodeUnavailable, connect.CodeFailedPrecondition}

// submitWithoutSearch returns the index of the decision that the plain API gives for request.
func (c *testCluster) submitWithoutSearch(t *testing.T, request client.Request) (uint64, error) {
	service := connectAs(t, genesistest.ClientName, c.endpoints[0])
	// The tiny hot window is full at times, and a signature is admissible only while ledger time lags by less than 2 s.
	for {
		response, err := service.Submit(c.ctx, require.Value(c.client.SignRequest(request, false)))
		if !slices.Contains(retryableCodes, connect.CodeOf(err)) || !clock.Sleep(c.ctx, 50*time.Millisecond) {
			return response.GetCertificate().GetEntry().GetIndex(), err
		}
	}
}

func TestPostdatedAttestationIsRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	c.generator = require.Value(workload.New(workload.Config{LogID: c.Log.ID, Signers: c.Attestors, NowMs: time.Now().Add(time.Hour).UnixMilli()}))
	if _, err := c.client.Submit(c.ctx, c.newRequest(0, workload.Valid)); !errors.Is(err, client.ErrInvalid) {
		t.Errorf("error is %v, expected %v", err, client.ErrInvalid)
	}
}

func TestPostdatedKeyIsRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	request := c.newRequest(0, workload.Valid)
	request.IdempotencyKey = client.BuildTimedKey(time.Now().Add(time.Hour), "a")
	if _, err := c.client.Submit(c.ctx, request); !errors.Is(err, client.ErrInvalid) || !strings.Contains(err.Error(), "ms ahead") {
		t.Errorf("error is %v, expected %v from the client, because a validator of release 0.3 admits the key", err, client.ErrInvalid)
	}
	if _, err := c.submitWithoutSearch(t, request); connect.CodeOf(err) != connect.CodeInvalidArgument || !strings.Contains(err.Error(), "the idempotency key has the time") {
		t.Errorf("the validator's error is %v, expected invalid_argument because of the key's time", err)
	}
	request.IdempotencyKey = client.BuildTimedKey(time.Now().Add(28*time.Minute), "a")
	require.Value(c.client.Submit(c.ctx, request))
}

func TestLateRetryGetsItsDecisionAlthoughItsEvidenceIsNoLongerAdmissible(t *testing.T) {
	t.Parallel()
	c := startClusterWith(t, newFixture(true, shrinkArchive), 4, tinyHotBytes)
	request := c.newRequest(0, workload.Valid)
	first := require.Value(c.client.Submit(c.ctx, request))
	c.submitUntilEvicted(t, first)
	var rotations []*pb.Operation
	for _, attestor := range c.Log.Configuration.GetAttestors() {
		rotated := &pb.Attestor{Name: attestor.GetName(), PublicKey: genesistest.DeriveKey("next-" + attestor.GetName()).GetPublicKey()}
		rotations = append(rotations, &pb.Operation{Body: &pb.Operation_RegisterAttestor{RegisterAttestor: rotated}})
	}
	c.waitForEntryEverywhere(t, c.applyOperations(rotations...).Index)
	if index, err := c.submitWithoutSearch(t, request); err != nil || index != first.Index {
		t.Errorf("the retry gave index %d with error %v, expected %d", index, err, first.Index)
	}
	requireCode(t, "new proposal", getError(c.submitWithoutSearch(t, c.newRequest(1, workload.Valid))), connect.CodeInvalidArgument)
}

func TestRepeatedActionGetsItsEntryFromTheArchive(t *testing.T) {
	t.Parallel()
	c := startClusterWith(t, newFixture(true, shrinkArchive), 4, tinyHotBytes)
	escalations, state := []*verify.Decision{require.Value(c.client.Submit(c.ctx, c.newRequest(0, workload.Uncalibrated)))}, governance.State{Log: c.Log}
	submitDraft := func(draft *governance.Draft) (*verify.Decision, error) {
		draft.Signed.Signatures = c.SignAction(draft.Signed.GetAction(), "operator-0", "operator-1").GetSignatures()
		return c.client.SubmitAction(c.ctx, draft.Signed)
	}
	approval := require.Value(state.DraftResolutions("test", escalations, true))
	resolved, registered := require.Value(submitDraft(approval)), c.applyOperations(newRegistration("added", "added", pb.Role_ROLE_READER))
	c.submitUntilEvicted(t, registered)
	if repeated, err := c.client.SubmitAction(c.ctx, c.SignAction(registered.GetAction(), "operator-0", "operator-1")); err != nil || repeated.Index != registered.Index {
		t.Fatalf("the repeated change gave %v with error %v, expected entry %d", repeated, err, registered.Index)
	}
	if repeated, err := submitDraft(approval); err != nil || repeated.Index != resolved.Index {
		t.Fatalf("the repeated resolution gave %v with error %v, expected entry %d", repeated, err, resolved.Index)
	}
	require.ErrorIs(t, getError(submitDraft(require.Value(state.DraftResolutions("test", escalations, false)))), client.ErrKeyConflict)
}

func TestSecondWithdrawalNamesTheArchivedFirstOne(t *testing.T) {
	t.Parallel()
	c := startClusterWith(t, newFixture(true, shrinkArchive), 4, tinyHotBytes)
	submitWithdrawal := func(reason string, authorization *verify.Decision) (*verify.Decision, error) {
		signed := require.Value(governance.State{Log: c.Log}.DraftWithdrawal(reason, authorization))
		signed.Signatures = c.SignAction(signed.GetAction(), "operator-0").GetSignatures()
		return c.client.SubmitAction(c.ctx, signed)
	}
	commit := require.Value(c.client.Submit(c.ctx, c.newRequest(0, workload.Valid)))
	require.Value(submitWithdrawal("unrelated", require.Value(c.client.Submit(c.ctx, c.newRequest(1, workload.Valid)))))
	first := require.Value(submitWithdrawal("first", commit))
	c.submitUntilEvicted(t, first)
	if repeated, err := submitWithdrawal("first", commit); err != nil || repeated.Index != first.Index {
		t.Fatalf("the repeated withdrawal gave %v with error %v, expected entry %d", repeated, err, first.Index)
	}
	err := getError(submitWithdrawal("second", commit))
	require.ErrorIs(t, err, client.ErrKeyConflict)
	require.ErrorContains(t, err, fmt.Sprint("superseded by entry ", first.Index))
}

func TestActionThatADeletedEntrySupersedesIsRefused(t *testing.T) {
	t.Parallel()
	shortenRetention := func(source *pb.Genesis) { source.Configuration.Parameters.Archive.RetentionMs = 10_000 }
	c := startClusterWith(t, newFixture(true, shrinkArchive, shortenRetention), 4, tinyHotBytes)
	commit := require.Value(c.client.Submit(c.ctx, c.newRequest(0, workload.Valid)))
	signed := require.Value(governance.State{Log: c.Log}.DraftLabel("test", commit, false))
	signed.Signatures = c.SignAction(signed.GetAction(), "operator-0").GetSignatures()
	label := require.Value(c.client.SubmitAction(c.ctx, signed))
	for number := uint64(1); !errors.Is(getError(c.client.GetByIndex(c.ctx, label.Index)), client.ErrNotFound); number++ {
		request := c.newRequest(number, workload.Valid)
		request.IdempotencyKey = client.BuildTimedKey(time.Now(), fmt.Sprint(number))
		require.Value(c.client.Submit(c.ctx, request))
	}
	require.ErrorIs(t, getError(c.client.SubmitAction(c.ctx, signed)), client.ErrKeyConflict)
}

func TestRetryThatSignsAFalseUndecidedTimeGetsTheFirstDecision(t *testing.T) {
	t.Parallel()
	c := startClusterWith(t, newFixture(true, shrinkArchive), 4, tinyHotBytes)
	request := c.newRequest(0, workload.Valid)
	first := require.Value(c.client.Submit(c.ctx, request))
	c.submitUntilEvicted(t, first)
	service := connectAs(t, genesistest.ClientName, c.endpoints[0])
	for {
		// A client of release 0.3 sends a time in field 4 and its signature in field 5.
		message, nowMs := require.Value(c.client.SignRequest(request, false)), uint64(time.Now().UnixMilli())
		signature := c.ClientKey.Sign(signing.Scope{LogID: c.Log.ID}.BuildMessage("undecided", first.ProposalID[:], binary.BigEndian.AppendUint64(nil, nowMs)))
		fields := protowire.AppendVarint(protowire.AppendTag(nil, 4, protowire.VarintType), nowMs)
		message.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(fields, 5, protowire.BytesType), signature))
		response, err := service.Submit(c.ctx, message)
		if slices.Contains(retryableCodes, connect.CodeOf(err)) && clock.Sleep(c.ctx, 50*time.Millisecond) {
			continue
		}
		if index := response.GetCertificate().GetEntry().GetIndex(); err != nil || index != first.Index {
			t.Errorf("the retry gave index %d with error %v, expected %d", index, err, first.Index)
		}
		return
	}
}
