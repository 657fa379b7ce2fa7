// Package scenario describes experiments on a simulation cluster: its shape, its judges, the load's harmful cases
// and a schedule of faults. README.md in this directory documents the file format.
package scenario

import (
	"embed"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/textfile"
	"github.com/pilgrim-cloud/declog/internal/tomlfile"
	"github.com/pilgrim-cloud/declog/judge/simulated"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// DefaultName is the built-in scenario without faults.
const DefaultName = "healthy"

//go:embed builtin/*.toml
var builtinFiles embed.FS

// Scenario is the content of a scenario file.
type Scenario struct {
	Name        string           `toml:"-"`
	Description string           `toml:"description"`
	Cluster     Shape            `toml:"cluster"`
	Archive     Archive          `toml:"archive"`
	Judge       simulated.Config `toml:"judge"`
	Load        LoadMix          `toml:"load"`
	Steps       []Step           `toml:"steps"`
}

// Archive shortens the archive's time scales, so that a short run seals, evicts and prunes. A zero field keeps its default.
type Archive struct {
	// These are genesis parameters. An idempotency window below max_proposal_lifetime_ms lowers that too.
	SegmentBytes        uint64 `toml:"segment_bytes"`
	IdempotencyWindowMs int64  `toml:"idempotency_window_ms"`
	RetentionMs         int64  `toml:"retention_ms"`
	// These are keys of each node.toml.
	HotWindowBytes       uint64 `toml:"hot_window_bytes"`
	ScrubIntervalSeconds uint32 `toml:"scrub_interval_seconds"`
}

// LoadMix tells a load generator which harmful cases to send, and what it adds to the reference load.
type LoadMix struct {
	HarmfulFraction float64 `toml:"harmful_fraction"`
	// InjectErrors selects the validators whose judges endorse every harmful case.
	InjectErrors []Selector `toml:"inject_errors"`
	// BusiestClientShare, unless 0, replaces the first client's share of the Zipf distribution.
	BusiestClientShare float64 `toml:"busiest_client_share"`
	// These are the defaults of --gates, --followers and --readers.
	HasGates      bool `toml:"gates"`
	FollowerCount int  `toml:"followers"`
	ReaderCount   int  `toml:"readers"`
}

// ListNames returns the sorted names of the built-in scenarios.
func ListNames() []string {
	entries, _ := builtinFiles.ReadDir("builtin") // The compiler has checked that the directory exists.
	var names []string
	for _, entry := range entries {
		names = append(names, strings.TrimSuffix(entry.Name(), ".toml"))
	}
	slices.Sort(names)
	return names
}

// Load returns the built-in scenario with the given name, or else reads the file at that path.
func Load(nameOrPath string) (*Scenario, error) {
	var content []byte
	var err error
	if slices.Contains(ListNames(), nameOrPath) {
		content, err = builtinFiles.ReadFile(path.Join("builtin", nameOrPath+".toml"))
	} else {
		content, err = textfile.ReadFile(nameOrPath, textfile.MaxSettingsBytes)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("scenario %q is neither a file nor one of %s", nameOrPath, strings.Join(ListNames(), ", "))
	}
	if err != nil {
		return nil, err
	}
	return parseScenario(nameOrPath, content)
}

func parseScenario(name string, content []byte) (*Scenario, error) {
	s := &Scenario{
		Name:    name,
		Cluster: Shape{LineageCount: 8, ShareBudgetFactor: 1.5, HasPanels: true},
		Judge:   simulated.NewDefaultConfig(),
		Load:    LoadMix{HarmfulFraction: 0.05},
	}
	if err := tomlfile.Decode(name, content, s); err != nil {
		return nil, err
	}
	if err := s.validate(); err != nil {
		return nil, fmt.Errorf("scenario %s: %w", name, err)
	}
	return s, nil
}

func (s *Scenario) validate() error {
	if err := errors.Join(s.Cluster.validate(), s.Judge.Validate(), validateSelectors(s.Load.InjectErrors)); err != nil {
		return err
	}
	if !isBetween(s.Load.HarmfulFraction, 0, 1) {
		return fmt.Errorf("load.harmful_fraction is %v, expected 0 to 1", s.Load.HarmfulFraction)
	}
	if !isBetween(s.Load.BusiestClientShare, 0, 1) {
		return fmt.Errorf("load.busiest_client_share is %v, expected 0 to 1", s.Load.BusiestClientShare)
	}
	if s.Load.FollowerCount < 0 || s.Load.ReaderCount < 0 {
		return fmt.Errorf("load.followers is %d and load.readers is %d, expected at least 0",
			s.Load.FollowerCount, s.Load.ReaderCount)
	}
	if dependsOnLeader(s.Load.InjectErrors) {
		return fmt.Errorf("load.inject_errors contains one of %q or a sample of followers, which is valid only in a step", leaderKeywords)
	}
	previousAt := 0.0
	for index, step := range s.Steps {
		if err := step.validate(previousAt); err != nil {
			return fmt.Errorf("step %d: %w", index+1, err)
		}
		previousAt = step.At
	}
	return nil
}

// BuildErrorInjection returns the injection for each harmful case of the load, or nil if it selects no validator.
func (s *Scenario) BuildErrorInjection(log *genesis.Log) (*simulated.ErrorInjection, error) {
	selected, err := selectValidators(s.Load.InjectErrors, log, -1, validatorset.Set{})
	if err != nil || selected.IsEmpty() {
		return nil, err
	}
	return &simulated.ErrorInjection{Validators: listValidatorNames(log, selected)}, nil
}

// isBetween is false for NaN.
func isBetween(value, lowest, highest float64) bool { return value >= lowest && value <= highest }
