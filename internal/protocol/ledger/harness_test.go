package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/transparency-dev/merkle/rfc6962"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/signing/signingtest"
	"github.com/pilgrim-cloud/declog/validatorset"
	"github.com/pilgrim-cloud/declog/verify"
)

const version2, version3, version4, version5, version6 = 2, 3, 4, 5, 6

// The scenarios use 64 validators in 8 lineages: f = 5, t = 21, the quorum is 43, q = 49, each minimum is 3 and each rejection budget is 5.
const (
	validatorCount = 64
	startTimeMs    = 1_800_000_000_000

	committed = pb.Outcome_OUTCOME_COMMITTED
	refused   = pb.Outcome_OUTCOME_REFUSED
	escalated = pb.Outcome_OUTCOME_ESCALATED
)

var (
	everyone = validatorset.NewRange(validatorCount)
	// firstLineage is "lineage-0".
	firstLineage = validatorset.New(0, 8, 16, 24, 32, 40, 48, 56)
)

// newSpan returns the validators from first up to, but excluding, end.
func newSpan(first, end int) validatorset.Set {
	return validatorset.NewRange(end).Subtract(validatorset.NewRange(first))
}

// chain builds the blocks of a log: each holds one ballot per online validator with whatever was queued for it.
type chain struct {
	*genesistest.Fixture
	// current is the configuration under which newAttempt prepares attempts.
	current *genesis.Log
	height  uint64
	nowMs   int64
	// blockVersion selects the rules for the next blocks.
	blockVersion uint32
	// panelNumber is the panel that newAttempt chooses, if the profile has it.
	panelNumber uint32
	// ledgerTimeMs is what the validators have seen when they sign.
	ledgerTimeMs int64
	online       validatorset.Set
	attempts     [][]*pb.Attempt
	statements   [][]ballot.Statement
	// reports holds, by validator, the unusable_validators of its ballots.
	reports map[int][]byte
	// segment is Ballot.segment of all ballots.
	segment []byte
	// rationales holds, by validator, the three fields for rationales of its next ballot.
	rationales map[int]*queuedRationales
	// extraBallots go first in the next block.
	extraBallots []*pb.SignedBallot
	// positions holds each attempt's latest position.
	positions map[signing.Digest]ballot.Position
}

func newChain(fixture *genesistest.Fixture) *chain {
	size := len(fixture.Validators)
	return &chain{
		Fixture: fixture, current: fixture.Log, blockVersion: signing.ProtocolVersion,
		panelNumber: 1, nowMs: startTimeMs, online: validatorset.NewRange(size), positions: map[signing.Digest]ballot.Position{},
		attempts: make([][]*pb.Attempt, size), statements: make([][]ballot.Statement, size),
		rationales: map[int]*queuedRationales{},
	}
}

func newProposal(key, resource string) *pb.Proposal {
	content := `{"cidr":"10.0.0.0/24","direction":"ingress","from_port":443,"protocol":"tcp","reason":"release","to_port":443}`
	return &pb.Proposal{
		Version: signing.FormatVersion, Client: genesistest.ClientName, IdempotencyKey: key, ManifestDigest: make([]byte, 32),
		Change: &pb.Change{Action: "firewall.add_rule", Resource: resource, Content: content},
	}
}

// newAttempt signs the proposal with an expiry lifetimeMs from now.
func (c *chain) newAttempt(proposal *pb.Proposal, lifetimeMs int64) *pb.Attempt {
	attempt := &pb.Attempt{SignedProposal: c.SignProposal(proposal, c.nowMs+lifetimeMs), Encoding: &pb.Encoding{ShardRoot: make([]byte, 32), PackedSize: 50_000}}
	if change, err := genesis.ValidateProposal(proposal); err == nil {
		domain := c.current.MatchDomain(change)
		attempt.PolicyDigest, attempt.Panel = domain.GetPolicyDigest(), domain.FindPanel(c.panelNumber).GetNumber()
	}
	attempt.ConfigurationSequence = c.current.Sequence
	return attempt
}

func (c *chain) queueAttempt(ingress int, attempt *pb.Attempt) signing.Digest {
	c.attempts[ingress] = append(c.attempts[ingress], attempt)
	return signing.HashAttempt(attempt)
}

func (c *chain) queueStatement(validators validatorset.Set, id signing.Digest, statement ballot.Statement) {
	statement.AttemptID = id
	if statement.Position.Height == 0 {
		statement.Position = c.positions[id]
	}
	for validator := range validators.All() {
		c.statements[validator] = append(c.statements[validator], statement)
	}
}

