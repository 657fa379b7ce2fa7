package terraform

import (
	"archive/zip"
	"bytes"
	"cmp"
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

	"github.com/tidwall/gjson"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/pilgrim-cloud/declog/internal/rawproto"
	"github.com/pilgrim-cloud/declog/internal/textfile"
)

const (
	sourceDirectory = "tfconfig/"
	maxSourceBytes  = 64 << 20
	// planMember is a protobuf message, and stateMember the prior state.
	planMember, stateMember = "tfplan", "tfstate"
	lockMember              = ".terraform.lock.hcl"
)

// Field numbers of planfile.proto, which Terraform and OpenTofu share.
const (
	resourceChangesField                      protowire.Number = 3
	deposedField, providerField, addressField protowire.Number = 7, 8, 13
)

var letterEscape = compileLazily(`\\(u|U0000)00[3-7]`)

// SavedPlan is the output of `terraform plan -out`, which is the file that a pipeline applies.
type SavedPlan struct {
	Path string
	// Command is the program and its arguments before `show`. If it is empty, terraform and tofu are tried.
	Command []string
	// VerifiesProviders must be set for a plan that is applied through a proxy. `show` starts the providers, so they are verified first.
	VerifiesProviders bool
	TrustedProviders  []string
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
	return s.readPlan(ctx, func(*Plan) error { return nil })
}

// ReadMatchingPlan is ReadPlan, and fails unless the file at jsonPath is the JSON of that plan.
func (s SavedPlan) ReadMatchingPlan(ctx context.Context, jsonPath string) (*Plan, error) {
	expected, err := readPlanFile(jsonPath, true)
	if err != nil {
		return nil, err
	}
	return s.readPlan(ctx, func(plan *Plan) error {
		if plan.digest != expected.digest {
			return fmt.Errorf("%s is not the output of 'show -json' for saved plan %s", jsonPath, s.Path)
		}
		return nil
	})
}

// readPlan calls checkDocument while the plan still has the digest of its JSON.
func (s SavedPlan) readPlan(ctx context.Context, checkDocument func(*Plan) error) (*Plan, error) {
	content, err := textfile.ReadBytes(s.Path, maxPlanBytes)
	if err != nil {
		return nil, fmt.Errorf("read saved plan: %w", err)
	}
	var providers []InstalledProvider
	if s.VerifiesProviders {
		if providers, err = s.verifyProviders(content); err != nil {
			return nil, err
		}
	}
	plan, err := s.readDocument(ctx)
	if err != nil {
		return nil, err
	}
	plan.origin.providers = providers
	if err := checkDocument(plan); err != nil {
		return nil, err
	}
	if current, err := textfile.ReadBytes(s.Path, maxPlanBytes); err != nil || !bytes.Equal(current, content) {
		return nil, errors.Join(fmt.Errorf("saved plan %s changed during 'show -json'", s.Path), err)
	}
	if err := plan.bindSavedPlan(content); err != nil {
		return nil, fmt.Errorf("read saved plan %s: %w", s.Path, err)
	}
	return plan, nil
}

func (s SavedPlan) readDocument(ctx context.Context) (*Plan, error) {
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
		plan, err := parsePlan(bytes.NewReader(text), true)
		if err != nil {
			return nil, fmt.Errorf("saved plan %s: %w", s.Path, err)
		}
		plan.origin.command, plan.origin.directory = command, s.findDirectory()
		return plan, nil
	}
	return nil, fmt.Errorf("read saved plan %s, which needs the program that wrote it and an initialized directory:\n%w", s.Path, errors.Join(failures...))
}

// findDirectory returns the plan's directory if that is initialized and Command is empty, and otherwise "" for the working directory.
func (s SavedPlan) findDirectory() string {
	if _, err := os.Stat(filepath.Join(filepath.Dir(s.Path), ".terraform")); err == nil && len(s.Command) == 0 {
		return filepath.Dir(s.Path)
	}
	return ""
}

