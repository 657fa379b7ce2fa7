package sim

// Building blocks of directed tests that use the shipped configuration, or alter messages and replica configurations.

import (
	"context"
	"fmt"
	"math"
	"os"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/lab/devnet"
	"github.com/pilgrim-cloud/declog/internal/lab/scenario"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/net/transport"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/server/replica"
	"github.com/pilgrim-cloud/declog/judge/simulated"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/signing/signingtest"
)

// loadShippedCommittee returns 64 validators with the lineages, weights, profiles and parameters that
// `declog init --scenario scenarioName` writes. Only the keys and the profile expiry differ. It opens no socket.
func loadShippedCommittee(scenarioName string) committee {
	return loadShippedCommitteeOfSize(64, scenarioName)
}

func loadShippedCommitteeOfSize(validatorCount int, scenarioName string) committee {
	return loadCommittee(committee{validatorCount: validatorCount, scenarioName: scenarioName})
}

func loadCommittee(members committee) committee {
	validatorCount, scenarioName := members.validatorCount, members.scenarioName
	loadOrBuild(&fixtures, members, func() *genesistest.Fixture {
		directory := require.Value(os.MkdirTemp("", "declog-sim"))
		defer os.RemoveAll(directory)
		shipped := require.Value(devnet.Create(context.Background(), devnet.Options{
			Directory: directory, Hosts: slices.Repeat([]string{"127.0.0.1"}, validatorCount), BasePort: 9300, Scenario: require.Value(scenario.Load(scenarioName)),
		})).Log.Configuration
		fixture := genesistest.New(validatorCount, signingtest.Verifier{})
		source := proto.CloneOf(fixture.Log.Genesis)
		for index, validator := range shipped.GetValidators() {
			validator.PublicKey = source.Configuration.Validators[index].GetPublicKey()
		}
		source.Configuration.Policies = members.listPolicies()
		for index, profile := range shipped.GetProfiles() {
			digest := signing.HashPolicy(source.Configuration.Policies[index])
			profile.PolicyDigest = digest[:]
			profile.JudgedAtMs, profile.ExpiresAtMs = source.GetCreatedAtMs(), math.MaxInt64 // The host's clock must not reach the log ID.
		}
		source.Configuration.Validators, source.Configuration.Profiles, source.Configuration.Parameters = shipped.Validators, shipped.Profiles, shipped.Parameters
		fixture.Log = require.Value(genesis.New(source, signingtest.Verifier{}))
		return fixture
	})
	return members
}

// runWithoutHeal runs script with the continuous checks, but without the final heal.
func runWithoutHeal(t *testing.T, script func(*simulation)) {
	require.SkipIfShort(t)
	t.Helper()
	runSeedWithoutHeal(t, *firstSeed, script)
}

func runSeedWithoutHeal(t *testing.T, seed uint64, script func(*simulation)) {
	t.Helper()
	t.Parallel()
	s := newTracedSimulation(seed)
	s.durabilityCheckRate = 0
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case violation:
			t.Fatalf("seed %d at %v: %.400v", s.seed, s.now, cause.Error())
		default:
			t.Fatalf("panic: %v\n%s", cause, debug.Stack())
		}
	}()
	script(s)
	if s.checker != nil { // Otherwise the phase of the poll would decide whether the last entries are checked.
		s.checker.checkReplicas()
	}
}

// messageFilter replaces each received message by the result of rewrite. A nil result drops it.
type messageFilter struct {
	transport.Handler
	rewrite func(sender int, message *pb.PeerMessage) *pb.PeerMessage
}

func (f messageFilter) HandleMessage(sender int, message *pb.PeerMessage) {
	if message = f.rewrite(sender, message); message != nil {
		f.Handler.HandleMessage(sender, message)
	}
}

func (n *node) filterMessages(rewrite func(sender int, message *pb.PeerMessage) *pb.PeerMessage) {
	n.process.handler = messageFilter{n.process.handler, rewrite}
}

