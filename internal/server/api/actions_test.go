package api_test

import (
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func (c *testCluster) submitDraft(draft *pb.SignedAction, operators ...string) error {
	draft.Signatures = c.SignAction(draft.GetAction(), operators...).GetSignatures()
	_, err := c.client.SubmitAction(c.ctx, draft)
	return err
}

func (c *testCluster) editGenesisOperators(t *testing.T, added []*pb.ProvenOperator, removed ...string) {
	change := require.Value(governance.EditOperators(c.Log, added, removed))
	c.waitForEntryEverywhere(t, c.applyOperations(&pb.Operation{Body: &pb.Operation_SetOperators{SetOperators: change}}).Index)
}

func TestDecisionIsLabelledAndResolvedAfterManyChangesOfTheOperators(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	for round := range 21 {
		var members []*pb.ProvenOperator
		for index := range genesis.MaxOperators - len(c.Operators) {
			key := genesistest.DeriveKey(fmt.Sprint(round, index))
			operator := &pb.Operator{Name: fmt.Sprint(strings.Repeat("z", 120), index), PublicKey: key.GetPublicKey()}
			members = append(members, genesis.ProveOperatorKey(c.Log.ID, operator, key))
		}
		c.editGenesisOperators(t, members)
	}
	escalation, state := require.Value(c.client.Submit(c.ctx, c.newRequest(0, workload.Uncalibrated))), require.Value(c.client.GetGovernance(c.ctx))
	if size := proto.Size(escalation.Certificate); size <= governance.MaxActionBytes {
		t.Fatalf("receipt has %d bytes, expected more than %d", size, governance.MaxActionBytes)
	}
	require.NoError(t, c.submitDraft(require.Value(state.DraftLabel("", escalation, true)), "operator-0"))
	require.NoError(t, c.submitDraft(require.Value(state.DraftResolution("", escalation, false)), "operator-0", "operator-1"))
}

func TestSignatureOfARemovedOperatorDisplacesNoValidOne(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	escalation := require.Value(c.client.Submit(c.ctx, c.newRequest(0, workload.Uncalibrated)))
	draft := require.Value(governance.State{Log: c.Log}.DraftResolution("", escalation, true))
	c.editGenesisOperators(t, nil, "operator-0")
	require.ErrorIs(t, c.submitDraft(draft, "operator-0", "operator-1", "operator-1"), client.ErrPermission)
	require.NoError(t, c.submitDraft(draft, "operator-0", "operator-1", "operator-1", "operator-2"))
}
