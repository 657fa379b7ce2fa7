package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/internal/clock"
	"github.com/pilgrim-cloud/declog/internal/lab/chaos/checker"
	"github.com/pilgrim-cloud/declog/internal/lab/chaos/history"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	minFaultLength, maxFaultLength = time.Second, 5 * time.Second
	// faultInterval is the time from the first commit after a heal to the next fault.
	faultInterval   = time.Second
	evidenceDelayMs = 2000
	// A starved validator loses starvedCPUSteal of its CPU time, and receives starvedBytesPerProposal of the roughly 10 KB that it needs.
	starvedCPUSteal         = 0.9
	starvedBytesPerProposal = 3000
)

// faultKind is one kind of fault. It starts on the selected validators, lasts for some time, and is healed.
type faultKind struct {
	name          string
	selectTargets func(*schedule, context.Context) []int
	// heal is nil for a fault that ends with start.
	start, heal faultAction
	// finish, if set, runs after the fault has ended.
	finish faultAction
	// needsProcesses is set if the fault cannot be injected through the API.
	needsProcesses bool
	// isTolerated is set if commits must go on during the fault.
	isTolerated bool
}

type faultAction func(s *schedule, ctx context.Context, validators []int) error

func newProcessFault(name string, selectTargets func(*schedule, context.Context) []int, start, heal faultAction) faultKind {
	return faultKind{name: name, selectTargets: selectTargets, start: start, heal: heal, needsProcesses: true}
}

var faultKinds = []faultKind{
	newProcessFault("kill", (*schedule).selectMinority, (*schedule).killNodes, (*schedule).restartNodes),
	newProcessFault("pause", (*schedule).selectMinority, (*schedule).pauseNodes, (*schedule).resumeNodes),
	newProcessFault("kill-leader", (*schedule).selectLeader, (*schedule).killNodes, (*schedule).restartNodes),
	newProcessFault("pause-leader", (*schedule).selectLeader, (*schedule).pauseNodes, (*schedule).resumeNodes),
	newProcessFault("pause-next-leaders", (*schedule).selectNextLeaders, (*schedule).pauseNodes, (*schedule).resumeNodes),
	newProcessFault("kill-lineage", (*schedule).selectLineage, (*schedule).killNodes, (*schedule).restartNodes),
	newProcessFault("kill-all", (*schedule).selectAll, (*schedule).killNodes, (*schedule).restartNodes),
	newProcessFault("empty-disk", (*schedule).selectDisks, (*schedule).eraseDisks, (*schedule).restartNodes),
	newProcessFault("old-disk", (*schedule).selectDisks, (*schedule).copyDisks, (*schedule).rollBackDisks),
	newProcessFault("corrupt-disk", (*schedule).selectDisks, (*schedule).corruptDisks, (*schedule).restartNodes),
	{name: "partition-minority", selectTargets: (*schedule).selectMinority, start: (*schedule).isolateNodes, heal: (*schedule).healNetwork},
	{name: "partition-half", selectTargets: (*schedule).selectHalf, start: (*schedule).isolateNodes, heal: (*schedule).healNetwork},
	{name: "slow-evidence", selectTargets: (*schedule).selectHalf, start: (*schedule).delayEvidence, heal: (*schedule).healNetwork},
	{name: "starve-lineage", selectTargets: (*schedule).selectLineage, start: (*schedule).starveNodes, heal: (*schedule).restoreResources},
	{name: replaceValidator, selectTargets: (*schedule).selectReplaced, start: (*schedule).replaceNode, finish: (*schedule).waitForHandover},
	{name: "flip-lineage", selectTargets: (*schedule).selectHeaviestLineage, start: (*schedule).flipLineage, heal: (*schedule).restoreLineage, isTolerated: true},
	{name: "change-profile", start: (*schedule).changeProfile, isTolerated: true},
	{name: "suspend-domain", start: (*schedule).suspendDomain, heal: (*schedule).resumeDomain, isTolerated: true},
	{name: "revoke-client", start: (*schedule).revokeClient, heal: (*schedule).registerClient, isTolerated: true},
}

