package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/server/ingress"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// operator makes one configuration change at a time. The changes affect no outcome, but proposals are pending across them.
type operator struct {
	*simulation
	// state follows the entries that the checker has read.
	state governance.State
	// pending is nil once the log has the latest action.
	pending *pb.SignedAction
	// configurations holds the opened configurations by sequence.
	configurations map[uint64]*genesis.Log
}

func newOperator(s *simulation) *operator {
	return &operator{simulation: s, state: governance.State{Log: s.log}, configurations: map[uint64]*genesis.Log{0: s.log}}
}

// changeConfiguration registers a new client, unless an earlier change is pending.
func (o *operator) changeConfiguration() {
	if o.pending != nil {
		return
	}
	name := fmt.Sprint("reader-", o.state.Log.Sequence)
	added := &pb.Client{Name: name, PublicKey: genesistest.DeriveKey(name).GetPublicKey(), Roles: []pb.Role{pb.Role_ROLE_READER}}
	o.submitChange(require.Value(o.state.DraftChange("simulation", &pb.Operation{Body: &pb.Operation_RegisterClient{RegisterClient: added}})))
}

func (o *operator) submitChange(draft *pb.SignedAction) {
	o.pending = o.fixture.SignAction(draft.GetAction(), "operator-0", "operator-1")
	o.repeatSubmission(o.pending)
}

// repeatSubmission submits to random nodes until the log has the action, and once more after that.
func (o *operator) repeatSubmission(signed *pb.SignedAction) {
	if o.pending == signed {
		o.runAfter(o.drawDuration(0, defaultHedgeDelay), func() { o.repeatSubmission(signed) })
	}
	if p := drawElement(o.simulation, o.nodes).process; p != nil {
		o.submitAction(p, signed)
	}
}

func (o *operator) submitAction(p *process, signed *pb.SignedAction) {
	checkAnswer := func(index uint64, err error) {
		o.tracef("%v: answer to the operator: index %d, error %v", p, index, err)
		if err != nil && !errors.Is(err, ingress.ErrUnavailable) && !errors.Is(err, ingress.ErrOverloaded) && !p.isByzantine {
			o.failf("%v refused a valid action with a final error: %v", p, err)
		}
	}
	var action *ingress.Action
	var err error
	p.RunJob(runloop.PoolDisk, func() { action, err = p.replica.GetActionSubmitter().PrepareAction(signed) }, func() {
		if err != nil {
			checkAnswer(0, err)
		} else {
			p.replica.GetActionSubmitter().SubmitAction(action, checkAnswer)
		}
	})
}

// applyEntry fails unless the entry is the only one for the pending action, and has the expected effect.
func (o *operator) applyEntry(entry *pb.Entry) {
	if o.pending == nil {
		o.failf("entry %d has an action although none is pending", entry.GetIndex())
	}
	state, expected, err := o.state.Apply(o.pending, entry.GetIndex(), entry.GetLedgerTimeMs())
	if err != nil || !proto.Equal(entry.GetGovernance(), expected) {
		o.failf("entry %d differs from the result of the pending action (error: %v)", entry.GetIndex(), err)
	}
	o.state, o.pending = state, nil
}

// loadConfiguration returns the configuration that an entry names, from the store of p if no client has seen it yet.
func (o *operator) loadConfiguration(p *process, reference *pb.ConfigurationReference) (*genesis.Log, error) {
	if o.configurations[reference.GetSequence()] == nil {
		entry, err := p.readEntry(reference.GetEntryIndex())
		if err != nil {
			return nil, err
		}
		o.configurations[reference.GetSequence()] = require.Value(o.log.OpenVersion(entry.GetGovernance().GetInstalled()))
	}
	return o.configurations[reference.GetSequence()], nil
}

func (p *process) readEntry(index uint64) (*pb.Entry, error) {
	encoded, err := p.store.GetEntries(index, 1, 0)
	if err != nil {
		return nil, err
	}
	entry := &pb.Entry{}
	return entry, signing.Unmarshal(encoded[0], entry)
}

// TestConfigurationChangesSurviveDataLoss changes the configuration under load, between power losses and disk replacements.
func TestConfigurationChangesSurviveDataLoss(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4})
		s.startSteadyLoad(100 * time.Millisecond)
		for _, n := range s.nodes {
			s.submitPending(2, requestOptions{})
			s.operator.changeConfiguration()
			s.runFor(s.drawDuration(0, 150*time.Millisecond))
			applyFault(s.nodes, (*node).cutPower, (*node).start)()
			s.checkCommitResumes()
			n.blockDelay = 300 * time.Millisecond
			n.eraseDisk()
			n.start()
			n.runUntilRepaired()
		}
	})
}
