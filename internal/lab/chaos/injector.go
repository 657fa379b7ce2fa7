package chaos

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/clock"
	"github.com/pilgrim-cloud/declog/internal/lab/adversary"
	"github.com/pilgrim-cloud/declog/internal/lab/chaos/history"
	"github.com/pilgrim-cloud/declog/internal/lab/scenario"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// Each use of the seed has its own random stream.
const (
	streamCases = iota + 1
	streamSchedule
	streamBehaviors
	streamSample
	streamReaders
)

const (
	statusInterval = 250 * time.Millisecond
	// setFaultsTimeout covers the restart of a validator.
	setFaultsTimeout   = 30 * time.Second
	behaviorInterval   = 5 * time.Second
	behaviorsPerTarget = 3
)

// injector holds the faults that each validator should have, because a validator loses them in a restart and with each epoch.
type injector struct {
	client  *client.Client
	targets []injectorTarget
}

type injectorTarget struct {
	// mutex is held during a request, so that older faults never replace newer ones.
	mutex     sync.Mutex
	faults    pb.Faults
	isPending bool
}

func newInjector(cluster *client.Client) *injector {
	return &injector{client: cluster, targets: make([]injectorTarget, len(cluster.GetLog().Validators))}
}

// editFaults changes a validator's faults. sendFaults delivers the change.
func (i *injector) editFaults(validator int, edit func(*pb.Faults)) {
	target := &i.targets[validator]
	target.mutex.Lock()
	defer target.mutex.Unlock()
	edit(&target.faults)
	target.isPending = true
}

// sendFaults delivers a pending change, and after a restart any faults.
func (i *injector) sendFaults(ctx context.Context, validator int, hasRestarted bool) error {
	target := &i.targets[validator]
	target.mutex.Lock()
	defer target.mutex.Unlock()
	if !target.isPending && (!hasRestarted || proto.Size(&target.faults) == 0) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	err := i.client.SetFaults(ctx, validator, &target.faults)
	target.isPending = err != nil
	return err
}

// applyFaults changes the faults of several validators at once, and returns when all have them.
func (i *injector) applyFaults(ctx context.Context, validators []int, edit func(*pb.Faults)) error {
	return scenario.RunOnEach(validators, func(validator int) error {
		i.editFaults(validator, edit)
		return retryCall(ctx, setFaultsTimeout, func(ctx context.Context) error { return i.sendFaults(ctx, validator, false) })
	})
}

func (i *injector) clearFaults(ctx context.Context, validators []int) error {
	return i.applyFaults(ctx, validators, (*pb.Faults).Reset)
}

// monitorValidator keeps a validator's faults in force, and records the status of an honest one, until ctx ends.
func (r *recorder) monitorValidator(ctx context.Context, validator int) {
	for previous := (&pb.GetStatusResponse{}); ctx.Err() == nil; clock.Sleep(ctx, statusInterval) {
		status, err := r.fetchStatus(ctx, validator)
		if err != nil {
			continue
		}
		hasRestarted := status.GetUsage().GetCpuSeconds() < previous.GetUsage().GetCpuSeconds() || status.GetEpoch() != previous.GetEpoch()
		previous = status
		if err := r.injector.sendFaults(ctx, validator, hasRestarted); err != nil && ctx.Err() == nil {
			r.Logger.Warn("faults were not delivered; retrying", "validator", validator, "error", err)
		}
		if !slices.Contains(r.Byzantine, validator) {
			r.writer.WriteRecord(history.Record{Status: &history.Status{
				TimeMs: time.Now().UnixMilli(), Validator: validator, IsReady: status.GetReady(), IsComplete: status.GetHistoryComplete(), Epoch: status.GetEpoch(),
				Term: status.GetTerm(), LogSize: status.GetLogSize(), MaxRSSBytes: status.GetUsage().GetMaxRssBytes(),
			}})
		}
	}
}

func (r *recorder) fetchStatus(ctx context.Context, validator int) (*pb.GetStatusResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return r.client.GetStatus(ctx, validator)
}

// driveByzantine changes the Byzantine validators' behaviors until ctx ends. The last ones stay in force.
func (r *recorder) driveByzantine(ctx context.Context) {
	known := adversary.ListBehaviors()
	for random := rand.New(rand.NewPCG(r.Seed, streamBehaviors)); ctx.Err() == nil; clock.Sleep(ctx, behaviorInterval) {
		for _, validator := range r.Byzantine {
			behaviors := r.Behaviors
			if len(behaviors) == 0 {
				for _, position := range random.Perm(len(known))[:behaviorsPerTarget] {
					behaviors = append(behaviors, string(known[position]))
				}
			}
			r.Logger.Debug("changing behaviors", "validator", validator, "behaviors", behaviors)
			r.injector.editFaults(validator, func(faults *pb.Faults) { faults.Behaviors = behaviors })
		}
	}
}
