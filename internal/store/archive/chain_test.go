package archive

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/erasure"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	startTimeMs = 1_800_000_000_000
	// proposalsPerSecond relates ledger time to the number of entries.
	proposalsPerSecond = 2000
)

// acceptingVerifier keeps signature verification out of the tests and measurements.
type acceptingVerifier struct{}

func (acceptingVerifier) Verify(claims ...signing.Claim) []bool {
	results := make([]bool, len(claims))
	for index := range results {
		results[index] = true
	}
	return results
}

// randomSigner returns signatures that are as incompressible as real ones, or only zeros if source is nil.
type randomSigner struct{ source *rand.ChaCha8 }

func (s randomSigner) Sign(signing.Digest) []byte {
	signature := make([]byte, signing.SignatureSize)
	if s.source != nil {
		_, _ = s.source.Read(signature)
	}
	return signature
}

// workloadShape describes a deterministic chain in which every validator votes on each attempt in the next block.
type workloadShape struct {
	validatorCount, attemptsPerBlock, evidenceBytes int
	// isCompact leaves out what compression cannot remove, such as signatures, so that a long history fits on one disk.
	isCompact     bool
	hasRationales bool
	// The block at forgedVoteHeight also has a vote in the name of validator 0 that attributes the rationale of entry 0 to a pending attempt, with wrong attempt IDs.
	forgedVoteHeight uint64
	// All clocks are a day ahead from jumpHeight up to, but excluding, correctionHeight, and that lasts an hour.
	jumpHeight, correctionHeight uint64
}

// draftBlock is a block without acknowledgements of segments, with the data that validators store beside it.
type draftBlock struct {
	height     uint64
	timeMs     int64
	ballots    []*pb.SignedBallot
	shards     [][]*pb.Shard
	rationales [][]byte
}

// generator produces the blocks of a workloadShape.
type generator struct {
	workloadShape
	fixture *genesistest.Fixture
	coder   *erasure.Coder
	height  uint64
	// previousIDs yields the attempt IDs of the last block by offset.
	previousIDs chan []signing.Digest
}

func newGenerator(shape workloadShape, fixture *genesistest.Fixture) *generator {
	g := &generator{
		workloadShape: shape, fixture: fixture, previousIDs: make(chan []signing.Digest, 1),
		coder: require.Value(erasure.NewCoder(shape.validatorCount, fixture.Log.Committee.GetFaultTolerance()+1)),
	}
	g.previousIDs <- nil
	return g
}

// blockGenerator produces one block, concurrently with the others.
type blockGenerator struct {
	generator
	ids    chan<- []signing.Digest
	random *rand.Rand
	signer randomSigner
}

func (g *generator) startBlock() *blockGenerator {
	g.height++
	ids := make(chan []signing.Digest, 1)
	block := &blockGenerator{generator: *g, ids: ids, random: rand.New(rand.NewPCG(g.height, 2))}
	if g.previousIDs = ids; !g.isCompact {
		block.signer.source = rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, "block ", g.height)))
	}
	return block
}

// makeEvidence returns the packed bundle of the proposal that becomes entry index.
func (w workloadShape) makeEvidence(index uint64) []byte {
	packed := make([]byte, w.evidenceBytes+int(index%7))
	_, _ = rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, index))).Read(packed)
	return packed
}

func makeRationale(index uint64) []byte { return fmt.Appendf(nil, "the rationale of entry %d", index) }

func makeResource(index uint64) string { return fmt.Sprint("network/", index%50_000) }

func (g *blockGenerator) makeAttempt(index uint64, timeMs int64) (*pb.Attempt, []*pb.Shard) {
	encoding, shards := g.coder.Encode(g.makeEvidence(index))
	content := fmt.Sprintf(`{"cidr":"10.0.%d.0/24","direction":"ingress","from_port":443,"protocol":"tcp","reason":"release","to_port":443}`, index%256)
	proposal := &pb.Proposal{
		Version: signing.FormatVersion, Client: genesistest.ClientName, IdempotencyKey: fmt.Sprint("request-", index),
		ManifestDigest: g.signer.Sign(signing.Digest{})[:sha256.Size],
		Change:         &pb.Change{Action: "firewall.add_rule", Resource: makeResource(index), Content: content},
	}
	if !g.isCompact {
		proposal.IdempotencyKey = signing.HashProposal(proposal).String()
	}
	return &pb.Attempt{
		SignedProposal: &pb.SignedProposal{Proposal: proposal, ExpiresAtMs: timeMs + 1000, Signature: g.signer.Sign(signing.Digest{})},
		Encoding:       encoding, PolicyDigest: g.fixture.Log.FindDomain("firewall").Policy.Digest[:],
	}, shards
}

