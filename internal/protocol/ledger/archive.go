package ledger

import (
	"bytes"
	"fmt"
	"math"
	"slices"

	"github.com/pilgrim-cloud/declog/genesis"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const (
	// maxAcknowledgementBytes exceeds a segment record with two tree nodes of every level.
	maxAcknowledgementBytes = 8 << 10
	// minSealIntervalMs is the minimum time by the steady clock between two requested ends of a segment.
	minSealIntervalMs = 2000
)

// archiveState holds the sealed segments and the acknowledgements of the next one. Slices are replaced, never modified.
type archiveState struct {
	catalog []*pb.Segment
	// acknowledgements holds, by validator, the digest of the record that it has acknowledged.
	acknowledgements map[int]signing.Digest
	// configurationIndexes are the retained entries that installed a configuration.
	configurationIndexes []uint64
	// sealRequests holds the validators that have set requests_seal since sealGrantedAtSteadyMs.
	sealRequests          validatorset.Set
	sealGrantedAtSteadyMs int64
	// endsSegment is set if the last block granted the requests.
	endsSegment bool
	rationales  rationaleState
	// longDecisions depend on blocks that the retention margin may not cover.
	longDecisions []*pb.LongDecision
}

// grantSealRequests decides whether the open segment ends early, and a snapshot follows. Both are otherwise paced by blocks and
// entries, which a full hot window makes rare. The last block of an epoch causes both anyway.
func (l *Ledger) grantSealRequests() {
	a := &l.archive
	a.endsSegment = a.sealRequests.Count() > l.log.ByzantineCount && l.steadyMs-a.sealGrantedAtSteadyMs >= minSealIntervalMs && l.successor == nil
	if a.endsSegment {
		a.sealRequests, a.sealGrantedAtSteadyMs = validatorset.Set{}, l.steadyMs
	}
}

// GetCatalog returns the roots of the catalog of sealed segments.
func (l *Ledger) GetCatalog() []*pb.Segment { return l.archive.catalog }

// HasAcknowledgement reports whether the validator's encoded record counts toward sealing the next segment.
func (l *Ledger) HasAcknowledgement(validator int, encoded []byte) bool {
	return l.archive.acknowledgements[validator] == hashSegment(encoded)
}

func hashSegment(encoded []byte) signing.Digest { return signing.Hash("segment", encoded) }

// applyAcknowledgements seals the next segment once an ordering quorum has acknowledged the same record of it.
// The ledger does not examine the record, because honest validators are in the quorum.
func (l *Ledger) applyAcknowledgements(batch *Batch) {
	a := &l.archive
	if version := l.GetGovernance().Log.Version; version != nil && !slices.Contains(a.configurationIndexes, version.GetEntryIndex()) {
		a.configurationIndexes = append(slices.Clip(a.configurationIndexes), version.GetEntryIndex())
	}
	l.applyRationaleAcknowledgements(batch)
	l.trackLongDecisions()
	for _, record := range batch.Ballots {
		encoded := record.Ballot.GetSegment()
		if !record.IsValid || len(encoded) == 0 || len(encoded) > maxAcknowledgementBytes || isRationaleAcknowledgement(encoded) {
			continue
		}
		segment := &pb.Segment{}
		if l.decodeOrdered(encoded, segment) != nil || segment.GetNumber() != a.getSealedCount() {
			continue
		}
		digest := hashSegment(encoded)
		if a.addAcknowledgement(int(record.Ballot.GetValidator()), digest); l.isDurable(segment, digest) {
			segment.SealedAtMs, segment.SealedAtSteadyClockMs = l.timeMs, l.steadyMs
			a.catalog = slices.DeleteFunc(slices.Clone(a.catalog), func(other *pb.Segment) bool { return other.GetNumber() >= segment.GetSubtreeFirstNumber() })
			a.catalog, a.acknowledgements = append(a.catalog, segment), nil
			l.encodeBundles()
			a.rationales.removeSealed(segment.GetEndHeight())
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

// isDurable reports whether a quorum has acknowledged the record, and its shards restore the segment. They then survive
// t losses, unless the segment was coded for a committee of another size.
func (l *Ledger) isDurable(segment *pb.Segment, digest signing.Digest) bool {
	var holders []int
	for validator, other := range l.archive.acknowledgements {
		if other == digest {
			holders = append(holders, validator)
		}
	}
	committee, shardCount := l.log.Committee, segment.GetShardCount()
	return len(holders) >= committee.GetQuorumSize() && shardCount >= 1 && shardCount <= validatorset.MaxValidators &&
		genesis.NewShardLayout(int(shardCount)).CountTolerableLosses(holders) >= 0
}

// pruneCatalog drops the oldest subtrees on which no entry that must be retained depends.
//
// A decision depends on blocks and on a configuration from before it. The margin covers the time for which it
// was pending, and the entry of the configuration in force at the start of the margin stays too.
// The period must also have passed by the steady clock, so that a wrong time source for all validators deletes nothing.
// The margin of a hold applies by that clock too, because a stop of the cluster does not age a pending proposal.
func (l *Ledger) pruneCatalog() {
	a, parameters := &l.archive, l.log.GetArchiveParameters()
	heldIndex := uint64(math.MaxUint64)
	for _, hold := range l.GetGovernance().Log.Configuration.GetLegalHolds() {
		heldIndex = min(heldIndex, hold.GetFirstIndex())
	}
	retainedFromMs, heldFromSteadyMs := l.timeMs-parameters.GetRetentionMs(), int64(math.MaxInt64)
	if heldIndex < math.MaxUint64 {
		heldFromMs := int64(0)
		for _, segment := range a.catalog {
			if segment.GetEndIndex() <= heldIndex {
				heldFromMs = segment.GetEndTimeMs()
			} else { // A later segment is older only after a correction of ledger time.
				heldFromMs = min(heldFromMs, segment.GetEndTimeMs())
			}
			// After a correction, a seal can be dated before its entries.
			heldFromMs = min(heldFromMs, segment.GetSealedAtMs())
		}
		retainedFromMs = min(retainedFromMs, heldFromMs)
		heldFromSteadyMs = findSteadyClockBefore(a.catalog, heldFromMs)
	}
	// The last segment was sealed just now, so it matches.
	count := slices.IndexFunc(a.catalog, func(segment *pb.Segment) bool {
		return segment.GetSealedAtMs() >= retainedFromMs-l.log.GetRetentionMarginMs() ||
			segment.GetSealedAtSteadyClockMs() >= heldFromSteadyMs-l.log.GetRetentionMarginMs() ||
			l.steadyMs-segment.GetSealedAtSteadyClockMs() < parameters.GetRetentionMs()+l.log.GetRetentionMarginMs()
	})
	count = l.limitPrunedCount(count, heldIndex)
	if installedCount, _ := slices.BinarySearch(a.configurationIndexes, a.catalog[count].GetSubtreeFirstIndex()); installedCount > 0 {
		a.configurationIndexes = a.configurationIndexes[installedCount-1:]
		for count > 0 && a.catalog[count].GetSubtreeFirstIndex() > a.configurationIndexes[0] {
			count--
		}
	}
	a.dropSubtrees(count)
}

// findSteadyClockBefore returns a lower bound of the steady clock at ledger time timeMs: its value at the latest seal that certainly came earlier, or 0.
func findSteadyClockBefore(catalog []*pb.Segment, timeMs int64) (steadyMs int64) {
	for _, segment := range catalog {
		if segment.GetSealedAtMs() >= timeMs {
			break
		}
		steadyMs = segment.GetSealedAtSteadyClockMs()
	}
	return steadyMs
}

func (l *Ledger) buildArchiveState() *pb.ArchiveState {
	state := &pb.ArchiveState{
		Catalog: l.archive.catalog, ConfigurationIndexes: l.archive.configurationIndexes,
		SealRequests: l.archive.sealRequests.Encode(), SealGrantedAtSteadyClockMs: l.archive.sealGrantedAtSteadyMs, EndsSegment: l.archive.endsSegment,
		Rationales: l.archive.rationales.buildState(), LongDecisions: l.archive.longDecisions,
	}
	for validator := range l.validators {
		if digest, isFound := l.archive.acknowledgements[validator]; isFound {
			state.Acknowledgements = append(state.Acknowledgements, &pb.SegmentAcknowledgement{Validator: uint32(validator), Digest: bytes.Clone(digest[:])})
		}
	}
	return state
}

func (l *Ledger) restoreArchiveState(state *pb.ArchiveState) error {
	bitmaps := &bitmapDecoder{validatorCount: len(l.validators)}
	l.archive = archiveState{
		catalog: state.GetCatalog(), configurationIndexes: state.GetConfigurationIndexes(),
		sealRequests: bitmaps.decodeSet(state.GetSealRequests()), sealGrantedAtSteadyMs: state.GetSealGrantedAtSteadyClockMs(), endsSegment: state.GetEndsSegment(),
		rationales: restoreRationaleState(state.GetRationales()), longDecisions: state.GetLongDecisions(),
	}
	for _, acknowledgement := range state.GetAcknowledgements() {
		digest, err := signing.DecodeDigest(acknowledgement.GetDigest())
		if err != nil {
			return fmt.Errorf("segment acknowledgement: %w", err)
		}
		l.archive.addAcknowledgement(int(acknowledgement.GetValidator()), digest)
	}
	return bitmaps.err
}
