package repair

import (
	"math"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	ReportInterval = 5 * time.Second
	// reportLifetime is the time after which a silent validator counts as holding nothing.
	reportLifetime = 3 * ReportInterval
	// maxReportedRanges bounds the work that a report causes. Beyond it, a report includes the intact segments between the closest ranges.
	maxReportedRanges = 32
)

// holdings exchanges reports of missing shards with the other validators. The status and the low watermark depend on them.
type holdings struct {
	env     *environment.Environment
	reports []report
	// startedAt is the time of the first call of PublishReport, and reportAt that of the next report. Both are 0 before.
	startedAt, reportAt time.Duration
}

type report struct {
	expiresAt time.Duration
	// missingSegments ends with the segments from firstUnstored on that the sender knew to be sealed.
	missingSegments, missingEntries format.NumberSet
	firstUnstored                   uint64
}

func (h *holdings) PublishReport(damaged format.NumberSet, unstored format.NumberRange, missingEntries *pb.IndexRange) {
	now := h.env.Scheduler.GetElapsed()
	if h.reportAt == 0 {
		h.startedAt, h.reportAt = now, now+ReportInterval*time.Duration(h.env.Self+1)/time.Duration(len(h.reports))
	}
	own := &pb.Holdings{
		MissingSegments: append(damaged.LimitRanges(maxReportedRanges-1).EncodeRanges(), unstored.Encode()),
		MissingEntries:  missingEntries,
	}
	h.AddReport(h.env.Self, own)
	if now >= h.reportAt {
		h.reportAt = now + ReportInterval
		message := &pb.ArchiveMessage{Body: &pb.ArchiveMessage_Holdings{Holdings: own}}
		h.env.Network.Broadcast(runloop.LaneBulk, &pb.PeerMessage{Body: &pb.PeerMessage_Archive{Archive: message}})
	}
}

func (h *holdings) AddReport(validator int, message *pb.Holdings) {
	ranges := message.GetMissingSegments()
	if len(ranges) == 0 || len(ranges) > maxReportedRanges {
		h.DiscardReport(validator)
		return
	}
	h.reports[validator] = report{
		expiresAt: h.env.Scheduler.GetElapsed() + reportLifetime, missingSegments: format.DecodeSet(ranges), firstUnstored: ranges[len(ranges)-1].GetFirst(),
		missingEntries: format.NumberSet{}.AddRanges(format.DecodeRange(message.GetMissingEntries())),
	}
}

func (h *holdings) DiscardReport(validator int) { h.reports[validator] = report{} }

// getLeastRedundancy returns nil until every running validator has had time to report.
func (h *holdings) getLeastRedundancy() *int32 {
	now := h.env.Scheduler.GetElapsed()
	if h.reportAt == 0 || now < h.startedAt+2*ReportInterval {
		return nil
	}
	catalog := h.env.GetCatalog()
	redundancy := h.getSegmentRedundancy(format.AllNumbers, func(r report, _ genesis.ShardLayout) format.NumberSet { return r.missingSegments })
	for _, shards := range h.listLayouts(catalog.GetLast().GetEpoch(), h.env.Log.GetEpoch()) {
		redundancy = min(redundancy, h.countTolerableLosses(shards, format.AllNumbers, func(r report) format.NumberSet { return r.missingEntries }))
	}
	return new(int32(redundancy))
}

// AreReadable reports whether enough validators hold each of the segments for a read to succeed although f of them lie.
func (h *holdings) AreReadable(segments format.NumberRange) bool {
	return h.countSpareHolders(segments) >= h.env.Log.ByzantineCount
}

func (h *holdings) countSpareHolders(segments format.NumberRange) int {
	return h.getSegmentRedundancy(segments, func(r report, shards genesis.ShardLayout) format.NumberSet {
		if shards.Count == len(h.reports) {
			return r.missingSegments
		}
		// The seal does not imply enough holders of a segment with another code, so a report from before the upload does not count.
		return r.missingSegments.AddRanges(format.NumberRange{First: r.firstUnstored, End: math.MaxUint64})
	})
}

// getSegmentRedundancy returns how many holders any of the segments can lose, and at most what a new one could.
func (h *holdings) getSegmentRedundancy(segments format.NumberRange, listMissing func(report, genesis.ShardLayout) format.NumberSet) int {
	current := genesis.NewShardLayout(len(h.reports))
	redundancy := h.countTolerableLosses(current, format.AllNumbers, func(report) format.NumberSet { return nil })
	for shards, numbers := range h.groupByLayout() {
		if numbers = numbers.Intersect(segments); !numbers.IsEmpty() {
			redundancy = min(redundancy, h.countTolerableLosses(shards, numbers, func(r report) format.NumberSet { return listMissing(r, shards) }))
		}
	}
	return redundancy
}

// groupByLayout returns, for each erasure code, a range that contains the sealed segments with that code.
// Data keeps the code of the committee that stored it first.
func (h *holdings) groupByLayout() map[genesis.ShardLayout]format.NumberRange {
	groups := map[genesis.ShardLayout]format.NumberRange{}
	var firstEpoch uint64
	for _, record := range h.env.GetCatalog() {
		if record.GetSubtreeFirstNumber() == record.GetNumber() {
			firstEpoch = record.GetEpoch()
		}
		for _, shards := range h.listLayouts(firstEpoch, record.GetEpoch()) {
			groups[shards] = groups[shards].Join(format.NumberRange{First: record.GetSubtreeFirstNumber(), End: record.GetNumber() + 1})
		}
		firstEpoch = record.GetEpoch()
	}
	return groups
}

// listLayouts returns the distinct erasure codes of the epochs from firstEpoch to lastEpoch.
func (h *holdings) listLayouts(firstEpoch, lastEpoch uint64) (layouts []genesis.ShardLayout) {
	for epoch := max(firstEpoch, genesis.Epoch); epoch <= min(lastEpoch, h.env.Log.GetEpoch()); epoch++ {
		if shards := genesis.NewShardLayout(len(h.env.Log.FindEpoch(epoch).Validators)); !slices.Contains(layouts, shards) {
			layouts = append(layouts, shards)
		}
	}
	return layouts
}

// countTolerableLosses returns the minimum over numbers, which are segments or entries with the code shards.
func (h *holdings) countTolerableLosses(shards genesis.ShardLayout, numbers format.NumberRange, listMissing func(report) format.NumberSet) int {
	// The set of holders shrinks only where a missing range starts.
	candidates, missingSets := []uint64{numbers.First}, make([]format.NumberSet, len(h.reports))
	for validator, current := range h.reports {
		missingSets[validator] = listMissing(current)
		for _, missing := range missingSets[validator] {
			if missing = missing.Intersect(numbers); !missing.IsEmpty() {
				candidates = append(candidates, missing.First)
			}
		}
	}
	slices.Sort(candidates)
	lossCount, now := math.MaxInt, h.env.Scheduler.GetElapsed()
	for _, number := range slices.Compact(candidates) {
		var holders []int
		for validator, current := range h.reports {
			if now < current.expiresAt && !missingSets[validator].Contains(number) {
				holders = append(holders, validator)
			}
		}
		lossCount = min(lossCount, shards.CountTolerableLosses(holders), len(holders)-shards.DataCount)
	}
	return lossCount
}
