package ledger

import (
	"fmt"
	"maps"
	"slices"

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
	if index.GetVersion() != signing.FormatVersion {
		return nil, nil, fmt.Errorf("snapshot has version %d, expected %d", index.GetVersion(), signing.FormatVersion)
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
		*messages = append(*messages, &pb.SnapshotBucket{OpenedAtMs: b.openedAtMs, UsedAtMs: b.usedAtMs})
		buckets = append(buckets, b)
	}
	for _, b := range l.decidedKeys.buckets {
		addBucket(&state.KeyBuckets, b)
	}
	for _, b := range l.cooldown.buckets {
		addBucket(&state.CooldownBuckets, b)
	}
	for _, b := range l.positions.buckets {
		addBucket(&state.PositionBuckets, &b.bucket)
	}
	for _, b := range l.resolutions.buckets {
		addBucket(&state.ResolutionBuckets, b)
	}

	index := &pb.SnapshotIndex{Version: signing.FormatVersion, LogId: l.log.ID[:]}
	parts := make([][]byte, 1)
	addPart := func(part []byte, digest signing.Digest) {
		parts, index.PartDigests = append(parts, slices.Clip(part)), append(index.PartDigests, digest[:])
	}
	for part := range slices.Chunk(signing.Marshal(state), MaxSnapshotPartBytes) {
		addPart(part, HashSnapshotPart(part))
		index.StatePartCount++
	}
	for _, b := range buckets {
		addPart(b.data, b.getDigest())
	}
	parts[0] = signing.Marshal(index)
	return l.wrapSnapshotParts(parts)
}

func (l *Ledger) wrapSnapshotParts(parts [][]byte) *Snapshot {
	return &Snapshot{Height: l.header.GetHeight(), LogSize: l.frontier.End(), Digest: HashSnapshotPart(parts[0]), Parts: parts}
}

// buildState returns everything except the buckets.
func (l *Ledger) buildState() *pb.SnapshotState {
	state := &pb.SnapshotState{
		Header: l.header, LogSize: l.frontier.End(), Frontier: l.frontier.Hashes(),
		LedgerTimeMs: l.timeMs, SteadyClockMs: l.steadyMs, EvidenceClockMs: l.evidenceMs, Suspensions: l.suspensions,
		Drain: l.drain, Successor: l.successor, DriftMonitors: l.buildMonitorStates(), Throttle: l.throttle.buildState(),
		TimeHistory: l.history.buildState(),
	}
	for _, c := range l.configurations {
		message := &pb.SnapshotConfiguration{Version: c.Version}
		for _, d := range c.domains {
			message.VoteClocksMs = append(message.VoteClocksMs, d.voteMs)
		}
		state.Configurations = append(state.Configurations, message)
	}
	state.Archive = l.buildArchiveState()
	for _, validator := range l.validators {
		state.Validators = append(state.Validators, &pb.SnapshotValidator{
			Sequence: validator.sequence, TimestampMs: validator.timestampMs,
			OrderedAtLedgerTimeMs: validator.orderedAtMs, OrderedAtSteadyClockMs: validator.orderedAtSteadyMs,
			RenewedAtSteadyClockMs: validator.renewedAtSteadyMs,
		})
	}
	for _, p := range slices.SortedFunc(maps.Values(l.proposals), compareProposals) {
		state.Proposals = append(state.Proposals, p.buildMessage())
	}
	return state
}

func (p *proposal) buildMessage() *pb.SnapshotProposal {
	message := &pb.SnapshotProposal{
		SignedProposal: p.signed, PolicyDigest: p.getPolicyDigest(), FirstHeight: p.firstPosition.Height, FirstOffset: p.firstPosition.Offset,
		BypassReason: p.bypassReason, Votes: p.votes.buildMessage(), AvailableAttempt: uint32(slices.Index(p.attempts, p.available) + 1),
		AvailableAtMs: p.availableAtMs, ConfirmAtMs: p.confirmAtMs, Widened: p.isWidened, WidenAtMs: p.widenAtMs,
		ConfigurationSequence: p.configuration.Sequence, AbortReason: p.abortReason, Excluded: p.votes.excluded.Encode(),
	}
	for _, attempt := range p.attempts {
		signed := attempt.Header.GetSignedProposal()
		message.Attempts = append(message.Attempts, &pb.SnapshotAttempt{
			ExpiresAtMs: signed.GetExpiresAtMs(), Signature: signed.GetSignature(), Encoding: attempt.Header.GetEncoding(),
			Height: attempt.Position.Height, Offset: attempt.Position.Offset, AdmittedAtMs: attempt.admittedAtMs,
			Ingresses: attempt.ingresses.Encode(), StoredBy: attempt.StoredBy.Encode(), CheckedBy: attempt.CheckedBy.Encode(), Verified: attempt.isVerified,
		})
	}
	return message
}
