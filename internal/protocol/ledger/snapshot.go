package ledger

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/pilgrim-cloud/declog/internal/net/wire"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// MaxSnapshotPartBytes is the size limit of one part of a snapshot.
const MaxSnapshotPartBytes = 4 << 20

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

// buildSnapshot encodes the current state at once.
func (l *Ledger) buildSnapshot() *Snapshot {
	prefix, buckets := l.encodeStateAndBuckets()
	return l.assembleSnapshot(&encodedState{encodeChunks(prefix, l.listProposals(), false), buckets})
}

// encodedState holds the hashed parts of a snapshot, except the index.
type encodedState struct{ stateParts, bucketParts []snapshotPart }

type snapshotPart struct {
	data   []byte
	digest signing.Digest
}

func splitIntoParts(encoded []byte) (parts []snapshotPart) {
	for data := range slices.Chunk(encoded, MaxSnapshotPartBytes) {
		parts = append(parts, snapshotPart{data: data, digest: HashSnapshotPart(data)})
	}
	return parts
}

func (l *Ledger) assembleSnapshot(state *encodedState) *Snapshot {
	index := &pb.SnapshotIndex{Version: l.log.Committee.GetVersion(), LogId: l.log.ID[:], StatePartCount: uint32(len(state.stateParts))}
	parts := make([][]byte, 1)
	for _, part := range slices.Concat(state.stateParts, state.bucketParts) {
		parts, index.PartDigests = append(parts, part.data), append(index.PartDigests, part.digest[:])
	}
	parts[0] = signing.Marshal(index)
	return l.wrapSnapshotParts(parts)
}

// encodeStateAndBuckets leaves out the proposals.
func (l *Ledger) encodeStateAndBuckets() (encoded []byte, buckets []snapshotPart) {
	l.applyUntracked()
	state := l.buildState()
	addBucket := func(messages *[]*pb.SnapshotBucket, b *bucket) {
		*messages = append(*messages, &pb.SnapshotBucket{
			OpenedAtMs: b.openedAtMs, UsedAtMs: b.usedAtMs, UsedAtSteadyClockMs: b.usedAtSteadyMs,
			RetainedUntilMs: b.retainedUntilMs, LongFingerprints: b.hasLongFingerprints,
		})
		buckets = append(buckets, snapshotPart{data: slices.Clip(b.data), digest: b.getDigest()})
	}
	for _, b := range l.decidedKeys.buckets {
		addBucket(&state.KeyBuckets, b)
	}
	for _, b := range l.cooldown.exact.buckets {
		addBucket(&state.CooldownBuckets, b)
	}
	for _, b := range l.cooldown.citedItems.buckets {
		addBucket(&state.CitedItemBuckets, b)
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
	for _, b := range l.conflicts.footprints.listBuckets() {
		addBucket(&state.FootprintBuckets, b)
	}
	for _, b := range l.conflicts.unreported.buckets {
		addBucket(&state.UnreportedWriteBuckets, b)
	}
	for _, b := range l.conflicts.openWrites.listBuckets() {
		addBucket(&state.OpenWriteBuckets, b)
	}
	for _, b := range l.conflicts.history.listBuckets() {
		addBucket(&state.WriteBuckets, b)
	}
	for _, b := range l.executions.listBuckets() {
		addBucket(&state.ExecutionBuckets, b)
	}
	for _, b := range l.archive.rationales.buckets {
		addBucket(&state.RationaleBuckets, &b.bucket)
	}
	return signing.Marshal(state), buckets
}

func (l *Ledger) wrapSnapshotParts(parts [][]byte) *Snapshot {
	return &Snapshot{Height: l.header.GetHeight(), LogSize: l.frontier.End(), Digest: HashSnapshotPart(parts[0]), Parts: parts}
}

// buildState returns everything except the buckets and the proposals.
func (l *Ledger) buildState() *pb.SnapshotState {
	state := &pb.SnapshotState{
		Header: l.header, LogSize: l.frontier.End(), Frontier: l.frontier.Hashes(),
		LedgerTimeMs: l.timeMs, SteadyClockMs: l.steadyMs, EvidenceClockMs: l.evidenceMs, Suspensions: l.suspensions, Restrictions: l.restrictions,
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
	state.InterruptedDraws = l.cooldown.interrupted.buildState()
	state.Archive, state.RationaleBlocks = l.buildArchiveState(), l.buildRationaleBlocks()
	state.Authorizations, state.RedactedItems, state.RedactedBundles = l.authorizations.AuthorizationState, l.redactedItems, l.redactedBundles
	for _, validator := range l.validators {
		state.Validators = append(state.Validators, &pb.SnapshotValidator{
			Sequence: validator.sequence, TimestampMs: validator.timestampMs,
			OrderedAtLedgerTimeMs: validator.orderedAtMs, OrderedAtSteadyClockMs: validator.orderedAtSteadyMs,
			ClockBehind: validator.isBehind, VoteLatencySumMs: validator.voteLatencySumMs, WideningUsage: validator.wideningUsage,
			ActionPrefix: validator.actionPrefix, RationaleSequence: validator.rationales.sequence,
			RationaleUsageBytes:     validator.rationales.usageBytes,
			ConvertedRationaleBytes: validator.rationales.convertedBytes,
			MaxVersion:              validator.maxVersion,
		})
	}
	return state
}

// writeMessage encodes an element of SnapshotState.proposals. The numbers are those of snapshot.proto.
func (p *proposal) writeMessage(w *wire.Writer) {
	proposalStart := w.BeginMessage(100)
	if len(p.attempts) == 0 || !bytes.Equal(p.encodedSigned, p.attempts[0].encodedSigned) {
		w.WriteBytes(1, p.encodedSigned)
	}
	w.WriteBytes(2, p.getPolicyDigest())
	w.WriteUint64(3, p.firstPosition.Height)
	w.WriteUint64(4, uint64(p.firstPosition.Offset))
	w.WriteUint64(5, uint64(p.bypassReason))
	p.votes.writeMessage(w, 6)
	for _, attempt := range p.attempts {
		attemptStart := w.BeginMessage(7)
		w.WriteUint64(4, attempt.Position.Height)
		w.WriteUint64(5, uint64(attempt.Position.Offset))
		w.WriteUint64(6, uint64(attempt.admittedAtMs))
		w.WriteSet(7, &attempt.ingresses)
		w.WriteSet(8, &attempt.StoredBy)
		w.WriteSet(9, &attempt.CheckedBy)
		w.WriteBool(10, attempt.isVerified)
		w.WriteBytes(15, attempt.Encoded)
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
	w.WriteUint64(19, uint64(p.confirmationDeadlineMs))
	w.WriteUint64(20, uint64(p.extraWaitMs))
	for index := range p.refutations {
		refutationStart := w.BeginMessage(21)
		w.WriteUint64(1, uint64(p.refutations[index].rejecter))
		w.WriteSet(2, &p.refutations[index].refutedBy)
		w.EndMessage(refutationStart)
	}
	w.WriteSet(22, &p.failureNotices)
	w.WriteSet(23, &p.retryNotices)
	w.WriteUint64(24, uint64(p.graceEndMs))
	w.WriteBool(25, p.isBeyondAttemptLimit)
	p.votes.deferred.writeFields(w)
	w.EndMessage(proposalStart)
}
