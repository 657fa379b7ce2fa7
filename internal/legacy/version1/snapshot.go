package version1

import (
	"slices"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// maxSnapshotPartBytes is the size limit of one part of a snapshot.
const maxSnapshotPartBytes = 4 << 20

// buildSnapshot returns the parts of the snapshot, of which the first lists the others.
func (l *Ledger) buildSnapshot() [][]byte {
	state, buckets := l.buildFullState()
	stateParts := slices.Collect(slices.Chunk(signing.Marshal(state), maxSnapshotPartBytes))
	parts := slices.Concat([][]byte{nil}, stateParts, buckets)
	index := &pb.SnapshotIndex{Version: Version, LogId: l.log.ID[:], StatePartCount: uint32(len(stateParts))}
	for _, part := range parts[1:] {
		digest := signing.Hash("snapshot-part", part)
		index.PartDigests = append(index.PartDigests, digest[:])
	}
	parts[0] = signing.Marshal(index)
	return parts
}

// buildFullState returns the state with its proposals, and the content of the buckets that it lists.
func (l *Ledger) buildFullState() (state *pb.SnapshotState, buckets [][]byte) {
	state = l.BuildState()
	addBuckets := func(messages *[]*pb.SnapshotBucket, added ...*bucket) {
		for _, b := range added {
			*messages = append(*messages, &pb.SnapshotBucket{OpenedAtMs: b.openedAtMs, UsedAtMs: b.usedAtMs})
			buckets = append(buckets, slices.Clip(b.data))
		}
	}
	addBuckets(&state.KeyBuckets, l.decidedKeys.buckets...)
	addBuckets(&state.CooldownBuckets, l.cooldown.exact.buckets...)
	for _, b := range l.positions.buckets {
		addBuckets(&state.PositionBuckets, &b.bucket)
	}
	addBuckets(&state.ResolutionBuckets, l.resolutions.buckets...)
	addBuckets(&state.CooldownSummaries, l.cooldown.summaries...)
	for _, p := range l.listProposals() {
		state.Proposals = append(state.Proposals, p.buildMessage())
	}
	return state, buckets
}

// BuildState returns everything except the buckets and the proposals.
func (l *Ledger) BuildState() *pb.SnapshotState {
	state := &pb.SnapshotState{
		Header: l.header, LogSize: l.frontier.End(), Frontier: slices.Clone(l.frontier.Hashes()),
		LedgerTimeMs: l.timeMs, SteadyClockMs: l.steadyMs, EvidenceClockMs: l.evidenceMs, Suspensions: l.suspensions,
		Drain: l.drain, Successor: l.successor, DriftMonitors: l.buildMonitorStates(), Throttle: l.throttle.buildState(),
		TimeHistory: l.history.buildState(), CountedTimestampMs: l.countedTimestampMs,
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
			RenewedAtSteadyClockMs: validator.renewedAtSteadyMs, ClockBehind: validator.isBehind,
		})
	}
	return state
}

func (p *proposal) buildMessage() *pb.SnapshotProposal {
	message := &pb.SnapshotProposal{
		SignedProposal: p.signed, PolicyDigest: p.getPolicyDigest(), FirstHeight: p.firstPosition.Height, FirstOffset: p.firstPosition.Offset,
		BypassReason: p.bypassReason, Votes: p.votes.buildMessage(), AvailableAttempt: uint32(slices.Index(p.attempts, p.available) + 1),
		AvailableAtMs: p.availableAtMs, ConfirmAtMs: p.confirmAtMs, ConfigurationSequence: p.configuration.Sequence, AbortReason: p.abortReason,
		Excluded: p.votes.excluded.Encode(), Widened: p.isWidened, WidenAtMs: p.widenAtMs,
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