func (s SavedPlan) runShow(ctx context.Context, arguments []string) ([]byte, error) {
	path, err := filepath.Abs(s.Path)
	if err != nil {
		return nil, err
	}
	command := exec.CommandContext(ctx, arguments[0], slices.Concat(arguments[1:], []string{"show", "-json", "-no-color", path})...)
	command.Dir = s.findDirectory()
	text, err := command.Output()
	if exit, isExit := errors.AsType[*exec.ExitError](err); isExit {
		return nil, fmt.Errorf("%w: %.600s", err, strings.Join(strings.Fields(string(exit.Stderr)), " "))
	}
	return text, err
}

// bindSavedPlan also reads what the JSON omits, unless the plan is encrypted: the configuration files and each object's provider.
func (p *Plan) bindSavedPlan(content []byte) error {
	p.digest, p.origin.content = sha256.Sum256(content), content
	archive, err := zip.NewReader(bytes.NewReader(content), int64(len(content)))
	if errors.Is(err, zip.ErrFormat) {
		return nil
	} else if err != nil {
		return err
	}
	p.resolvedProviders = map[objectKey]providerAddress{}
	remainingBytes := uint64(maxSourceBytes)
	for _, file := range archive.File {
		isSource := strings.HasPrefix(file.Name, sourceDirectory)
		switch {
		case !isSource && file.Name != planMember && file.Name != stateMember:
			continue
		case isSource && file.UncompressedSize64 > remainingBytes:
			return fmt.Errorf("the configuration exceeds the limit of %d bytes", maxSourceBytes)
		case file.UncompressedSize64 > maxPlanBytes:
			return fmt.Errorf("member %s exceeds the limit of %d bytes", file.Name, maxPlanBytes)
		}
		text, err := fs.ReadFile(archive, file.Name)
		switch {
		case err != nil:
			return err
		case isSource:
			p.sources, remainingBytes = append(p.sources, string(text)), remainingBytes-file.UncompressedSize64
			p.declarations.parseFile(file.Name, text)
		case file.Name == planMember:
			p.readChangeProviders(text)
		default:
			p.readCallerProviders(text)
		}
	}
	p.hasKnownProviderTags = !p.mayHaveUnknownProviderTags()
	return nil
}

// readChangeProviders records the provider configuration of each change. The JSON derives provider_config_key from
// local names, which can select another configuration than the one that applies the change.
func (p *Plan) readChangeProviders(message []byte) {
	for _, change := range rawproto.ListFields(message, resourceChangesField) {
		readText := func(number protowire.Number) string { return string(rawproto.GetField(change, number)) }
		p.setResolvedProvider(objectKey{readText(addressField), readText(deposedField)}, readText(providerField))
	}
}

// readCallerProviders records the provider configuration of each aws_caller_identity in state.
func (p *Plan) readCallerProviders(state []byte) {
	for _, resource := range gjson.GetBytes(state, `resources.#(type=="aws_caller_identity")#`).Array() {
		for _, instance := range resource.Get("instances").Array() {
			address := joinAddress(resource.Get("module").Str, "data.aws_caller_identity."+resource.Get("name").Str)
			if key := instance.Get("index_key"); key.Exists() {
				address += "[" + key.Raw + "]"
			}
			p.setResolvedProvider(objectKey{address: address}, cmp.Or(instance.Get("provider").Str, resource.Get("provider").Str))
		}
	}
}

func (p *Plan) setResolvedProvider(object objectKey, provider string) {
	if groups := providerAddressText().FindStringSubmatch(provider); groups != nil {
		p.resolvedProviders[object] = providerAddress{module: groups[1], alias: groups[2]}
	}
}

// hasSourceWith reports whether one configuration file may contain all of words.
func (p *Plan) hasSourceWith(words ...string) bool {
	return slices.ContainsFunc(p.sources, func(text string) bool {
		hasEscape := letterEscape().MatchString(text) // An escape can spell any word.
		return hasEscape || !slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(text, word) })
	})
}
