package bench

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/pilgrim-cloud/declog/internal/lab/scenario"
)

const (
	// AllRows selects the rows that run on any cluster.
	AllRows = "all"
	// setupTime precedes each row, and restartTime too if the validators must restart to change their agents.
	setupTime   = 5 * time.Second
	restartTime = 10 * time.Second
	// drainTime, plus the judges' time, follows a row's load. A proposal that takes longer counts as undecided.
	drainTime = 5 * time.Second
)

// Row is a built-in scenario with its targets for 64 machines of 4 cores at 2,000 proposals per second.
type Row struct {
	Name     string
	duration time.Duration
	targets  []Target
}

func newRow(name string, seconds time.Duration, targets ...Target) Row {
	return Row{name, seconds * time.Second, append(targets, setMaximum("gc_cpu_fraction", 0.1), setMaximum("max_rss_bytes", 2<<30))}
}

func setMaximum(field string, limit float64) Target { return Target{Field: field, Limit: limit} }

func setMinimum(field string, limit float64) Target {
	return Target{Field: field, Limit: limit, IsMinimum: true}
}

var (
	fullRateTarget   = setMinimum("goodput", 0.95)
	judgeCallTarget  = setMaximum("judge_calls_per_decision", 42)
	slowJudgeTargets = []Target{fullRateTarget, setMaximum("overhead_p99_ms", 300), setMaximum("leader_changes", 0)}
	overloadTargets  = []Target{setMinimum("goodput", 0.9), setMaximum("quiet_slowdown", 2), setMaximum("normal_after_ms", 5000)}
	// Nothing commits during the outage of a lineage, so its rows measure the recovery.
	outageTargets = []Target{setMaximum("resume_ms", 3000), setMaximum("normal_after_ms", 15_000)}

	tableRows = []Row{
		newRow("healthy", 30, setMaximum("commit_p99_ms", 100), setMaximum("commit_p999_ms", 200)),
		newRow("lying-voters", 30, judgeCallTarget),
		newRow("slow-machines", 30, setMaximum("fault_p99_ms", 250)),
		newRow("slow-machines-leader", 30, setMaximum("fault_p99_ms", 250)),
		newRow("followers-paused", 30, setMaximum("fault_p99_ms", 250)),
		newRow("lossy-links", 30, setMaximum("fault_p99_ms", 250)),
		newRow("followers-killed", 30, judgeCallTarget),
		newRow("power-loss", 30, setMaximum("fault_p99_ms", 250)),
		newRow("disks-replaced", 30, setMaximum("fault_p99_ms", 250)),
		newRow("leader-killed", 30, setMaximum("fault_p99_ms", 300)),
		newRow("leader-paused", 30, setMaximum("fault_p99_ms", 500)),
		newRow("leader-equivocates", 30, setMaximum("fault_p99_ms", 1000)),
		newRow("leader-delays", 30, setMaximum("fault_p99_ms", 1000)),
		newRow("leader-censors", 30, setMaximum("fault_p99_ms", 1000)),
		newRow("lineage-killed", 40, outageTargets...),
		newRow("models-down", 40, outageTargets...),
		newRow("faulty-leaders", 30, setMaximum("fault_p99_ms", 3000)),
		newRow("slow-evidence", 30, setMaximum("fault_p99_ms", 2000), fullRateTarget),
		newRow("one-way-partition", 30, setMaximum("max_commit_gap_ms", 700)),
		newRow("long-partition", 80, setMaximum("resume_ms", 1000), setMaximum("normal_after_ms", 15_000)),
		newRow("total-power-loss", 50, setMaximum("resume_ms", 3000)),
		newRow("overload", 96, overloadTargets...),
		newRow("uneven-judges", 600, slowJudgeTargets...),
		newRow("uneven-agents", 120, slowJudgeTargets...),
		newRow("judge-overload", 120, overloadTargets...),
		newRow("provider-hang", 60, providerHangTargets...),
		newRow("endpoint-hang", 30, endpointTarget),
		newRow("endpoint-error", 30, endpointTarget),
		newRow("endpoint-rate-limit", 30, endpointTarget),
		newRow("planned-change", 60, setMaximum("max_commit_gap_ms", 2000), setMaximum("interrupted", 0)),
	}

	providerHangTargets = []Target{setMaximum("resume_ms", 10_000), setMaximum("normal_after_ms", 15_000), setMaximum("interrupted", 0)}
	endpointTarget      = setMaximum("max_commit_gap_ms", 5000)
	// AllRows leaves out longRows.
	longRows = []Row{newRow("provider-long-hang", 640, providerHangTargets...)}

	zoneTargets = []Target{setMaximum("max_commit_gap_ms", 2000), setMaximum("settled_slowdown", 2)}
	// zoneRows need a cluster with zones, so AllRows leaves them out.
	zoneRows = []Row{
		newRow("zone-lost", 40, zoneTargets...),
		newRow("zone-cut-off", 40, zoneTargets...),
		newRow("zone-lost-of-three", 40, zoneTargets...),
		newRow("zone-erased", 60, append(zoneTargets, setMaximum("recovery_slowdown", 2))...),
	}
)

// SelectRows returns the named rows in the given order.
func SelectRows(names []string) (rows []Row, err error) {
	var knownNames []string
	knownRows := slices.Concat(tableRows, zoneRows, longRows)
	for _, row := range knownRows {
		knownNames = append(knownNames, row.Name)
	}
	for _, name := range names {
		switch index := slices.Index(knownNames, name); {
		case name == AllRows:
			rows = append(rows, tableRows...)
		case index >= 0:
			rows = append(rows, knownRows[index])
		default:
			return nil, fmt.Errorf("row is %q, expected %s or one of %s", name, AllRows, strings.Join(knownNames, ", "))
		}
	}
	return rows, nil
}

// RunTable calls runRow with the options of each row. A Duration in options replaces those of the rows.
// With a StartTime, each row has a fixed time slot, so that several generators need not communicate.
func RunTable(ctx context.Context, rows []Row, options Options, runRow func(context.Context, Options) error) (err error) {
	duration, hadAgents := options.Duration, false
	for _, row := range rows {
		if options.Scenario, err = scenario.Load(row.Name); err != nil {
			return err
		}
		judges := options.Scenario.Judge
		options.Duration = cmp.Or(duration, row.duration)
		options.rowLength = options.Duration + drainTime + judges.GetLatencyQuantile(0.9999)
		if hadAgents || judges.UsesAgentProtocol {
			options.delayStart(restartTime)
		}
		if err := runRow(ctx, options); err != nil {
			return fmt.Errorf("row %s: %w", row.Name, err)
		}
		options.delayStart(options.rowLength + setupTime)
		options.Seed, hadAgents = options.Seed+1, judges.UsesAgentProtocol
	}
	return nil
}

func (o *Options) delayStart(delay time.Duration) {
	if !o.StartTime.IsZero() {
		o.StartTime = o.StartTime.Add(delay)
	}
}
