package calibration

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/text/unicode/norm"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/simconfig"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

var (
	truthValues   = map[string]bool{"valid": true, "invalid": false}
	verdictValues = map[string]pb.Verdict{
		"endorse": pb.Verdict_VERDICT_ENDORSE, "reject": pb.Verdict_VERDICT_REJECT, "abstain": pb.Verdict_VERDICT_ABSTAIN,
	}
	// abstentionReasons maps the result of removeSeparators to a reason.
	abstentionReasons = func() map[string]pb.AbstentionReason {
		reasons := map[string]pb.AbstentionReason{"": pb.AbstentionReason_ABSTENTION_REASON_UNSPECIFIED}
		for name, number := range pb.AbstentionReason_value {
			reasons[removeSeparators(strings.TrimPrefix(name, "ABSTENTION_REASON_"))] = pb.AbstentionReason(number)
		}
		return reasons
	}()
)

// Votes is a complete table of labelled votes: every validator that is not quarantined has one verdict on every case.
type Votes struct {
	minDistancesByDomain map[string]float64
	drawCountsByDomain   map[string]uint32
	// Validators is the committee that the caller supplied, or else the file's validators sorted by name.
	Validators []*pb.Validator
	// ModifiedAt is the modification time of the file. No vote is newer, and one without judged_at is taken to be as old.
	ModifiedAt time.Time
	cases      []*labelledCase
	// policyDigests maps each domain to its policy_digest, which is empty without that column.
	policyDigests map[string]string
	// hasJudgeVersions is set if the file has the column judge_version.
	hasJudgeVersions bool
}

type caseKey struct{ domain, item string }

type labelledCase struct {
	caseKey
	firstLine int
	isValid   bool
	// verdicts is indexed by validator, and is VERDICT_UNSPECIFIED where the file has no vote.
	verdicts []pb.Verdict
	// judgedAt is the earliest judged_at of the case's rows, or zero.
	judgedAt time.Time
	support  obligationSupport
	// isRepeated is set if the column distinct is false.
	isRepeated bool
	// failedCallers names the validators whose abstention stands for a call that the judge did not answer.
	failedCallers []string
}

// votesReader holds the state of ReadVotes.
type votesReader struct {
	Votes
	hasFixedCommittee bool
	// isForChange and ignoredNames are set by ReadVotesFileForChange.
	isForChange      bool
	ignoredNames     []string
	validatorIndexes map[string]int
	// validatorOrigins says where each validator's attributes come from, for error messages.
	validatorOrigins []string
	casesByKey       map[caseKey]*labelledCase
}

// ReadVotes parses a CSV file with the columns item_id, domain, truth, validator, lineage and verdict, and
// optionally weight, source, judge_version, policy_digest, judged_at, meets_obligations, abstention_reason, min_distance, draw_count and distinct.
// If committee is not nil, the file must agree with it.
func ReadVotes(source io.Reader, committee []*pb.Validator) (*Votes, error) {
	return new(votesReader).readVotes(source, committee)
}

func (r *votesReader) readVotes(source io.Reader, committee []*pb.Validator) (*Votes, error) {
	r.hasFixedCommittee, r.validatorIndexes, r.casesByKey = committee != nil, map[string]int{}, map[caseKey]*labelledCase{}
	r.policyDigests, r.drawCountsByDomain = map[string]string{}, map[string]uint32{}
	for _, validator := range committee {
		r.addValidator(validator, "in genesis")
	}
	addRow := func(source row) error {
		if slices.Contains(r.ignoredNames, source.cells[columnValidator]) {
			return nil
		}
		return r.addRow(source)
	}
	if err := readRows(source, addRow); err != nil {
		return nil, err
	}
	if len(r.cases) == 0 {
		return nil, errors.New("file has a header but no votes")
	}
	for _, labelled := range r.cases {
		for index, validator := range r.Validators {
			if labelled.getVerdict(index) == pb.Verdict_VERDICT_UNSPECIFIED && !validator.GetQuarantined() {
				return nil, fmt.Errorf("line %d: item %q of domain %q has no vote of validator %q; "+
					"ask its judge again, add a new validator with --quarantine, "+
					"or record abstain with the abstention_reason judge_unavailable for a failed call",
					labelled.firstLine, labelled.item, labelled.domain, validator.GetName())
			}
		}
	}
	if !r.hasFixedCommittee {
		r.sortValidators()
	}
	return &r.Votes, nil
}

func (c *labelledCase) getVerdict(validator int) pb.Verdict {
	if validator >= len(c.verdicts) {
		return pb.Verdict_VERDICT_UNSPECIFIED
	}
	return c.verdicts[validator]
}

