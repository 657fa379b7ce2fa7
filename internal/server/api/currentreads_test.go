package api_test

import (
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/server/node"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestRedactableContentNeedsAQuorum(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	decision := require.Value(c.client.Submit(c.ctx, c.newRequest(0, workload.Harmful)))
	c.waitForEntryEverywhere(t, decision.Index)
	reference := require.Value(c.client.ListRationales(c.ctx, decision))[0]
	author := uint32(reference.Validator)
	service := connectWithoutRetries(t, "reader", c.endpoints[author])
	reads := map[string]func() error{
		"evidence": func() error {
			return getError(service.GetEvidence(c.ctx, &pb.GetEvidenceRequest{Index: decision.Index}))
		},
		"evidence batch": func() error {
			return getError(service.GetEvidenceBatch(c.ctx, &pb.GetEvidenceBatchRequest{Indexes: []uint64{decision.Index}}))
		},
		"ballots": func() error {
			return getError(service.ReadBallots(c.ctx, &pb.ReadBallotsRequest{FirstHeight: 1, MaxCount: 1}))
		},
		"full certificate": func() error {
			return getError(service.GetDecision(c.ctx, &pb.GetDecisionRequest{Selector: selectIndex(decision.Index).GetSelector(), Full: true}))
		},
		"rationale": func() error {
			return getError(service.GetRationale(c.ctx, &pb.GetRationaleRequest{Digest: reference.Digest[:], Index: &decision.Index}))
		},
	}
	partner, others := (author+1)%4, []uint32{(author + 2) % 4, (author + 3) % 4}
	blockPeers := func(validator uint32, peers ...uint32) {
		require.NoError(t, c.client.SetFaults(c.ctx, int(validator), &pb.Faults{BlockedPeers: peers}))
	}

	requireAllServed := func() {
		for description, read := range reads {
			for err := read(); err != nil; err = read() { // A validator that returns from a partition first catches up.
				require.NoError(t, c.ctx.Err())
				requireCode(t, description, err, connect.CodeUnavailable)
				time.Sleep(50 * time.Millisecond)
			}
		}
	}
	requireAllServed()

	// If partner lies, it forms a quorum with the others, which can redact the evidence.
	blockPeers(author, others...)
	blockPeers(partner, others...)
	for description, read := range reads {
		err := read()
		requireCode(t, description, err, connect.CodeUnavailable)
		require.ErrorContains(t, err, "redactions and revocations may be outdated")
	}
	require.Value(service.GetDecision(c.ctx, selectIndex(decision.Index)))
	require.Value(service.ReadLog(c.ctx, &pb.ReadLogRequest{}))

	blockPeers(author)
	blockPeers(partner)
	requireAllServed()
}

func TestValidatorThatIsCutOffServesNoRevokedClient(t *testing.T) {
	t.Parallel()
	const leaseSeconds = 2
	c := startClusterWith(t, newFixture(true), 4, 0, func(config *node.Config) { config.EntryLeaseSeconds = leaseSeconds })
	proposer, request := c.newClient(t, "proposer", c.endpoints...), c.newRequest(0, workload.Valid)
	c.waitForEntryEverywhere(t, require.Value(proposer.Submit(c.ctx, request)).Index)
	submitter := connectWithoutRetries(t, "proposer", c.endpoints[staleIndex])
	service := connectWithoutRetries(t, "reader", c.endpoints[staleIndex])
	reads := map[string]func() error{
		"receipt": func() error { return getError(service.GetDecision(c.ctx, selectIndex(0))) },
		"retry": func() error {
			return getError(submitter.Submit(c.ctx, require.Value(proposer.SignRequest(request, false))))
		},
		"log":    func() error { return getError(service.ReadLog(c.ctx, &pb.ReadLogRequest{})) },
		"search": func() error { return getError(service.Search(c.ctx, &pb.SearchRequest{EndIndex: 1})) },
		"configuration": func() error {
			return getError(service.GetConfiguration(c.ctx, &pb.GetConfigurationRequest{RequireCurrent: true}))
		},
		"evidence": func() error { return getError(service.GetEvidence(c.ctx, &pb.GetEvidenceRequest{})) },
	}
	for _, read := range reads {
		require.NoError(t, callUntilNoStall(c.ctx, read))
	}
	c.cutOffValidator(t)
	c.applyOperations(newRegistration("reader", "new-key", pb.Role_ROLE_READER), newRegistration("proposer", "other-key", pb.Role_ROLE_PROPOSER))
	// No timeout has expired yet, so the validator's state is that after a pause that stopped its clocks.
	if err := reads["evidence"](); connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("evidence: error is %v, expected unavailable", err)
	}
	time.Sleep(leaseSeconds * time.Second)
	var group sync.WaitGroup
	for description, read := range reads {
		group.Go(func() {
			if err := read(); connect.CodeOf(err) != connect.CodeUnavailable || description != "retry" && !strings.Contains(err.Error(), "revocations may be outdated") {
				t.Errorf("%s: error is %v, expected unavailable", description, err)
			}
		})
	}
	group.Wait()
	require.Value(service.GetStatus(c.ctx, &pb.GetStatusRequest{}))
}

// The validator has its lease and has missed the revocation, as after a pause that stopped its clocks.
func TestLaggingValidatorGivesARevokedKeyNoEarlierReceipt(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	proposer, request := c.newClient(t, "proposer", c.endpoints...), c.newRequest(0, workload.Valid)
	c.waitForEntryEverywhere(t, require.Value(proposer.Submit(c.ctx, request)).Index)
	leaderName := require.Value(c.client.GetStatus(c.ctx, 0)).GetLeader()
	leader := uint32(slices.IndexFunc(c.Log.Validators, func(v *pb.Validator) bool { return v.GetName() == leaderName }))
	lagging := int(leader+3) % 4
	submitter, retry := connectWithoutRetries(t, "proposer", c.endpoints[lagging]), require.Value(proposer.SignRequest(request, false))
	if require.Value(connectAs(t, "proposer", c.endpoints[lagging]).Submit(c.ctx, retry)).GetCertificate() == nil {
		t.Fatal("the retry of a registered key has no certificate")
	}
	require.NoError(t, c.client.SetFaults(c.ctx, lagging, &pb.Faults{BlockedPeers: []uint32{leader}}))
	c.client = c.newClient(t, genesistest.ClientName, slices.Delete(slices.Clone(c.endpoints), lagging, lagging+1)...)
	c.applyOperations(newRegistration("proposer", "other-key", pb.Role_ROLE_PROPOSER))
	_, err := submitter.Submit(c.ctx, retry)
	if err == nil {
		t.Fatal("the retry of a revoked key returned a receipt")
	}
	if code := connect.CodeOf(err); code != connect.CodeUnavailable && code != connect.CodePermissionDenied {
		t.Errorf("error is %v, expected unavailable or permission_denied", err)
	}
}
