package api_test

import (
	"context"
	"crypto/sha256"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/net/transport"
	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/server/node"
	"github.com/pilgrim-cloud/declog/internal/server/replica"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/judge/simulated"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

const liarIndex = 0

// scriptedRationales is a simulation whose liar votes first and disperses no rationale.
type scriptedRationales struct {
	node.Simulation
	judge   judge.Judge
	getText func(validator int) string
	// hasLiar is false if that validator only votes first.
	hasLiar bool
	// losesPushes makes all texts inline.
	losesPushes bool
}

// networkWithoutRationales removes the batch from each ballot, so that the liar's votes count without their texts.
type networkWithoutRationales struct {
	runloop.Network
	config replica.Config
}

func (n networkWithoutRationales) Send(peer int, lane runloop.Lane, message *pb.PeerMessage) {
	if signed := message.GetBallot(); signed != nil {
		body := require.Value(ballot.Decode(signed))
		body.RationaleBatch, body.RationaleCiphertexts = nil, nil
		signed = &pb.SignedBallot{Body: signing.Marshal(body), VotedBlockId: signed.GetVotedBlockId()}
		signed.Signature = n.config.Signer.Sign(require.Value(ballot.BuildClaim(n.config.Log.Committee, signed, body)).Message)
		message = &pb.PeerMessage{Body: &pb.PeerMessage_Ballot{Ballot: signed}}
	}
	n.Network.Send(peer, lane, message)
}

type networkWithoutPushes struct{ runloop.Network }

func (n networkWithoutPushes) Send(peer int, lane runloop.Lane, message *pb.PeerMessage) {
	if message.GetRationale().GetPush() == nil {
		n.Network.Send(peer, lane, message)
	}
}

func (scriptedRationales) ListInterceptors() []connect.Interceptor { return nil }

func (s scriptedRationales) WrapReplica(config *replica.Config) (func(transport.Handler) transport.Handler, error) {
	scheduler, self, delay := config.Scheduler, config.Self, time.Second
	if self == liarIndex {
		if delay = 0; s.hasLiar {
			config.Network = networkWithoutRationales{config.Network, *config}
		}
	}
	if s.losesPushes {
		config.Network = networkWithoutPushes{config.Network}
	}
	config.Judge = func(judged *justification.Case, done func(judge.Judgment, error)) {
		judgment, err := s.judge.Judge(context.Background(), judged)
		judgment.Rationale = s.getText(self)
		scheduler.RunAfter(delay, func() { done(judgment, err) })
	}
	return func(handler transport.Handler) transport.Handler { return handler }, nil
}

// startClusterWithTexts makes the liar always give sharedText, and the others until isFirstDecided.
func startClusterWithTexts(t *testing.T, sharedText string, isFirstDecided *atomic.Bool, hasLiar bool) *testCluster {
	getText := func(validator int) string {
		if validator == liarIndex || !isFirstDecided.Load() {
			return sharedText
		}
		return "another text"
	}
	return startClusterWith(t, newFixture(true), 4, 0, func(config *node.Config) {
		config.NewSimulation = func(log *genesis.Log, _ *pb.Validator, _ *slog.Logger) (node.Simulation, error) {
			return scriptedRationales{judge: simulated.New(config.SimulatedJudge, log.Validators, 0), getText: getText, hasLiar: hasLiar}, nil
		}
	})
}

func TestDigestThatALiarSignsOnAnotherEntryRevealsNoRedactedRationale(t *testing.T) {
	t.Parallel()
	const secret = "the log has the password hunter2"
	var isFirstDecided atomic.Bool
	c := startClusterWithTexts(t, secret, &isFirstDecided, true)
	request, unrelatedRequest := c.newRequest(0, workload.Harmful), c.newRequest(1, workload.Harmful)
	leaked := require.Value(c.client.Submit(c.ctx, request))
	isFirstDecided.Store(true)
	position := slices.IndexFunc(request.Bundle.Contents, func(content []byte) bool {
		return !slices.ContainsFunc(unrelatedRequest.Bundle.Contents, func(other []byte) bool { return slices.Equal(content, other) })
	})
	itemDigests := require.Value(governance.SelectItemDigests(request.Bundle.Manifest, request.Bundle.Manifest.GetItems()[position].GetName()))
	action := require.Value(governance.State{Log: c.Log}.DraftRedaction("leak", itemDigests, leaked.Entry)).GetAction()
	require.Value(c.client.SubmitAction(c.ctx, c.SignAction(action, "operator-0", "operator-1")))

	unrelated, digest := require.Value(c.client.Submit(c.ctx, unrelatedRequest)), sha256.Sum256([]byte(secret))
	if references := require.Value(c.client.ListRationales(c.ctx, unrelated)); !slices.ContainsFunc(references, func(r client.RationaleReference) bool { return r.Digest == digest }) {
		t.Fatalf("entry %d has the rationales %v, expected that of the liar", unrelated.Index, references)
	}
	for _, endpoint := range c.endpoints[liarIndex+1:] {
		service := connectAs(t, "reader", endpoint)
		require.Value(service.GetDecision(c.ctx, &pb.GetDecisionRequest{Selector: selectIndex(unrelated.Index).GetSelector(), WaitMs: 30_000}))
		response, err := service.GetRationale(c.ctx, &pb.GetRationaleRequest{Digest: digest[:], Index: &unrelated.Index})
		if err == nil {
			t.Fatalf("an honest validator returned the redacted rationale %q", response.GetText())
		}
		require.ErrorContains(t, err, "not yet durable")
	}
}

func TestEqualTextOnAnotherEntryMakesNoRationaleDurable(t *testing.T) {
	t.Parallel()
	const sharedText = "the backup is stale"
	var isFirstDecided atomic.Bool
	c := startClusterWithTexts(t, sharedText, &isFirstDecided, true)
	first := require.Value(c.client.Submit(c.ctx, c.newRequest(0, workload.Harmful)))
	isFirstDecided.Store(true)
	second, digest := require.Value(c.client.Submit(c.ctx, c.newRequest(1, workload.Harmful))), sha256.Sum256([]byte(sharedText))
	references := require.Value(c.client.ListRationales(c.ctx, first))
	author := references[slices.IndexFunc(references, func(r client.RationaleReference) bool { return r.Validator != liarIndex })].Validator
	service := connectAs(t, "reader", c.endpoints[author])
	require.Value(service.GetDecision(c.ctx, &pb.GetDecisionRequest{Selector: selectIndex(second.Index).GetSelector(), WaitMs: 30_000}))
	if require.Value(service.GetRationale(c.ctx, &pb.GetRationaleRequest{Digest: digest[:], Index: &first.Index})).GetAwaitsDispersal() {
		t.Errorf("the rationale on entry %d is not durable", first.Index)
	}
	_, err := service.GetRationale(c.ctx, &pb.GetRationaleRequest{Digest: digest[:], Index: &second.Index})
	require.ErrorContains(t, err, "not yet durable")
}

func TestClientReadsTheRationalesOfABurstUnderTheirSharedDigests(t *testing.T) {
	t.Parallel()
	c := startClusterWithTexts(t, "the backup is recent", &atomic.Bool{}, false)
	decisions := make([]*verify.Decision, 16)
	var group sync.WaitGroup
	for index := range decisions {
		request := c.newRequest(uint64(index), workload.Valid)
		group.Go(func() { decisions[index] = require.Value(c.client.Submit(c.ctx, request)) })
	}
	group.Wait()
	sharedCount := 0
	for _, decision := range decisions {
		for _, reference := range require.Value(c.client.ListRationales(c.ctx, decision)) {
			read := require.Value(c.client.ReadRationale(c.ctx, reference))
			if read.AwaitsDispersal {
				t.Errorf("the rationale %+v of a decision is not durable", reference)
			}
			if reference.IsShared {
				sharedCount++
			}
		}
	}
	if sharedCount == 0 {
		t.Error("no rationale has a shared digest")
	}
}

// The proposer has the evidence, and so could decrypt a ciphertext without the reader role and after a redaction.
func TestClientsReadInlineTextsButGetNoCiphertext(t *testing.T) {
	t.Parallel()
	const text = "the backup is recent"
	c := startClusterWith(t, newFixture(true), 4, 0, func(config *node.Config) {
		config.NewSimulation = func(log *genesis.Log, _ *pb.Validator, _ *slog.Logger) (node.Simulation, error) {
			getText := func(int) string { return text }
			return scriptedRationales{judge: simulated.New(config.SimulatedJudge, log.Validators, 0), getText: getText, losesPushes: true}, nil
		}
	})
	decision := require.Value(c.client.GetFullCertificate(c.ctx, require.Value(c.client.Submit(c.ctx, c.newRequest(0, workload.Valid)))))
	for _, reference := range require.Value(verify.ListRationales(decision.Certificate)) {
		service := connectAs(t, "reader", c.endpoints[(reference.Validator+1)%len(c.endpoints)])
		require.Value(service.GetDecision(c.ctx, &pb.GetDecisionRequest{Selector: selectIndex(decision.Index).GetSelector(), WaitMs: 30_000}))
		if response, err := service.GetRationale(c.ctx, &pb.GetRationaleRequest{Digest: reference.Digest[:], Index: &reference.Index}); string(response.GetText()) != text {
			t.Errorf("the text of validator %d is %q with error %v, expected %q", reference.Validator, response.GetText(), err, text)
		}
	}
	served := map[string][]*pb.SignedBallot{}
	for _, proof := range decision.Certificate.GetBallots() {
		served["the certificate"] = append(served["the certificate"], proof.GetBallot())
	}
	request := &pb.ReadBallotsRequest{FirstHeight: decision.Entry.GetHeight() - 2, MaxCount: 3}
	for _, block := range require.Value(connectAs(t, "reader", c.endpoints[0]).ReadBallots(c.ctx, request)).GetBlocks() {
		served["ReadBallots"] = append(served["ReadBallots"], block.GetBallots()...)
	}
	for _, source := range []string{"the certificate", "ReadBallots"} {
		digestCount, ciphertextBytes := 0, 0
		for _, signed := range served[source] {
			body := &pb.Ballot{}
			require.NoError(t, signing.Unmarshal(signed.GetBody(), body))
			digestCount, ciphertextBytes = digestCount+min(len(body.GetRationaleCiphertextsDigest()), 1), ciphertextBytes+len(body.GetRationaleCiphertexts())
		}
		if digestCount == 0 || ciphertextBytes > 0 {
			t.Errorf("%s has %d digests and %d bytes of ciphertexts, expected only digests", source, digestCount, ciphertextBytes)
		}
	}
}