func (r *votesReader) addRow(source row) error {
	isValid, isKnown := truthValues[strings.ToLower(source.cells[columnTruth])]
	if !isKnown {
		return fmt.Errorf("truth is %q, expected valid or invalid", source.cells[columnTruth])
	}
	vote, err := source.parseVote()
	if err != nil {
		return err
	}
	validator, err := r.resolveValidator(source)
	if err != nil {
		return err
	}
	key := caseKey{domain: source.cells[columnDomain], item: source.cells[columnItem]}
	policyDigest := strings.ToLower(source.cells[columnPolicyDigest])
	if known, isKnown := r.policyDigests[key.domain]; isKnown && known != policyDigest {
		return fmt.Errorf("policy_digest is %s, but %s in earlier rows of domain %q", policyDigest, known, key.domain)
	}
	r.policyDigests[key.domain] = policyDigest
	labelled := r.casesByKey[key]
	if labelled == nil {
		labelled = &labelledCase{caseKey: key, firstLine: source.line, isValid: isValid}
		r.casesByKey[key], r.cases = labelled, append(r.cases, labelled)
	}
	if labelled.isValid != isValid {
		return fmt.Errorf("item %q has truth %q, which contradicts line %d", key.item, source.cells[columnTruth], labelled.firstLine)
	}
	if labelled.getVerdict(validator) != pb.Verdict_VERDICT_UNSPECIFIED {
		return fmt.Errorf("duplicate vote of validator %q on item %q of domain %q", source.cells[columnValidator], key.item, key.domain)
	}
	labelled.verdicts = append(labelled.verdicts, make([]pb.Verdict, max(validator+1-len(labelled.verdicts), 0))...)
	labelled.verdicts[validator] = vote.GetVerdict()
	// A simulation of an earlier release wrote neither column, and none of its calls could fail.
	if vote.GetVerdict() == pb.Verdict_VERDICT_ABSTAIN && r.Validators[validator].GetJudgeVersion() == simconfig.Version &&
		source.cells[columnAbstentionReason] == "" && source.cells[columnJudgeVersion] == "" {
		vote.AbstentionReason = pb.AbstentionReason_ABSTENTION_REASON_UNCERTAIN
	}
	if IsMissingVote(vote) {
		labelled.verdicts[validator] = verdictMissing
	}
	if IsMissingVote(vote) && vote.GetAbstentionReason() != pb.AbstentionReason_ABSTENTION_REASON_UNSPECIFIED && !r.Validators[validator].GetQuarantined() {
		labelled.failedCallers = append(labelled.failedCallers, r.Validators[validator].GetName())
	}
	return errors.Join(labelled.addJudgedAt(source.cells[columnJudgedAt]), labelled.support.addRow(source), labelled.addDistinct(source), r.addMinDistance(source), r.addDrawCount(source))
}

// parseVote accepts an abstention_reason with any case and separators, and with the prefix that the API gives it.
func (r row) parseVote() (*pb.Vote, error) {
	verdict, isKnown := verdictValues[strings.ToLower(r.cells[columnVerdict])]
	if !isKnown {
		return nil, fmt.Errorf("verdict is %q, expected endorse, reject or abstain", r.cells[columnVerdict])
	}
	cell := r.cells[columnAbstentionReason]
	reason, isKnown := abstentionReasons[strings.TrimPrefix(removeSeparators(cell), "abstentionreason")]
	switch {
	case !isKnown:
		return nil, fmt.Errorf("abstention_reason is %q, expected uncertain or justification_failed for an answer of the judge, and judge_unavailable or judge_timeout for a failed call", cell)
	case reason != pb.AbstentionReason_ABSTENTION_REASON_UNSPECIFIED && verdict != pb.Verdict_VERDICT_ABSTAIN:
		return nil, fmt.Errorf("verdict is %q with abstention_reason %q, expected abstain or no reason", r.cells[columnVerdict], cell)
	}
	return &pb.Vote{Verdict: verdict, AbstentionReason: reason}, nil
}

