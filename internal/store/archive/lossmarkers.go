package archive

import (
	"fmt"
	"math"
	"path"

	"github.com/pilgrim-cloud/declog/internal/server/runloop"
)

// lossMarker is an empty object that precedes the upload of a row of zeros. That row is in the object store, so the
// knowledge that it needs a rebuild must not depend on the data directory.
type lossMarker struct{ segmentNumber, entryIndex uint64 }

// noEntryIndex is the entryIndex of a lost bundle of rationales.
const noEntryIndex = math.MaxUint64

func (e *environment) formatLossDirectoryKey() string {
	return formatLogKey(e.Log.ID) + "/lost" + e.formatOwnSuffix()
}

func (e *environment) formatLossKey(marker lossMarker) string {
	return fmt.Sprintf("%s/%d-%d", e.formatLossDirectoryKey(), marker.segmentNumber, marker.entryIndex)
}

// listLossMarkers leaves out temporary files.
func (e *environment) listLossMarkers() (markers []lossMarker, err error) {
	keys, err := e.Bucket.List(e.formatLossDirectoryKey())
	for _, key := range keys {
		var marker lossMarker
		if _, scanErr := fmt.Sscanf(path.Base(key), "%d-%d", &marker.segmentNumber, &marker.entryIndex); scanErr == nil && path.Ext(key) == "" {
			markers = append(markers, marker)
		}
	}
	return markers, err
}

// loadMarkers adds, once per run, the losses that earlier runs have confirmed.
func (d *lossDetector) loadMarkers() {
	if d.isLoadStarted || len(d.env.getCatalog()) == 0 { // The sealer confirms the losses of an unsealed segment again.
		return
	}
	d.isLoadStarted = true
	var markers []lossMarker
	var err error
	d.env.Scheduler.RunJob(runloop.PoolArchive, func() { markers, err = d.env.listLossMarkers() }, func() {
		for _, marker := range markers {
			d.addLoss(marker)
		}
		if err != nil {
			d.env.Scheduler.RunAfter(maxProbeInterval, func() { d.isLoadStarted = false })
		}
	})
}

func (d *lossDetector) putMarker(marker lossMarker, done func(isStored bool)) {
	var err error
	d.env.Scheduler.RunJob(runloop.PoolArchive, func() { err = d.env.Bucket.Put(d.env.formatLossKey(marker), nil) }, func() { done(err == nil) })
}

// deleteMarkers ignores errors, because a remaining marker causes only one needless rebuild after the next start.
func (d *lossDetector) deleteMarkers(segments numberRange) {
	d.env.Scheduler.RunJob(runloop.PoolArchive, func() {
		markers, _ := d.env.listLossMarkers()
		for _, marker := range markers {
			if segments.contains(marker.segmentNumber) {
				_ = d.env.Bucket.Delete(d.env.formatLossKey(marker))
			}
		}
	}, func() {})
}
