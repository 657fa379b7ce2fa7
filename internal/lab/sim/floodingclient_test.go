package sim

import (
	"encoding/binary"
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/server/ingress"
	"github.com/pilgrim-cloud/declog/internal/server/load"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/signing/signingtest"
)

const (
	floodingClientName = "flooder"
	// A claim of largeClaimIndexCount indexes has 60 kB.
	largeClaimIndexCount = 10_000
	longLifetimeMs       = 5000
)

var (
	floodingClientKey    = genesistest.DeriveKey(floodingClientName)
	floodingClientSigner = signingtest.Signer(floodingClientKey.GetPublicKey())
)

// signClaim returns a new claim that expires lifetimeMs after the node's ledger time.
func (n *node) signClaim(client string, signer signing.Signer, indexCount int, lifetimeMs int64) *pb.SignedClaim {
	claim := &pb.Claim{Kind: pb.ClaimKind_CLAIM_KIND_ACQUIRE, Client: client, ClaimId: "job", Nonce: binary.BigEndian.AppendUint64(make([]byte, 8), n.random.Uint64())}
	for offset := range indexCount {
		claim.EntryIndexes = append(claim.EntryIndexes, uint64(1<<40+offset))
	}
	return signing.SignClaim(n.log.ID, signer, claim, n.process.replica.GetStatus().GetLedgerTimeMs()+lifetimeMs)
}

func (n *node) submitClaim(signed *pb.SignedClaim, done func(uint64, error)) {
	submitter := n.process.replica.GetClaimSubmitter()
	submitter.SubmitClaim(require.Value(submitter.PrepareClaim(signed)), done)
}

func ignoreAnswer(uint64, error) {}

func (n *node) submitLargeClaims(count, copyCount int, lifetimeMs int64) {
	for range count {
		signed := n.signClaim(floodingClientName, floodingClientSigner, largeClaimIndexCount, lifetimeMs)
		for range copyCount {
			n.submitClaim(signed, ignoreAnswer)
		}
	}
}

// submitFloodingProposals submits proposals that expire lifetimeMs after the node's ledger time, and never retries them.
func (n *node) submitFloodingProposals(count, contentBytes int, lifetimeMs int64) {
	var options workload.Options
	if contentBytes > 0 { // The judges' verdicts would depend on the content.
		options.Kind = workload.Uncalibrated
	}
	for range count {
		source := n.generateCase(options)
		proposal := proto.CloneOf(buildProposal(source, fmt.Sprint("flood-", n.random.Uint64())))
		if proposal.Client = floodingClientName; contentBytes > 0 {
			proposal.Change.Content = fmt.Sprintf(`{"reason":%q}`, strings.Repeat("a", contentBytes))
		}
		proposalID, expiresAtMs := signing.HashProposal(proposal), n.process.replica.GetStatus().GetLedgerTimeMs()+lifetimeMs
		signed := &pb.SignedProposal{Proposal: proposal, ExpiresAtMs: expiresAtMs, Signature: floodingClientSigner.Sign(signing.BuildProposalMessage(n.log.ID, proposalID, expiresAtMs))}
		n.requestsByID[proposalID] = &request{simulation: n.simulation, source: source, proposal: proposal, proposalID: proposalID, staleAtMs: n.getIssuedAtMs() + evidenceLifetime.Milliseconds()}
		n.process.serveSubmission(&pb.SubmitRequest{SignedProposal: signed, Evidence: source.Bundle.GetEvidence()}, ingress.Waiter{OnDone: ignoreAnswer})
	}
}

// requireClaimIsAnswered submits one small claim of the fixture's client, without retries.
func (n *node) requireClaimIsAnswered() {
	answer := fmt.Errorf("%v has not answered the claim", n)
	n.submitClaim(n.signClaim(genesistest.ClientName, n.fixture.Client, 1, longLifetimeMs), func(_ uint64, err error) { answer = err })
	n.runUntil(2*time.Second, 10*time.Millisecond, func() error { return answer })
}

func (s *simulation) checkServiceDuringBursts(submitBurst func(*node)) {
	term := s.getTerm()
	for burstIndex := range 30 {
		applyFault(s.nodes, submitBurst, nil)
		target := s.nodes[burstIndex%len(s.nodes)]
		other := s.submit(requestOptions{ingress: target, hedgeDelay: time.Minute})
		target.requireClaimIsAnswered()
		if s.runFor(500 * time.Millisecond); other.receipt == nil || other.attemptCount > 1 || s.getTerm() != term {
			s.failf("after burst %d, %v has %d attempts and the error %v, and the term went from %d to %d; expected a receipt",
				burstIndex, other, other.attemptCount, other.lastError, term, s.getTerm())
		}
	}
}