func (c *chain) queueEvidence(id signing.Digest) {
	c.queueStatement(c.online, id, ballot.Statement{Stored: true, Checked: true})
}

func (c *chain) queueVote(validators validatorset.Set, id signing.Digest, vote *pb.Vote) {
	c.queueStatement(validators, id, ballot.Statement{Vote: vote})
}

// signBallot consumes what is queued for the validator.
func (c *chain) signBallot(validator int, sequence uint64, timestampMs int64) *pb.SignedBallot {
	body := &pb.Ballot{Validator: uint32(validator), Sequence: sequence, TimestampMs: timestampMs, Attempts: c.attempts[validator]}
	body.UnusableValidators, body.Segment = c.reports[validator], c.segment
	body.ClockBehind = timestampMs < c.ledgerTimeMs-minJumpMs
	if queued := c.rationales[validator]; queued != nil {
		body.RationaleBatch, body.RationaleCiphertexts = queued.batch, queued.ciphertexts
		body.RationaleAcknowledgements = ballot.EncodeRationaleAcknowledgements(queued.acknowledgements)
		delete(c.rationales, validator)
	}
	signed := ballot.Sign(c.Log.Committee.Scope, c.Validators[validator], body, c.statements[validator])
	c.attempts[validator], c.statements[validator] = nil, nil
	return signed
}

func (c *chain) buildBlock(stepMs int64) (*pb.BlockHeader, []byte) {
	c.height, c.nowMs = c.height+1, c.nowMs+stepMs
	ballots := c.extraBallots
	c.extraBallots = nil
	for validator := range c.online.All() {
		ballots = append(ballots, c.signBallot(validator, c.height, c.nowMs))
	}
	payload := ballot.EncodePayload(ballots)
	for offset, attempt := range DecodeBatch(payload).Attempts {
		c.positions[attempt.ID] = ballot.Position{Height: c.height, Offset: uint32(offset)}
	}
	return &pb.BlockHeader{Version: c.blockVersion, Epoch: c.Log.GetEpoch(), Height: c.height}, payload
}

func newEndorsement(location string) *pb.Vote {
	citations := []*pb.Citation{{Obligation: 1, Item: 1, Location: location}, {Obligation: 2, Item: 2, Location: "/passed"}, {Obligation: 3, Item: 3}, {Obligation: 4, Item: 1}}
	return &pb.Vote{Verdict: pb.Verdict_VERDICT_ENDORSE, Citations: citations}
}

func newRejection(location string) *pb.Vote {
	return &pb.Vote{Verdict: pb.Verdict_VERDICT_REJECT, Citations: []*pb.Citation{{Item: 4, Location: location}}}
}

func newAbstention(reason pb.AbstentionReason) *pb.Vote {
	return &pb.Vote{Verdict: pb.Verdict_VERDICT_ABSTAIN, AbstentionReason: reason}
}

// harness executes a chain. It checks each entry with package verify, and each block against a second ledger
// that is restored from the previous snapshot.
type harness struct {
	*chain
	t                testing.TB
	ledger, restored *Ledger
	entries          []Entry
	// observeBlock, if set, gets each block after its execution.
	observeBlock func(payload []byte, result *Result)
	verifier     *verify.Verifier
	firstPayload []byte
}

func editParameters(edit func(*pb.Parameters)) func(*pb.Genesis) {
	return func(source *pb.Genesis) { edit(source.GetConfiguration().GetParameters()) }
}

var snapshotEveryBlock = editParameters(func(p *pb.Parameters) { p.SnapshotIntervalBlocks = 1 })

// newFixture returns a log that makes a snapshot at every block.
func newFixture(size int, edits ...func(*pb.Genesis)) *genesistest.Fixture {
	return genesistest.New(size, signingtest.Verifier{}, append([]func(*pb.Genesis){snapshotEveryBlock}, edits...)...)
}

func newHarness(t testing.TB, edits ...func(*pb.Genesis)) *harness {
	return startHarness(t, newFixture(validatorCount, edits...))
}

func startHarness(t testing.TB, fixture *genesistest.Fixture) *harness {
	h := newEmptyHarness(t, fixture)
	h.executeBlock(0)
	return h
}

func newEmptyHarness(t testing.TB, fixture *genesistest.Fixture) *harness {
	return &harness{
		chain: newChain(fixture), t: t, ledger: New(fixture.Log), restored: New(fixture.Log),
		verifier: verify.New(fixture.Log),
	}
}

