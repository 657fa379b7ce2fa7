package emergency

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

var (
	getLogFixture = sync.OnceValue(func() *genesistest.Fixture { return genesistest.New(4, signing.Ed25519Verifier{}) })
	ruleChange    = &pb.Change{Action: "firewall.add_rule", Resource: "firewall/edge", Content: `{"port":443}`}
	errNoQuorum   = fmt.Errorf("no quorum: %w", context.DeadlineExceeded)
)

// fixture is a directory with a scripted clock, and the scripted log that it follows.
type fixture struct {
	*genesistest.Fixture
	*Directory
	now   time.Time
	state governance.State
	// quorumErr fails what needs a quorum, and reportErr the rest.
	quorumErr, reportErr error
	appended             []string
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{Fixture: getLogFixture(), now: time.Now()}
	f.state.Log = f.Log
	f.openDirectory(t.TempDir())
	require.NoError(t, f.RefreshConfiguration(t.Context(), f))
	return f
}

func (f *fixture) openDirectory(path string) {
	f.Directory = require.Value(OpenPath(path, f.Log, genesistest.ClientName))
	f.getTime = func() time.Time { return f.now }
}

func (f *fixture) GetGovernance(context.Context) (governance.State, error) {
	return f.state, f.quorumErr
}

func (f *fixture) GetReportedGovernance(context.Context) (governance.State, error) {
	return f.state, f.reportErr
}

func (f *fixture) appendEntry(text string) (*verify.Decision, error) {
	if f.quorumErr != nil {
		return nil, f.quorumErr
	}
	f.appended = append(f.appended, text)
	return &verify.Decision{Index: uint64(len(f.appended))}, nil
}

func (f *fixture) AppendEmergency(_ context.Context, signed *pb.SignedAction) (*verify.Decision, error) {
	return f.appendEntry(signed.GetAction().GetEmergency().GetChange().GetResource())
}

func (f *fixture) RecordEmergencyResult(
	_ context.Context, _ *pb.Action, index uint64, kind pb.ClaimKind, _ string,
) (*verify.Decision, error) {
	return f.appendEntry(fmt.Sprint(kind, " of ", index))
}

// signChange makes none of the signers' checks.
func (f *fixture) signChange(change *pb.Change) *pb.SignedAction {
	unsigned := require.Value(f.state.DraftEmergency("incident", f.NewRequest(change), f.now, time.Hour))
	return f.SignAction(unsigned.GetAction(), "operator-0", "operator-1")
}

func (f *fixture) passChange(signed *pb.SignedAction) error {
	return f.Pass(signed, f.NewRequest(signed.GetAction().GetEmergency().GetChange()), true)
}

func (f *fixture) applyOperation(operation *pb.Operation) {
	action := require.Value(f.state.DraftChange("", operation)).GetAction()
	next, _, err := f.state.Apply(f.SignAction(action, "operator-1", "operator-2"), f.state.Log.Sequence, 0)
	f.state = require.Value(next, err)
}

func TestAuthorizationPassesOnceAmongConcurrentCallsAndRestarts(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	signed := f.signChange(ruleChange)
	var group sync.WaitGroup
	var passedCount, usedCount atomic.Int64
	for range 16 {
		group.Go(func() {
			other := require.Value(OpenPath(f.path, f.Log, genesistest.ClientName))
			other.getTime = f.getTime
			switch err := other.Pass(signed, other.NewRequest(ruleChange), true); {
			case err == nil:
				passedCount.Add(1)
			case errors.Is(err, ErrUsed):
				usedCount.Add(1)
			}
		})
	}
	if group.Wait(); passedCount.Load() != 1 || usedCount.Load() != 15 {
		t.Fatalf("%d calls passed and %d were replays, expected 1 and 15", passedCount.Load(), usedCount.Load())
	}
	require.ErrorIs(t, f.passChange(f.SignAction(signed.GetAction(), "operator-1", "operator-2")), ErrUsed)
	require.NoError(t, os.RemoveAll(filepath.Join(f.path, recordDirectory)))
	f.openDirectory(f.path)
	require.ErrorIs(t, f.passChange(signed), ErrOtherExecutor)
}

