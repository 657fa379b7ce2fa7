package health

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

func requireFirewallState(t *testing.T, state governance.State, status *pb.GetStatusResponse, expectedState, expectedCause string) {
	t.Helper()
	domain := newAssessor(state, status).assessDomain(state.Log.FindDomain("firewall"))
	if domain.State != expectedState || !strings.Contains(domain.Cause, expectedCause) {
		t.Errorf("the domain is %s because %q, expected %s because %q", domain.State, domain.Cause, expectedState, expectedCause)
	}
}

func TestRestrictionOfAllChangesBlocksItsDomain(t *testing.T) {
	log := genesistest.New(4, signing.Ed25519Verifier{}).Log
	restrict := func(resource string, actions ...string) governance.State {
		return governance.State{Log: log, Restrictions: []*pb.RestrictionRecord{{EntryIndex: 7, Restriction: &pb.Restriction{Resource: resource, Actions: actions}}}}
	}
	requireFirewallState(t, restrict("*"), nil, DomainBlocked, "restriction of entry 7")
	requireFirewallState(t, restrict("*", log.FindDomain("firewall").Policy.Source.GetActions()...), nil, DomainBlocked, "restriction of entry 7")
	requireFirewallState(t, restrict("bucket/../*"), nil, DomainBlocked, "restriction of entry 7")
	requireFirewallState(t, restrict("*", "data.delete"), nil, DomainActive, "")
	requireFirewallState(t, restrict("a*"), nil, DomainActive, "")
}

func TestPolicyThatMatchesTheSameChangesBlocksItsDomain(t *testing.T) {
	addCopy := func(edit func(*pb.Policy)) governance.State {
		return governance.State{Log: genesistest.New(4, signing.Ed25519Verifier{}, func(source *pb.Genesis) {
			copied := proto.CloneOf(source.GetConfiguration().GetPolicies()[1])
			copied.Domain = "network"
			edit(copied)
			source.Configuration.Policies = append(source.Configuration.Policies, copied)
		}).Log}
	}
	requireFirewallState(t, addCopy(func(*pb.Policy) {}), nil, DomainBlocked, "also match domain network")
	requireFirewallState(t, addCopy(func(copied *pb.Policy) { copied.Match = "" }), nil, DomainBlocked, "also match domain network")
	requireFirewallState(t, addCopy(func(copied *pb.Policy) { copied.Match = "change.resource == 'a'" }), nil, DomainActive, "")
	requireFirewallState(t, addCopy(func(copied *pb.Policy) { copied.Actions = []string{"network.add_rule"} }), nil, DomainActive, "")
}

func TestObservedDomainIsUnavailableWhileNothingIsAdmitted(t *testing.T) {
	source := genesistest.New(4, signing.Ed25519Verifier{}).Log.Genesis
	source.Configuration.ObservedDomains, source.Configuration.Profiles = []string{"firewall"}, nil
	state := governance.State{Log: require.Value(genesis.New(source, signing.Ed25519Verifier{}))}
	requireFirewallState(t, state, nil, DomainObserved, "")
	requireFirewallState(t, state, &pb.GetStatusResponse{Archive: &pb.ArchiveStatus{HotWindowFull: true}}, DomainUnavailable, "hot window is full")
}

func TestWrongLedgerTimeIsAProblem(t *testing.T) {
	log := genesistest.New(16, signing.Ed25519Verifier{}).Log
	for offset, isWrong := range map[time.Duration]bool{time.Hour: true, -time.Hour: true, 10 * time.Second: false, -10 * time.Second: false} {
		for affectedCount, isMajority := range map[int]bool{1: false, 16: true} {
			status := &pb.GetStatusResponse{Ready: true, LedgerTimeMs: time.Now().Add(offset).UnixMilli()}
			problems := CollectCluster(t.Context(), mockSource{log, status, affectedCount}, time.Minute).ListProblems()
			if strings.Contains(strings.Join(problems, ""), "correct the clocks") != (isWrong && isMajority) {
				t.Errorf("with an offset of %v at %d validators, the problems are %q", offset, affectedCount, problems)
			}
		}
	}
}
