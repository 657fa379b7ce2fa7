package api_test

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/proto/declog/v1/declogv1connect"
)

// staleIndex is the validator that the tests cut off. It is not the first leader.
const staleIndex = 3

func newRegistration(name, keyName string, roles ...pb.Role) *pb.Operation {
	registered := &pb.Client{Name: name, PublicKey: genesistest.DeriveKey(keyName).GetPublicKey(), Roles: roles}
	return &pb.Operation{Body: &pb.Operation_RegisterClient{RegisterClient: registered}}
}

func (c *testCluster) newClient(t *testing.T, name string, endpoints ...string) *client.Client {
	created := require.Value(client.New(c.Log, name, genesistest.DeriveKey(name), endpoints))
	t.Cleanup(created.Close)
	return created
}

// cutOffValidator partitions the validator at staleIndex, and makes c.client use the others.
func (c *testCluster) cutOffValidator(t *testing.T) {
	require.NoError(t, c.client.SetFaults(c.ctx, staleIndex, &pb.Faults{BlockedPeers: []uint32{0, 1, 2}}))
	c.client = c.newClient(t, genesistest.ClientName, c.endpoints[:staleIndex]...)
}

func TestStaleValidatorGivesNoFinalRefusal(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	require.Value(c.client.Submit(c.ctx, c.newRequest(0, workload.Valid)))
	stale := c.endpoints[staleIndex]
	gateway := connectWithoutRetries(t, genesistest.ClientName, stale)
	request := selectIndex(0)
	request.WaitMs = 30_000
	require.NoError(t, callUntilNoStall(c.ctx, func() error { return getError(gateway.GetDecision(c.ctx, request)) }))

	c.cutOffValidator(t)
	attestorKey := genesistest.DeriveKey("new-attestor")
	registration := c.applyOperations(
		newRegistration("new-client", "new-client", pb.Role_ROLE_PROPOSER, pb.Role_ROLE_READER),
		newRegistration("reader", "new-key", pb.Role_ROLE_READER),
		newRegistration("proposer", "proposer", pb.Role_ROLE_PROPOSER, pb.Role_ROLE_READER),
		&pb.Operation{Body: &pb.Operation_RegisterAttestor{RegisterAttestor: &pb.Attestor{Name: "new-attestor", PublicKey: attestorKey.GetPublicKey()}}},
	)
	relayed := c.client.WithIdentity("new-client", genesistest.DeriveKey("new-client"))
	attested := c.newRequest(2, workload.Valid)
	attestation := bundle.Attest(c.Log.ID, attestorKey, "new-attestor", "note", "a", nil, time.Now().UnixMilli())
	attested.Bundle = require.Value(bundle.New([]bundle.Item{{Name: "a", Kind: "note", Attestation: attestation}}))

	// The requests are concurrent, so that they usually arrive before the validator has detected the partition.
	var group errgroup.Group
	for name, call := range map[string]func() error{
		"new client": func() error {
			return getError(connectWithoutRetries(t, "new-client", stale).ReadLog(c.ctx, &pb.ReadLogRequest{}))
		},
		"new key": func() error {
			return getError(connectWithoutRetries(t, "new-key", stale).ReadLog(c.ctx, &pb.ReadLogRequest{}))
		},
		"new role": func() error {
			return getError(connectWithoutRetries(t, "proposer", stale).ReadLog(c.ctx, &pb.ReadLogRequest{}))
		},
		"new role for another client's receipt": func() error {
			return getError(connectWithoutRetries(t, "proposer", stale).GetDecision(c.ctx, selectIndex(0)))
		},
		"new entry":     func() error { return getError(gateway.GetDecision(c.ctx, selectIndex(registration.Index))) },
		"new action ID": func() error { return getError(gateway.GetDecision(c.ctx, selectProposal(registration.ProposalID[:]))) },
		"search":        func() error { return getError(gateway.Search(c.ctx, &pb.SearchRequest{})) },
		"configuration": func() error {
			return getError(gateway.GetConfiguration(c.ctx, &pb.GetConfigurationRequest{RequireCurrent: true}))
		},
		"evidence of a new entry": func() error {
			return getError(gateway.GetEvidence(c.ctx, &pb.GetEvidenceRequest{Index: registration.Index}))
		},
		"resolution": func() error {
			return getError(gateway.GetDecision(c.ctx, &pb.GetDecisionRequest{Selector: &pb.GetDecisionRequest_ResolutionOf{}}))
		},
		"new signer": func() error {
			return getError(gateway.Submit(c.ctx, require.Value(relayed.SignRequest(c.newRequest(1, workload.Valid), false))))
		},
		"new attestor": func() error {
			return getError(gateway.Submit(c.ctx, require.Value(c.client.SignRequest(attested, false))))
		},
		"epochs for an unknown key": func() error {
			return getError(connectWithoutRetries(t, "unregistered", stale).GetEpochs(c.ctx, &pb.GetEpochsRequest{}))
		},
	} {
		group.Go(func() error {
			if err := call(); connect.CodeOf(err) != connect.CodeUnavailable || !connect.IsWireError(err) {
				t.Errorf("%s: error is %v, expected the response unavailable", name, err)
			}
			return nil
		})
	}
	group.Go(func() error {
		url := "https://" + stale + declogv1connect.DecisionServiceReadLogProcedure
		response, err := newHTTPClient(t, newTLSConfig("new-client"), false).Post(url, "application/json", strings.NewReader("{}"))
		if err != nil {
			return err
		}
		defer response.Body.Close()
		text, err := io.ReadAll(response.Body)
		if response.StatusCode != http.StatusServiceUnavailable {
			t.Errorf("response over HTTP/1.1 is %s: %s, expected status 503", response.Status, text)
		}
		return err
	})
	// With one endpoint, its claim is final, like that of f+1 among many. The call must instead outlast the partition.
	registeredResult := make(chan error, 1)
	go func() {
		registeredResult <- getError(c.newClient(t, "new-client", stale).GetByIndex(c.ctx, registration.Index))
	}()
	if err := group.Wait(); err != nil {
		t.Errorf("request over HTTP/1.1: %v", err)
	}

	if _, err := c.newClient(t, "unregistered", c.endpoints...).GetByIndex(c.ctx, 0); !errors.Is(err, client.ErrPermission) {
		t.Errorf("error of an unregistered client is %v, expected ErrPermission", err)
	}
	require.Value(gateway.SetFaults(c.ctx, &pb.SetFaultsRequest{}))
	if err := <-registeredResult; err != nil {
		t.Errorf("Go client with a new registration: %v", err)
	}
	if _, err := c.newClient(t, "reader", stale).GetByIndex(c.ctx, 0); !errors.Is(err, client.ErrPermission) {
		t.Errorf("error for the replaced key is %v, expected ErrPermission", err)
	}
}

