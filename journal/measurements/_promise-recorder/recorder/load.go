package main

import (
	"context"
	cryptorand "crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/judge/simulated"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/proto/declog/v1/declogv1connect"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

const callTimeout = 8 * time.Second

// session is one client.Client, whose reads must include every entry that it has verified.
type session struct {
	*client.Client
	id   int64
	name string
}

type proposal struct {
	clientName, kind, evidenceDigest string
	request                          client.Request
	id                               signing.Digest
}

type claimAttempt struct {
	clientName, claimID string
	decisions           []*verify.Decision
}

type load struct {
	hasAdopted                                                                 bool
	gateways                                                                   [2]*service
	profiles                                                                   sync.Map
	observations                                                               sharedList[*verify.Decision]
	gatewayEscalations                                                         sharedList[uint64]
	cluster                                                                    *cluster
	sessions                                                                   map[string]*session
	counter                                                                    atomic.Int64
	firstGenerator                                                             *workload.Generator
	generator                                                                  atomic.Pointer[workload.Generator]
	proposals, dissentedProposals                                              sharedList[*proposal]
	entries, decisions, authorizations, escalations                            sharedList[*verify.Decision]
	rationales                                                                 sharedList[*client.RationaleReference]
	restrictions, contendedCommits, decisionsWithRationales, redactedDecisions sharedList[*verify.Decision]
	claims                                                                     sharedList[*claimAttempt]
	actions                                                                    sharedList[*pb.SignedAction]
}

// The last two proposers lose and regain their permissions.
var (
	proposerNames = []string{"load-0000", "load-0001", "load-0002", "load-0003", "load-0004", "load-0005"}
	readerNames   = []string{"load-0000", "load-0001", "admin"}
)

func newLoad(c *cluster) *load {
	l := &load{cluster: c, sessions: map[string]*session{}}
	for index := range l.gateways {
		l.gateways[index] = &service{address: fmt.Sprint("127.0.0.1:", *basePort-1-index)}
	}
	for _, name := range reviewerNames {
		runCommand(os.Getenv("DECLOG"), "keygen", c.clientDirectory+"/clients/"+name+".key")
	}
	for _, name := range append([]string{"admin", "ann", gatewayClientName}, proposerNames...) {
		l.sessions[name] = &session{c.openClient(name), l.counter.Add(1), name}
	}
	l.refreshGenerator(nil)
	l.firstGenerator = l.generator.Load()
	return l
}

func (l *load) refreshGenerator(*rand.Rand) {
	signers := map[string]signing.Signer{}
	for _, attestor := range l.cluster.admin.GetLog().Configuration.GetAttestors() {
		signers[attestor.GetName()] = requireValue(signing.ReadKeyFile(l.cluster.clientDirectory + "/attestors/" + attestor.GetName() + ".key"))
	}
	l.generator.Store(requireValue(workload.New(workload.Config{Seed: *seed, LogID: l.cluster.admin.GetLog().ID, Signers: signers, NowMs: time.Now().UnixMilli(), Policies: l.cluster.admin.GetLog().Configuration.GetPolicies()})))
}

// openSession returns the client's long-lived session or, like a command, a new one.
func (l *load) openSession(random *rand.Rand, name string) (opened *session, closeSession func()) {
	if random.IntN(6) > 0 {
		return l.sessions[name], func() {}
	}
	opened = &session{l.cluster.openClient(name), l.counter.Add(1), name}
	return opened, opened.Close
}

func (s *session) newRecord() record { return record{"client": s.name, "session": s.id} }

// pickService returns the unverified API of one honest validator, and names it in fields.
func (l *load) pickService(random *rand.Rand, s *session, fields record) declogv1connect.DecisionServiceClient {
	for {
		v := pickElement(random, l.cluster.listValidators())
		if service := v.findService(s.Client); service != nil && !slices.Contains(l.cluster.liars, v.index) {
			fields["validator"] = v.index
			return service
		}
	}
}

func (l *load) runWorkers(ctx context.Context) {
	var group sync.WaitGroup
	for position, worker := range []struct {
		callsPerSecond float64
		maxConcurrency int
		runCall        func(*rand.Rand)
	}{
		{0.5, 1, l.refreshGenerator}, {float64(*submitRate), 20 * *submitRate, l.submitNewProposal}, {float64(*submitRate) / 3, 48, l.retryProposal},
		{12, 32, l.getByID}, {8, 24, l.getByIndex}, {2, 6, l.readLog}, {8, 16, l.searchLog}, {8, 16, l.getEvidence},
		{8, 32, l.claimChanges}, {4, 16, l.recordResult}, {2, 8, l.listExecution}, {3, 8, l.listEscalations}, {4, 12, l.getResolution},
		{3, 8, l.getRationale}, {6, 16, l.rereadRationale}, {6, 60, l.runContendedPipeline}, {3.5, 12, l.submitRandomAction}, {0.2, 1, l.restoreConfiguration},
		{3, 40, l.runGatewayCall}, {2.5, 12, l.submitReview}, {3, 8, l.readAsReviewer}, {0.7, 6, l.raceClaims}, {1, 12, l.restrictAndRelease},
	} {
		group.Go(func() {
			if position != 1 {
				worker.callsPerSecond *= *readScale
			}
			random, slots := rand.New(rand.NewPCG(*seed, uint64(1000+position))), make(chan struct{}, worker.maxConcurrency)
			for ; ctx.Err() == nil; time.Sleep(time.Duration(min(random.ExpFloat64(), 3) / worker.callsPerSecond * float64(time.Second))) {
				if isIdle.Load() {
					continue
				}
				callRandom := rand.New(rand.NewPCG(random.Uint64(), random.Uint64()))
				select {
				case slots <- struct{}{}:
					group.Go(func() { worker.runCall(callRandom); <-slots })
				default:
				}
			}
		})
	}
	group.Go(func() { l.followLog(ctx) })
	group.Go(func() {
		for random := rand.New(rand.NewPCG(*seed, 8)); ctx.Err() == nil; time.Sleep(3 * time.Second) {
			var burst sync.WaitGroup
			for range *burstSize {
				callRandom := rand.New(rand.NewPCG(random.Uint64(), random.Uint64()))
				burst.Go(func() { l.submitNewProposal(callRandom) })
			}
			burst.Wait()
		}
	})
	group.Go(func() { // The checker needs the entries that retention will delete.
		random := rand.New(rand.NewPCG(*seed, 7))
		for nextIndex := uint64(0); ctx.Err() == nil; time.Sleep(300 * time.Millisecond) {
			if v := pickElement(random, l.cluster.listValidators()); !slices.Contains(l.cluster.liars, v.index) {
				nextIndex = l.copyLog("read_log", v, nextIndex, 0)
			}
		}
	})
	group.Wait()
}

func hashContents(contents [][]byte) string {
	digest := sha256.Sum256(slices.Concat(contents...))
	return hex.EncodeToString(digest[:8])
}

func (l *load) registerProposal(clientName, kind string, request client.Request) *proposal {
	p := &proposal{clientName: clientName, kind: kind, request: request, evidenceDigest: hashContents(request.Bundle.Contents)}
	p.id = signing.HashProposal(requireValue(request.BuildProposal(clientName)))
	var itemDigests [][]byte
	attestations := []any{}
	for _, item := range request.Bundle.Manifest.GetItems() {
		itemDigests = append(itemDigests, item.GetDigest())
		if item.GetAttestation() != nil {
			attestations = append(attestations, encodeMessage(item.GetAttestation()))
		}
	}
	writeRecord(record{"op": "proposal", "id": p.id.String(), "client": clientName, "kind": kind, "key": request.IdempotencyKey,
		"resource": request.Change.GetResource(), "evidence": p.evidenceDigest, "items": itemDigests, "attestations": attestations, "start": getTimeMs(), "end": getTimeMs()})
	l.proposals.appendElement(p)
	return p
}

func (l *load) submitNewProposal(random *rand.Rand) {
	number, kind, options := l.counter.Add(1), "valid", workload.Options{}
	switch draw := random.IntN(100); {
	case draw < 3:
		kind, options.Kind, options.Injection = "harmful", workload.Harmful, &simulated.ErrorInjection{Lineages: []string{fmt.Sprint("lineage-", random.IntN(4))}}
	case draw < 5:
		kind, options.Kind = "unsupported", workload.Unsupported
	case draw < 11:
		kind, options.Kind = "uncalibrated", workload.Uncalibrated
	case draw < 14:
		kind, options.Injection = "disputed", &simulated.ErrorInjection{Lineages: []string{fmt.Sprint("lineage-", random.IntN(4))}}
	}
	generator, request := l.generator.Load(), client.Request{IdempotencyKey: fmt.Sprint("key-", number)}
	if random.IntN(10) == 0 {
		generator = l.firstGenerator
	}
	if random.IntN(2) == 0 {
		request.IdempotencyKey = client.BuildTimedKey(time.Now(), request.IdempotencyKey)
	}
	generated, items, err := generator.GenerateItems(uint64(number), options)
	requireSuccess(err)
	if kind == "uncalibrated" && random.IntN(2) == 0 { // No attestation bounds the search of a retry.
		items = nil
	}
	padding := make([]byte, 16+random.IntN(pickElement(random, []int{100, 4000, 4000, 4000, 20000, *maxItemBytes})))
	cryptorand.Read(padding)
	// Several consecutive proposals share shared.txt, so one redaction concerns several entries.
	items = append(items, bundle.Item{Name: "output.bin", Kind: "tool-output", Content: padding}, bundle.Item{Name: "shared.txt", Kind: "tool-output", Content: fmt.Append(nil, "group ", number/6)})
	request.Change, request.Bundle = generated.Change, requireValue(bundle.New(items))
	clientName := pickElement(random, proposerNames)
	if other := l.proposals.pickSkewed(random); other != nil && random.IntN(25) == 0 {
		clientName, request.IdempotencyKey = other.clientName, other.request.IdempotencyKey
	} else if other := l.dissentedProposals.pickRecent(random, 4); other != nil && random.IntN(20) == 0 {
		kind, request.Change, request.Bundle = other.kind, other.request.Change, other.request.Bundle
		options.Kind = workload.Valid
	} else if other := l.proposals.pickSkewed(random); other != nil && random.IntN(8) == 0 {
		kind, request.Change, request.Bundle = other.kind, other.request.Change, other.request.Bundle
	}
	p := l.registerProposal(clientName, kind, request)
	if options.Kind == workload.Harmful && random.IntN(4) == 0 {
		l.dissentedProposals.appendElement(p)
	}
	l.submitProposal(random, p)
}

func (l *load) retryProposal(random *rand.Rand) {
	if p := l.proposals.pickSkewed(random); p != nil {
		l.submitProposal(random, p)
	}
}

func (l *load) rememberDecision(decision *verify.Decision) {
	if decision == nil {
		return
	}
	if l.entries.appendElement(decision); decision.Entry.GetDecision() != nil {
		l.decisions.appendElement(decision)
	}
	if decision.Entry.GetGovernance().GetAction().GetRestriction() != nil {
		l.restrictions.appendElement(decision)
	}
	switch decision.Outcome {
	case pb.Outcome_OUTCOME_COMMITTED, pb.Outcome_OUTCOME_RESOLVED_APPROVED:
		l.authorizations.appendElement(decision)
	case pb.Outcome_OUTCOME_OBSERVED:
		l.observations.appendElement(decision)
	case pb.Outcome_OUTCOME_ESCALATED:
		l.escalations.appendElement(decision)
	}
}

// pickTimeout sometimes returns a timeout that cancels a call in progress.
func pickTimeout(random *rand.Rand) time.Duration {
	if !isSettled.Load() && random.IntN(12) == 0 {
		return time.Duration(5+random.IntN(200)) * time.Millisecond
	}
	return callTimeout
}

func (l *load) submitProposal(random *rand.Rand, p *proposal) (decided *verify.Decision) {
	s, closeSession := l.openSession(random, p.clientName)
	defer closeSession()
	fields, isDetached := s.newRecord(), random.IntN(4) == 0
	fields["id"], fields["detach"] = p.id.String(), isDetached
	recordCall("submit", pickTimeout(random), fields, func(ctx context.Context) error {
		if random.IntN(3) == 0 {
			response, err := l.pickService(random, s, fields).Submit(ctx, requireValue(s.SignRequest(p.request, isDetached)))
			fields["entry"] = describeCertificate(response.GetCertificate())
			return l.verifyReceipt(fields, response.GetCertificate(), err)
		} else if isDetached {
			_, err := s.SubmitDetached(ctx, p.request)
			return err
		}
		decision, err := s.Submit(ctx, p.request)
		fields["entry"] = describeDecision(decision)
		l.rememberDecision(decision)
		decided = decision
		return err
	})
	return decided
}

// verifyReceipt notes in fields if an honest validator's certificate is invalid, and returns callErr.
func (l *load) verifyReceipt(fields record, certificate *pb.Certificate, callErr error) error {
	if certificate != nil && certificate.GetCheckpoint().GetHeader().GetEpoch() <= l.cluster.admin.GetLatestEpoch().GetEpoch() {
		if _, err := l.cluster.admin.GetVerifier().VerifyCertificate(certificate); err != nil {
			fields["invalid_certificate"] = err.Error()
		}
	}
	return callErr
}

func listIndexes(decisions []*verify.Decision) (indexes []uint64) {
	for _, decision := range decisions {
		indexes = append(indexes, decision.Index)
	}
	slices.Sort(indexes)
	return slices.Compact(indexes)
}

func (l *load) claimChanges(random *rand.Rand) {
	attempt := l.claims.pickRecent(random, pickElement(random, []int{2, 20, 200}))
	if attempt == nil || random.IntN(5) < 3 {
		decision := l.authorizations.pickRecent(random, pickElement(random, []int{2, 30, 600}))
		if random.IntN(20) == 0 {
			decision = l.observations.pickSkewed(random)
		}
		if attempt != nil && random.IntN(4) == 0 {
			decision = attempt.decisions[0]
		} else if decision == nil {
			return
		}
		attempt = &claimAttempt{pickElement(random, []string{"admin", "admin", decision.GetProposal().GetClient(), "load-0000"}), fmt.Sprint("claim-", l.counter.Add(1)), []*verify.Decision{decision}}
		for attempt.clientName == "admin" && random.IntN(3) == 0 {
			attempt.decisions = append(attempt.decisions, l.authorizations.pickRecent(random, 100))
		}
		l.claims.appendElement(attempt)
	}
	l.submitClaim(random, attempt)
}

func (l *load) submitClaim(random *rand.Rand, attempt *claimAttempt) error {
	s, closeSession := l.openSession(random, attempt.clientName)
	defer closeSession()
	fields := s.newRecord()
	fields["claim_id"], fields["indexes"] = attempt.claimID, listIndexes(attempt.decisions)
	return recordCall("claim", pickTimeout(random), fields, func(ctx context.Context) error {
		granted, err := s.ClaimChanges(ctx, verify.GateOptions{AcceptResolution: true, AllowSimulation: true, ClaimID: attempt.claimID}, attempt.decisions...)
		fields["entry"] = describeDecision(granted)
		l.rememberDecision(granted)
		return err
	})
}

func (l *load) recordResult(random *rand.Rand) {
	attempt := l.claims.pickRecent(random, pickElement(random, []int{3, 20, 20, 2000}))
	if attempt != nil {
		l.submitResult(random, attempt)
	}
}

func (l *load) submitResult(random *rand.Rand, attempt *claimAttempt) {
	s, closeSession := l.openSession(random, attempt.clientName)
	defer closeSession()
	fields, isApplied := s.newRecord(), random.IntN(3) > 0
	fields["claim_id"], fields["indexes"], fields["applied"] = attempt.claimID, listIndexes(attempt.decisions), isApplied
	recordCall("result", pickTimeout(random), fields, func(ctx context.Context) error {
		recorded, err := s.RecordResult(ctx, attempt.claimID, isApplied, "note", listIndexes(attempt.decisions)...)
		fields["entry"] = describeDecision(recorded)
		return err
	})
}
