package main

import (
	"testing"

	"github.com/rogpeppe/go-internal/testscript"
)

// serialT ignores Parallel. A parallel subtest would give up its parent's share of -parallel and wait behind
// all other tests, so the clusters of all scripts would run at once.
type serialT struct{ *testing.T }

func (serialT) Parallel() {}

func (serialT) Verbose() bool { return testing.Verbose() }

func (t serialT) Run(name string, run func(testscript.T)) {
	t.T.Run(name, func(t *testing.T) { run(serialT{t}) })
}

// runScript runs a script that has a cluster of its own.
func runScript(t *testing.T, parameters testscript.Params) { testscript.RunT(serialT{t}, parameters) }
