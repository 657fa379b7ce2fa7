package sim

import (
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/signing"
)

// defaultDurabilityCheckRate keeps the cost of recovering a copy of the disk to a few percent of a run.
const defaultDurabilityCheckRate = 0.01

// simulation is one run. A script calls startCluster, injects faults between calls of runFor, and returns.
type simulation struct {
	seed   uint64
	random *rand.Rand
	// trace receives faults, answers, entries and the replicas' logs, if it is not nil.
	trace          io.Writer
	tracesMessages bool

	now        time.Duration
	events     eventQueue
	eventCount uint64

	committee committee
	// drawsParameters makes createCluster replace the committee's parameters with random ones.
	drawsParameters bool
	fixture         *genesistest.Fixture
	log             *genesis.Log
	// nodes holds one node per validator, in order, and then the twins.
	nodes            []*node
	nodesByValidator [][]*node
	network          network
	// activeFaults holds the function that ends each fault. Each has an effect only once.
	activeFaults []func()
	// exceedsByzantineCount is set if more than f, and at most t, validators are Byzantine until the heal.
	// Outcomes and evidence are then not checked.
	exceedsByzantineCount bool
	// changesMembership makes nodes ask each other for epochs. allowsUndrained lets a change escalate proposals.
	changesMembership, allowsUndrained bool
	// allowsTruncatedTexts is set by the tests that exceed a limit on the size of rationales.
	allowsTruncatedTexts bool

	operator     *operator
	generators   sync.Map
	bundleShape  workload.Shape
	requests     []*request
	requestsByID map[signing.Digest]*request

	checker *checker
	// durabilityCheckRate is the fraction of votes that are checked against the durable state of the disk.
	durabilityCheckRate float64
	// recoveryTime is the time from the final heal to a new commit.
	recoveryTime time.Duration
}

// violation is the panic value with which a checker ends a run.
type violation struct{ error }

func newRandom(seed uint64) *rand.Rand {
	return rand.New(rand.NewChaCha8(signing.Hash("simulation", fmt.Append(nil, seed))))
}

func newSimulation(seed uint64) *simulation {
	return &simulation{
		seed: seed, random: newRandom(seed), requestsByID: map[signing.Digest]*request{}, durabilityCheckRate: defaultDurabilityCheckRate,
		network: network{baseLatency: time.Millisecond},
	}
}

// run executes script, heals all faults and makes the final checks. It returns the first violation or panic.
func (s *simulation) run(script func(*simulation)) (err error) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case violation:
			err = fmt.Errorf("seed %d, %+v, at %v: %w", s.seed, s.committee, s.now, cause.error)
		default:
			err = fmt.Errorf("seed %d, %+v, at %v: panic: %v\n%s", s.seed, s.committee, s.now, cause, debug.Stack())
		}
		if err != nil && s.drawsParameters {
			err = fmt.Errorf("with parameters {%v}: %w", s.log.Parameters, err)
		}
	}()
	script(s)
	s.heal()
	s.recoveryTime = s.checkCommitResumes()
	s.runUntilAnswered()
	if !s.exceedsByzantineCount {
		s.checkEvidenceIsRetrievable()
		s.checker.checkFullCertificates()
	}
	decisions := s.checker.listCertifiedEntries()
	s.checkHistoryIsComplete()
	if !s.exceedsByzantineCount { // A reader needs the entry's blocks, as it does for the full certificate.
		s.checkRationalesAreReadable(decisions...)
	}
	s.checkSealedHistory()
	s.checker.checkSnapshotsRestore()
	return nil
}

// createCluster creates the nodes without starting them, so that a script can first make some Byzantine.
func (s *simulation) createCluster(members committee) {
	s.committee, s.fixture = members, members.getFixture()
	if s.drawsParameters {
		s.fixture = s.drawParameters(*s.fixture)
	}
	s.log, s.nodesByValidator = s.fixture.Log, make([][]*node, members.validatorCount)
	s.checker, s.operator = newChecker(s), newOperator(s)
	for validator := range members.validatorCount {
		s.addNode(validator)
	}
}

func (s *simulation) startNodes() {
	for _, n := range s.nodes {
		s.network.links = append(s.network.links, make([]link, len(s.nodes)))
		s.runAfter(s.drawDuration(0, 50*time.Millisecond), n.start)
	}
	s.checker.pollReplicas()
}

// startCluster starts honest nodes and waits for their first commit.
func (s *simulation) startCluster(members committee) {
	s.createCluster(members)
	s.startNodes()
	s.checkCommitResumes()
}

// heal ends all faults and starts every node. Up to f validators stay Byzantine.
func (s *simulation) heal() {
	s.tracef("heal")
	for _, end := range s.activeFaults {
		end()
	}
	s.activeFaults = nil
	for _, n := range s.nodes {
		n.disk.crash = nil
		n.setPaused(false)
		if s.exceedsByzantineCount && n.isByzantine {
			n.kill()
			n.behaviors = nil
		}
		switch isTwin := n.index != n.validator; {
		case n.staysDown && !s.exceedsByzantineCount:
			n.cutPower()
		case !isTwin || !s.exceedsByzantineCount:
			n.start()
		}
	}
}

func (s *simulation) listHonestNodes() []*node {
	return slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return n.isByzantine || !n.isInLatestCommittee() })
}

func (s *simulation) listOthers(excluded []*node) []*node {
	return slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return slices.Contains(excluded, n) })
}

// getTerm returns the highest term of a running honest replica.
func (s *simulation) getTerm() uint64 {
	var term uint64
	for _, n := range s.listHonestNodes() {
		if n.process != nil {
			term = max(term, n.process.replica.GetStatus().GetTerm())
		}
	}
	return term
}

func (s *simulation) getLeader(term uint64) *node {
	log := s.checker.verifier.GetLatestEpoch()
	return s.nodes[getMemberNumber(log.Validators[log.Leaders[term%uint64(len(log.Leaders))]])]
}

func (s *simulation) failf(format string, arguments ...any) {
	panic(violation{fmt.Errorf(format, arguments...)})
}

func (s *simulation) tracef(format string, arguments ...any) {
	if s.trace != nil {
		fmt.Fprintf(s.trace, "%10.6f %s\n", s.now.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

// newLogger returns a logger that writes to the trace, with simulated time.
func (s *simulation) newLogger(n *node) *slog.Logger {
	if s.trace == nil {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(s.trace, &slog.HandlerOptions{
		Level: slog.LevelDebug,
		ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			if attribute.Key == slog.TimeKey {
				attribute.Value = slog.StringValue(fmt.Sprintf("%.6f", s.now.Seconds()))
			}
			return attribute
		},
	})).With("node", n.index)
}
