package version1

import (
	"bytes"
	"fmt"
	"math"
	"slices"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/legacy/schema"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// maxAcknowledgementBytes exceeds a segment record with two tree nodes of every level.
const maxAcknowledgementBytes = 8 << 10

// archiveState holds the sealed segments and the acknowledgements of the next one. Slices are replaced, never modified.
type archiveState struct {
	catalog []*pb.Segment
	// acknowledgements holds, by validator, the digest of the record that it has acknowledged.
	acknowledgements map[int]signing.Digest
	// configurationIndexes are the retained entries that installed a configuration.
	configurationIndexes []uint64
}

func hashSegment(encoded []byte) signing.Digest { return signing.Hash("segment", encoded) }

// applyAcknowledgements seals the next segment once an ordering quorum has acknowledged the same record of it.
// The ledger does not examine the record, because honest validators are in the quorum.
func (l *Ledger) applyAcknowledgements(batch *decodedPayload) {
	a := &l.archive
	if version := l.GetGovernance().Log.Version; version != nil && !slices.Contains(a.configurationIndexes, version.GetEntryIndex()) {
		a.configurationIndexes = append(slices.Clip(a.configurationIndexes), version.GetEntryIndex())
	}
	for _, record := range batch.Ballots {
		encoded := record.GetSegment()
		if len(encoded) == 0 || len(encoded) > maxAcknowledgementBytes {
			continue
		}
		segment := &pb.Segment{}
		if schema.Unmarshal(encoded, segment) != nil || segment.GetNumber() != a.getSealedCount() {
			continue
		}
		digest := hashSegment(encoded)
		if a.addAcknowledgement(int(record.GetValidator()), digest); l.isDurable(segment, digest) {
			segment.SealedAtMs, segment.SealedAtSteadyClockMs = l.timeMs, l.steadyMs
			a.catalog = slices.DeleteFunc(slices.Clone(a.catalog), func(other *pb.Segment) bool { return other.GetNumber() >= segment.GetSubtreeFirstNumber() })
			a.catalog, a.acknowledgements = append(a.catalog, segment), nil
			l.pruneCatalog()
		}
	}
}

func (a *archiveState) getSealedCount() uint64 {
	if len(a.catalog) == 0 {
		return 0
	}
	return a.catalog[len(a.catalog)-1].GetNumber() + 1
}

func (a *archiveState) addAcknowledgement(validator int, digest signing.Digest) {
	if a.acknowledgements == nil {
		a.acknowledgements = map[int]signing.Digest{}
	}
	a.acknowledgements[validator] = digest
}

// isDurable reports whether a quorum has acknowledged the record, and its shards survive t losses.
// The first implies the second unless the segment was coded for a committee of another size.
func (l *Ledger) isDurable(segment *pb.Segment, digest signing.Digest) bool {
	var holders []int
	for validator, other := range l.archive.acknowledgements {
		if other == digest {
			holders = append(holders, validator)
		}
	}
	committee, shardCount := l.log.Committee, segment.GetShardCount()
	return len(holders) >= committee.GetQuorumSize() && shardCount >= 1 && shardCount <= validatorset.MaxValidators &&
		genesis.NewShardLayout(int(shardCount)).CountTolerableLosses(holders) >= committee.GetFaultTolerance()
}

// pruneCatalog drops the oldest subtrees on which no entry that must be retained depends.
//
// A decision depends on blocks and on a configuration from before it. The margin covers the time for which it
// was pending, and the entry of the configuration in force at the start of the margin stays too.
// The period must also have passed by the steady clock, so that a wrong time source for all validators deletes nothing.
func (l *Ledger) pruneCatalog() {
	a, parameters := &l.archive, l.log.GetArchiveParameters()
	heldIndex := uint64(math.MaxUint64)
	for _, hold := range l.GetGovernance().Log.Configuration.GetLegalHolds() {
		heldIndex = min(heldIndex, hold.GetFirstIndex())
	}
	retainedFromMs := l.timeMs - parameters.GetRetentionMs()
	if heldIndex < math.MaxUint64 {
		heldFromMs := int64(0)
		for _, segment := range a.catalog {
			if segment.GetEndIndex() <= heldIndex {
				heldFromMs = segment.GetEndTimeMs()
			} else { // A later segment is older only after a correction of ledger time.
				heldFromMs = min(heldFromMs, segment.GetEndTimeMs())
			}
		}
		retainedFromMs = min(retainedFromMs, heldFromMs)
	}
	// The last segment was sealed just now, so it matches.
	count := slices.IndexFunc(a.catalog, func(segment *pb.Segment) bool {
		return segment.GetSealedAtMs() >= retainedFromMs-l.log.GetRetentionMarginMs() ||
			l.steadyMs-segment.GetSealedAtSteadyClockMs() < parameters.GetRetentionMs()+l.log.GetRetentionMarginMs()
	})
	if installedCount, _ := slices.BinarySearch(a.configurationIndexes, a.catalog[count].GetSubtreeFirstIndex()); installedCount > 0 {
		a.configurationIndexes = a.configurationIndexes[installedCount-1:]
		for count > 0 && a.catalog[count].GetSubtreeFirstIndex() > a.configurationIndexes[0] {
			count--
		}
	}
	a.catalog = a.catalog[count:]
}

func (l *Ledger) buildArchiveState() *pb.ArchiveState {
	state := &pb.ArchiveState{Catalog: l.archive.catalog, ConfigurationIndexes: l.archive.configurationIndexes}
	for validator := range l.validators {
		if digest, isFound := l.archive.acknowledgements[validator]; isFound {
			state.Acknowledgements = append(state.Acknowledgements, &pb.SegmentAcknowledgement{Validator: uint32(validator), Digest: bytes.Clone(digest[:])})
		}
	}
	return state
}

func (l *Ledger) restoreArchiveState(state *pb.ArchiveState) error {
	l.archive = archiveState{catalog: state.GetCatalog(), configurationIndexes: state.GetConfigurationIndexes()}
	for _, acknowledgement := range state.GetAcknowledgements() {
		digest, err := signing.DecodeDigest(acknowledgement.GetDigest())
		if err != nil {
			return fmt.Errorf("segment acknowledgement: %w", err)
		}
		l.archive.addAcknowledgement(int(acknowledgement.GetValidator()), digest)
	}
	return nil
}