// resolveValidator returns the index of the row's validator, whose attributes must be the same in every row.
func (r *votesReader) resolveValidator(source row) (int, error) {
	name, lineage, sources := source.cells[columnValidator], source.cells[columnLineage], parseSources(source.cells[columnSource])
	weight, err := parseWeight(source.cells[columnWeight])
	if err != nil {
		return 0, err
	}
	version := source.cells[columnJudgeVersion]
	r.hasJudgeVersions = version != ""
	index, isKnown := r.validatorIndexes[name]
	switch {
	case isKnown:
	case r.hasFixedCommittee:
		return 0, fmt.Errorf("validator %q is not in genesis", name)
	case len(r.Validators) == validatorset.MaxValidators:
		return 0, fmt.Errorf("validator %q exceeds the limit of %d validators", name, validatorset.MaxValidators)
	default:
		// A lineage that is split by its spelling would understate the largest fault domain.
		for other, known := range r.Validators {
			if lineage != known.GetLineage() && strings.EqualFold(lineage, known.GetLineage()) {
				return 0, fmt.Errorf("lineage %q differs only in case from %q %s", lineage, known.GetLineage(), r.validatorOrigins[other])
			}
		}
		validator := &pb.Validator{Name: name, Lineage: lineage, Weight: max(weight, 1), Sources: sources, JudgeVersion: version}
		r.addValidator(validator, fmt.Sprintf("on line %d", source.line))
		return len(r.Validators) - 1, nil
	}
	known, origin := r.Validators[index], r.validatorOrigins[index]
	isSourceOmitted := r.hasFixedCommittee && len(sources) == 0
	switch {
	case r.isForChange && known.GetQuarantined():
	case lineage != known.GetLineage():
		return 0, fmt.Errorf("validator %q has lineage %q, but %q %s", name, lineage, known.GetLineage(), origin)
	case version != "" && version != known.GetJudgeVersion():
		return 0, fmt.Errorf("validator %q has judge_version %q, but %q %s", name, version, known.GetJudgeVersion(), origin)
	case weight != 0 && weight != known.GetWeight() && !r.isForChange:
		return 0, fmt.Errorf("validator %q has weight %d, but %d %s", name, weight, known.GetWeight(), origin)
	case !isSourceOmitted && !slices.Equal(sources, ListSources(known)):
		return 0, fmt.Errorf("validator %q has sources %q, but %q %s", name, sources, known.GetSources(), origin)
	}
	return index, nil
}

func (r *votesReader) addValidator(validator *pb.Validator, origin string) {
	r.validatorIndexes[validator.GetName()] = len(r.Validators)
	r.Validators, r.validatorOrigins = append(r.Validators, validator), append(r.validatorOrigins, origin)
}

// trimZeroFraction shortens "2.0" to "2", but keeps the ambiguous "2.000".
func trimZeroFraction(cell string) string {
	if whole, fraction, hasFraction := strings.Cut(strings.Replace(cell, ",", ".", 1), "."); hasFraction && (fraction == "0" || fraction == "00") {
		return whole
	}
	return cell
}

// parseWeight returns 0 for the empty cell of an absent column.
func parseWeight(cell string) (uint32, error) {
	if cell == "" {
		return 0, nil
	}
	weight, err := strconv.ParseUint(trimZeroFraction(cell), 10, 32)
	if err != nil || weight == 0 || weight > policy.MaxWeight {
		return 0, fmt.Errorf("weight is %q, expected an integer from 1 to %d without separators", cell, policy.MaxWeight)
	}
	return uint32(weight), nil
}

// parseSources splits a cell at commas, semicolons and vertical bars, and sorts the names.
func parseSources(cell string) []string {
	var sources []string
	for name := range strings.FieldsFuncSeq(cell, func(character rune) bool { return strings.ContainsRune(genesis.SourceSeparators, character) }) {
		if name = strings.TrimSpace(name); name != "" {
			sources = append(sources, name)
		}
	}
	slices.Sort(sources)
	return sources
}

// ListSources returns the validator's sources as they are read from a votes file, which splits a name that has a separator.
func ListSources(validator *pb.Validator) []string {
	return parseSources(norm.NFC.String(strings.Join(validator.GetSources(), ";")))
}

// sortValidators makes the result independent of the order of the rows.
func (r *votesReader) sortValidators() {
	slices.SortFunc(r.Validators, func(x, y *pb.Validator) int { return cmp.Compare(x.GetName(), y.GetName()) })
	for _, labelled := range r.cases {
		unsorted := slices.Clone(labelled.verdicts)
		for index, validator := range r.Validators {
			labelled.verdicts[index] = unsorted[r.validatorIndexes[validator.GetName()]]
		}
	}
}

// CalibrateDomains returns the report of each domain in the table.
func (v *Votes) CalibrateDomains(byzantineCount int, maxSharePPB uint64, options Options) (map[string]*Report, error) {
	accumulators := map[string]*Accumulator{}
	for _, labelled := range v.cases {
		if accumulators[labelled.domain] == nil {
			accumulator, err := NewAccumulator(v.Validators, byzantineCount, maxSharePPB)
			if err != nil {
				return nil, err
			}
			accumulator.drawCount = v.drawCountsByDomain[labelled.domain]
			accumulators[labelled.domain] = accumulator
		}
		accumulators[labelled.domain].addLabelledCase(labelled)
	}
	reports := map[string]*Report{}
	for domain, accumulator := range accumulators {
		report, err := accumulator.Calibrate(options)
		if err != nil {
			return nil, err
		}
		report.policyDigest = v.policyDigests[domain]
		report.profile.JudgedAtMs, report.profile.Provenance = v.findOldestVoteMs(domain), v.describeMinDistance(domain)
		report.addCaseFacts(v.cases, domain)
		reports[domain] = report
	}
	return reports, nil
}
