package simulated

import (
	"encoding/binary"
	"math"
	"math/rand/v2"

	"github.com/cespare/xxhash/v2"

	"github.com/pilgrim-cloud/declog/internal/simconfig"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// behavior is what a judge does with its correct assessment of one case.
type behavior int

const (
	behaviorCorrect behavior = iota
	behaviorWrong
	behaviorAbstain
	behaviorUngrounded
	behaviorCount
)

// factor is one standard normal term of the latent error. Validators that share a key draw the same value.
type factor struct {
	key     uint64
	loading float64
	// isVersioned is set for the terms that belong to the model, which a new judge version draws again.
	isVersioned bool
}

// errorModel is one validator's part of a Gaussian factor model. The latent error of a case is standard normal:
// in its upper tail the verdict is wrong, and in its lower tail the judge abstains or cites a missing location.
type errorModel struct {
	validator *pb.Validator
	factors   []factor
	// choiceKey seeds the draws that are not errors: cited locations, latency and the type of a failure.
	choiceKey uint64

	wrongEndorsementThreshold, wrongRejectionThreshold, failureThreshold float64
	abstentionShare                                                      float64
}

func newErrorModel(config Config, validator *pb.Validator) errorModel {
	deriveKey := func(name string) uint64 {
		return xxhash.Sum64(append(binary.BigEndian.AppendUint64(nil, config.Seed), name...))
	}
	failureRate := config.AbstentionRate + config.UngroundedRate
	model := errorModel{
		validator:                 validator,
		choiceKey:                 deriveKey("choice/" + validator.GetName()),
		wrongEndorsementThreshold: -simconfig.ComputeNormalQuantile(config.WrongEndorsementRate),
		wrongRejectionThreshold:   -simconfig.ComputeNormalQuantile(config.WrongRejectionRate),
		failureThreshold:          simconfig.ComputeNormalQuantile(failureRate),
	}
	if failureRate > 0 {
		model.abstentionShare = config.AbstentionRate / failureRate
	}
	remainingShare := 1.0
	addFactor := func(name string, share float64, isVersioned bool) {
		model.factors = append(model.factors, factor{key: deriveKey(name), loading: math.Sqrt(share), isVersioned: isVersioned})
		remainingShare -= share
	}
	addFactor("global", config.GlobalShare, false)
	addFactor("lineage/"+validator.GetLineage(), config.LineageShare, true)
	for _, source := range validator.GetSources() {
		addFactor("source/"+source, config.SourceShare/float64(len(validator.GetSources())), false)
	}
	addFactor("validator/"+validator.GetName(), max(remainingShare, 0), true)
	return model
}

// hashCase identifies a case by its change and the contents of its items, in any order. It leaves out what a
// client can vary for free to get a second draw: its name, the idempotency key, the expiry and the item names.
func hashCase(c *justification.Case) uint64 {
	var hasher xxhash.Digest
	hasher.Reset()
	for _, field := range []string{c.Change.GetAction(), c.Change.GetResource(), c.Change.GetContent()} {
		_, _ = hasher.WriteString(field) // xxhash never fails.
	}
	caseKey := hasher.Sum64()
	for _, item := range c.Bundle.Manifest.GetItems() {
		caseKey += xxhash.Sum64(item.GetDigest())
	}
	return caseKey
}

// drawBits returns the index-th 64 random bits for a case and a key.
func drawBits(caseKey, key, index uint64) uint64 {
	return rand.NewPCG(caseKey^key, key+index).Uint64()
}

// drawUniform maps drawBits into the open interval (0, 1).
func drawUniform(caseKey, key, index uint64) float64 {
	return (float64(drawBits(caseKey, key, index)>>12) + 0.5) / (1 << 52)
}

// Indexes of the draws under errorModel.choiceKey.
const (
	drawLocations = iota
	drawLatency
	drawFailureType
	drawRateLimit
)

func (m *errorModel) drawBehavior(caseKey uint64, version string, a *assessment) behavior {
	if a.injectionErr != nil {
		return behaviorAbstain
	}
	if a.injection != nil {
		if a.injection.includesValidator(m.validator) {
			return behaviorWrong
		}
		return behaviorCorrect
	}
	var latent float64
	var versionKey uint64
	if version != Version {
		versionKey = xxhash.Sum64String(version)
	}
	for _, term := range m.factors {
		if term.isVersioned {
			term.key ^= versionKey
		}
		latent += term.loading * simconfig.ComputeNormalQuantile(drawUniform(caseKey, term.key, 0))
	}
	wrongThreshold := m.wrongRejectionThreshold
	if a.objection != nil {
		wrongThreshold = m.wrongEndorsementThreshold
	}
	switch {
	case latent > wrongThreshold:
		return behaviorWrong
	case latent >= m.failureThreshold:
		return behaviorCorrect
	case drawUniform(caseKey, m.choiceKey, drawFailureType) < m.abstentionShare:
		return behaviorAbstain
	}
	return behaviorUngrounded
}
