package devnet

import (
	"os/exec"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/pilgrim-cloud/declog/internal/require"
)

func newCPUSet(cpus ...int) (set unix.CPUSet) {
	for _, cpu := range cpus {
		set.Set(cpu)
	}
	return set
}

func TestSelectCPUGroup(t *testing.T) {
	nine := newCPUSet(1, 2, 3, 4, 8, 9, 10, 11, 70)
	for name, test := range map[string]struct {
		allowed                   unix.CPUSet
		validator, validatorCount int
		expected                  unix.CPUSet
	}{
		"first group":           {nine, 2, 16, newCPUSet(1, 2, 3, 4, 8)},
		"second group":          {nine, 15, 16, newCPUSet(9, 10, 11, 70)},
		"a CPU per validator":   {nine, 0, 9, nine},
		"too few CPUs to split": {newCPUSet(0, 1), 3, 16, newCPUSet(0, 1)},
	} {
		if group := selectCPUGroup(test.allowed, test.validator, test.validatorCount); group != test.expected {
			t.Errorf("%s: group is %v, expected %v", name, group, test.expected)
		}
	}
}

func TestChildInheritsItsCPUGroup(t *testing.T) {
	const validator, validatorCount = 1, 2000
	var allowed, inherited unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &allowed))
	command := exec.CommandContext(t.Context(), "sleep", "60")
	require.NoError(t, startOnCPUGroup(command, validator, validatorCount))
	t.Cleanup(func() { _ = command.Wait() }) // The end of the context kills it.
	require.NoError(t, unix.SchedGetaffinity(command.Process.Pid, &inherited))
	if expected := selectCPUGroup(allowed, validator, validatorCount); inherited != expected {
		t.Errorf("the child's affinity is %v, expected %v", inherited, expected)
	}
}
