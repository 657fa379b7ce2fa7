package bench

import (
	"bytes"
	"cmp"
	"encoding/gob"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/durable"
	"github.com/pilgrim-cloud/declog/internal/lab/scenario"
	"github.com/pilgrim-cloud/declog/internal/textfile"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
	"github.com/pilgrim-cloud/declog/verify"
)

// Record is what one load generator has observed. All times are offsets from the start of the run.
type Record struct {
	Seed                           uint64
	GeneratorIndex, GeneratorCount int
	Samples                        []sample
	Claims                         []claimSample
	// ReadEntries holds the answers to the random reads, and a sample of the followers' entries.
	ReadEntries []entryReference
	StartTime   time.Time
	Faults      []scenario.Fault
	// LogGrowth is the number of entries by which the costs in Totals are divided.
	LogGrowth uint64
	// Totals holds the fields of the report that no sample determines.
	Totals         Report
	Timeout        time.Duration
	Timeline       Timeline
	HasLyingServer bool
	Usage          ProcessUsage
}

// sample is the result of one proposal. Its fields are exported for encoding/gob.
type sample struct {
	// Lag is the generator's own delay of the send, which Latency includes.
	Scheduled, Lag, Upload, Latency, JudgeTime time.Duration
	// Refusal is the delay of the first refusal because of the load, or 0.
	Refusal time.Duration
	Entry   entryReference
	// Outcome is unspecified if the submission failed.
	Expected, Outcome                          pb.Outcome
	EscalationReason                           pb.EscalationReason
	IsQuiet, IsFlood, HasPanel, HasPlainQuorum bool
	// These select the class in Report.Breakdown.
	GroupSize    int
	BundleBytes  uint64
	IsShortLived bool
	IsBusiest    bool
}

func (s sample) isDecided() bool { return s.Outcome != pb.Outcome_OUTCOME_UNSPECIFIED }

// WriteRecords stores the records of one generator's runs, for MergeRecords of the same build.
func WriteRecords(path string, records []*Record) error {
	var encoded bytes.Buffer
	if err := gob.NewEncoder(&encoded).Encode(records); err != nil {
		return err
	}
	return durable.WriteFile(path, encoded.Bytes(), 0o644)
}

func readRecords(path string) (records []*Record, err error) {
	file, err := textfile.OpenFile(path, textfile.MaxRecordsBytes)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if err := gob.NewDecoder(file).Decode(&records); err != nil {
		return nil, fmt.Errorf("%s is not a file of bench --record: %w", path, err)
	}
	return records, nil
}

// MergeRecords reads the files of all generators, in any order, and returns a report for each of their runs.
// externalFaults are those that no step has applied, in the format of scenario.ParseFault.
func MergeRecords(paths []string, window Window, externalFaults ...string) (reports []*Report, err error) {
	var runs [][]*Record
	for _, path := range paths {
		records, err := readRecords(path)
		if err != nil {
			return nil, err
		}
		for _, record := range records {
			if index := slices.IndexFunc(runs, func(run []*Record) bool { return run[0].Seed == record.Seed }); index >= 0 {
				runs[index] = append(runs[index], record)
			} else {
				runs = append(runs, []*Record{record})
			}
		}
	}
	for _, records := range runs {
		slices.SortFunc(records, func(left, right *Record) int { return left.GeneratorIndex - right.GeneratorIndex })
		for index, record := range records {
			if record.GeneratorIndex != index || record.GeneratorCount != len(records) {
				return nil, fmt.Errorf("the run with seed %d has %d records, expected one from each of its %d generators", record.Seed, len(records), record.GeneratorCount)
			}
		}
		for _, text := range externalFaults {
			fault, err := scenario.ParseFault(text, records[0].StartTime)
			if err != nil {
				return nil, err
			}
			records[0].Faults = append(records[0].Faults, fault)
		}
		reports = append(reports, BuildReport(records, window))
	}
	return reports, nil
}

// recorder collects the samples of a run. It is safe for concurrent use.
type recorder struct {
	log   *genesis.Log
	start time.Time

	mutex                             sync.Mutex
	record                            Record
	progressIndex, claimProgressIndex int
}

// addResult records one submission. getJudgeTime is called only for a commit.
func (r *recorder) addResult(s sample, decision *verify.Decision, err error, getJudgeTime func() time.Duration) {
	s.Latency = time.Since(r.start) - s.Scheduled
	if err == nil {
		s.Outcome, s.HasPanel, s.HasPlainQuorum = decision.Outcome, decision.Panel != nil, hasPlainQuorum(r.log, decision)
		s.Entry = newEntryReference(decision)
		s.EscalationReason = decision.Certificate.GetEntry().GetDecision().GetEscalationReason()
	}
	if s.Outcome == pb.Outcome_OUTCOME_COMMITTED {
		s.JudgeTime = getJudgeTime()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.record.Samples = append(r.record.Samples, s); err != nil && !s.IsFlood {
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
	claims := r.record.Claims[r.claimProgressIndex:]
	r.claimProgressIndex += len(claims)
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
		Claims: summarizeClaims(claims, Window{}, r.record.Timeout),
	}
}