func TestStaleValidatorDoesNotRefuseAResumption(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	c.cutOffValidator(t)
	domain := c.Log.ListDomains()[0].Name
	draft := require.Value(require.Value(c.client.GetGovernance(c.ctx)).DraftSuspension("test", domain))
	suspension := require.Value(c.client.SubmitAction(c.ctx, c.SignAction(draft.GetAction(), "operator-0")))
	suspended := require.Value(governance.State{Log: c.Log}.Suspend(domain, suspension.Index))
	draft = require.Value(suspended.DraftChange("test", &pb.Operation{Body: &pb.Operation_Resume{Resume: suspended.FindSuspension(domain)}}))
	request := &pb.SubmitActionRequest{SignedAction: c.SignAction(draft.GetAction(), "operator-0", "operator-1")}
	requireCode(t, "resumption", getError(connectWithoutRetries(t, "operator", c.endpoints[staleIndex]).SubmitAction(c.ctx, request)), connect.CodeUnavailable)
}

func TestStaleValidatorDoesNotRefuseTheReleaseOfALaterRestriction(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	c.cutOffValidator(t)
	draft := require.Value(require.Value(c.client.GetGovernance(c.ctx)).DraftRestriction("freeze", "", "bucket/*", nil, time.Now()))
	placement := require.Value(c.client.SubmitAction(c.ctx, c.SignAction(draft.GetAction(), "operator-0")))
	submitRelease := func(validatorIndex int, entryIndex uint64) error {
		state := governance.State{Log: c.Log, Restrictions: []*pb.RestrictionRecord{{EntryIndex: entryIndex, Restriction: draft.GetAction().GetRestriction()}}}
		release := require.Value(state.DraftRestrictionRelease("test", "", entryIndex))
		request := &pb.SubmitActionRequest{SignedAction: c.SignAction(release.GetAction(), "operator-0", "operator-1")}
		connectTo := connectAs
		if validatorIndex == staleIndex {
			connectTo = connectWithoutRetries
		}
		return getError(connectTo(t, "operator", c.endpoints[validatorIndex]).SubmitAction(c.ctx, request))
	}
	requireCode(t, "release at the stale validator", submitRelease(staleIndex, placement.Index), connect.CodeUnavailable)
	requireCode(t, "release of an absent restriction", submitRelease(0, placement.Index+1), connect.CodeAlreadyExists)
	require.NoError(t, submitRelease(0, placement.Index))
}
