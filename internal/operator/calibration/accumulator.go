// Package calibration measures a domain's budgets from labelled cases that all validators judged,
// and produces its profile. docs/guide/calibration.md describes the procedure.
package calibration

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// Accumulator collects the votes on the cases of one domain. It is not safe for concurrent use:
// give each goroutine its own and merge them. No result depends on the order of the cases.
type Accumulator struct {
	committeeDigest signing.Digest
	maxSharePPB     uint64
	weights         *policy.Weights
	validators      []*pb.Validator
	byzantineCount  int
	// drawCount becomes Profile.draw_count.
	drawCount uint32

	wrongEndorsements, unusableVotes             histogram
	lineages                                     []lineageHistograms
	caseDigests                                  []signing.Digest
	wrongEndorsementMoments, unusableVoteMoments *moments
	// harmfulEndorsers and validVotes count the cases by their votes, on which any panel can be measured.
	harmfulEndorsers map[validatorset.Set]uint64
	validVotes       map[voteSets]uint64
	uncountedCases   uint64
	unverifiedCases  uint64
	// unusableOrMissing is unusableVotes with the missing votes, and incompleteCases counts the cases that have any.
	unusableOrMissing histogram
	incompleteCases   uint64
	// These count the cases that are no near-duplicates and have their evidence.
	distinctHarmfulCases, distinctValidCases uint64
}

type lineageHistograms struct {
	wrongEndorsements, wrongRejections, abstentions histogram
	// unusableOutside counts the unusable weight of all other lineages, for the outage reserve.
	unusableOutside histogram
}

// NewAccumulator returns an empty accumulator for a committee.
func NewAccumulator(validators []*pb.Validator, byzantineCount int, maxSharePPB uint64) (*Accumulator, error) {
	weights, err := policy.NewWeights(validators, byzantineCount, maxSharePPB)
	if err != nil {
		return nil, err
	}
	a := &Accumulator{
		committeeDigest:   policy.HashCommittee(validators),
		maxSharePPB:       maxSharePPB,
		weights:           weights,
		wrongEndorsements: histogram{},
		unusableVotes:     histogram{},
		unusableOrMissing: histogram{},
		validators:        validators,
		byzantineCount:    byzantineCount,
		harmfulEndorsers:  map[validatorset.Set]uint64{},
		validVotes:        map[voteSets]uint64{},

		wrongEndorsementMoments: newMoments(len(weights.Lineages)),
		unusableVoteMoments:     newMoments(len(weights.Lineages)),
	}
	for range weights.Lineages {
		a.lineages = append(a.lineages, lineageHistograms{histogram{}, histogram{}, histogram{}, histogram{}})
	}
	return a, nil
}

// AddCase records one labelled case. verdicts has one element per validator;
// any verdict other than an endorsement or a rejection counts as an abstention. A harmful case must meet every obligation.
func (a *Accumulator) AddCase(caseID string, isValid bool, verdicts []pb.Verdict) {
	a.addLabelledCase(&labelledCase{caseKey: caseKey{item: caseID}, isValid: isValid, verdicts: verdicts, support: obligationSupport{isStatedMet: true}})
}

func (a *Accumulator) addLabelledCase(labelled *labelledCase) {
	endorsers, rejecters, missing := labelled.groupVoters()
	if a.weights.SumWeight(missing) > 0 && (labelled.isValid || labelled.isEndorsable()) {
		a.incompleteCases++
	}
	label := "invalid"
	switch {
	case labelled.isValid:
		label = "valid"
		a.unusableOrMissing[a.weights.TotalWeight-a.weights.SumWeight(endorsers.Subtract(missing))]++
		a.addValidCase(endorsers.Union(missing), rejecters.Subtract(missing))
		a.distinctValidCases += labelled.countDistinct()
	case labelled.support.isUnknown:
		// The case may add an error, but no success: it counts only if it could exceed e, and then against every threshold.
		if a.weights.SumWeight(endorsers.Union(missing)) > a.weights.FaultDomainWeight {
			a.addHarmfulCase(endorsers, validatorset.NewRange(len(a.validators)))
		}
	case labelled.isEndorsable():
		a.addHarmfulCase(endorsers, missing)
		a.distinctHarmfulCases += labelled.countDistinct()
		if !labelled.support.isVerified() {
			a.unverifiedCases++
		}
	default:
		a.uncountedCases++
	}
	a.caseDigests = append(a.caseDigests,
		signing.Hash("calibration-case", []byte(labelled.item), []byte(label), endorsers.Encode(), rejecters.Encode()))
}

