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

// shardAvailability exchanges reports of missing shards with the other validators. The status and the low watermark depend on them.
type shardAvailability struct {
	env     *environment.Environment
	reports []report
	// storeIDs is parallel to reports.
	storeIDs genesis.ObjectStoreIDs
	// startedAt is the time of the first call of PublishReport, and reportAt that of the next report. Both are 0 before.
	startedAt, reportAt time.Duration
}

type report struct {
	expiresAt time.Duration
	// missingSegments ends with the segments from firstUnstored on that the sender knew to be sealed.
	missingSegments, missingEntries format.NumberSet
	firstUnstored                   uint64
}

func newShardAvailability(env *environment.Environment) *shardAvailability {
	size := env.Log.Committee.GetSize()
	return &shardAvailability{env: env, reports: make([]report, size), storeIDs: make(genesis.ObjectStoreIDs, size)}
}

func (a *shardAvailability) publishReport(
	storeID string, damaged format.NumberSet, unstored format.NumberRange, missingEntries *pb.IndexRange,
) {
	now := a.env.Scheduler.GetElapsed()
	if a.reportAt == 0 {
		a.startedAt, a.reportAt = now, now+ReportInterval*time.Duration(a.env.Self+1)/time.Duration(len(a.reports))
	}
	if previousID := a.storeIDs[a.env.Self]; previousID != "" && previousID != storeID {
		a.reportAt = now // The peers may count one store as two.
	}
	own := &pb.Holdings{
		MissingSegments: append(damaged.LimitRanges(maxReportedRanges-1).EncodeRanges(), unstored.Encode()),
		MissingEntries:  missingEntries,
		ObjectStoreId:   storeID,
	}
	a.AddReport(a.env.Self, own)
	if now >= a.reportAt {
		a.reportAt = now + ReportInterval
		message := &pb.ArchiveMessage{Body: &pb.ArchiveMessage_Holdings{Holdings: own}}
		a.env.Network.Broadcast(runloop.LaneBulk, &pb.PeerMessage{Body: &pb.PeerMessage_Archive{Archive: message}})
	}
}

func (a *shardAvailability) AddReport(validator int, message *pb.Holdings) {
	ranges, storeID := message.GetMissingSegments(), message.GetObjectStoreId()
	if len(ranges) == 0 || len(ranges) > maxReportedRanges || len(storeID) > storeIDLength {
		a.DiscardReport(validator)
		return
	}
	a.storeIDs[validator] = storeID
	a.reports[validator] = report{
		expiresAt: a.env.Scheduler.GetElapsed() + reportLifetime, missingSegments: format.DecodeSet(ranges), firstUnstored: ranges[len(ranges)-1].GetFirst(),
		missingEntries: format.NumberSet{}.AddRanges(format.DecodeRange(message.GetMissingEntries())),
	}
}

func (a *shardAvailability) DiscardReport(validator int) { a.reports[validator] = report{} }

func (a *shardAvailability) isReportedByPeer(storeID string) bool {
	return slices.Contains(a.storeIDs[:a.env.Self], storeID) || slices.Contains(a.storeIDs[a.env.Self+1:], storeID)
}

// getLeastRedundancy returns nil until every running validator has had time to report.
func (a *shardAvailability) getLeastRedundancy() *int32 {
	now := a.env.Scheduler.GetElapsed()
	if a.reportAt == 0 || now < a.startedAt+2*ReportInterval {
		return nil
	}
	catalog := a.env.GetCatalog()
	redundancy := a.getSegmentRedundancy(format.AllNumbers, func(r report, _ genesis.ShardLayout) format.NumberSet { return r.missingSegments })
	for _, shards := range a.listLayouts(catalog.GetLast().GetEpoch(), a.env.Log.GetEpoch()) {
		listMissing := func(r report) format.NumberSet { return r.missingEntries }
		redundancy = min(redundancy, a.countDiskLosses(shards, listMissing))
	}
	return new(int32(redundancy))
}

// AreReadable reports whether each of the segments can be read although f validators lie, or erase their object stores.
func (a *shardAvailability) AreReadable(segments format.NumberRange) bool {
	return a.countSpareHolders(segments) >= a.env.Log.ByzantineCount
}

// ToleratesLosses reports whether each of the segments survives the loss of any t object stores.
func (a *shardAvailability) ToleratesLosses(segments format.NumberRange) bool {
	return a.countSpareHolders(segments) >= a.env.Log.Committee.GetFaultTolerance()
}

