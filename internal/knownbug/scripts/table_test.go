//go:build knownbugs && linux

package scripts

import "path/filepath"

// scriptClass selects the runs that include a script, and whether it may pass.
type scriptClass int

const (
	// slow scripts take minutes, or need idle CPUs or an earlier release.
	slow scriptClass = iota
	// quick scripts show their bug within seconds, whatever the timing.
	quick
	// racy scripts are slow ones that pass by chance at times.
	racy
)

type knownScript struct {
	bugID, name string
	class       scriptClass
}

func (s knownScript) getPath() string { return filepath.Join("testdata", s.name+".py") }

// A fix deletes its rows and their scripts.
var knownScripts = []knownScript{
	{"L25", "scale/kill-of-all-validators-delays-commits", racy},
	{"V5-381", "scale/small-disk-fills-while-nothing-is-sealed", slow},
	{"V5-137", "scale/replacement-hands-over-late", racy},
}
