//go:build integration

package integration

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/clock"
	"github.com/pilgrim-cloud/declog/internal/lab/devnet"
	"github.com/pilgrim-cloud/declog/internal/lab/scenario"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const logTimeLayout = "15:04:05.000"

// mixedCluster is a cluster whose validators run either of two releases. Its steps return errors instead of failing
// the test, because they must fail for a mutant.
type mixedCluster struct {
	*devnet.Cluster
	releases
	tb         testing.TB
	deployment *devnet.Deployment
	// modes is DECLOG_NEXT_MODES of internal/lab/nextversion.
	modes []string
	// stepTimeout bounds each wait.
	stepTimeout time.Duration
	// executables and wasKilled are indexed by validator.
	executables  []string
	wasKilled    []bool
	restartCount int
}

func startMixedCluster(tb testing.TB, built releases, validatorCount int) *mixedCluster {
	shape := require.Value(scenario.Load(scenario.DefaultName))
	shape.Archive.SegmentBytes = 256 << 10 // Both releases must build the same segments.
	deployment, err := devnet.Create(tb.Context(), devnet.Options{
		Directory: tb.TempDir(), ValidatorCount: validatorCount, LoadClientCount: 20, Scenario: shape,
	})
	require.NoError(tb, err)
	cluster, err := devnet.Start(tb.Context(), deployment, built.previous)
	require.NoError(tb, err)
	tb.Cleanup(func() { require.NoError(tb, cluster.Stop()) })
	return &mixedCluster{
		Cluster: cluster, releases: built, tb: tb, deployment: deployment,
		modes: []string{"order-later-field"}, stepTimeout: 2 * time.Minute,
		executables: slices.Repeat([]string{built.previous}, validatorCount), wasKilled: make([]bool, validatorCount),
	}
}

// listValidators returns all validators, in the order in which they lead.
func (c *mixedCluster) listValidators() []int { return slices.Clone(c.deployment.Log.Leaders) }

func (c *mixedCluster) getName(validator int) string {
	return c.deployment.Log.Validators[validator].GetName()
}

func (c *mixedCluster) runCommand(ctx context.Context, executable string, arguments ...string) (string, error) {
	command := exec.CommandContext(ctx, executable, append(arguments, "--config", c.deployment.GetClientConfigPath())...)
	output, err := command.CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("%s: %w\n%s", command, err, output)
	}
	return string(output), nil
}

func (c *mixedCluster) applyChange(ctx context.Context, executable string, flags ...string) error {
	for _, path := range c.deployment.ListOperatorKeyPaths(c.deployment.Log) {
		flags = append(flags, "--key", path)
	}
	flags = append(flags, "--timeout", c.stepTimeout.String())
	_, err := c.runCommand(ctx, executable, append([]string{"governance", "apply"}, flags...)...)
	return err
}

// waitUntil repeats check until it returns nil, and returns its last error after stepTimeout.
func (c *mixedCluster) waitUntil(ctx context.Context, condition string, check func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, c.stepTimeout)
	defer cancel()
	var lastErr error
	for {
		err := check(ctx)
		if err == nil {
			return nil
		} else if ctx.Err() == nil || lastErr == nil {
			lastErr = err
		}
		if !clock.Sleep(ctx, 20*time.Millisecond) {
			return fmt.Errorf("wait until %s: %w", condition, lastErr)
		}
	}
}

// waitForStatus returns the first status of the ready validator that satisfies isExpected.
func (c *mixedCluster) waitForStatus(
	ctx context.Context, validator int, condition string, isExpected func(*pb.GetStatusResponse) bool,
) (status *pb.GetStatusResponse, err error) {
	err = c.waitUntil(ctx, c.getName(validator)+" "+condition, func(ctx context.Context) (err error) {
		if status, err = c.Client.GetStatus(ctx, validator); err == nil {
			if status.GetReady() && isExpected(status) {
				return nil
			}
			err = fmt.Errorf("its status is {%.300s}", status.String())
		}
		return fmt.Errorf("%w; its log ends with\n%s", err, c.readLogTail(validator))
	})
	return status, err
}

