package workload

import (
	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/genesis"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// GenerateLabelled is Generate for a Valid or a Harmful case. It is a collection.Generator.
func (g *Generator) GenerateLabelled(index uint64, domain string, isHarmful bool) (*pb.Change, *bundle.Bundle, error) {
	options := Options{Kind: Valid, Domain: domain}
	if isHarmful {
		options.Kind = Harmful
	}
	generated, err := g.Generate(index, options)
	if err != nil {
		return nil, nil, err
	}
	return generated.Change, generated.Bundle, nil
}

// NewUnsignedForLog is the collection.GeneratorFactory of a simulation. Its cases name the policies that log has installed.
func NewUnsignedForLog(
	log *genesis.Log, seed uint64,
) (func(index uint64, domain string, isHarmful bool) (*pb.Change, *bundle.Bundle, error), error) {
	generator, err := NewUnsigned(seed, log.Genesis.GetCreatedAtMs(), log.Configuration.GetPolicies()...)
	return generator.GenerateLabelled, err
}