// zoneFaultKinds need a cluster with zones.
var zoneFaultKinds = []faultKind{
	newProcessFault("pause-zone", (*schedule).selectLeaderZone, (*schedule).pauseNodes, (*schedule).resumeNodes),
	{name: "partition-zone", selectTargets: (*schedule).selectLeaderZone, start: (*schedule).isolateNodes, heal: (*schedule).healNetwork},
}

func (r *recorder) listFaultKinds() []faultKind {
	if r.log.Validators[0].GetZone() == "" {
		return faultKinds
	}
	return slices.Concat(faultKinds, zoneFaultKinds)
}

// schedule injects one fault at a time. The seed determines their order, lengths and targets, except for leaders.
type schedule struct {
	*recorder
	random *rand.Rand
	// end is the planned end of the load.
	end time.Time
	// unreliableDisks lists the t - f honest validators whose disks may fail, so that the budget t always holds.
	unreliableDisks []int
	// joiningName is the validator that the latest replacement added.
	joiningName string
}

func (r *recorder) newSchedule(end time.Time) *schedule {
	s := &schedule{recorder: r, random: rand.New(rand.NewPCG(r.Seed, streamSchedule)), end: end}
	s.unreliableDisks = s.drawValidators(r.honest, r.log.Committee.GetFaultTolerance()-len(r.Byzantine))
	return s
}

// runSchedule starts faults until the load ends. Each kind occurs once before any occurs again.
func (r *recorder) runSchedule(ctx context.Context, start time.Time) error {
	for s, kinds := r.newSchedule(start.Add(r.Duration)), r.listFaultKinds(); ; {
		for _, position := range s.random.Perm(len(kinds)) {
			if !clock.Sleep(ctx, faultInterval) || time.Now().After(s.end) {
				return ctx.Err()
			}
			length := minFaultLength + time.Duration(s.random.Int64N(int64(maxFaultLength-minFaultLength)))
			if err := s.injectFault(ctx, kinds[position], length); err != nil {
				return err
			}
		}
	}
}

// injectFault returns once commits have resumed after the heal, or the promised time has passed.
func (s *schedule) injectFault(ctx context.Context, kind faultKind, length time.Duration) error {
	fault := &history.Fault{Name: kind.name, IsTolerated: kind.isTolerated}
	if kind.selectTargets != nil {
		fault.Validators = kind.selectTargets(s, ctx)
	}
	fault.StartMs = time.Now().UnixMilli()
	s.Logger.Info("injecting fault", "fault", fault.Name, "validators", fault.Validators)
	err := kind.start(s, ctx, fault.Validators)
	if kind.heal != nil && ctx.Err() == nil && (err != nil || clock.Sleep(ctx, length)) { // A failed start may have reached some validators.
		err = errors.Join(err, kind.heal(s, ctx, fault.Validators))
	}
	healedAt := time.Now()
	fault.HealMs = healedAt.UnixMilli()
	if err == nil && kind.finish != nil {
		err = kind.finish(s, ctx, fault.Validators)
	}
	if err != nil {
		fault.Error = err.Error()
	}
	s.writer.WriteRecord(history.Record{Fault: fault})
	if err != nil {
		return fmt.Errorf("fault %s: %w", kind.name, err)
	}
	for !s.hasCommitSince(fault.HealMs) && time.Since(healedAt) <= checker.ResumeDeadline && ctx.Err() == nil {
		clock.Sleep(ctx, retryInterval)
	}
	return ctx.Err()
}

func (r *recorder) hasCommitSince(timeMs int64) bool {
	commit := r.lastCommit.Load()
	return commit != nil && commit.Entry.GetLedgerTimeMs() >= timeMs
}

func (s *schedule) drawValidators(candidates []int, count int) []int {
	drawn := slices.Clone(candidates)
	s.random.Shuffle(len(drawn), func(a, b int) { drawn[a], drawn[b] = drawn[b], drawn[a] })
	return slices.Sorted(slices.Values(drawn[:count]))
}

func (s *schedule) selectAll(context.Context) []int {
	return slices.Sorted(slices.Values(s.log.Leaders))
}

func (s *schedule) selectHalf(ctx context.Context) []int {
	return s.drawValidators(s.selectAll(ctx), len(s.log.Validators)/2)
}