func TestInvalidAuthorizationLeavesNoRecord(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	signed, start := f.signChange(ruleChange), f.now
	require.ErrorIs(t, f.passChange(f.SignAction(signed.GetAction(), "operator-0")), governance.ErrUnauthorized)
	require.ErrorContains(t, f.passChange(f.SignAction(signed.GetAction(), "operator-0", "operator-0")), "repeated")
	require.ErrorIs(t, f.Pass(signed, f.NewRequest(ruleChange), false), verify.ErrSimulation)
	other := &pb.Change{Action: ruleChange.Action, Resource: ruleChange.Resource, Content: `{"port":22}`}
	require.ErrorIs(t, f.Pass(signed, f.NewRequest(other), true), ErrOtherChange)
	call := f.NewRequest(ruleChange)
	call.ExecutionId = "gateway:00"
	require.ErrorIs(t, f.Pass(signed, call, true), ErrOtherChange)

	otherLog := genesistest.New(4, signing.Ed25519Verifier{}, func(source *pb.Genesis) { source.Name = "other" })
	require.ErrorContains(
		t,
		f.passChange(otherLog.SignAction(signed.GetAction(), "operator-0", "operator-1")),
		"is invalid",
	)
	_, err := OpenPath(f.path, otherLog.Log, genesistest.ClientName)
	require.ErrorContains(t, err, "another log or client")
	secret := `{"key":"-----BEGIN RSA PRIVATE` + ` KEY-----\n` + strings.Repeat("MIIEowIBAAKCAQEA7Zq3x9Lk", 8) + `"}`
	require.ErrorIs(
		t,
		f.passChange(f.signChange(&pb.Change{Action: "access.grant", Resource: "role", Content: secret})),
		client.ErrSecret,
	)

	f.now = start.Add(time.Hour + time.Second)
	require.ErrorIs(t, f.passChange(signed), verify.ErrExpired)
	future := f.signChange(ruleChange)
	require.NoError(t, f.RefreshConfiguration(t.Context(), f))
	f.now = start // Setting the clock back revives no authorization.
	require.ErrorContains(t, f.passChange(signed), "correct the clock")
	require.NoError(t, f.RefreshConfiguration(t.Context(), f))
	require.ErrorIs(t, f.passChange(future), verify.ErrFutureDated)
	if entries, err := f.AppendRecords(t.Context(), f); len(entries) > 0 || err != nil {
		t.Fatalf("refused authorizations have %d entries and the error %v", len(entries), err)
	}
	require.NoError(t, f.passChange(signed))
}

func TestOnlyAChangeThatDeletesNothingPasses(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	for _, action := range []string{"dns.update", "kubernetes.create", "db.compact"} {
		f.applyOperation(&pb.Operation{Body: &pb.Operation_AddEmergencyAction{AddEmergencyAction: action}})
	}
	deletion := proto.CloneOf(f.Log.FindDomain("deletion").Policy.Source)
	deletion.Actions, deletion.Revision = append(deletion.Actions, "db.compact"), deletion.Revision+1
	f.applyOperation(&pb.Operation{Body: &pb.Operation_SetPolicy{SetPolicy: deletion}})
	require.NoError(t, f.RefreshConfiguration(t.Context(), f))
	const networkPolicy = `{"api_version":"networking.k8s.io/v1","kind":"NetworkPolicy"}`
	for _, test := range []struct {
		action, content string
		expected        error
	}{
		{"dns.update", `{}`, nil},
		{"firewall.remove_rule", `{}`, nil},
		{"kubernetes.update", networkPolicy, nil},
		{"kubernetes.create", `{"api_version":"v1","kind":"Service"}`, nil},
		{"data.delete", `{}`, genesis.ErrMayDelete},
		{"Data.Delete", `{}`, genesis.ErrMayDelete},
		{"db.drop", `{}`, genesis.ErrMayDelete},
		{"db.compact", `{}`, genesis.ErrMayDelete},
		{"tool.call", `{}`, genesis.ErrMayDelete},
		{"terraform.unmapped", `{}`, genesis.ErrMayDelete},
		{"kubernetes.delete", networkPolicy, genesis.ErrMayDelete},
		{"kubernetes.finalize", networkPolicy, genesis.ErrMayDelete},
		{"kubernetes.update", `{"api_version":"v1","kind":"PersistentVolume"}`, genesis.ErrMayDelete},
		{"kubernetes.create", `{"kubernetes":{"affects":["kubernetes.delete:volume"]}}`, genesis.ErrMayDelete},
		{"firewall.add_rule", `{"terraform":{"operations":["create"]}}`, genesis.ErrMayDelete},
	} {
		change := &pb.Change{Action: test.action, Resource: "object", Content: test.content}
		_, draftErr := Draft(f.state.Log, f.NewRequest(change), "incident", time.Hour)
		if err := f.passChange(
			f.signChange(change),
		); !errors.Is(err, test.expected) ||
			!errors.Is(draftErr, test.expected) {
			t.Errorf("%v has the errors %v and %v, expected %v", change, draftErr, err, test.expected)
		}
	}
}

