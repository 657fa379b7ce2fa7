package adversary

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/protocol/consensus"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/signing/signingtest"
)

func TestProductionLogHasNoAdversary(t *testing.T) {
	log := genesistest.New(4, signingtest.Verifier{}, func(source *pb.Genesis) { source.Simulation = false }).Log
	_, err := New(Config{Log: log})
	_, interceptorErr := NewLyingInterceptor(log, 0, nil)
	if !errors.Is(err, ErrNotSimulation) || !errors.Is(interceptorErr, ErrNotSimulation) {
		t.Errorf("errors are %v and %v, expected %v", err, interceptorErr, ErrNotSimulation)
	}
}

// recorder is the scheduler, the network and the replica of an Adversary.
type recorder struct {
	self   int
	now    time.Duration
	timers []timer
	events []string
}

type timer struct {
	deadline time.Duration
	callback func()
}

func (r *recorder) GetElapsed() time.Duration { return r.now }

func (r *recorder) GetWallClockMs() int64 { return r.now.Milliseconds() }

func (r *recorder) RunAfter(delay time.Duration, callback func()) {
	r.timers = append(r.timers, timer{r.now + delay, callback})
}

func (r *recorder) RunJob(_ runloop.Pool, work, done func()) {
	work()
	r.RunAfter(0, done)
}

// runTimers returns once no timer is left.
func (r *recorder) runTimers() {
	for len(r.timers) > 0 {
		slices.SortStableFunc(r.timers, func(a, b timer) int { return cmp.Compare(a.deadline, b.deadline) })
		next := r.timers[0]
		r.now, r.timers = next.deadline, r.timers[1:]
		next.callback()
	}
}

func (r *recorder) recordEvent(event string, peer int, message *pb.PeerMessage) {
	r.events = append(r.events, fmt.Sprint(r.now, event, peer, signing.Hash("event", signing.Marshal(message))))
}

func (r *recorder) Send(peer int, _ runloop.Lane, message *pb.PeerMessage) {
	r.recordEvent("send", peer, message)
}

func (r *recorder) Broadcast(lane runloop.Lane, message *pb.PeerMessage) {
	for peer := range validatorCount {
		if peer != r.self {
			r.Send(peer, lane, message)
		}
	}
}

func (r *recorder) HandleMessage(peer int, message *pb.PeerMessage) {
	r.recordEvent("receive", peer, message)
}

func (r *recorder) HandleDisconnect(int) {}

const validatorCount = 4

func newAuthenticAttempt(t *testing.T, fixture *genesistest.Fixture) *pb.Attempt {
	proposal := &pb.Proposal{
		Version: signing.FormatVersion, Client: genesistest.ClientName, IdempotencyKey: "key", ManifestDigest: make([]byte, 32),
		Change: &pb.Change{Action: "firewall.add_rule", Resource: "network", Content: "{}"},
	}
	change, err := genesis.ValidateProposal(proposal)
	require.NoError(t, err)
	return &pb.Attempt{SignedProposal: fixture.SignProposal(proposal, 1), PolicyDigest: fixture.Log.MatchDomain(change).GetPolicyDigest()}
}

