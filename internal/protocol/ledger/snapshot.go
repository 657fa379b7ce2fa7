package ledger

import (
	"fmt"
	"slices"
	"sync"

	"github.com/pilgrim-cloud/declog/internal/net/wire"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// MaxSnapshotPartBytes is the size limit of one part of a snapshot.
const MaxSnapshotPartBytes = 4 << 20

const (
	// proposalsPerSnapshotChunk proposals are encoded and hashed by one goroutine. Each chunk starts a new part.
	proposalsPerSnapshotChunk = 2048
	// typicalVoteStateBytes is about what a snapshot has for a proposal beside its signed form.
	typicalVoteStateBytes = 512
)

// Snapshot is the complete state of a ledger. All replicas produce the same bytes.
type Snapshot struct {
	Height, LogSize uint64
	// Digest is HashSnapshotPart(Parts[0]).
	Digest signing.Digest
	// Parts[0] lists the digests of the other parts. Parts are immutable, and many recur in the next snapshot.
	Parts [][]byte
}

// HashSnapshotPart returns the digest of one part.
func HashSnapshotPart(part []byte) signing.Digest { return signing.Hash("snapshot-part", part) }

// ListSnapshotParts verifies the first part of the snapshot with the given digest, and returns the digests of
// the others: element i is the digest of Parts[i+1].
func ListSnapshotParts(digest signing.Digest, first []byte) ([]signing.Digest, error) {
	if actual := HashSnapshotPart(first); actual != digest {
		return nil, fmt.Errorf("snapshot part 0 has digest %s, expected %s", actual, digest)
	}
	_, digests, err := decodeSnapshotIndex(first)
	return digests, err
}

func decodeSnapshotIndex(first []byte) (*pb.SnapshotIndex, []signing.Digest, error) {
	index := &pb.SnapshotIndex{}
	if err := signing.Unmarshal(first, index); err != nil {
		return nil, nil, fmt.Errorf("decode snapshot index: %w", err)
	}
	if err := signing.CheckProtocolVersion("snapshot", index.GetVersion()); err != nil {
		return nil, nil, err
	}
	var digests []signing.Digest
	for number, encoded := range index.GetPartDigests() {
		digest, err := signing.DecodeDigest(encoded)
		if err != nil {
			return nil, nil, fmt.Errorf("snapshot part %d: %w", number+1, err)
		}
		digests = append(digests, digest)
	}
	return index, digests, nil
}

func (l *Ledger) buildSnapshot() *Snapshot {
	state := l.buildState()
	var buckets []*bucket
	addBucket := func(messages *[]*pb.SnapshotBucket, b *bucket) {
		*messages = append(*messages, &pb.SnapshotBucket{OpenedAtMs: b.openedAtMs, UsedAtMs: b.usedAtMs, UsedAtSteadyClockMs: b.usedAtSteadyMs})
		buckets = append(buckets, b)
	}
	for _, b := range l.decidedKeys.buckets {
		addBucket(&state.KeyBuckets, b)
	}
	for _, b := range l.cooldown.exact.buckets {
		addBucket(&state.CooldownBuckets, b)
	}
	for _, b := range l.positions.buckets {
		addBucket(&state.PositionBuckets, &b.bucket)
	}
	for _, b := range l.resolutions.buckets {
		addBucket(&state.ResolutionBuckets, b)
	}
	for _, b := range l.cooldown.summaries {
		addBucket(&state.CooldownSummaries, b)
	}
	for _, b := range l.authorizations.pages.listBuckets() {
		addBucket(&state.AuthorizationBuckets, b)
	}

	stateParts := l.encodeState(state)
	index := &pb.SnapshotIndex{Version: signing.ProtocolVersion, LogId: l.log.ID[:], StatePartCount: uint32(len(stateParts))}
	parts := make([][]byte, 1)
	for _, b := range append(stateParts, buckets...) {
		digest := b.getDigest()
		parts, index.PartDigests = append(parts, slices.Clip(b.data)), append(index.PartDigests, digest[:])
	}
	parts[0] = signing.Marshal(index)
	return l.wrapSnapshotParts(parts)
}

func (l *Ledger) wrapSnapshotParts(parts [][]byte) *Snapshot {
	return &Snapshot{Height: l.header.GetHeight(), LogSize: l.frontier.End(), Digest: HashSnapshotPart(parts[0]), Parts: parts}
}

// buildState returns everything except the buckets and the proposals.
func (l *Ledger) buildState() *pb.SnapshotState {
	state := &pb.SnapshotState{
		Header: l.header, LogSize: l.frontier.End(), Frontier: l.frontier.Hashes(),
		LedgerTimeMs: l.timeMs, SteadyClockMs: l.steadyMs, EvidenceClockMs: l.evidenceMs, Suspensions: l.suspensions,
		Drain: l.drain, Successor: l.successor, DriftMonitors: l.buildMonitorStates(), Throttle: l.throttle.buildState(),
		Outage: l.outage.buildState(), TimeHistory: l.history.buildState(), CountedTimestampMs: l.countedTimestampMs,
	}
	for _, c := range l.configurations {
		message := &pb.SnapshotConfiguration{Version: c.Version}
		for _, d := range c.domains {
			message.VoteClocksMs = append(message.VoteClocksMs, d.voteMs)
		}
		state.Configurations = append(state.Configurations, message)
	}
	state.Archive = l.buildArchiveState()
	state.Authorizations, state.RedactedItems, state.RedactedBundles = l.authorizations.AuthorizationState, l.redactedItems, l.redactedBundles
	for _, validator := range l.validators {
		state.Validators = append(state.Validators, &pb.SnapshotValidator{
			Sequence: validator.sequence, TimestampMs: validator.timestampMs,
			OrderedAtLedgerTimeMs: validator.orderedAtMs, OrderedAtSteadyClockMs: validator.orderedAtSteadyMs,
			ClockBehind: validator.isBehind, VoteLatencySumMs: validator.voteLatencySumMs, WideningUsage: validator.wideningUsage,
		})
	}
	return state
}

// encodeState appends the proposals, which can be many thousands, to the result of buildState, and returns hashed parts.
// Every validator stops ordering for this at the same block, so it uses all cores.
func (l *Ledger) encodeState(state *pb.SnapshotState) []*bucket {
	proposals := l.listProposals()
	chunks := make([][]*bucket, len(proposals)/proposalsPerSnapshotChunk+1)
	var group sync.WaitGroup
	for index := range chunks {
		group.Go(func() {
			var prefix []byte
			if index == 0 {
				prefix = signing.Marshal(state)
			}
			start := index * proposalsPerSnapshotChunk
			chunks[index] = encodeProposals(prefix, proposals[start:min(start+proposalsPerSnapshotChunk, len(proposals))])
		})
	}
	group.Wait()
	return slices.Concat(chunks...)
}

func encodeProposals(prefix []byte, proposals []*proposal) (parts []*bucket) {
	byteCount := len(proposals) * typicalVoteStateBytes
	for _, p := range proposals {
		byteCount += len(p.encodedSigned)
	}
	w := wire.Writer{Encoded: slices.Grow(prefix, byteCount)}
	for _, p := range proposals {
		p.writeMessage(&w)
	}
	for data := range slices.Chunk(w.Encoded, MaxSnapshotPartBytes) {
		parts = append(parts, &bucket{data: data, digest: HashSnapshotPart(data), hashedLength: len(data)})
	}
	return parts
}

// writeMessage encodes an element of SnapshotState.proposals. The numbers are those of snapshot.proto.
func (p *proposal) writeMessage(w *wire.Writer) {
	proposalStart := w.BeginMessage(100)
	w.WriteBytes(1, p.encodedSigned)
	w.WriteBytes(2, p.getPolicyDigest())
	w.WriteUint64(3, p.firstPosition.Height)
	w.WriteUint64(4, uint64(p.firstPosition.Offset))
	w.WriteUint64(5, uint64(p.bypassReason))
	p.votes.writeMessage(w, 6)
	for _, attempt := range p.attempts {
		signed, attemptStart := attempt.Header.GetSignedProposal(), w.BeginMessage(7)
		w.WriteUint64(1, uint64(signed.GetExpiresAtMs()))
		w.WriteBytes(2, signed.GetSignature())
		writeEncoding(w, 3, attempt.Header.GetEncoding())
		w.WriteUint64(4, attempt.Position.Height)
		w.WriteUint64(5, uint64(attempt.Position.Offset))
		w.WriteUint64(6, uint64(attempt.admittedAtMs))
		w.WriteSet(7, &attempt.ingresses)
		w.WriteSet(8, &attempt.StoredBy)
		w.WriteSet(9, &attempt.CheckedBy)
		w.WriteBool(10, attempt.isVerified)
		w.WriteUint64(11, uint64(attempt.Header.GetPanel()))
		w.WriteUint64(12, uint64(attempt.Header.GetStageIndex()))
		w.WriteUint64(13, uint64(attempt.Header.GetUndecidedAtMs()))
		w.WriteBytes(14, attempt.Header.GetUndecidedSignature())
		w.EndMessage(attemptStart)
	}
	w.WriteUint64(8, uint64(slices.Index(p.attempts, p.available)+1))
	w.WriteUint64(9, uint64(p.availableAtMs))
	w.WriteUint64(10, uint64(p.confirmAtMs))
	w.WriteUint64(11, p.configuration.Sequence)
	w.WriteUint64(12, uint64(p.abortReason))
	w.WriteSet(13, &p.votes.excluded)
	w.WriteUint64(15, uint64(p.widenAtMs))
	w.WriteUint64(16, uint64(p.panel.GetNumber()))
	w.WriteUint64(17, uint64(p.stageIndex))
	w.WriteUint64(18, uint64(p.widenedAtMs))
	w.EndMessage(proposalStart)
}