func (s *schedule) selectMinority(context.Context) []int {
	return s.drawValidators(s.honest, 1+s.random.IntN(s.log.Committee.GetFaultTolerance()))
}

func (s *schedule) selectDisks(context.Context) []int {
	return s.drawValidators(s.unreliableDisks, 1+s.random.IntN(len(s.unreliableDisks)))
}

func (s *schedule) selectLineage(ctx context.Context) []int {
	return s.listLineage(ctx, s.log.Validators[s.random.IntN(len(s.log.Validators))].GetLineage())
}

func (s *schedule) selectHeaviestLineage(ctx context.Context) []int {
	weights, heaviest := map[string]uint32{}, ""
	for _, validator := range s.log.Validators {
		if weights[validator.GetLineage()] += validator.GetWeight(); weights[validator.GetLineage()] > weights[heaviest] {
			heaviest = validator.GetLineage()
		}
	}
	return s.listLineage(ctx, heaviest)
}

func (s *schedule) listLineage(ctx context.Context, lineage string) []int {
	return slices.DeleteFunc(s.selectAll(ctx), func(validator int) bool { return s.log.Validators[validator].GetLineage() != lineage })
}

func (s *schedule) selectLeader(ctx context.Context) []int { return s.selectNextLeaders(ctx)[:1] }

func (s *schedule) selectLeaderZone(ctx context.Context) []int {
	zone := s.log.Validators[s.selectLeader(ctx)[0]].GetZone()
	return slices.DeleteFunc(s.selectAll(ctx), func(validator int) bool { return s.log.Validators[validator].GetZone() != zone })
}

// selectNextLeaders returns the leaders of f terms, and of at least two, from the highest term of an honest validator.
func (s *schedule) selectNextLeaders(ctx context.Context) (leaders []int) {
	var term uint64
	for _, validator := range s.honest {
		status, _ := s.fetchStatus(ctx, validator) // A validator that is still starting has no term.
		term = max(term, status.GetTerm())
	}
	for offset := range uint64(max(s.log.ByzantineCount, 2)) {
		leaders = append(leaders, s.log.Leaders[(term+offset)%uint64(len(s.log.Leaders))])
	}
	return leaders
}

func (s *schedule) killNodes(_ context.Context, validators []int) error {
	return s.runOnProcesses(validators, s.Cluster.Kill)
}

func (s *schedule) restartNodes(_ context.Context, validators []int) error {
	return s.runOnProcesses(validators, s.Cluster.Restart)
}

func (s *schedule) pauseNodes(_ context.Context, validators []int) error {
	return s.runOnProcesses(validators, s.Cluster.Pause)
}

func (s *schedule) resumeNodes(_ context.Context, validators []int) error {
	return s.runOnProcesses(validators, s.Cluster.Resume)
}

func (s *schedule) isolateNodes(ctx context.Context, validators []int) error {
	return s.injector.applyFaults(ctx, validators, func(faults *pb.Faults) {
		for peer := range s.log.Validators {
			if !slices.Contains(validators, peer) {
				faults.BlockedPeers = append(faults.BlockedPeers, uint32(peer))
			}
		}
	})
}

func (s *schedule) delayEvidence(ctx context.Context, validators []int) error {
	return s.injector.applyFaults(ctx, validators, func(faults *pb.Faults) { faults.EvidenceDelayMs = evidenceDelayMs })
}

func (s *schedule) starveNodes(ctx context.Context, validators []int) error {
	return s.injector.applyFaults(ctx, validators, func(faults *pb.Faults) {
		faults.CpuSteal, faults.EvidenceBytesPerSecond = starvedCPUSteal, uint64(s.Rate*starvedBytesPerProposal)
	})
}

func (s *schedule) restoreResources(ctx context.Context, validators []int) error {
	return s.injector.applyFaults(ctx, validators, func(faults *pb.Faults) { faults.CpuSteal, faults.EvidenceBytesPerSecond = 0, 0 })
}

func (s *schedule) healNetwork(ctx context.Context, validators []int) error {
	return s.injector.applyFaults(ctx, validators, func(faults *pb.Faults) { faults.BlockedPeers, faults.EvidenceDelayMs = nil, 0 })
}