// makeVote rejects every hundredth proposal. An endorsement cites one of three locations for each obligation.
func (g *blockGenerator) makeVote(index uint64) *pb.Vote {
	if index%100 == 99 {
		return &pb.Vote{Verdict: pb.Verdict_VERDICT_REJECT, Citations: []*pb.Citation{{Item: 4, Location: "/findings/0"}}}
	}
	vote := &pb.Vote{Verdict: pb.Verdict_VERDICT_ENDORSE}
	for obligation := range uint32(len(g.fixture.Log.FindDomain("firewall").Policy.Source.GetObligations())) {
		location := "/passed"
		if !g.isCompact {
			location = fmt.Sprint("/records/", (index*uint64(obligation+7)+g.random.Uint64N(3))%40)
		}
		vote.Citations = append(vote.Citations, &pb.Citation{Obligation: obligation + 1, Item: obligation + 1, Location: location})
	}
	return vote
}

func (g *blockGenerator) buildDraft() *draftBlock {
	firstIndex := (g.height - 1) * uint64(g.attemptsPerBlock)
	draft := &draftBlock{height: g.height, timeMs: startTimeMs + int64(firstIndex)*1000/proposalsPerSecond}
	if g.height >= g.jumpHeight && g.height < g.correctionHeight {
		draft.timeMs += 24 * 3_600_000
	} else if g.correctionHeight != 0 && g.height >= g.correctionHeight {
		draft.timeMs += 3_600_000
	}
	var ids []signing.Digest
	bodies := make([]*pb.Ballot, g.validatorCount)
	for validator := range bodies {
		body := &pb.Ballot{Validator: uint32(validator), Sequence: g.height, TimestampMs: draft.timeMs, ClockBehind: g.height == g.correctionHeight}
		for len(ids) < g.attemptsPerBlock*(validator+1)/g.validatorCount {
			attempt, shards := g.makeAttempt(firstIndex+uint64(len(ids)), draft.timeMs)
			body.Attempts, draft.shards, ids = append(body.Attempts, attempt), append(draft.shards, shards), append(ids, signing.HashAttempt(attempt))
		}
		bodies[validator] = body
	}
	g.ids <- ids
	previousIDs := <-g.previousIDs
	for validator, body := range bodies {
		statements := make([]ballot.Statement, len(previousIDs))
		for offset, id := range previousIDs {
			index := firstIndex - uint64(g.attemptsPerBlock-offset)
			statements[offset] = ballot.Statement{
				Position: ballot.Position{Height: g.height - 1, Offset: uint32(offset)}, AttemptID: id,
				Stored: true, Checked: (validator+offset)%6 < 2 || g.validatorCount < 12, Vote: g.makeVote(index),
			}
			if g.hasRationales && validator == 0 {
				digest := sha256.Sum256(makeRationale(index))
				statements[offset].Vote.RationaleDigest, draft.rationales = digest[:], append(draft.rationales, makeRationale(index))
			}
		}
		if g.height == g.forgedVoteHeight && validator == 0 {
			digest := sha256.Sum256(makeRationale(0))
			forged := ballot.Statement{Position: ballot.Position{Height: g.height - 1}, Vote: g.makeVote(0)}
			forged.Vote.RationaleDigest = digest[:]
			forgedBody := &pb.Ballot{Sequence: g.height - 1, TimestampMs: draft.timeMs}
			draft.ballots = append(draft.ballots, ballot.Sign(g.fixture.Log.Committee.Scope, g.signer, forgedBody, []ballot.Statement{forged}))
		}
		draft.ballots = append(draft.ballots, ballot.Sign(g.fixture.Log.Committee.Scope, g.signer, body, statements))
	}
	return draft
}

// executedBlock is what a replica passes to its store and its archive.
type executedBlock struct {
	*draftBlock
	block             *pb.Block
	batch             *ledger.Batch
	result            *ledger.Result
	catalog           format.Catalog
	steadyClockMs     int64
	correctionIndexes []uint64
}
