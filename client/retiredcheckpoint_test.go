package client

import (
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
)

func TestRetiredCheckpointNeedsMoreThanFCurrentValidators(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	next, _ := getFixture().ReplaceValidator(23, 24, 0)
	for thirdResource, expected := range map[string]string{"a": "a", "other": ""} {
		var validators []*mockValidator
		for _, resource := range []string{"a", "a", thirdResource} {
			validators = append(validators, &mockValidator{log: newMockLog(resource), behavior: answerHonestly})
		}
		c, timeout := startValidators(t, validators...), testTimeout
		if expected == "" {
			timeout = unansweredTimeout
		}
		require.NoError(t, c.verifier.AddEpochs(next.Log.ListEpochProofs()...))
		if resources, err := collectResources(c.ReadLog(newContext(t, timeout), 0)); resources != expected || (err == nil) != (expected != "") {
			t.Errorf("read %q with error %v, expected %q", resources, err, expected)
		}
	}
}
