package chaos

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pilgrim-cloud/declog/internal/clock"
)

// PlannedFault is a fault at a fixed time after the start of the load.
type PlannedFault struct {
	kind           faultKind
	offset, length time.Duration
}

// ParsePlannedFault parses NAME@OFFSET+LENGTH, or NAME@OFFSET for a fault without a length.
func ParsePlannedFault(text string) (planned PlannedFault, err error) {
	name, times, _ := strings.Cut(text, "@")
	kinds := slices.Concat(faultKinds, zoneFaultKinds)
	position := slices.IndexFunc(kinds, func(kind faultKind) bool { return kind.name == name })
	if position < 0 {
		var names []string
		for _, kind := range kinds {
			names = append(names, kind.name)
		}
		return planned, fmt.Errorf("fault %q is unknown, expected one of %s", name, strings.Join(names, ", "))
	}
	planned.kind = kinds[position]
	offset, length, hasLength := strings.Cut(times, "+")
	planned.offset, err = time.ParseDuration(offset)
	if err == nil && hasLength {
		planned.length, err = time.ParseDuration(length)
	}
	if err != nil || planned.offset < 0 || planned.length < 0 || hasLength != (planned.kind.heal != nil) {
		example := name + "@30s"
		if planned.kind.heal != nil {
			example += "+10s"
		}
		return planned, fmt.Errorf("fault is %q, expected a form like %s", text, example)
	}
	return planned, nil
}

// checkPlan returns an error if the run cannot inject a planned fault.
func (r *recorder) checkPlan() error {
	replacementCount := 0
	for _, planned := range r.Plan {
		if planned.offset+planned.length > r.Duration {
			return fmt.Errorf("fault %s ends after the load, which takes %v", planned.kind.name, r.Duration)
		}
		if !slices.ContainsFunc(r.listFaultKinds(), func(kind faultKind) bool { return kind.name == planned.kind.name }) {
			return fmt.Errorf("fault %s needs a cluster that was created with --zones", planned.kind.name)
		}
		if planned.kind.needsProcesses && r.Cluster == nil {
			return fmt.Errorf("fault %s needs a cluster that this command started", planned.kind.name)
		}
		if planned.kind.name == replaceValidator {
			replacementCount++
		}
	}
	if r.Cluster != nil || replacementCount == 0 {
		return nil
	}
	if replacementCount > 1 || r.Replacement == nil {
		return fmt.Errorf("in a running cluster, fault %s can occur once, and needs the member file of a replacement", replaceValidator)
	}
	if r.findReplaced() < 0 {
		return fmt.Errorf("no honest validator has the lineage, weight, sources and judge version of %s", r.Replacement.GetValidator().GetName())
	}
	return nil
}

// runPlan injects the planned faults, which may overlap. If one fails, the others are still healed.
func (r *recorder) runPlan(ctx context.Context, start time.Time) error {
	var group errgroup.Group
	for position, planned := range r.Plan {
		s := r.newSchedule(start.Add(r.Duration))
		s.random = rand.New(rand.NewPCG(r.Seed+uint64(position)+1, streamSchedule))
		group.Go(func() error {
			if !clock.Sleep(ctx, time.Until(start.Add(planned.offset))) {
				return ctx.Err()
			}
			return s.injectFault(ctx, planned.kind, planned.length)
		})
	}
	return group.Wait()
}
