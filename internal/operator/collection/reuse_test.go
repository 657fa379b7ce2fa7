package collection

import (
	"bytes"
	"os"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/justification"
)

func TestOnlyVotesOfUnchangedJudgesAreReused(t *testing.T) {
	const oldTime = "2020-01-01T00:00:00Z"
	for name, test := range map[string]struct {
		edit              func(*Config, *mockCluster)
		expectedCallCount int
	}{
		"other label":   {func(c *Config, _ *mockCluster) { c.Cases[0].Truth = truthInvalid }, 0},
		"other version": {func(c *Config, m *mockCluster) { c.Validators[1].JudgeVersion, m.version = "next", "next" }, 4},
		"other sources": {func(c *Config, _ *mockCluster) { c.Validators[1].Sources = nil }, 4},
		"other lineage": {func(c *Config, _ *mockCluster) { c.Validators[1].Lineage = "small" }, 4},
		"old votes":     {func(c *Config, _ *mockCluster) { c.ReuseSince = time.Now().Add(-time.Hour) }, 12},
		"other policy": {func(c *Config, _ *mockCluster) {
			source := proto.CloneOf(c.Policies[1].Source)
			source.Obligations = source.Obligations[:1]
			c.Policies[1] = require.Value(justification.CompilePolicy(source))
		}, 12},
	} {
		config, cluster := newConfig(t), &mockCluster{version: "first"}
		earlier := timestampPattern.ReplaceAll(require.Value(collectVotes(t.Context(), config, cluster)), []byte(oldTime))
		require.NoError(t, os.WriteFile(config.OutputPath, append([]byte("\ufeff"), bytes.ReplaceAll(earlier, []byte("\n"), []byte("\r\n"))...), 0o600))
		config.ReusePaths, config.OutputPath = []string{config.OutputPath, config.OutputPath}, config.OutputPath+".next"
		test.edit(&config, cluster)
		cluster.callCount.Store(0)
		plannedCount := require.Value(NewPlan(t.Context(), config)).JudgeCalls
		require.Value(collectVotes(t.Context(), config, cluster))
		content := require.Value(os.ReadFile(config.OutputPath))
		if plannedCount != test.expectedCallCount || int(cluster.callCount.Load()) != plannedCount ||
			bytes.Count(content, []byte(oldTime)) != 12-plannedCount || bytes.Count(content, []byte(",endorse,")) != 4 {
			t.Errorf("%s: %d planned and %d actual calls, expected %d:\n%s", name, plannedCount, cluster.callCount.Load(), test.expectedCallCount, content)
		}
	}
}