func (c *mixedCluster) waitForReadiness(ctx context.Context, validator int) (*pb.GetStatusResponse, error) {
	return c.waitForStatus(ctx, validator, "is ready", (*pb.GetStatusResponse).GetReady)
}

func (c *mixedCluster) readLog(validator int) string {
	return string(require.Value(os.ReadFile(c.GetLogPath(validator))))
}

func (c *mixedCluster) readLogTail(validator int) string {
	content := c.readLog(validator)
	return content[max(len(content)-600, 0):]
}

func (c *mixedCluster) startValidator(validator int, executable string) error {
	c.tb.Logf("%s %s starts %s", time.Now().Format(logTimeLayout), c.getName(validator), filepath.Base(executable))
	c.executables[validator] = executable
	c.restartCount++
	c.SetCommand(validator, "env", "DECLOG_NEXT_MODES="+strings.Join(c.modes, ","), executable)
	return c.Restart(validator)
}

func (c *mixedCluster) killValidator(validator int) error {
	c.wasKilled[validator] = true
	return c.Kill(validator)
}

func (c *mixedCluster) waitUntilCanStop(ctx context.Context, validator int) error {
	return c.waitUntil(ctx, c.getName(validator)+" can stop", func(ctx context.Context) error {
		_, err := c.runCommand(ctx, c.executables[validator], "status", "--can-stop", c.getName(validator))
		return err
	})
}

var damageMessage = regexp.MustCompile(`.*(damaged|corrupt).*`)

// restartValidator follows docs/operations/upgrading.md. A validator would also recover from its peers if it could not
// read its disk, so its log must report no damage.
func (c *mixedCluster) restartValidator(ctx context.Context, validator int, executable string) error {
	if err := c.waitUntilCanStop(ctx, validator); err != nil {
		return err
	}
	if err := errors.Join(c.Terminate(validator), c.startValidator(validator, executable)); err != nil {
		return err
	}
	if _, err := c.waitForReadiness(ctx, validator); err != nil {
		return err
	}
	if message := damageMessage.FindString(c.readLog(validator)); message != "" && !c.wasKilled[validator] {
		return fmt.Errorf("%s cannot read its disk: %s", c.getName(validator), message)
	}
	return nil
}

// replaceExecutables skips the validators that run executable.
func (c *mixedCluster) replaceExecutables(ctx context.Context, executable string, validators []int) error {
	for _, validator := range validators {
		if c.executables[validator] == executable {
			continue
		}
		if err := c.restartValidator(ctx, validator, executable); err != nil {
			return err
		}
	}
	return nil
}

// waitForLeader returns a validator that has led several blocks in one term, which made entries.
func (c *mixedCluster) waitForLeader(ctx context.Context) (leader int, err error) {
	const minBlockCount = 10
	var first *pb.GetStatusResponse
	status, err := c.waitForStatus(ctx, 1, "follows a leader", func(status *pb.GetStatusResponse) bool {
		if first == nil || status.GetEpoch() != first.GetEpoch() || status.GetTerm() != first.GetTerm() {
			first = status
		}
		return status.GetHeight() >= first.GetHeight()+minBlockCount && status.GetLogSize() > first.GetLogSize()
	})
	leader, _ = c.deployment.Log.FindValidatorByName(status.GetLeader())
	return leader, err
}

// moveLeadership restarts the leaders until one runs executable, and returns that one.
func (c *mixedCluster) moveLeadership(ctx context.Context, executable string) (leader int, err error) {
	for deadline := time.Now().Add(c.stepTimeout); time.Now().Before(deadline); {
		if leader, err = c.waitForLeader(ctx); err != nil || c.executables[leader] == executable {
			return leader, err
		}
		if err := c.restartValidator(ctx, leader, c.executables[leader]); err != nil {
			return 0, err
		}
	}
	return 0, fmt.Errorf("no leader with %s has made an entry within %v", executable, c.stepTimeout)
}