func TestKubernetesContentCannotHideTheTypeOfItsResource(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.applyOperation(&pb.Operation{Body: &pb.Operation_AddEmergencyAction{AddEmergencyAction: "kubernetes.create"}})
	require.NoError(t, f.RefreshConfiguration(t.Context(), f))
	const policyResource = "kubernetes/prod/team/networkpolicies.networking.k8s.io/peers"
	for _, test := range []struct {
		action, resource string
		expected         error
	}{
		{"kubernetes.update", policyResource, nil},
		{"kubernetes.create", "kubernetes/prod/team/services/web", nil},
		{"kubernetes.update", "kubernetes/prod/team/statefulsets.apps/db", genesis.ErrMayDelete},
		{"kubernetes.update", policyResource + "/../../statefulsets.apps/db", genesis.ErrMayDelete},
		{"kubernetes.create", "kubernetes/prod/_/persistentvolumes/data", genesis.ErrMayDelete},
	} {
		change := &pb.Change{
			Action: test.action, Resource: test.resource,
			Content: `{"api_version":"networking.k8s.io/v1","kind":"NetworkPolicy"}`,
		}
		if err := f.passChange(f.signChange(change)); !errors.Is(err, test.expected) {
			t.Errorf("%v has the error %v, expected %v", change, err, test.expected)
		}
	}
}

func TestDirectoryTrustsOnlyTheNewestOperators(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	signed, initial := f.signChange(ruleChange), f.state
	removal := require.Value(governance.EditOperators(f.Log, nil, []string{"operator-0"}))
	f.applyOperation(&pb.Operation{Body: &pb.Operation_SetOperators{SetOperators: removal}})
	current := f.SignAction(f.signChange(ruleChange).GetAction(), "operator-1", "operator-2")
	require.ErrorContains(t, f.passChange(current), "other operators")

	f.quorumErr = errNoQuorum
	require.NoError(t, f.RefreshConfiguration(t.Context(), f))
	require.NoError(t, f.SaveConfiguration(initial.Log)) // A slow process stores what it has read earlier.
	require.ErrorContains(t, f.passChange(signed), "other operators")
	require.ErrorContains(t, f.passChange(f.signChange(ruleChange)), `"operator-0" is not an operator`)
	require.NoError(t, f.Check(current, f.NewRequest(ruleChange), true))

	f.now = f.now.Add(MaxConfigurationAge + time.Hour)
	late := f.SignAction(f.signChange(ruleChange).GetAction(), "operator-1", "operator-2")
	require.NoError(t, f.RefreshConfiguration(t.Context(), f))
	require.ErrorContains(t, f.passChange(late), "more than 7 days ago")
	f.quorumErr = nil
	require.NoError(t, f.RefreshConfiguration(t.Context(), f))
	require.NoError(t, f.passChange(late))

	f.reportErr = client.ErrPermission
	require.ErrorIs(t, f.RefreshConfiguration(t.Context(), f), client.ErrPermission)
	f.openDirectory(t.TempDir())
	require.ErrorIs(t, f.passChange(f.signChange(ruleChange)), ErrNoConfiguration)
}

func TestRecordsAreAppendedOnceAfterARestart(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	signed := f.signChange(ruleChange)
	require.ErrorIs(t, f.RecordResult(signed.GetAction(), pb.ClaimKind_CLAIM_KIND_APPLIED, ""), verify.ErrNotClaimed)
	require.NoError(t, f.passChange(signed))
	for range 2 {
		require.NoError(t, f.RecordResult(signed.GetAction(), pb.ClaimKind_CLAIM_KIND_APPLIED, ""))
	}
	require.ErrorContains(t, f.RecordResult(signed.GetAction(), pb.ClaimKind_CLAIM_KIND_ABORTED, ""), "already has")
	f.quorumErr = errNoQuorum
	_, err := f.AppendRecords(t.Context(), f)
	require.ErrorIs(t, err, errNoQuorum)

	f.quorumErr, f.now = nil, f.now.Add(48*time.Hour)
	f.openDirectory(f.path)
	require.NoError(t, os.WriteFile(f.getPathByID("0", passSuffix), []byte("damaged"), 0o600))
	for range 2 {
		_, err = f.AppendRecords(t.Context(), f)
		require.ErrorContains(t, err, "0"+passSuffix)
	}
	if actual, expected := strings.Join(
		f.appended,
		", ",
	), "firewall/edge, CLAIM_KIND_APPLIED of 1"; actual != expected {
		t.Fatalf("the log has %q, expected %q", actual, expected)
	}
}

func TestRequestsAreBounded(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	request := f.NewRequest(ruleChange)
	request.ExecutionId = "gateway:00"
	oldestPath := require.Value(f.SaveRequest(request))
	require.NoError(t, os.Chtimes(oldestPath, time.Time{}, time.Unix(1, 0)))
	for number := range MaxRequestCount - 1 {
		require.NoError(
			t,
			os.WriteFile(filepath.Join(filepath.Dir(oldestPath), fmt.Sprint("other-", number, ".json")), nil, 0o600),
		)
	}
	request.ExecutionId = "gateway:01"
	if loaded := require.Value(ReadRequest(require.Value(f.SaveRequest(request)))); !proto.Equal(loaded, request) {
		t.Fatalf("the request file has %v, expected %v", loaded, request)
	}
	_, err := os.Stat(oldestPath)
	require.ErrorIs(t, err, os.ErrNotExist)
}