func (h *harness) executeBlock(stepMs int64) *Result {
	h.t.Helper()
	header, payload := h.buildBlock(stepMs)
	if h.height == 1 {
		h.firstPayload = payload
	} else if h.blockVersion < h.ledger.header.GetVersion() && h.ledger.legacy == nil {
		h.repeatFirstBlock()
	}
	batch := DecodeBatch(payload)
	batch.VerifySignatures(h.ledger.log)
	h.prepareBlock(header.GetHeight(), batch)
	result := h.ledger.Execute(header, batch)
	h.restored.rewindDraft()
	if actual, expected := formatResult(h.restored, h.restored.Execute(header, batch)), formatResult(h.ledger, result); actual != expected {
		h.t.Fatalf("block %d after a restore gives\n%s\nexpected\n%s", h.height, actual, expected)
	}
	h.current, h.ledgerTimeMs = h.ledger.log, h.ledger.GetTimeMs()
	for index := range result.Entries {
		entry, decoded := &result.Entries[index], &pb.Entry{}
		if err := signing.Unmarshal(entry.Encoded, decoded); err != nil || decoded.GetIndex() != uint64(len(h.entries)) {
			h.t.Fatalf("entry has index %d and decode error %v, expected index %d", decoded.GetIndex(), err, len(h.entries))
		}
		if votes := entry.Entry.GetDecision().GetVotes(); votes != nil {
			votes.Citations = decoded.GetDecision().GetVotes().GetCitations()
		}
		if !bytes.Equal(signing.Marshal(entry.Entry), entry.Encoded) || !bytes.Equal(rfc6962.DefaultHasher.HashLeaf(entry.Encoded), entry.LeafHash) {
			h.t.Fatalf("entry {%v} is encoded as {%v} with the leaf hash %x", entry.Entry, decoded, entry.LeafHash)
		}
		if id, keyID := signing.IdentifyEntry(decoded); id != entry.ProposalID || keyID != entry.KeyID {
			h.t.Fatalf("entry has the IDs %s and %s, expected %s and %s", entry.ProposalID, entry.KeyID, id, keyID)
		}
		_, err := h.verifier.VerifyEntry(decoded)
		if missing, isMissing := errors.AsType[*verify.MissingConfigurationError](err); isMissing {
			if _, err = h.verifier.VerifyEntry(h.entries[missing.EntryIndex].Entry); err == nil {
				_, err = h.verifier.VerifyEntry(decoded)
			}
		}
		if err != nil {
			h.t.Fatal(err)
		}
		h.entries = append(h.entries, *entry)
	}
	if result.Snapshot != nil {
		var err error
		if h.restored, _, err = Restore(h.Log, result.Snapshot.Parts); err != nil {
			h.t.Fatal(err)
		}
		if !bytes.Equal(signing.Marshal(h.restored.GetCheckpoint()), signing.Marshal(result.Checkpoint)) {
			h.t.Fatalf("restored checkpoint is %v, expected %v", h.restored.GetCheckpoint(), result.Checkpoint)
		}
	}
	if h.observeBlock != nil {
		h.observeBlock(payload, result)
	}
	return result
}

// repeatFirstBlock lets a scenario choose a legacy version after startHarness, although versions never decrease.
func (h *harness) repeatFirstBlock() {
	h.t.Helper()
	requireEqual(h.t, "height of the first legacy block", h.height, 2)
	header := &pb.BlockHeader{Version: h.blockVersion, Epoch: h.Log.GetEpoch(), Height: 1}
	h.ledger, h.restored = New(h.Log), New(h.Log)
	h.ledger.Execute(header, DecodeBatch(h.firstPayload))
	h.restored.Execute(header, DecodeBatch(h.firstPayload))
}

// prepareBlock makes h.ledger, unlike h.restored, prepare the block. Every fourth block also has an orphan with its ballots
// in reverse order, which is prepared before or after it, while the whole state is being read.
func (h *harness) prepareBlock(height uint64, batch *Batch) {
	h.ledger.Prepare(height, batch)
	if height%4 != 0 || h.ledger.checkpoint.GetSnapshotHeight() != height-1 {
		return
	}
	var reversed []*pb.SignedBallot
	for _, record := range slices.Backward(batch.Ballots) {
		reversed = append(reversed, record.Signed)
	}
	orphan := DecodeBatch(ballot.EncodePayload(reversed))
	orphan.VerifySignatures(h.ledger.log)
	var group sync.WaitGroup
	group.Go(func() { h.ledger.Prepare(height, orphan) })
	digest := h.ledger.buildSnapshot().Digest
	group.Wait()
	requireEqual(h.t, "snapshot digest after Prepare", digest, h.restored.buildSnapshot().Digest)
	if height%8 == 0 {
		h.ledger.Prepare(height, batch)
	}
}