func wrapProposal(proposal *pb.BlockProposal) *pb.PeerMessage {
	return &pb.PeerMessage{Body: &pb.PeerMessage_Consensus{Consensus: &pb.ConsensusMessage{Body: &pb.ConsensusMessage_Proposal{Proposal: proposal}}}}
}

func wrapQuorumCertificate(certificate *pb.QuorumCertificate) *pb.PeerMessage {
	update := &pb.CertificateUpdate{Certificates: &pb.CertificateSet{HighestCertificate: certificate}}
	return &pb.PeerMessage{Body: &pb.PeerMessage_Consensus{Consensus: &pb.ConsensusMessage{Body: &pb.ConsensusMessage_Update{Update: update}}}}
}

func wrapPushes(pushes ...*pb.Push) *pb.PeerMessage {
	return &pb.PeerMessage{Body: &pb.PeerMessage_Evidence{Evidence: &pb.EvidenceMessage{Body: &pb.EvidenceMessage_PushBatch{PushBatch: &pb.PushBatch{Pushes: pushes}}}}}
}

// buildHarmfulOptions returns a harmful case that only the judges of rejecters get right.
func (s *simulation) buildHarmfulOptions(rejecters []*node) workload.Options {
	injection := &simulated.ErrorInjection{}
	for _, n := range s.listOthers(rejecters) {
		injection.Validators = append(injection.Validators, s.log.Validators[n.validator].GetName())
	}
	return workload.Options{Kind: workload.Harmful, Injection: injection, Domain: "firewall"}
}

func (r *request) waitForOutcome(timeout time.Duration) pb.Outcome {
	for end := r.now + timeout; r.receipt == nil && r.now < end; {
		r.runFor(50 * time.Millisecond)
	}
	return r.receipt.GetEntry().GetDecision().GetOutcome()
}

// capturePush returns a push with a whole bundle that n received as an ordinary panel member.
func (n *node) capturePush() (captured *pb.Push) {
	n.filterMessages(func(_ int, message *pb.PeerMessage) *pb.PeerMessage {
		for _, push := range message.GetEvidence().GetPushBatch().GetPushes() {
			if captured == nil && len(push.GetPacked()) > 0 {
				captured = proto.CloneOf(push)
			}
		}
		return message
	})
	for captured == nil {
		n.checkCommitResumes()
	}
	return captured
}

// forgeAttempt returns an attempt with the evidence of template that no client signed, and its push.
func forgeAttempt(template *pb.Push, number int) (*pb.Attempt, *pb.Push) {
	attempt := &pb.Attempt{}
	requireNoError(signing.Unmarshal(template.GetAttempt(), attempt))
	attempt.SignedProposal.Proposal.IdempotencyKey = fmt.Sprint("unsigned-", number)
	return attempt, &pb.Push{Attempt: signing.Marshal(attempt), Packed: template.GetPacked(), Salt: template.GetSalt()}
}

// restartWithConfig restarts n. From then on, edit modifies the replica configuration of each of its processes.
func (n *node) restartWithConfig(edit func(*process, *replica.Config)) {
	n.kill()
	n.editConfig = edit
	n.start()
}

// startClusterWithConfig is startCluster with an edit of each replica configuration.
func (s *simulation) startClusterWithConfig(members committee, edit func(*process, *replica.Config)) {
	s.createCluster(members)
	for range s.nodes {
		s.network.links = append(s.network.links, make([]link, len(s.nodes)))
	}
	for _, n := range s.nodes {
		n.restartWithConfig(edit)
	}
	s.checker.pollReplicas()
	s.checkCommitResumes()
}

func countCommits(requests []*request) (commitCount int) {
	for _, r := range requests {
		if r.receipt.GetEntry().GetDecision().GetOutcome() == pb.Outcome_OUTCOME_COMMITTED {
			commitCount++
		}
	}
	return commitCount
}
