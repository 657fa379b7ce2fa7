package archive

import (
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/internal/server/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	reportInterval = 5 * time.Second
	// reportLifetime is the time after which a silent validator counts as holding nothing.
	reportLifetime = 3 * reportInterval
	// maxReportedRanges is the length of the result of listMissingSegments.
	maxReportedRanges = 2
)

// holdings exchanges reports of missing shards with the other validators. The status and the low watermark depend on them.
type holdings struct {
	env     *environment
	reports []report
	// startedAt is the time of the first call of publishReport, and reportAt that of the next report. Both are 0 before.
	startedAt, reportAt time.Duration
}

type report struct {
	expiresAt                       time.Duration
	missingSegments, missingEntries []numberRange
}

func (h *holdings) publishReport(missingSegments []numberRange, missingEntries *pb.IndexRange) {
	now := h.env.Scheduler.GetElapsed()
	if h.reportAt == 0 {
		h.startedAt, h.reportAt = now, now+reportInterval*time.Duration(h.env.Self+1)/time.Duration(len(h.reports))
	}
	own := &pb.Holdings{MissingEntries: missingEntries}
	for _, missing := range missingSegments {
		own.MissingSegments = append(own.MissingSegments, missing.encode())
	}
	h.addReport(h.env.Self, own)
	if now >= h.reportAt {
		h.reportAt = now + reportInterval
		message := &pb.ArchiveMessage{Body: &pb.ArchiveMessage_Holdings{Holdings: own}}
		h.env.Network.Broadcast(runloop.LaneBulk, &pb.PeerMessage{Body: &pb.PeerMessage_Archive{Archive: message}})
	}
}

func (h *holdings) addReport(validator int, message *pb.Holdings) {
	added := report{expiresAt: h.env.Scheduler.GetElapsed() + reportLifetime, missingEntries: []numberRange{decodeRange(message.GetMissingEntries())}}
	for _, missing := range message.GetMissingSegments()[:min(len(message.GetMissingSegments()), maxReportedRanges)] {
		added.missingSegments = append(added.missingSegments, decodeRange(missing))
	}
	h.reports[validator] = added
}

func (h *holdings) discardReport(validator int) { h.reports[validator] = report{} }

// getLeastRedundancy returns nil until every running validator has had time to report.
func (h *holdings) getLeastRedundancy() *int32 {
	now := h.env.Scheduler.GetElapsed()
	if h.reportAt == 0 || now < h.startedAt+2*reportInterval {
		return nil
	}
	var missingSegments, missingEntries [][]numberRange
	for _, current := range h.reports {
		if now < current.expiresAt {
			missingSegments, missingEntries = append(missingSegments, current.missingSegments), append(missingEntries, current.missingEntries)
		}
	}
	holderCount := len(missingSegments) - max(countMaxOverlap(missingSegments), countMaxOverlap(missingEntries))
	return new(int32(holderCount - h.env.Log.Committee.GetFaultTolerance() - 1))
}

// areReadable reports whether enough validators hold each of the segments for a read to succeed although f of them lie.
func (h *holdings) areReadable(segments numberRange) bool {
	var missingSegments [][]numberRange
	for _, current := range h.reports {
		if h.env.Scheduler.GetElapsed() < current.expiresAt {
			var clipped []numberRange
			for _, missing := range current.missingSegments {
				clipped = append(clipped, numberRange{max(missing.first, segments.first), min(missing.end, segments.end)})
			}
			missingSegments = append(missingSegments, clipped)
		}
	}
	log := h.env.Log
	return len(missingSegments)-countMaxOverlap(missingSegments) > log.Committee.GetFaultTolerance()+log.ByzantineCount
}

// countMaxOverlap returns the largest number of sets, each a union of ranges, that have a value in common.
func countMaxOverlap(sets [][]numberRange) (maxCount int) {
	for _, candidate := range slices.Concat(sets...) {
		if candidate.isEmpty() {
			continue
		}
		count := 0
		for _, set := range sets {
			if slices.ContainsFunc(set, func(r numberRange) bool { return r.contains(candidate.first) }) {
				count++
			}
		}
		maxCount = max(maxCount, count)
	}
	return maxCount
}
