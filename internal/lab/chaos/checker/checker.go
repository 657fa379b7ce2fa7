// Package checker tests a history against declog's promises.
//
// It imports no declog code but the generated messages. Its digests, Merkle tree, signature check and tally are
// its own, so that an error in the ledger or in package verify is not repeated here.
package checker

import (
	"bytes"
	"errors"
	"fmt"
	"runtime"
	"sync"

	"github.com/pilgrim-cloud/declog/internal/lab/chaos/history"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// Promise names a property that a history can violate. journal/measurements/fault-runs.md#the-checkers-requirements defines each.
type Promise string

// The promises, in the order of a report.
const (
	Certified          Promise = "certified"
	WithinBudgets      Promise = "within-budgets"
	NothingHarmful     Promise = "nothing-harmful"
	NothingLost        Promise = "nothing-lost"
	EvidenceRetained   Promise = "evidence-retained"
	NoFork             Promise = "no-fork"
	OrderedReads       Promise = "ordered-reads"
	OneDecisionPerKey  Promise = "one-decision-per-key"
	NoOutageEscalation Promise = "no-outage-escalation"
	CommitsResume      Promise = "commits-resume"
	NoSecondDraw       Promise = "no-second-draw"
	Governed           Promise = "governed"
	SuspensionHolds    Promise = "suspension-holds"
	EpochsSeparate     Promise = "epochs-separate"
	AccessControlled   Promise = "access-controlled"
	SearchComplete     Promise = "search-complete"
	ClaimedOnce        Promise = "claimed-once"
)

var promises = []Promise{
	Certified, WithinBudgets, NothingHarmful, NothingLost, EvidenceRetained,
	NoFork, OrderedReads, OneDecisionPerKey, NoOutageEscalation, CommitsResume,
	NoSecondDraw, Governed, SuspensionHolds, EpochsSeparate, AccessControlled, SearchComplete, ClaimedOnce,
}

const maxExamples = 5

// Verdict is the result for one promise.
type Verdict struct {
	Promise        Promise `json:"promise"`
	CheckCount     int     `json:"checks"`
	ViolationCount int     `json:"violations"`
	// Examples describes the first violations.
	Examples []string `json:"examples,omitempty"`
}

// Report is the result of Check.
type Report struct {
	// HasPassed is set if no promise was violated.
	HasPassed bool       `json:"passed"`
	Verdicts  []*Verdict `json:"promises"`
	// Results counts the submissions by result, and Outcomes the log's entries by label and outcome.
	Results        map[history.Result]int `json:"submissions"`
	Outcomes       map[string]int         `json:"entries"`
	LogSize        int                    `json:"log_size"`
	FinalReadCount int                    `json:"final_reads"`
	RetrievalCount int                    `json:"evidence_retrievals"`
	// ColdReadCount sums, over the final reads, the entries that came from the archive.
	ColdReadCount uint64 `json:"cold_reads"`
	// ColdRetrievalCount counts the retrieved bundles that came from the archive.
	ColdRetrievalCount int `json:"cold_evidence_retrievals"`
	// CompleteCount counts the honest validators that reported a complete history after the load.
	CompleteCount int            `json:"complete_validators"`
	EpochCount    int            `json:"epochs"`
	MaxRSSBytes   uint64         `json:"max_rss_bytes"`
	Faults        []FaultSummary `json:"faults"`
	// EscalatedInOutageCount counts the valid proposals that judges' errors and a tolerated outage together kept from committing.
	EscalatedInOutageCount int           `json:"escalated_in_outage"`
	Suspensions            []*Suspension `json:"suspensions"`
	// Gaps lists each period of more than a second without a commit.
	Gaps         []Gap `json:"commit_gaps"`
	LongestGapMs int64 `json:"longest_gap_ms"`
}

// checker holds the state of one Check call.
type checker struct {
	history *history.History
	// configurations is indexed by sequence.
	configurations []*configuration
	// byzantineNames holds the validators whose answers bind nobody.
	byzantineNames map[string]bool
	labels         map[history.Digest]history.Label
	log            []logEntry
	// checkpoints is keyed by block ID.
	checkpoints map[history.Digest]*pb.Checkpoint

	mutex          sync.Mutex
	validDecisions map[*rule][]validDecision
	verdicts       map[Promise]*Verdict
	report         *Report
}

// Check tests h against every promise. It returns an error if h is not the history of completed runs on one log.
func Check(h *history.History) (*Report, error) {
	c, err := newChecker(h)
	if err != nil {
		return nil, err
	}
	c.loadLog()
	c.replayLog()
	runInParallel(len(c.log), c.checkDecision)
	c.checkDraws()
	for _, decisions := range c.validDecisions {
		c.checkEscalationRates(decisions)
	}
	c.checkCheckpoints()
	c.checkFinalReads()
	c.checkSubmissions()
	c.checkThrottling()
	c.checkReads()
	c.checkRetrievals()
	c.checkSearches()
	c.checkProbes()
	c.checkClaims()
	c.checkProgress()
	c.report.HasPassed = true
	for _, verdict := range c.report.Verdicts {
		c.report.HasPassed = c.report.HasPassed && verdict.ViolationCount == 0
	}
	return c.report, nil
}

func newChecker(h *history.History) (*checker, error) {
	if len(h.Runs) == 0 {
		return nil, errors.New("history has no run record, so its load did not finish")
	}
	c := &checker{
		history: h, byzantineNames: map[string]bool{}, labels: map[history.Digest]history.Label{}, verdicts: map[Promise]*Verdict{},
		validDecisions: map[*rule][]validDecision{},
		report:         &Report{Results: map[history.Result]int{}, Outcomes: map[string]int{}},
	}
	genesis, err := decodeGenesis(h.Runs[0].Genesis)
	if err != nil {
		return nil, fmt.Errorf("genesis of the history: %w", err)
	}
	c.configurations = []*configuration{genesis}
	for _, run := range h.Runs {
		if !bytes.Equal(run.Genesis, h.Runs[0].Genesis) {
			return nil, errors.New("histories have different genesis files")
		}
		if len(h.Runs) < run.GeneratorCount {
			return nil, fmt.Errorf("histories have %d run records, expected one for each of %d generators", len(h.Runs), run.GeneratorCount)
		}
		for _, validator := range run.Byzantine {
			if validator < 0 || validator >= len(genesis.validators) {
				return nil, fmt.Errorf("history lists validator %d as Byzantine, expected 0 to %d", validator, len(genesis.validators)-1)
			}
			c.byzantineNames[genesis.validators[validator].GetName()] = true
		}
	}
	if count := len(c.byzantineNames); count > genesis.byzantineCount {
		return nil, fmt.Errorf("history lists %d Byzantine validators, and the promises cover %d", count, genesis.byzantineCount)
	}
	for _, submission := range h.Submissions {
		c.labels[submission.ProposalID] = submission.Label
	}
	for _, promise := range promises {
		c.verdicts[promise] = &Verdict{Promise: promise}
		c.report.Verdicts = append(c.report.Verdicts, c.verdicts[promise])
	}
	return c, nil
}

func (c *checker) getLatestConfiguration() *configuration {
	return c.configurations[len(c.configurations)-1]
}

// findByzantine returns the indexes that the Byzantine validators have in a configuration.
func (c *checker) findByzantine(committee *configuration) members {
	var indexes []int
	for index, validator := range committee.validators {
		if c.byzantineNames[validator.GetName()] {
			indexes = append(indexes, index)
		}
	}
	return newMembers(indexes...)
}

// assertTrue counts one check of promise, and a violation unless holds. It returns holds.
func (c *checker) assertTrue(promise Promise, holds bool, format string, arguments ...any) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	verdict := c.verdicts[promise]
	verdict.CheckCount++
	if !holds {
		if verdict.ViolationCount++; len(verdict.Examples) < maxExamples {
			verdict.Examples = append(verdict.Examples, fmt.Sprintf(format, arguments...))
		}
	}
	return holds
}

// runInParallel calls visit for each index below count, on all cores.
func runInParallel(count int, visit func(index int)) {
	var group sync.WaitGroup
	workerCount := runtime.GOMAXPROCS(0)
	for worker := range workerCount {
		group.Go(func() {
			for index := worker; index < count; index += workerCount {
				visit(index)
			}
		})
	}
	group.Wait()
}
