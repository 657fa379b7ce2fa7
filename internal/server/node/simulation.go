package node

import (
	"errors"
	"log/slog"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/net/transport"
	"github.com/pilgrim-cloud/declog/internal/server/api"
	"github.com/pilgrim-cloud/declog/internal/server/replica"
	"github.com/pilgrim-cloud/declog/judge"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// Simulation is the simulated judge and the injected faults of a validator in a simulation log, for one epoch.
type Simulation interface {
	// Judge assesses calibration cases if the validator has no agents.
	judge.Judge
	// SetFaults replaces all injected faults.
	SetFaults(*pb.Faults) error
	ListInterceptors() []connect.Interceptor
	// WrapReplica wraps the network and the judges of config, and supplies the judges if they are nil.
	// The result wraps the started replica.
	WrapReplica(config *replica.Config) (func(transport.Handler) transport.Handler, error)
}

// SimulationFactory is called at the start of each epoch. record is nil for a node that has yet to join.
type SimulationFactory func(log *genesis.Log, record *pb.Validator, logger *slog.Logger) (Simulation, error)

var errNoSimulation = errors.New("this program runs the validator without simulated judges and fault injection")

// startSimulation sets n.simulation and connects it to the API, in a simulation log only.
func (n *node) startSimulation(record *pb.Validator, server *api.Config) (err error) {
	if !n.log.Genesis.GetSimulation() || n.config.NewSimulation == nil {
		server.SetFaults = func(*pb.Faults) error { return errNoSimulation }
		return nil
	}
	if n.simulation, err = n.config.NewSimulation(n.log, record, n.logger); err == nil {
		server.SetFaults, server.Interceptors = n.simulation.SetFaults, n.simulation.ListInterceptors()
	}
	return err
}

// wrapReplica changes nothing outside a simulation.
func (n *node) wrapReplica(config *replica.Config) (func(transport.Handler) transport.Handler, error) {
	if n.simulation != nil {
		return n.simulation.WrapReplica(config)
	}
	return func(handler transport.Handler) transport.Handler { return handler }, nil
}
