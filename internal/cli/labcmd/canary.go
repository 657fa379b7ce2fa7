package labcmd

import (
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/lab/devnet"
	"github.com/pilgrim-cloud/declog/internal/operator/collection"
)

// NewAttestedGenerator is the governcmd.AttestedGeneratorFactory of 'declog canary --generate'.
func NewAttestedGenerator(log *genesis.Log, clientDirectory string) (collection.Generator, error) {
	generator, err := (&devnet.Deployment{ClientDirectory: clientDirectory, Log: log}).NewGenerator()
	return generator.GenerateLabelled, err
}
