package chaos

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/internal/chaos/checker"
	"github.com/pilgrim-cloud/declog/internal/chaos/history"
	"github.com/pilgrim-cloud/declog/internal/clock"
	"github.com/pilgrim-cloud/declog/internal/scenario"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	minFaultLength, maxFaultLength = time.Second, 5 * time.Second
	// faultInterval is the time from the first commit after a heal to the next fault.
	faultInterval   = time.Second
	evidenceDelayMs = 2000
)

// faultKind is one kind of fault. It starts on the selected validators, lasts for a drawn time, and is healed.
type faultKind struct {
	name          string
	selectTargets func(*schedule, context.Context) []int
	start, heal   faultAction
}

type faultAction func(s *schedule, ctx context.Context, validators []int) error

var faultKinds = []faultKind{
	{"kill", (*schedule).selectMinority, (*schedule).killNodes, (*schedule).restartNodes},
	{"pause", (*schedule).selectMinority, (*schedule).pauseNodes, (*schedule).resumeNodes},
	{"kill-leader", (*schedule).selectLeader, (*schedule).killNodes, (*schedule).restartNodes},
	{"pause-leader", (*schedule).selectLeader, (*schedule).pauseNodes, (*schedule).resumeNodes},
	{"pause-next-leaders", (*schedule).selectNextLeaders, (*schedule).pauseNodes, (*schedule).resumeNodes},
	{"kill-lineage", (*schedule).selectLineage, (*schedule).killNodes, (*schedule).restartNodes},
	{"kill-all", (*schedule).selectAll, (*schedule).killNodes, (*schedule).restartNodes},
	{"partition-minority", (*schedule).selectMinority, (*schedule).isolateNodes, (*schedule).healNetwork},
	{"partition-half", (*schedule).selectHalf, (*schedule).isolateNodes, (*schedule).healNetwork},
	{"slow-evidence", (*schedule).selectHalf, (*schedule).delayEvidence, (*schedule).healNetwork},
	{"empty-disk", (*schedule).selectDisks, (*schedule).eraseDisks, (*schedule).restartNodes},
	{"old-disk", (*schedule).selectDisks, (*schedule).copyDisks, (*schedule).rollBackDisks},
	{"corrupt-disk", (*schedule).selectDisks, (*schedule).corruptDisks, (*schedule).restartNodes},
}

// schedule injects one fault at a time. The seed determines their order, lengths and targets, except for leaders.
type schedule struct {
	*recorder
	random *rand.Rand
	// unreliableDisks lists the t - f honest validators whose disks may fail, so that the budget t always holds.
	unreliableDisks []int
}

// runSchedule starts faults until end. Each kind occurs once before any occurs again.
func (r *recorder) runSchedule(ctx context.Context, end time.Time) error {
	s := &schedule{recorder: r, random: rand.New(rand.NewPCG(r.Seed, streamSchedule))}
	s.unreliableDisks = s.drawValidators(r.honest, r.log.Committee.GetFaultTolerance()-len(r.Byzantine))
	for {
		for _, position := range s.random.Perm(len(faultKinds)) {
			if !clock.Sleep(ctx, faultInterval) || time.Now().After(end) {
				return ctx.Err()
			}
			if err := s.injectFault(ctx, faultKinds[position]); err != nil {
				return fmt.Errorf("fault %s: %w", faultKinds[position].name, err)
			}
		}
	}
}

// injectFault returns once commits have resumed after the heal, or the promised time has passed.
func (s *schedule) injectFault(ctx context.Context, kind faultKind) error {
	length := minFaultLength + time.Duration(s.random.Int64N(int64(maxFaultLength-minFaultLength)))
	fault := &history.Fault{Name: kind.name, Validators: kind.selectTargets(s, ctx), StartMs: time.Now().UnixMilli()}
	s.Logger.Info("injecting fault", "fault", fault.Name, "validators", fault.Validators, "length", length.Round(time.Millisecond))
	if err := kind.start(s, ctx, fault.Validators); err != nil {
		return err
	}
	if !clock.Sleep(ctx, length) {
		return ctx.Err()
	}
	if err := kind.heal(s, ctx, fault.Validators); err != nil {
		return err
	}
	healedAt := time.Now()
	fault.HealMs = healedAt.UnixMilli()
	s.writer.WriteRecord(history.Record{Fault: fault})
	for s.lastCommitMs.Load() < fault.HealMs && time.Since(healedAt) <= checker.ResumeDeadline && ctx.Err() == nil {
		clock.Sleep(ctx, retryInterval)
	}
	return ctx.Err()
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
	return s.drawValidators(s.selectAll(ctx), len(s.services)/2)
}

func (s *schedule) selectMinority(context.Context) []int {
	return s.drawValidators(s.honest, 1+s.random.IntN(s.log.Committee.GetFaultTolerance()))
}

func (s *schedule) selectDisks(context.Context) []int {
	return s.drawValidators(s.unreliableDisks, 1+s.random.IntN(len(s.unreliableDisks)))
}

func (s *schedule) selectLineage(ctx context.Context) []int {
	lineage := s.log.Validators[s.random.IntN(len(s.services))].GetLineage()
	return slices.DeleteFunc(s.selectAll(ctx), func(validator int) bool { return s.log.Validators[validator].GetLineage() != lineage })
}

func (s *schedule) selectLeader(ctx context.Context) []int { return s.selectNextLeaders(ctx)[:1] }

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
	return scenario.RunOnEach(validators, s.Cluster.Kill)
}

func (s *schedule) restartNodes(_ context.Context, validators []int) error {
	return scenario.RunOnEach(validators, s.Cluster.Restart)
}

func (s *schedule) pauseNodes(_ context.Context, validators []int) error {
	return scenario.RunOnEach(validators, s.Cluster.Pause)
}

func (s *schedule) resumeNodes(_ context.Context, validators []int) error {
	return scenario.RunOnEach(validators, s.Cluster.Resume)
}

func (s *schedule) isolateNodes(ctx context.Context, validators []int) error {
	return s.injector.applyFaults(ctx, validators, func(faults *pb.Faults) {
		for peer := range s.services {
			if !slices.Contains(validators, peer) {
				faults.BlockedPeers = append(faults.BlockedPeers, uint32(peer))
			}
		}
	})
}

func (s *schedule) delayEvidence(ctx context.Context, validators []int) error {
	return s.injector.applyFaults(ctx, validators, func(faults *pb.Faults) { faults.EvidenceDelayMs = evidenceDelayMs })
}

func (s *schedule) healNetwork(ctx context.Context, validators []int) error {
	return s.injector.applyFaults(ctx, validators, func(faults *pb.Faults) { faults.BlockedPeers, faults.EvidenceDelayMs = nil, 0 })
}
