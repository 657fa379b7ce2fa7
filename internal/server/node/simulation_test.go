package node

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/server/api"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing/signingtest"
)

func TestOnlyASimulationLogGetsFaultInjection(t *testing.T) {
	errCalled := errors.New("NewSimulation was called")
	config := Config{NewSimulation: func(*genesis.Log, *pb.Validator, *slog.Logger) (Simulation, error) { return nil, errCalled }}
	for _, isSimulation := range []bool{false, true} {
		fixture := genesistest.New(4, signingtest.Verifier{}, func(source *pb.Genesis) { source.Simulation = isSimulation })
		n := &node{config: config, log: fixture.Log}
		if err := n.startSimulation(nil, &api.Config{}); errors.Is(err, errCalled) != isSimulation {
			t.Errorf("with simulation = %t, the error is %v", isSimulation, err)
		}
	}
}
