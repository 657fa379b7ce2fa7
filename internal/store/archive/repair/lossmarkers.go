package repair

import (
	"fmt"
	"math"
	"path"

	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
)

// lossMarker is an empty object that precedes the upload of a row of zeros. That row is in the object store, so the
// knowledge that it needs a rebuild must not depend on the data directory.
type lossMarker struct{ segmentNumber, entryIndex uint64 }

// noEntryIndex is the entryIndex of a lost bundle of rationales.
const noEntryIndex = math.MaxUint64

func formatLossDirectoryKey(e *environment.Environment) string {
	return format.FormatLogKey(e.Log.ID) + "/lost" + e.FormatOwnSuffix()
}

func formatLossKey(e *environment.Environment, marker lossMarker) string {
	return fmt.Sprintf("%s/%d-%d", formatLossDirectoryKey(e), marker.segmentNumber, marker.entryIndex)
}

// ListLossMarkers leaves out temporary files.
func ListLossMarkers(e *environment.Environment) (markers []lossMarker, err error) {
	keys, err := e.Bucket.List(formatLossDirectoryKey(e))
	for _, key := range keys {
		var marker lossMarker
		if _, scanErr := fmt.Sscanf(path.Base(key), "%d-%d", &marker.segmentNumber, &marker.entryIndex); scanErr == nil && path.Ext(key) == "" {
			markers = append(markers, marker)
		}
	}
	return markers, err
}

// loadMarkers adds, once per run, the losses that earlier runs have confirmed.
func (d *LossDetector) loadMarkers() {
	if d.isLoadStarted || len(d.env.GetCatalog()) == 0 { // The sealer confirms the losses of an unsealed segment again.
		return
	}
	d.isLoadStarted = true
	var markers []lossMarker
	var err error
	d.env.Scheduler.RunJob(runloop.PoolArchive, func() { markers, err = ListLossMarkers(d.env) }, func() {
		for _, marker := range markers {
			d.addLoss(marker)
		}
		if d.isLoaded = err == nil; err != nil {
			d.env.Scheduler.RunAfter(environment.MaxProbeInterval, func() { d.isLoadStarted = false })
		}
	})
}

func (d *LossDetector) putMarker(marker lossMarker, done func(isStored bool)) {
	var err error
	d.env.Scheduler.RunJob(runloop.PoolArchive, func() { err = d.env.Bucket.Put(formatLossKey(d.env, marker), nil) }, func() { done(err == nil) })
}

// deleteMarkers ignores errors, because a remaining marker causes only one needless rebuild after the next start.
func (d *LossDetector) deleteMarkers(segments format.NumberRange) {
	d.env.Scheduler.RunJob(runloop.PoolArchive, func() {
		markers, _ := ListLossMarkers(d.env)
		for _, marker := range markers {
			if segments.Contains(marker.segmentNumber) {
				_ = d.env.Bucket.Delete(formatLossKey(d.env, marker))
			}
		}
	}, func() {})
}