// recordEffects plays a short exchange with one message of each kind, in which the validator leads.
func recordEffects(t *testing.T, fixture *genesistest.Fixture, behaviors ...Behavior) []string {
	log, self := fixture.Log, fixture.Log.Leaders[0]
	peer := (self + validatorCount - 1) % validatorCount
	attempt := &pb.Attempt{Encoding: &pb.Encoding{PackedSize: 100}, PolicyDigest: log.ListDomains()[0].Policy.Digest[:]}
	signed := ballot.Sign(log.Committee.Scope, fixture.Validators[peer], &pb.Ballot{Validator: uint32(peer), Attempts: []*pb.Attempt{attempt}}, nil)
	batchEncoding := &pb.Encoding{ShardRoot: make([]byte, 32), PackedSize: 100}
	announceBatch := func(author int) *pb.SignedBallot {
		body := &pb.Ballot{Validator: uint32(author), RationaleBatch: ballot.NewRationaleBatch(batchEncoding, nil).Encode()}
		return ballot.Sign(log.Committee.Scope, fixture.Validators[author], body, nil)
	}
	block := &pb.Block{
		Header: &pb.BlockHeader{Round: 2, Height: 2}, ParentCertificate: fixture.CertifyHeader(&pb.BlockHeader{Round: 1, Height: 1}),
		Payload: ballot.EncodePayload([]*pb.SignedBallot{signed, announceBatch(peer)}),
	}
	r := &recorder{self: self}
	a, err := New(Config{Log: log, Self: self, Signer: fixture.Validators[self], Scheduler: r, Network: r, Seed: 1})
	require.NoError(t, err)
	a.Attach(r)
	a.SetBehaviors(behaviors)
	a.Broadcast(runloop.LaneOrdering, wrapProposal(&pb.BlockProposal{Block: block}))
	a.Broadcast(runloop.LaneOrdering, wrapConsensus(consensus.SignComplaint(log.Committee, fixture.Validators[self], 0)))
	a.Send(peer, runloop.LaneOrdering, buildProgressReport(0))
	a.Send(peer, runloop.LaneBulk, wrapPushes(&pb.Push{Attempt: signing.Marshal(attempt)}))
	a.Send(peer, runloop.LaneBulk, &pb.PeerMessage{Body: &pb.PeerMessage_SyncResponse{SyncResponse: &pb.SyncResponse{SnapshotParts: [][]byte{{1}}}}})
	a.HandleMessage(peer, wrapPushes(&pb.Push{Attempt: signing.Marshal(newAuthenticAttempt(t, fixture)), Packed: []byte{1}}))
	a.HandleMessage(peer, wrapBallot(signed))
	a.HandleMessage(peer, wrapEvidence(&pb.EvidenceMessage{Body: &pb.EvidenceMessage_PullRequest{PullRequest: &pb.PullRequest{}}}))
	a.Send(peer, runloop.LaneOrdering, wrapBallot(announceBatch(self)))
	a.Broadcast(runloop.LaneOrdering, wrapRationalePush(&pb.RationalePush{Encoding: batchEncoding}))
	a.HandleMessage(peer, wrapBallot(announceBatch(peer)))
	a.HandleMessage(peer, wrapRationalePush(&pb.RationalePush{Encoding: batchEncoding}))
	r.RunAfter(5*floodInterval, func() { a.SetBehaviors(nil) })
	r.runTimers()
	return r.events
}

func TestEachNetworkBehaviorHasItsOwnReproducibleEffect(t *testing.T) {
	fixture := genesistest.New(validatorCount, signingtest.Verifier{})
	behaviorsByEffect := map[string]Behavior{fmt.Sprint(recordEffects(t, fixture)): "none"}
	for _, behavior := range ListBehaviors() {
		if slices.Contains([]Behavior{EndorseAll, RejectAll, RateLimitedJudge, LyingServer}, behavior) {
			continue
		}
		effect := fmt.Sprint(recordEffects(t, fixture, behavior))
		if other, exists := behaviorsByEffect[effect]; exists {
			t.Errorf("%s has the same effect as %s", behavior, other)
		}
		if fmt.Sprint(recordEffects(t, fixture, behavior)) != effect {
			t.Errorf("%s has two effects with one seed", behavior)
		}
		behaviorsByEffect[effect] = behavior
	}
}

func TestJudgeBehaviorsPassTheJustificationCheck(t *testing.T) {
	const nowMs = 1_800_000_000_000
	fixture := genesistest.New(validatorCount, signingtest.Verifier{})
	generator, err := workload.New(workload.Config{LogID: fixture.Log.ID, Signers: fixture.Attestors, Shape: workload.Small, NowMs: nowMs})
	require.NoError(t, err)
	r := &recorder{}
	for behavior, expected := range map[Behavior]pb.Verdict{EndorseAll: pb.Verdict_VERDICT_ENDORSE, RejectAll: pb.Verdict_VERDICT_REJECT} {
		for index := range uint64(12) {
			harmful, generationErr := generator.Generate(index, workload.Options{Kind: workload.Harmful})
			change, parseErr := justification.ParseChange(harmful.Change)
			a, err := New(Config{Log: fixture.Log, Scheduler: r})
			require.NoError(t, errors.Join(generationErr, parseErr, err))
			judged := &justification.Case{Change: change, Bundle: harmful.Bundle, Policy: fixture.Log.MatchDomain(change).Policy, ExpiresAtMs: nowMs}
			var vote *pb.Vote
			a.SetBehaviors([]Behavior{behavior})
			a.Judge(judged, func(judgment judge.Judgment, _ error) { vote = judgment.Vote })
			r.runTimers()
			if err := justification.CheckVote(judged, vote); err != nil || vote.GetVerdict() != expected {
				t.Errorf("%s gives verdict %v on %q, with error %v", behavior, vote.GetVerdict(), harmful.Description, err)
			}
		}
	}
}
