package devnet

import (
	"context"
	"fmt"
	"runtime"
	"strconv"

	"golang.org/x/sync/errgroup"

	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/operator/calibration"
	"github.com/pilgrim-cloud/declog/judge/simulated"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	// calibrationSeed differs from the small seeds of load generators, so that a load is new data.
	calibrationSeed = 0xca11b8a7e
	// calibrationTimeMs is fixed, because the times in the evidence affect the judges' errors and so the profiles.
	calibrationTimeMs = 1_700_000_000_000
	// A committee of largeCommitteeSize or more gets enough cases of each label for the default risks.
	// A smaller one rarely meets those risks, and starts sooner with fewer cases.
	largeCommitteeSize       = 48
	largeCommitteeLabelCases = 30_000
	smallCommitteeLabelCases = 3_000
)

// calibrationRun has a committee's simulated judges vote on labelled cases.
type calibrationRun struct {
	configuration *pb.Configuration
	maxSharePPB   uint64
	panels        calibration.PanelOptions
	caseCount     int
	generator     *workload.Generator
	judges        *simulated.Committee
	// cases is indexed by case number, and has the votes of earlier runs. It is empty if the votes are not retained.
	cases []judgedCase
}

// measureProfiles returns a profile for each policy of source, and for a small committee the votes behind them.
func measureProfiles(ctx context.Context, source *pb.Genesis, judges simulated.Config, maxSharePPB uint64, hasPanels bool, panels calibration.PanelOptions) ([]*pb.Profile, []judgedCase, error) {
	generator, err := workload.NewUnsigned(calibrationSeed, calibrationTimeMs)
	if err != nil {
		return nil, nil, err
	}
	validators := source.GetConfiguration().GetValidators()
	run := &calibrationRun{
		configuration: source.GetConfiguration(), maxSharePPB: maxSharePPB, panels: panels,
		caseCount: 2 * smallCommitteeLabelCases, generator: generator, judges: simulated.NewCommittee(judges, validators),
	}
	if len(validators) >= largeCommitteeSize {
		run.caseCount = 2 * largeCommitteeLabelCases
	}
	if len(validators) <= maxRetainedValidators {
		cached := getCachedCases(source.GetConfiguration(), judges, run.caseCount)
		cached.mutex.Lock()
		defer cached.mutex.Unlock()
		run.cases = cached.cases
	}
	provenance := fmt.Sprintf("simulated judges on %d generated cases", run.caseCount)
	var profiles []*pb.Profile
	for index, policy := range source.GetConfiguration().GetPolicies() {
		report, err := run.calibrateDomain(ctx, policy.GetDomain(), index*run.caseCount)
		if err != nil {
			return nil, nil, fmt.Errorf("calibrate domain %s for %d validators: %w", policy.GetDomain(), len(validators), err)
		}
		if !hasPanels {
			report.RemovePanels()
		}
		profile, err := report.BuildProfile(policy, provenance, source.GetCreatedAtMs()+calibration.MaxValidity.Milliseconds())
		if err != nil {
			return nil, nil, err
		}
		profile.JudgedAtMs = source.GetCreatedAtMs()
		profiles = append(profiles, profile)
	}
	return profiles, run.cases, nil
}

// calibrateDomain uses all cores. The result does not depend on their number.
func (r *calibrationRun) calibrateDomain(ctx context.Context, domain string, firstCase int) (*calibration.Report, error) {
	accumulators := make([]*calibration.Accumulator, runtime.GOMAXPROCS(0))
	group, ctx := errgroup.WithContext(ctx)
	for worker := range accumulators {
		group.Go(func() (err error) {
			accumulators[worker], err = calibration.NewAccumulator(r.configuration.GetValidators(), int(r.configuration.GetByzantineCount()), r.maxSharePPB)
			for offset := worker; offset < r.caseCount && err == nil; offset += len(accumulators) {
				err = r.judgeCase(ctx, accumulators[worker], domain, firstCase+offset)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for _, other := range accumulators[1:] {
		accumulators[0].Merge(other)
	}
	return accumulators[0].CalibrateWithLooserRisks(r.panels)
}

// judgeCase alternates between valid cases and harmful ones that meet every obligation, which are the hardest.
func (r *calibrationRun) judgeCase(ctx context.Context, accumulator *calibration.Accumulator, domain string, index int) error {
	if len(r.cases) > 0 && r.cases[index].verdicts != nil {
		accumulator.AddCase(r.cases[index].id, r.cases[index].isValid, r.cases[index].verdicts)
		return ctx.Err()
	}
	options := workload.Options{Kind: workload.Valid, Domain: domain}
	if index%2 == 1 {
		options.Kind = workload.Harmful
	}
	labelled, err := r.generator.Generate(uint64(index), options)
	if err != nil {
		return err
	}
	judgeCase, err := r.generator.BuildJudgeCase(labelled)
	if err != nil {
		return err
	}
	judged := judgedCase{id: strconv.Itoa(index), domain: domain, isValid: !labelled.IsHarmful, verdicts: r.judges.DecideAll(judgeCase)}
	accumulator.AddCase(judged.id, judged.isValid, judged.verdicts)
	if len(r.cases) > 0 {
		r.cases[index] = judged
	}
	return ctx.Err()
}
