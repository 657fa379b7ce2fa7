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
	var endorsers, rejecters validatorset.Set
	for validator, verdict := range labelled.verdicts {
		switch verdict {
		case pb.Verdict_VERDICT_ENDORSE:
			endorsers.Add(validator)
		case pb.Verdict_VERDICT_REJECT:
			rejecters.Add(validator)
		}
	}
	label := "invalid"
	switch {
	case labelled.isValid:
		label = "valid"
		a.addValidCase(endorsers, rejecters)
	case labelled.isEndorsable():
		a.addHarmfulCase(endorsers)
		if !labelled.support.isVerified() {
			a.unverifiedCases++
		}
	default:
		a.uncountedCases++
	}
	a.caseDigests = append(a.caseDigests,
		signing.Hash("calibration-case", []byte(labelled.item), []byte(label), endorsers.Encode(), rejecters.Encode()))
}

func (a *Accumulator) addHarmfulCase(endorsers validatorset.Set) {
	a.harmfulEndorsers[endorsers]++
	a.wrongEndorsements[a.weights.SumWeight(endorsers)]++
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