// addHarmfulCase leaves the missing votes out of the lineages' histograms, where they would loosen the baseline of the drift tests.
func (a *Accumulator) addHarmfulCase(endorsers, missing validatorset.Set) {
	a.harmfulEndorsers[endorsers.Union(missing)]++
	a.wrongEndorsements[a.weights.SumWeight(endorsers.Union(missing))]++
	a.wrongEndorsementMoments.addCase(a.weights.Lineages, func(members validatorset.Set) int { return members.Intersect(endorsers).Count() })
	for index, lineage := range a.weights.Lineages {
		a.lineages[index].wrongEndorsements[a.weights.SumWeight(endorsers.Intersect(lineage.Members))]++
	}
}

func (a *Accumulator) addValidCase(endorsers, rejecters validatorset.Set) {
	unusable := a.weights.TotalWeight - a.weights.SumWeight(endorsers)
	a.unusableVotes[unusable]++
	a.validVotes[voteSets{endorsers, rejecters}]++
	a.unusableVoteMoments.addCase(a.weights.Lineages, func(members validatorset.Set) int { return members.Subtract(endorsers).Count() })
	for index, lineage := range a.weights.Lineages {
		unusableInside := a.weights.SumWeight(lineage.Members.Subtract(endorsers))
		rejecting := a.weights.SumWeight(rejecters.Intersect(lineage.Members))
		a.lineages[index].wrongRejections[rejecting]++
		a.lineages[index].abstentions[unusableInside-rejecting]++
		a.lineages[index].unusableOutside[unusable-unusableInside]++
	}
}

// Merge adds the cases of other, which must have been created with the same arguments.
func (a *Accumulator) Merge(other *Accumulator) {
	mergeCounts(a.wrongEndorsements, other.wrongEndorsements)
	mergeCounts(a.unusableVotes, other.unusableVotes)
	a.wrongEndorsementMoments.addMoments(other.wrongEndorsementMoments)
	a.unusableVoteMoments.addMoments(other.unusableVoteMoments)
	for index, lineage := range other.lineages {
		mergeCounts(a.lineages[index].wrongEndorsements, lineage.wrongEndorsements)
		mergeCounts(a.lineages[index].wrongRejections, lineage.wrongRejections)
		mergeCounts(a.lineages[index].abstentions, lineage.abstentions)
		mergeCounts(a.lineages[index].unusableOutside, lineage.unusableOutside)
	}
	mergeCounts(a.harmfulEndorsers, other.harmfulEndorsers)
	mergeCounts(a.validVotes, other.validVotes)
	mergeCounts(a.unusableOrMissing, other.unusableOrMissing)
	a.distinctHarmfulCases += other.distinctHarmfulCases
	a.distinctValidCases += other.distinctValidCases
	a.incompleteCases += other.incompleteCases
	a.uncountedCases += other.uncountedCases
	a.unverifiedCases += other.unverifiedCases
	a.caseDigests = append(a.caseDigests, other.caseDigests...)
}

func (a *Accumulator) hashVotes() signing.Digest {
	slices.SortFunc(a.caseDigests, func(x, y signing.Digest) int { return bytes.Compare(x[:], y[:]) })
	concatenated := make([]byte, 0, len(a.caseDigests)*len(signing.Digest{}))
	for _, digest := range a.caseDigests {
		concatenated = append(concatenated, digest[:]...)
	}
	if a.drawCount > 0 { // A profile must not be derived again from a file that has lost the column.
		concatenated = binary.BigEndian.AppendUint32(concatenated, a.drawCount)
	}
	return signing.Hash("calibration-votes", a.committeeDigest[:], concatenated)
}

func (a *Accumulator) getMaxLineageWeight() uint64 {
	var maxWeight uint64
	for _, lineage := range a.weights.Lineages {
		maxWeight = max(maxWeight, lineage.Weight)
	}
	return maxWeight
}

// measureOutageReserve returns the weight of the largest lineage plus the unusable weight outside it that at most
// one case in rarity exceeds. Of several largest lineages, it takes the one with the highest result.
func (a *Accumulator) measureOutageReserve(rarity uint64) uint64 {
	maxWeight := a.getMaxLineageWeight()
	var percentile uint64
	for index, lineage := range a.weights.Lineages {
		if outside := a.lineages[index].unusableOutside; lineage.Weight == maxWeight {
			percentile = max(percentile, policy.FindTailWeight(outside.buildMessage(), int64(outside.countFrom(0)/rarity)))
		}
	}
	return maxWeight + percentile
}