// formatResult covers everything that a caller can observe. The checkpoint covers the entries and the snapshot.
func formatResult(l *Ledger, result *Result) string {
	var text strings.Builder
	fmt.Fprintf(&text, "checkpoint %x admitted %v available %v closed %v ignored %v confirm %v responsive %v pending %d",
		signing.Marshal(result.Checkpoint), result.Admitted, result.Available, result.Closed, result.Ignored, result.NeedConfirmation, l.GetResponsive(), l.CountPending())
	fmt.Fprint(&text, " rejected ", result.RejectedActions, " widened ", result.Widened, result.Panels, " rationales ",
		result.Rationales)
	if count := len(l.ListUnsealedRationaleBundles()); count > 0 {
		fmt.Fprintf(&text, " unsealed %d %x", count, signing.Marshal(l.ListUnsealedRationaleBundles()[0]))
	}
	for attempt := range l.ListAttempts() {
		fmt.Fprintf(&text, "\n%s %s %v %t %t", attempt.ID, attempt.ProposalID, attempt.Position, attempt.IsAvailable(), attempt.NeedsVotes())
	}
	return text.String()
}

// runFor executes blocks of maxClockStepMs for durationMs, and returns the last result.
func (h *harness) runFor(durationMs int64) (result *Result) {
	h.t.Helper()
	for ; durationMs > 0; durationMs -= maxClockStepMs {
		result = h.executeBlock(min(durationMs, maxClockStepMs))
	}
	return result
}

// admitAttempt orders an attempt and requires that it is admitted.
func (h *harness) admitAttempt(ingress int, attempt *pb.Attempt) signing.Digest {
	h.t.Helper()
	id := h.queueAttempt(ingress, attempt)
	if result := h.executeBlock(0); !slices.Contains(result.Admitted, id) {
		h.t.Fatalf("attempt was not admitted: %v", result.Ignored)
	}
	return id
}

func (h *harness) admitProposal(key, resource string) signing.Digest {
	h.t.Helper()
	return h.admitAttempt(0, h.newAttempt(newProposal(key, resource), 60_000))
}

// startVoting returns an available attempt of a new proposal.
func (h *harness) startVoting(key, resource string) signing.Digest {
	h.t.Helper()
	id := h.admitProposal(key, resource)
	h.queueEvidence(id)
	h.executeBlock(0)
	return id
}

func (h *harness) requireIgnored(ingress int, attempt *pb.Attempt, expected error) {
	h.t.Helper()
	id := h.queueAttempt(ingress, attempt)
	result := h.executeBlock(0)
	if len(result.Ignored) != 1 || result.Ignored[0].AttemptID != id || result.Ignored[0].Ingress != ingress || !errors.Is(result.Ignored[0].Err, expected) {
		h.t.Fatalf("ignored attempts are %v, expected %s with %q", result.Ignored, id, expected)
	}
}

func (h *harness) requirePending(id signing.Digest) *Attempt {
	h.t.Helper()
	attempt := h.ledger.FindAttempt(id)
	if attempt == nil {
		h.t.Fatalf("attempt is not pending after block %d; the log has %d entries", h.height, len(h.entries))
	}
	return attempt
}

func (h *harness) requireDecision(result *Result, outcome pb.Outcome, reason pb.EscalationReason) *pb.Decision {
	h.t.Helper()
	if len(result.Entries) != 1 {
		h.t.Fatalf("block %d has %d entries, expected 1", h.height, len(result.Entries))
	}
	decision := result.Entries[0].Entry.GetDecision()
	if decision.GetOutcome() != outcome || decision.GetEscalationReason() != reason {
		h.t.Fatalf("decision is %v with %v, expected %v with %v", decision.GetOutcome(), decision.GetEscalationReason(), outcome, reason)
	}
	return decision
}

func requireEqual[T comparable](t testing.TB, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %v, expected %v", name, actual, expected)
	}
}

func requireIDs(t testing.TB, name string, actual []signing.Digest, expected ...signing.Digest) {
	t.Helper()
	if !slices.Equal(actual, expected) {
		t.Fatalf("%s is %v, expected %v", name, actual, expected)
	}
}

func (w *digestWindow) countKeys() (keyCount int) {
	for _, table := range w.counts {
		keyCount += table.keyCount
	}
	return keyCount
}
