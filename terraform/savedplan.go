package terraform

import (
	"archive/zip"
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/pilgrim-cloud/declog/internal/textfile"
)

const (
	sourceDirectory = "tfconfig/"
	maxSourceBytes  = 64 << 20
)

var letterEscape = compileLazily(`\\(u|U0000)00[3-7]`)

// SavedPlan is the output of `terraform plan -out`, which is the file that a pipeline applies.
type SavedPlan struct {
	Path string
	// Command is the program and its arguments before `show`. If it is empty, terraform and tofu are tried.
	Command []string
}

// IsSavedPlan reports whether the file at path is an archive, as an unencrypted saved plan is. It does not read from a pipe.
func IsSavedPlan(path string) bool {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return false
	}
	archive, err := zip.OpenReader(path)
	return err == nil && archive.Close() == nil
}

// ReadPlan parses the output of `show -json`, and binds the result to the file.
func (s SavedPlan) ReadPlan(ctx context.Context) (*Plan, error) {
	commands := [][]string{s.Command}
	if len(s.Command) == 0 {
		commands = [][]string{{"terraform"}, {"tofu"}}
	}
	var failures []error
	for _, command := range commands {
		text, err := s.runShow(ctx, command)
		if err != nil {
			failures = append(failures, fmt.Errorf("%s show -json: %w", command[0], err))
			continue
		}
		plan, err := ParsePlan(bytes.NewReader(text))
		if err != nil {
			return nil, fmt.Errorf("saved plan %s: %w", s.Path, err)
		}
		return plan, plan.bindSavedPlan(s.Path)
	}
	return nil, fmt.Errorf("read saved plan %s, which needs the program that wrote it and an initialized directory:\n%w", s.Path, errors.Join(failures...))
}

// ReadMatchingPlan is ReadPlan, and fails unless the file at jsonPath is the JSON of that plan.
func (s SavedPlan) ReadMatchingPlan(ctx context.Context, jsonPath string) (*Plan, error) {
	expected, err := ReadPlanFile(jsonPath)
	if err != nil {
		return nil, err
	}
	plan, err := s.ReadPlan(ctx)
	if err == nil && plan.digest != expected.digest {
		return nil, fmt.Errorf("%s is not the output of 'show -json' for saved plan %s", jsonPath, s.Path)
	}
	return plan, err
}

// runShow runs in the plan's directory if that is initialized and Command is empty, and otherwise in the working directory.
func (s SavedPlan) runShow(ctx context.Context, arguments []string) ([]byte, error) {
	path, err := filepath.Abs(s.Path)
	if err != nil {
		return nil, err
	}
	command := exec.CommandContext(ctx, arguments[0], slices.Concat(arguments[1:], []string{"show", "-json", "-no-color", path})...)
	if _, err := os.Stat(filepath.Join(filepath.Dir(path), ".terraform")); err == nil && len(s.Command) == 0 {
		command.Dir = filepath.Dir(path)
	}
	text, err := command.Output()
	if exit, isExit := errors.AsType[*exec.ExitError](err); isExit {
		return nil, fmt.Errorf("%w: %.600s", err, strings.Join(strings.Fields(string(exit.Stderr)), " "))
	}
	return text, err
}

// bindSavedPlan also reads the configuration files, unless the plan is encrypted. They show the blocks that the JSON omits.
func (p *Plan) bindSavedPlan(path string) error {
	content, err := textfile.ReadBytes(path, maxPlanBytes)
	if err != nil {
		return err
	}
	p.savedPlanDigest = sha256.Sum256(content)
	archive, err := zip.NewReader(bytes.NewReader(content), int64(len(content)))
	if errors.Is(err, zip.ErrFormat) {
		return nil
	} else if err != nil {
		return fmt.Errorf("read saved plan %s: %w", path, err)
	}
	remainingBytes := uint64(maxSourceBytes)
	for _, file := range archive.File {
		if !strings.HasPrefix(file.Name, sourceDirectory) {
			continue
		}
		if file.UncompressedSize64 > remainingBytes {
			return fmt.Errorf("the configuration in saved plan %s exceeds the limit of %d bytes", path, maxSourceBytes)
		}
		text, err := fs.ReadFile(archive, file.Name)
		if err != nil {
			return fmt.Errorf("read saved plan %s: %w", path, err)
		}
		p.sources, remainingBytes = append(p.sources, string(text)), remainingBytes-file.UncompressedSize64
	}
	return nil
}

// mayBeDynamicBlock reports whether a dynamic block can set an unknown attribute. Over an unknown collection, such a block
// gives the same JSON as an attribute that the provider computes.
func (p *Plan) mayBeDynamicBlock(r *resourceChange, name string) bool {
	// after_sensitive has a member for each list and object, and for a scalar only if that is sensitive.
	if marks, hasMarks := r.Change.AfterSensitive.(attributes); hasMarks && marks[name] == nil {
		return false
	}
	return p.sources == nil || p.hasSourceWith("dynamic", name)
}

// hasSourceWith reports whether one configuration file may contain all of words.
func (p *Plan) hasSourceWith(words ...string) bool {
	return slices.ContainsFunc(p.sources, func(text string) bool {
		hasEscape := letterEscape().MatchString(text) // An escape can spell any word.
		return hasEscape || !slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(text, word) })
	})
}
