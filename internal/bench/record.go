package bench

import (
	"bytes"
	"cmp"
	"encoding/gob"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/durable"
	"github.com/pilgrim-cloud/declog/internal/textfile"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
	"github.com/pilgrim-cloud/declog/verify"
)

// Record is what one load generator has observed. All times are offsets from the start of the run.
type Record struct {
	Samples []sample
	// Totals holds the fields of the report that no sample determines.
	Totals  Report
	Timeout time.Duration
	// LastStep is negative if this generator applied no step of a scenario.
	LastStep       time.Duration
	HasLyingServer bool
}

// sample is the result of one proposal. Its fields are exported for encoding/gob.
type sample struct {
	// Lag is the generator's own delay of the send, which Latency includes.
	Scheduled, Lag, Latency, JudgeTime time.Duration
	// Outcome is unspecified if the submission failed.
	Expected, Outcome                 pb.Outcome
	IsQuiet, HasPanel, HasPlainQuorum bool
}

// WriteFile stores the record for ReadRecordFile of the same build.
func (r *Record) WriteFile(path string) error {
	var encoded bytes.Buffer
	if err := gob.NewEncoder(&encoded).Encode(r); err != nil {
		return err
	}
	return durable.WriteFile(path, encoded.Bytes(), 0o644)
}

// ReadRecordFile loads the result of WriteFile.
func ReadRecordFile(path string) (*Record, error) {
	file, err := textfile.OpenFile(path, textfile.MaxRecordsBytes)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	record := &Record{}
	if err := gob.NewDecoder(file).Decode(record); err != nil {
		return nil, fmt.Errorf("%s is not a file of bench --record: %w", path, err)
	}
	return record, nil
}

// recorder collects the samples of a run. It is safe for concurrent use.
type recorder struct {
	log   *genesis.Log
	start time.Time

	mutex         sync.Mutex
	record        Record
	progressIndex int
}

// addResult records one submission. getJudgeTime is called only for a commit.
func (r *recorder) addResult(arrival Arrival, lag time.Duration, expected pb.Outcome, decision *verify.Decision, err error, getJudgeTime func() time.Duration) {
	s := sample{Scheduled: arrival.Offset, Lag: lag, Latency: time.Since(r.start) - arrival.Offset, Expected: expected, IsQuiet: arrival.isQuiet}
	if err == nil {
		s.Outcome, s.HasPanel, s.HasPlainQuorum = decision.Outcome, decision.Panel != nil, hasPlainQuorum(r.log, decision)
	}
	if s.Outcome == pb.Outcome_OUTCOME_COMMITTED {
		s.JudgeTime = getJudgeTime()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.record.Samples = append(r.record.Samples, s); err != nil {
		r.record.Totals.FirstError = cmp.Or(r.record.Totals.FirstError, err.Error())
	}
}

// hasPlainQuorum reports whether the entry's endorsements, unchecked and unscaled, exceed two thirds of the weight,
// which is the weight of the panel if one committed.
func hasPlainQuorum(log *genesis.Log, decision *verify.Decision) bool {
	// The verifier has decoded the same bitmap.
	endorsers, _ := validatorset.Decode(decision.Entry.GetDecision().GetVotes().GetEndorsedBy(), len(log.Validators))
	var endorsingWeight, totalWeight uint64
	for index, validator := range log.Validators {
		if decision.Panel != nil && !decision.Panel.Members.Contains(index) {
			continue
		}
		totalWeight += uint64(validator.GetWeight())
		if endorsers.Contains(index) {
			endorsingWeight += uint64(validator.GetWeight())
		}
	}
	return 3*endorsingWeight > 2*totalWeight
}

func (r *recorder) takeProgress() Progress {
	r.mutex.Lock()
	samples := r.record.Samples[r.progressIndex:]
	r.progressIndex += len(samples)
	r.mutex.Unlock()
	var latencies []time.Duration
	for _, s := range samples {
		if s.Outcome == pb.Outcome_OUTCOME_COMMITTED {
			latencies = append(latencies, s.Latency)
		}
	}
	return Progress{
		ElapsedSeconds: math.Round(time.Since(r.start).Seconds()), Commits: len(latencies),
		CommitP50Ms: getPercentileMs(latencies, 50), CommitP99Ms: getPercentileMs(latencies, 99),
	}
}
