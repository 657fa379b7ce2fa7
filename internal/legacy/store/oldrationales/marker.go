package oldrationales

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/objectstore"
	"github.com/pilgrim-cloud/declog/signing"
)

// An absent part means that a text is lost only in the object store that was read, which may be an empty mount point.
// So each conversion writes a random ID to the store, and its progress holds only for a store with that marker.

var errOtherBucket = errors.New("the object store lacks the marker of this conversion")

func (o *Store) formatMarkerKey() string {
	return format.FormatLogKey(o.env.Log.ID) + "/conversion" + o.env.FormatOwnSuffix()
}

// compareMarker returns errOtherBucket unless the object store has the marker id. It blocks.
func (o *Store) compareMarker(id []byte) error {
	stored, err := o.env.Bucket.Get(o.formatMarkerKey())
	if objectstore.IsLoss(err) || err == nil && (len(id) == 0 || !bytes.Equal(stored, id)) {
		return errOtherBucket
	}
	return err
}

// awaitsOldBucket reports whether the texts that the conversion lacks may be in an object store that has not been mounted since the upgrade.
func (c *Converter) awaitsOldBucket() bool {
	return c.expectsParts && c.hasMissedText && !c.hasFoundPart
}

// checkMarker begins the conversion again if the object store is not the one that it has read. The caller has set isBusy.
func (c *Converter) checkMarker() {
	now, id := c.env.Scheduler.GetElapsed(), c.markerID
	nextID := signing.Hash("conversion", c.env.Nonce[:], id, binary.BigEndian.AppendUint64(nil, uint64(now)))
	var compareErr, putErr error
	c.env.Scheduler.RunJob(runloop.PoolArchive, func() {
		if compareErr = c.compareMarker(id); errors.Is(compareErr, errOtherBucket) {
			putErr = c.env.Bucket.Put(c.formatMarkerKey(), nextID[:])
		}
	}, func() {
		if errors.Is(compareErr, errOtherBucket) && (id != nil || putErr == nil) {
			if c.converted, c.hasLeftHotWindow, c.markerID = (format.NumberRange{}), false, nil; putErr == nil {
				c.markerID = nextID[:]
			}
			c.hasFoundPart, c.hasMissedText = false, false
			c.segments.Purge()
		}
		c.isBusy, c.markerDueAt = false, c.env.Scheduler.GetElapsed()+environment.MaxProbeInterval
		c.ConvertEntries(c.history)
	})
}
