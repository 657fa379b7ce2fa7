package repair

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"path"

	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/signing"
)

// lossMarker is an object that precedes the upload of a row of zeros. That row is in the object store, so the
// knowledge that it needs a rebuild must not depend on the data directory. Its content is this validator's signature.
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

// signMarker is deterministic.
func signMarker(e *environment.Environment, marker lossMarker) []byte {
	if e.Signer == nil {
		return nil
	}
	return e.Signer.Sign(signing.Scope{LogID: e.Log.ID}.BuildMessage("loss-marker", []byte(formatLossKey(e, marker))))
}

// readMarkers omits the entry of each marker that a predecessor may have written. Such a marker causes only a rebuild
// of its segment, which confirms a real loss again.
func readMarkers(e *environment.Environment) ([]lossMarker, error) {
	markers, err := ListLossMarkers(e)
	if !e.MayHaveAdoptedBucket() {
		return markers, err
	}
	for position, marker := range markers {
		signature, readErr := e.Bucket.Get(formatLossKey(e, marker))
		if err = cmp.Or(err, readErr); len(signature) == 0 || !bytes.Equal(signature, signMarker(e, marker)) {
			markers[position].entryIndex = noEntryIndex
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
	d.env.Scheduler.RunJob(runloop.PoolArchive, func() { markers, err = readMarkers(d.env) }, func() {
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
	d.env.Scheduler.RunJob(runloop.PoolArchive, func() { err = d.env.Bucket.Put(formatLossKey(d.env, marker), signMarker(d.env, marker)) }, func() { done(err == nil) })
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