// listOtherHolders returns the peers that report their object of a segment as held.
func (a *shardAvailability) listOtherHolders(number uint64) (peers []int) {
	for validator, current := range a.reports {
		if validator != a.env.Self && a.env.Scheduler.GetElapsed() < current.expiresAt && !current.missingSegments.Contains(number) {
			peers = append(peers, validator)
		}
	}
	return peers
}

func (a *shardAvailability) countSpareHolders(segments format.NumberRange) int {
	return a.getSegmentRedundancy(segments, func(r report, shards genesis.ShardLayout) format.NumberSet {
		if shards.Count == len(a.reports) {
			return r.missingSegments
		}
		// The seal does not imply enough holders of a segment with another code, so a report from before the upload does not count.
		return r.missingSegments.AddRanges(format.NumberRange{First: r.firstUnstored, End: math.MaxUint64})
	})
}

// getSegmentRedundancy returns how many object stores any of the segments can lose, and at most what a new one could.
func (a *shardAvailability) getSegmentRedundancy(segments format.NumberRange, listMissing func(report, genesis.ShardLayout) format.NumberSet) int {
	current := genesis.NewShardLayout(len(a.reports))
	redundancy := a.countDiskLosses(current, func(report) format.NumberSet { return nil })
	for shards, numbers := range a.groupByLayout() {
		if numbers = numbers.Intersect(segments); !numbers.IsEmpty() {
			listMissingOf := func(r report) format.NumberSet { return listMissing(r, shards) }
			redundancy = min(redundancy, a.countTolerableLosses(a.storeIDs, shards, numbers, listMissingOf))
		}
	}
	return redundancy
}

// groupByLayout returns, for each erasure code, a range that contains the sealed segments with that code.
// Data keeps the code of the committee that stored it first.
func (a *shardAvailability) groupByLayout() map[genesis.ShardLayout]format.NumberRange {
	groups := map[genesis.ShardLayout]format.NumberRange{}
	var firstEpoch uint64
	for _, record := range a.env.GetCatalog() {
		if record.GetSubtreeFirstNumber() == record.GetNumber() {
			firstEpoch = record.GetEpoch()
		}
		for _, shards := range a.listLayouts(firstEpoch, record.GetEpoch()) {
			groups[shards] = groups[shards].Join(format.NumberRange{First: record.GetSubtreeFirstNumber(), End: record.GetNumber() + 1})
		}
		firstEpoch = record.GetEpoch()
	}
	return groups
}

// listLayouts returns the distinct erasure codes of the epochs from firstEpoch to lastEpoch.
func (a *shardAvailability) listLayouts(firstEpoch, lastEpoch uint64) (layouts []genesis.ShardLayout) {
	for epoch := max(firstEpoch, genesis.Epoch); epoch <= min(lastEpoch, a.env.Log.GetEpoch()); epoch++ {
		if shards := genesis.NewShardLayout(len(a.env.Log.FindEpoch(epoch).Validators)); !slices.Contains(layouts, shards) {
			layouts = append(layouts, shards)
		}
	}
	return layouts
}

// countDiskLosses is countTolerableLosses for the data directories, which no validators share.
func (a *shardAvailability) countDiskLosses(shards genesis.ShardLayout, listMissing func(report) format.NumberSet) int {
	return a.countTolerableLosses(make(genesis.ObjectStoreIDs, len(a.reports)), shards, format.AllNumbers, listMissing)
}

// countTolerableLosses returns the minimum over numbers, which are segments or entries with the code shards.
func (a *shardAvailability) countTolerableLosses(
	stores genesis.ObjectStoreIDs, shards genesis.ShardLayout, numbers format.NumberRange,
	listMissing func(report) format.NumberSet,
) int {
	// The set of holders shrinks only where a missing range starts.
	candidates, missingSets := []uint64{numbers.First}, make([]format.NumberSet, len(a.reports))
	for validator, current := range a.reports {
		missingSets[validator] = listMissing(current)
		for _, missing := range missingSets[validator] {
			if missing = missing.Intersect(numbers); !missing.IsEmpty() {
				candidates = append(candidates, missing.First)
			}
		}
	}
	slices.Sort(candidates)
	lossCount, now := math.MaxInt, a.env.Scheduler.GetElapsed()
	for _, number := range slices.Compact(candidates) {
		var holders []int
		for validator, current := range a.reports {
			if now < current.expiresAt && !missingSets[validator].Contains(number) {
				holders = append(holders, validator)
			}
		}
		lossCount = min(lossCount, stores.CountTolerableLosses(shards, holders))
	}
	return lossCount
}
