package repair

import (
	"bytes"
	"errors"
	"fmt"
	"runtime"
	"slices"

	"github.com/pilgrim-cloud/declog/internal/net/readquota"
	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/archive/read"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// A helper's response has the runs of a part in the order in which its steps load them. The requester knows all sizes
// from the header and the listings, and computes its row of a listing from the content.
//
//	data = (content of a listing | (shard | proof) of each encoding of another run)...
const (
	// A byte that a helper reads costs 1/helpChargeDivisor of the requester's quota, so one validator can make all
	// others read 3 GiB/s together. A request costs as much as partRequestBytes more, for the headers.
	helpChargeDivisor = 12
	partRequestBytes  = 64 << 10
	// After the shards of about maxChunkBytes of content, which take a few milliseconds, other goroutines get the core.
	maxChunkBytes = 256 << 10
)

var errUnknownPart = errors.New("the sealed segment has no such part")

// helper rebuilds parts of the object of any member, including this validator.
//
// Invariants:
//
//  1. It takes only numbers from a request, and all roots from its own catalog. False roots would make it blame the
//     holders of correct rows.
//  2. A response has only what the requester could compute from byte ranges that it may read itself.
//  3. It has at most getMaxHelperLoad parts of each requester, and decodes them within the throttle of all rebuilds.
type helper struct {
	env        *environment.Environment
	readers    *read.Factory
	fetcher    *read.Fetcher
	throttle   *throttle
	requesters []requesterState
	// isExposing is set while the senders of a wrong span are searched.
	isExposing bool
}

type requesterState struct {
	quota     readquota.Quota
	partCount int
}

// getMaxHelperLoad returns the number of parts that a helper takes from one requester at a time.
func getMaxHelperLoad(env *environment.Environment) int {
	return max(4, 32/env.Log.Committee.GetSize())
}

func newHelper(readers *read.Factory, fetcher *read.Fetcher, throttle *throttle) *helper {
	h := &helper{env: readers.Env, readers: readers, fetcher: fetcher, throttle: throttle}
	for range h.env.Log.Committee.GetSize() {
		h.requesters = append(h.requesters, requesterState{quota: readquota.New(h.env.Log.Committee.GetSize())})
	}
	return h
}

// partJob is the work on one request.
type partJob struct {
	part objectPart
	// rows has the layout of the requester, and keeps no row.
	rows *partRows
	span *read.Span
	data []byte
	// failedRun is the run that span did not restore.
	failedRun *format.Run
}

// ServePart answers a member's request with rebuilt_part. It passes done the data, or nil, in a later turn of the loop.
func (h *helper) ServePart(peer int, request *pb.SegmentReadRequest, done func(data []byte)) {
	scheduler, requester := h.env.Scheduler, &h.requesters[peer]
	if requester.partCount >= getMaxHelperLoad(h.env) {
		scheduler.RunAfter(0, func() { done(nil) })
		return
	}
	requester.partCount++
	finish := func(data []byte) {
		requester.partCount--
		done(data)
	}
	charge := func(byteCount uint64) {
		if peer != h.env.Self {
			requester.quota.ChargeBytes(scheduler.GetElapsed(), int(byteCount/helpChargeDivisor))
		}
	}
	charge(partRequestBytes)
	scheduler.RunAfter(requester.quota.GetDelay(scheduler.GetElapsed()), func() {
		read.Run(h.readers, func(reader *read.Reader) (*partJob, error) {
			return h.findPart(reader, peer, request)
		}, func(job *partJob, err error) {
			if err != nil {
				finish(nil)
				return
			}
			spanBytes := job.part.getSize() * uint64(job.rows.layout.GetDataShardCount())
			charge(spanBytes)
			h.fetchSpan(job, peer, spanBytes, finish)
		})
	})
}

func (h *helper) findPart(reader *read.Reader, peer int, request *pb.SegmentReadRequest) (*partJob, error) {
	segment, err := reader.FindSegmentByNumber(request.GetNumber())
	if err != nil {
		return nil, err
	}
	layout, err := h.env.GetLayout(segment)
	if err != nil {
		return nil, err
	}
	layout.ShardIndex = environment.GetShardIndex(peer, segment.GetShardCount())
	parts, err := loadParts(reader, segment, layout)
	if err != nil {
		return nil, err
	}
	byteRange := format.DecodeRange(request.GetRebuiltPart())
	position := slices.IndexFunc(parts, func(part objectPart) bool { return part.byteRange == byteRange })
	if position < 0 || !bytes.Equal(format.GetHeaderRoot(segment), request.GetHeaderRoot()) {
		return nil, errUnknownPart
	}
	job := &partJob{part: parts[position], rows: newPartRows(h.env, segment, layout, parts[position])}
	job.rows.loadRun = job.appendRun
	return job, nil
}

func (h *helper) fetchSpan(job *partJob, peer int, spanBytes uint64, done func([]byte)) {
	h.throttle.admitSpan(spanBytes, func(release func()) {
		startedAt := h.env.Scheduler.GetElapsed()
		h.fetcher.FetchSpan(job.rows.segment, job.rows.layout, job.part.byteRange, peer, func(span *read.Span) {
			h.throttle.resizeWindow(spanBytes, h.env.Scheduler.GetElapsed()-startedAt)
			job.span = span
			h.decodeSteps(job, job.part.steps, func(data []byte) {
				release()
				done(data)
			})
		})
	})
}

// decodeSteps refuses the part after a wrong row, so that the requester asks another helper during the search for it.
func (h *helper) decodeSteps(job *partJob, steps []restoreStep, done func([]byte)) {
	if job.span == nil || len(steps) == 0 {
		done(job.data)
		return
	}
	var err error
	h.throttle.runDecoding(func() { err = steps[0].copyRows(job.rows) }, func() {
		if err == nil {
			h.decodeSteps(job, steps[1:], done)
			return
		}
		if job.failedRun != nil && !h.isExposing {
			h.isExposing = true
			h.fetcher.ExposeWrongRows(job.span, *job.failedRun, func() { h.isExposing = false })
		}
		done(nil)
	})
}

// appendRun adds a run to the response.
func (j *partJob) appendRun(run format.Run, isListing bool) (*format.DecodedRun, error) {
	if j.data == nil {
		j.data = make([]byte, 0, j.part.getSize()*3/2+j.part.listingBytes)
	}
	for len(run.Encodings) > 0 {
		chunk := j.cutChunk(&run)
		contents, shards, err := j.span.DecodeShards(chunk)
		if err != nil {
			j.failedRun = &chunk
			return nil, err
		}
		if isListing {
			j.data = append(j.data, contents[0]...)
			return &format.DecodedRun{Contents: contents}, nil
		}
		for _, shard := range shards {
			j.data = append(append(j.data, shard.GetData()...), shard.GetProof()...)
		}
		runtime.Gosched()
	}
	return &format.DecodedRun{}, nil
}

// cutChunk removes its result from the start of run.
func (j *partJob) cutChunk(run *format.Run) format.Run {
	chunk, count := *run, 0
	for size := uint64(0); count < len(run.Encodings) && size < maxChunkBytes; count++ {
		size += run.Encodings[count].GetPackedSize()
	}
	chunk.Encodings, run.Encodings = run.Encodings[:count], run.Encodings[count:]
	if !run.IsUnit {
		chunk.Bundles, run.Bundles = run.Bundles[:count], run.Bundles[count:]
	}
	run.Offset += j.rows.layout.GetRunSize(chunk)
	return chunk
}

// verifyPart fills rows from a helper's response, and returns an error unless that proves each of them.
func verifyPart(rows *partRows, part objectPart, data []byte) error {
	response := &partResponse{layout: rows.layout, remaining: data}
	rows.loadRun = response.verifyRun
	defer func() { rows.loadRun = nil }() // The rows must not keep data alive.
	for _, step := range part.steps {
		if err := step.copyRows(rows); err != nil {
			return err
		}
	}
	if len(response.remaining) > 0 {
		return fmt.Errorf("%d bytes follow the last run, expected none", len(response.remaining))
	}
	return nil
}

type partResponse struct {
	layout    format.Layout
	remaining []byte
}

// takeBytes returns fewer than count bytes at the end of the response, which then fail their verification.
func (r *partResponse) takeBytes(count uint64) []byte {
	count = min(count, uint64(len(r.remaining)))
	taken := r.remaining[:count:count]
	r.remaining = r.remaining[count:]
	return taken
}

func (r *partResponse) verifyRun(run format.Run, isListing bool) (*format.DecodedRun, error) {
	layout, index := r.layout, r.layout.ShardIndex
	decoded := &format.DecodedRun{Row: make([]byte, 0, layout.GetRunSize(run))}
	for _, encoding := range run.Encodings {
		shard := &pb.Shard{ShardRoot: encoding.GetShardRoot(), Index: uint32(index)}
		var err error
		if isListing {
			decoded.Contents = [][]byte{r.takeBytes(encoding.GetPackedSize())}
			shard, err = layout.DeriveShard(encoding, decoded.Contents[0], index)
		} else {
			shard.Data = r.takeBytes(layout.GetShardSize(encoding.GetPackedSize()))
			shard.Proof = r.takeBytes(uint64(layout.GetProofSize(index)))
			err = layout.VerifyShard(encoding, shard, index)
		}
		switch {
		case err != nil:
			return nil, fmt.Errorf("the row at offset %d: %w", run.Offset+uint64(len(decoded.Row)), err)
		case run.IsUnit:
			decoded.Row = layout.AppendUnitRow(decoded.Row, shard)
		default:
			decoded.Row = append(decoded.Row, shard.GetData()...)
		}
	}
	return decoded, nil
}
