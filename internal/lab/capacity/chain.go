package capacity

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/protocol/consensus"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/server/voting"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	"github.com/pilgrim-cloud/declog/judge/simulated"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const (
	maxBlockCount = 600
	// A leader proposes idleBlockRate blocks a second without work, and blocksPerDecision more for a lone decision.
	idleBlockRate     = 1
	blocksPerDecision = 5
	// A validator without other ballots sends at most this many heartbeats in each leader timeout.
	heartbeatsPerTimeout = 2
)

// chainRates holds bytes per second: of the blocks, of all ballots and block votes, in one store, and in all
// segments before erasure coding. They leave out evidence.
type chainRates struct {
	blockBytes, ballotBytes, storedBytes, sealedBytes float64
	// blockCount is per second too.
	blockCount float64
}

// chainBuilder makes the blocks of a healthy cluster, in which every validator votes in the block after an attempt.
type chainBuilder struct {
	*sample
	ledger *ledger.Ledger
	store  *storage.Store
	judges []*simulated.Judge
	// sentAtMs holds the time of each validator's last ballot, and statements the content of its next.
	sentAtMs   []int64
	statements [][]ballot.Statement

	certificate *pb.QuorumCertificate
	blocks      []*pb.Block
	entries     [][]byte
	totals      chainRates
}

func (s *sample) measureChain() (err error) {
	log := s.fixture.Log
	b := &chainBuilder{sample: s, ledger: ledger.New(log), sentAtMs: make([]int64, s.ValidatorCount), statements: make([][]ballot.Statement, s.ValidatorCount)}
	for index := range log.Validators {
		b.judges = append(b.judges, simulated.New(simulated.Config{}, log.Validators, index))
	}
	if b.store, err = s.openStore(); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, b.store.Close()) }()

	blockRate := min(1000/float64(log.GetBlockInterval().Milliseconds()), idleBlockRate+blocksPerDecision*s.Rate)
	countBefore := func(block int) int { return int(float64(block) * s.Rate / blockRate) }
	blockCount := 0
	for ; blockCount < maxBlockCount && countBefore(blockCount+1) <= sampleCount; blockCount++ {
		timeMs := startTimeMs + int64(1000*float64(blockCount)/blockRate)
		if err := b.addBlock(timeMs, countBefore(blockCount), countBefore(blockCount+1)); err != nil {
			return err
		}
	}
	// The last block adds only the votes on the sample, so it is not counted as time.
	if err := b.addBlock(startTimeMs+int64(1000*float64(blockCount)/blockRate), 0, 0); err != nil {
		return err
	}
	if expected := countBefore(blockCount); len(b.entries) != expected {
		return fmt.Errorf("the ledger decided %d of %d proposals", len(b.entries), expected)
	}
	sealedBytes := format.MeasureStripes(b.entries, b.blocks)
	seconds := float64(blockCount) / blockRate
	s.chain = chainRates{
		blockBytes: b.totals.blockBytes / seconds, ballotBytes: b.totals.ballotBytes / seconds,
		storedBytes: float64(b.store.GetStoredBytes()) / seconds, sealedBytes: float64(sealedBytes) / seconds,
		blockCount: blockRate,
	}
	return nil
}

// addBlock orders the proposals from first to end, and the statements on those of the previous block.
func (b *chainBuilder) addBlock(timeMs int64, first, end int) error {
	log, height := b.fixture.Log, uint64(len(b.blocks)+1)
	var ballots []*pb.SignedBallot
	var ordered []sampledProposal
	for validator, signer := range b.fixture.Validators {
		body := &pb.Ballot{Validator: uint32(validator), Sequence: height, TimestampMs: timeMs}
		for index := first; index < end; index++ {
			if index%b.ValidatorCount == validator {
				body.Attempts, ordered = append(body.Attempts, b.buildAttempt(b.proposals[index], timeMs)), append(ordered, b.proposals[index])
			}
		}
		if len(body.Attempts)+len(b.statements[validator]) > 0 || timeMs-b.sentAtMs[validator] >= log.Parameters.GetLeaderTimeoutMs()/heartbeatsPerTimeout {
			signed := ballot.Sign(log.Committee.Scope, signer, body, b.statements[validator])
			ballots, b.sentAtMs[validator] = append(ballots, signed), timeMs
			b.totals.ballotBytes += float64(proto.Size(signed))
		}
	}
	payload := ballot.EncodePayload(ballots)
	batch := ledger.DecodeBatch(payload)
	b.executeBlock(height, payload, batch)
	return b.judgeAttempts(height, batch, ordered)
}

func (b *chainBuilder) executeBlock(height uint64, payload []byte, batch *ledger.Batch) {
	committee := b.fixture.Log.Committee
	parentID, payloadDigest := signing.HashBlockHeader(b.certificate.GetHeader()), signing.HashPayload(payload)
	block := &pb.Block{ParentCertificate: b.certificate, Payload: payload, Header: &pb.BlockHeader{
		Version: signing.ProtocolVersion, Epoch: committee.Epoch, Term: 1, Round: height, Height: height,
		ParentId: parentID[:], PayloadDigest: payloadDigest[:], Checkpoint: b.ledger.GetCheckpoint(),
	}}
	id, firstIndex := signing.HashBlockHeader(block.GetHeader()), uint64(len(b.entries))
	var entries []storage.Entry
	for _, entry := range b.ledger.Execute(block.GetHeader(), batch).Entries {
		b.entries, entries = append(b.entries, entry.Encoded), append(entries, storage.Entry{Encoded: entry.Encoded, LeafHash: entry.LeafHash, ProposalID: entry.ProposalID, KeyID: entry.KeyID})
	}
	b.store.AppendBlock(id, block)
	b.store.AppendSafety(&pb.SafetyState{Certificates: &pb.CertificateSet{HighestCertificate: b.certificate}})
	b.store.Finalize(height, id, firstIndex, entries)
	b.blocks, b.certificate = append(b.blocks, block), b.fixture.CertifyHeader(block.GetHeader())
	b.totals.blockBytes += float64(proto.Size(block))
	b.totals.ballotBytes += float64((b.ValidatorCount - 1) * proto.Size(consensus.SignVote(committee, b.fixture.Validators[0], id)))
}

func (b *chainBuilder) judgeAttempts(height uint64, batch *ledger.Batch, ordered []sampledProposal) error {
	clear(b.statements)
	for offset, attempt := range batch.Attempts {
		judged, err := b.generator.BuildJudgeCase(ordered[offset].source)
		if err != nil {
			return err
		}
		for validator, judge := range b.judges {
			judgment, _ := judge.Decide(judged)
			b.statements[validator] = append(b.statements[validator], ballot.Statement{
				Position: ballot.Position{Height: height, Offset: uint32(offset)}, AttemptID: attempt.ID,
				Stored: true, Checked: voting.ChooseCheckers(b.fixture.Log, uint32(attempt.ID[0]), validatorset.NewRange(len(b.fixture.Log.Validators))).Contains(validator), Vote: judgment.Vote,
			})
		}
	}
	return nil
}