func getColludingClient(index int) *pb.Client {
	name := fmt.Sprintf("colluder-%03d", index)
	return &pb.Client{Name: name, PublicKey: genesistest.DeriveKey(name).GetPublicKey(), Roles: []pb.Role{pb.Role_ROLE_PROPOSER}}
}

func TestExpiringClaimsOfColludingClientsDoNotStopOtherClients(t *testing.T) {
	t.Parallel()
	const clientCount = 64
	for _, interval := range []time.Duration{0, 7 * time.Millisecond} {
		t.Run(interval.String(), func(t *testing.T) {
			runWithoutHeal(t, func(s *simulation) {
				s.startCluster(committee{validatorCount: 4, colludingClientCount: clientCount})
				s.checkServiceDuringBursts(func(n *node) {
					for index := range clientCount {
						client := getColludingClient(index)
						s.runAfter(time.Duration(index)*interval, func() {
							n.submitClaim(n.signClaim(client.GetName(), signingtest.Signer(client.GetPublicKey()), largeClaimIndexCount, 1), ignoreAnswer)
						})
					}
				})
			})
		})
	}
}

func TestSeveralExpiringClaimsOfEachColludingClientDoNotStopOtherClients(t *testing.T) {
	t.Parallel()
	for _, clientCount := range []int{2, 4, 8, 16, 32, 64} {
		t.Run(fmt.Sprint(clientCount), func(t *testing.T) {
			runWithoutHeal(t, func(s *simulation) {
				s.startCluster(committee{validatorCount: 4, colludingClientCount: clientCount})
				s.checkServiceDuringBursts(func(n *node) {
					for index := range 3 * clientCount {
						client := getColludingClient(index % clientCount)
						n.submitClaim(n.signClaim(client.GetName(), signingtest.Signer(client.GetPublicKey()), largeClaimIndexCount, 1), ignoreAnswer)
					}
				})
			})
		})
	}
}

func TestRequestsWithoutEffectDoNotStopOtherClients(t *testing.T) {
	t.Parallel()
	for name, submitBurst := range map[string]func(*node){
		"expiring claims":    func(n *node) { n.submitLargeClaims(6, 1, 1) },
		"repeated claims":    func(n *node) { n.nodes[0].submitLargeClaims(1, 8, longLifetimeMs) },
		"expiring proposals": func(n *node) { n.submitFloodingProposals(24, 16_000, 1) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithoutHeal(t, func(s *simulation) {
				s.startCluster(committee{validatorCount: 4, hasFloodingClient: true})
				s.checkServiceDuringBursts(submitBurst)
				s.runFor(commitDeadline)
				for _, n := range s.nodes {
					if err := n.process.replica.GetIngress().CheckSubmission(floodingClientName, 0, load.NoTimeout); err != nil {
						s.failf("%v still refuses the client %v after its flood: %v", n, commitDeadline, err)
					}
				}
			})
		})
	}
}

func TestClaimsOfOneClientLeaveRoomInAFullHotWindow(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4, retention: longRetention, hasFloodingClient: true})
		s.stopBuckets(s.nodes)
		for claimIndex := range 300 {
			n := s.nodes[claimIndex%len(s.nodes)]
			n.submitClaim(n.signClaim(floodingClientName, floodingClientSigner, largeClaimIndexCount/5, longLifetimeMs), ignoreAnswer)
			s.runFor(20 * time.Millisecond)
		}
		for _, n := range s.nodes {
			if status := n.getArchiveStatus(); !status.GetHotWindowFull() || status.GetHotBytes() > tinyHotBytes*9/8 {
				s.failf("the status of %v is {%v}, expected a full window of at most %d bytes", n, status, tinyHotBytes*9/8)
			}
			n.requireClaimIsAnswered()
		}
	})
}

func TestOneClientCannotFillThePendingLimit(t *testing.T) {
	const limit = 20
	runWithoutHeal(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4, hasFloodingClient: true, maxPendingPerIngress: limit})
		applyFault(s.nodes, func(n *node) { n.judgeLatency = time.Minute }, nil)
		for range 4 {
			applyFault(s.nodes, func(n *node) { n.submitFloodingProposals(limit/2, 0, longLifetimeMs) }, nil)
			s.runFor(time.Second)
		}
		pendingCount, other := s.nodes[0].process.replica.GetStatus().GetPendingProposals(), s.submit(requestOptions{isDetached: true})
		if s.runFor(time.Second); pendingCount < 3*limit || !other.isStored {
			s.failf("with %d pending proposals, %v has isStored = %t and the error %v", pendingCount, other, other.isStored, other.lastError)
		}
	})
}
