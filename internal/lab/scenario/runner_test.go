package scenario

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// fakeCluster records what a run does. A restarted validator answers after one second.
type fakeCluster struct {
	startTime time.Time

	mutex        sync.Mutex
	events       []string
	restartTimes map[int]time.Time
}

func (c *fakeCluster) recordEvent(validator int, event string) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.events = append(c.events, fmt.Sprintf("%02.0fs %d %s", time.Since(c.startTime).Seconds(), validator, event))
	if event == "restart" {
		c.restartTimes[validator] = time.Now()
	}
	return nil
}

func (c *fakeCluster) Kill(validator int) error    { return c.recordEvent(validator, "kill") }
func (c *fakeCluster) Erase(validator int) error   { return c.recordEvent(validator, "erase") }
func (c *fakeCluster) Restart(validator int) error { return c.recordEvent(validator, "restart") }
func (c *fakeCluster) Pause(validator int) error   { return c.recordEvent(validator, "pause") }
func (c *fakeCluster) Resume(validator int) error  { return c.recordEvent(validator, "resume") }

func (c *fakeCluster) GetStatus(_ context.Context, validator int) (*pb.GetStatusResponse, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Since(c.restartTimes[validator]) < time.Second {
		return nil, errors.New("connection refused")
	}
	return &pb.GetStatusResponse{Ready: true, Term: 5}, nil
}

func (c *fakeCluster) SetFaults(ctx context.Context, validator int, faults *pb.Faults) error {
	if _, err := c.GetStatus(ctx, validator); err != nil {
		return err
	}
	if request := faults.GetInterruption(); request != nil {
		return c.recordEvent(validator, fmt.Sprintf("%d ms pause=%t restart=%t erase=%t", request.GetDurationMs(), request.GetPause(), request.GetRestart(), request.GetErase()))
	}
	if len(faults.GetIgnoredPeers()) > 0 {
		return c.recordEvent(validator, fmt.Sprintf("ignored=%v", faults.GetIgnoredPeers()))
	}
	return c.recordEvent(validator, fmt.Sprintf("blocked=%v delay=%d", faults.GetBlockedPeers(), faults.GetEvidenceDelayMs()))
}

func newTestLog(t *testing.T) *genesis.Log {
	validators, err := loadScenario(t, DefaultName).Cluster.BuildValidators(4)
	require.NoError(t, err)
	return &genesis.Log{Genesis: &pb.Genesis{Simulation: true}, Validators: validators, Leaders: []int{3, 2, 1, 0}, ByzantineCount: 1}
}

// checkEvents runs a scenario for 100 s of virtual time.
func checkEvents(t *testing.T, hasProcesses bool, content string, expected ...string) {
	s, err := parseScenario("test", []byte(content))
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		cluster := &fakeCluster{startTime: time.Now(), restartTimes: map[int]time.Time{}}
		target := Target{Log: newTestLog(t), Client: cluster}
		if hasProcesses {
			target.Processes = cluster
		}
		require.NoError(t, s.Run(t.Context(), target, 100*time.Second, slog.New(slog.DiscardHandler)))
		if slices.Sort(cluster.events); !slices.Equal(cluster.events, expected) {
			t.Errorf("events are\n%s\nexpected\n%s", strings.Join(cluster.events, "\n"), strings.Join(expected, "\n"))
		}
	})
}

func TestRunKeepsFaultsInForceAcrossRestartAndPause(t *testing.T) {
	checkEvents(t, true, `steps = [
		{at = 0.1, action = "set-faults", targets = ["lineage:lineage-0"], evidence_delay_ms = 9},
		{at = 0.2, action = "kill", targets = ["leader"]},
		{at = 0.2, action = "pause", targets = ["byzantine"]},
		{at = 0.3, action = "partition", targets = ["half"]},
		{at = 0.4, action = "restart"},
		{at = 0.5, action = "heal"},
		{at = 0.6, action = "resume"},
	]`,
		"10s 0 blocked=[] delay=9",
		"20s 2 kill", "20s 3 pause",
		"30s 0 blocked=[2 3] delay=9", "30s 1 blocked=[2 3] delay=0",
		"40s 2 restart", "41s 2 blocked=[0 1] delay=0",
		"50s 0 blocked=[] delay=0", "50s 1 blocked=[] delay=0", "50s 2 blocked=[] delay=0",
		"60s 3 blocked=[] delay=0", "60s 3 resume")
}

