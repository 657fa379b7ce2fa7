package oldrationales

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"math"
	"slices"

	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/archive/read"
	"github.com/pilgrim-cloud/declog/internal/store/archive/repair"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// Departures converts the texts that only the disks of departed validators in this validator's custody have.
// A departed validator cannot do that itself, because it has no ledger and may read no evidence. So its custodian asks it for each text.
type Departures struct {
	env        *environment.Environment
	departures []*departure
}

type departure struct {
	name      string
	converter *Converter
	// isFinished is set once the converted texts are in durable bundles.
	isFinished bool
}

func NewDepartures(old *Store, losses *repair.LossDetector, progress *pb.ArchiveProgress) *Departures {
	d := &Departures{env: old.env}
	for peer, validator := range old.env.Log.ListPeers() {
		if name := validator.GetName(); peer >= old.env.Log.Committee.GetSize() && old.custodians[name] == old.env.Self {
			converter := NewConverter(old, losses, nil)
			converter.departedPeer = &peer
			d.departures = append(d.departures, &departure{name, converter, slices.Contains(progress.GetConvertedDepartures(), name)})
		}
	}
	return d
}

func (d *Departures) ConvertEntries(history ledger.OldHistory) {
	for _, departed := range d.departures {
		if !departed.isFinished {
			departed.converter.ConvertEntries(history)
			departed.isFinished = history.IsFinal && departed.converter.CountUnconverted() == 0 && (history.LogSize == 0 || !d.hasQueuedConversion())
		}
	}
}

func (d *Departures) hasQueuedConversion() bool {
	queued, _ := d.env.Store.PeekRationales(math.MaxInt)
	return slices.ContainsFunc(queued, func(text storage.QueuedRationale) bool { return text.IsConverted })
}

// ListNames returns the departed validators in this validator's custody whose conversion is, or is not, finished.
func (d *Departures) ListNames(isFinished bool) (names []string) {
	for _, departed := range d.departures {
		if departed.isFinished == isFinished {
			names = append(names, departed.name)
		}
	}
	return names
}

// fetchDepartedTexts fails unless the departed validator has answered for each text of step. While that one is silent,
// it is asked only for the texts that no durable bundle has, so one that converted its texts may be gone.
func (c *Converter) fetchDepartedTexts(step *conversionStep, done func(error)) {
	outstandingCount := 1
	finishCheck := func() {
		if outstandingCount--; outstandingCount == 0 {
			c.requestDepartedTexts(step, done)
		}
	}
	if c.isDepartedSilent {
		for _, decision := range step.decisions {
			texts := decision.archived
			decision.archived, outstandingCount = nil, outstandingCount+len(texts)
			for _, text := range texts {
				c.checkNeeded(decision.entry, text, func(isNeeded bool) {
					if isNeeded {
						decision.archived = append(decision.archived, text)
					}
					finishCheck()
				})
			}
		}
	}
	finishCheck()
}

func (c *Converter) requestDepartedTexts(step *conversionStep, done func(error)) {
	var firstErr error
	var departedRange format.NumberRange
	outstandingCount := 1
	finishRequest := func() {
		if outstandingCount--; outstandingCount > 0 {
			return
		}
		if departedRange.First == 0 && departedRange.End >= step.converted.End { // It converted its texts before it departed.
			step.converted, step.decisions, firstErr = departedRange, nil, nil
		}
		done(firstErr)
	}
	for _, decision := range step.decisions {
		for _, missing := range decision.archived {
			outstandingCount++
			request := &pb.SegmentReadRequest{Number: missing.segmentNumber, OldRationaleDigest: missing.digest[:], OldRationaleEntryIndex: decision.entry.GetIndex()}
			c.fetcher.QueryPeer(*c.departedPeer, request, func(response *pb.SegmentReadResponse) {
				if c.isDepartedSilent = response == nil; response.GetConvertedEntries() != nil {
					departedRange = format.DecodeRange(response.GetConvertedEntries())
				}
				if sha256.Sum256(response.GetData()) == missing.digest {
					decision.texts = append(decision.texts, response.GetData())
				} else if !response.GetIsPartAbsent() {
					firstErr = cmp.Or(firstErr, fmt.Errorf("%w: peer %d has not answered for the rationale %s", read.ErrUnavailable, *c.departedPeer, missing.digest))
				}
				finishRequest()
			})
		}
	}
	finishRequest()
}