func TestInterruptionsUseSignalsOrRequestsWithTheirDuration(t *testing.T) {
	const content = `steps = [
		{at = 0.1, action = "erase", targets = ["validator:validator-00"]},
		{at = 0.2, action = "power-off", targets = ["validator:validator-01"]},
		{at = 0.3, action = "pause", targets = ["half", "leader"]},
		{at = 0.5, action = "restart"},
	]`
	checkEvents(t, true, content, "10s 0 erase", "20s 1 pause", "30s 2 pause", "50s 0 restart", "50s 1 kill", "50s 1 restart",
		"51s 0 blocked=[] delay=0", "51s 1 blocked=[] delay=0")
	checkEvents(t, false, content,
		"10s 0 40000 ms pause=false restart=true erase=true", "20s 1 30000 ms pause=true restart=true erase=false",
		"30s 2 70000 ms pause=true restart=false erase=false", "50s 0 blocked=[] delay=0", "50s 1 blocked=[] delay=0")
}

func TestReconnectEndsAOneWayPartitionAndKeepsOtherFaults(t *testing.T) {
	checkEvents(t, false, `steps = [
		{at = 0.1, action = "set-faults", targets = ["validator:validator-00"], evidence_delay_ms = 9},
		{at = 0.2, action = "partition-outbound", targets = ["half"]},
		{at = 0.3, action = "reconnect"},
	]`, "10s 0 blocked=[] delay=9", "20s 0 blocked=[] delay=9", "20s 1 blocked=[] delay=0", "20s 2 ignored=[0 1]", "20s 3 ignored=[0 1]",
		"30s 0 blocked=[] delay=9", "30s 1 blocked=[] delay=0", "30s 2 blocked=[] delay=0", "30s 3 blocked=[] delay=0")
}

func TestFollowerSampleAvoidsFaultyValidatorsAndSpreadsOverLineages(t *testing.T) {
	log := &genesis.Log{Validators: require.Value(loadScenario(t, DefaultName).Cluster.BuildValidators(64))}
	selected, err := selectValidators([]Selector{"followers:8%"}, log, 0, validatorset.New(1, 2))
	require.NoError(t, err)
	var lineages []int
	for validator := range selected.All() {
		lineages = append(lineages, validator%8)
	}
	if slices.Sort(lineages); !slices.Equal(lineages, []int{3, 4, 5, 6, 7}) {
		t.Errorf("the sample has the lineages %v, expected each of 3 to 7 once", lineages)
	}
}

func TestCheckTargetRefusesStepsThatCannotRun(t *testing.T) {
	target := Target{Log: newTestLog(t)}
	s := &Scenario{Steps: []Step{{Action: ActionPartition, Targets: []Selector{"source:absent"}}}}
	if err := s.CheckTarget(target); err == nil || !strings.Contains(err.Error(), "matches no validator") {
		t.Errorf("error for an unknown source is %v", err)
	}
}

func TestBuildErrorInjectionNamesTheSelectedValidators(t *testing.T) {
	injection, err := loadScenario(t, "lineage-flip").BuildErrorInjection(newTestLog(t))
	if err != nil || !slices.Equal(injection.Validators, []string{"validator-00"}) {
		t.Errorf("lineage-flip injects %+v, %v, expected validator-00", injection, err)
	}
	if injection, err := loadScenario(t, DefaultName).BuildErrorInjection(newTestLog(t)); injection != nil || err != nil {
		t.Errorf("healthy injects %+v, %v, expected nothing", injection, err)
	}
}
