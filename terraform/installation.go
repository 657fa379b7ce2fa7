package terraform

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"github.com/hashicorp/hcl/v2"
	"github.com/hashicorp/hcl/v2/hclsimple"
	"golang.org/x/mod/sumdb/dirhash"
)

const builtinProvider = "terraform.io/builtin/terraform"

// InstalledProvider is a provider whose files have a checksum of the plan's dependency lock file.
type InstalledProvider struct {
	// Address is the source address. Executable and WorkingDirectory are absolute paths.
	Address, Executable, WorkingDirectory string
}

type providerLock struct {
	Address string   `hcl:"address,label"`
	Version string   `hcl:"version"`
	Hashes  []string `hcl:"hashes,optional"`
	Rest    hcl.Body `hcl:",remain"`
}

// ListInstalledProviders returns each provider that applying a saved plan can start. A provider runs with the pipeline's credentials,
// so it must be hashicorp/aws, one that changes only the state, or one of trustedAddresses.
func (p *Plan) ListInstalledProviders(trustedAddresses []string) (providers []InstalledProvider, err error) {
	var file struct {
		Locks []providerLock `hcl:"provider,block"`
		Rest  hcl.Body       `hcl:",remain"`
	}
	if err := hclsimple.Decode(lockMember, p.origin.lockFile, nil, &file); err != nil {
		return nil, fmt.Errorf("read the saved plan's dependency locks: %w", err)
	}
	for _, address := range p.listProviderAddresses() {
		if address != builtinProvider && !slices.ContainsFunc(file.Locks, func(lock providerLock) bool { return lock.Address == address }) {
			return nil, fmt.Errorf("provider %s is not in the saved plan's dependency lock file, so it would run outside the proxy", address)
		}
	}
	for _, lock := range file.Locks {
		name := normalizeProvider(lock.Address)
		if name != awsProvider && !stateOnlyProviders[name] && !slices.ContainsFunc(trustedAddresses, func(trusted string) bool { return normalizeProvider(trusted) == name }) {
			return nil, fmt.Errorf("provider %s can run code with the pipeline's credentials; pass --trust-provider %s to permit it", lock.Address, name)
		}
		provider, err := lock.findInstallation(p.origin.getWorkingDirectory())
		if err != nil {
			return nil, fmt.Errorf("provider %s %s: %w", lock.Address, lock.Version, err)
		}
		providers = append(providers, provider)
	}
	return providers, nil
}

func (p *Plan) listProviderAddresses() (addresses []string) {
	for _, provider := range p.document.Configuration.Providers {
		addresses = append(addresses, fmt.Sprint(provider["full_name"]))
	}
	for _, resource := range slices.Concat(p.document.ResourceChanges, p.unplanned) {
		addresses = append(addresses, resource.ProviderName)
	}
	return addresses
}

// findInstallation verifies the checksum, which Terraform skips for a provider that it does not start itself.
func (l providerLock) findInstallation(workingDirectory string) (provider InstalledProvider, err error) {
	if workingDirectory, err = filepath.Abs(workingDirectory); err != nil {
		return provider, err
	}
	dataDirectory := cmp.Or(os.Getenv("TF_DATA_DIR"), ".terraform")
	if !filepath.IsAbs(dataDirectory) {
		dataDirectory = filepath.Join(workingDirectory, dataDirectory)
	}
	directory, err := filepath.EvalSymlinks(filepath.Join(dataDirectory, "providers", l.Address, l.Version, runtime.GOOS+"_"+runtime.GOARCH))
	if err != nil {
		return provider, fmt.Errorf("it is not installed; run 'terraform init': %w", err)
	}
	checksum, err := dirhash.HashDir(directory, "", dirhash.Hash1)
	if err != nil {
		return provider, err
	}
	if !slices.Contains(l.Hashes, checksum) {
		return provider, fmt.Errorf("%s has the checksum %s, which the saved plan's dependency lock file lacks", directory, checksum)
	}
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), "terraform-provider-"+path.Base(l.Address)) {
			return InstalledProvider{Address: l.Address, Executable: filepath.Join(directory, entry.Name()), WorkingDirectory: workingDirectory}, nil
		}
	}
	return provider, cmp.Or(err, fmt.Errorf("%s has no executable", directory))
}

// planOrigin is the file of a saved plan, and how it was read.
type planOrigin struct {
	content, lockFile []byte
	// command is the program and its arguments before `show`, and ran in directory.
	command   []string
	directory string
}

func (o planOrigin) getWorkingDirectory() string {
	for _, argument := range o.command {
		if directory, isFound := strings.CutPrefix(argument, "-chdir="); isFound {
			return directory
		}
	}
	return o.directory
}

// NewApplyCommand copies the bytes that were read into privateDirectory, which is absolute, and returns the command that applies this copy.
// The caller must close the command's ExtraFiles.
func (p *Plan) NewApplyCommand(ctx context.Context, privateDirectory string) (*exec.Cmd, error) {
	if p.origin.command == nil {
		return nil, ErrSavedPlanRequired
	}
	copyPath := filepath.Join(privateDirectory, "tfplan")
	file, err := os.OpenFile(copyPath, os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o600)
	if err != nil {
		return nil, err
	}
	// The plan holds secrets. With procfs, the copy needs no directory entry, so SIGKILL leaves no file.
	descriptorPath := fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), file.Fd())
	if _, statErr := os.Stat(descriptorPath); statErr == nil {
		err, copyPath = os.Remove(copyPath), descriptorPath
	}
	if err == nil {
		_, err = file.Write(p.origin.content)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	command := exec.CommandContext(ctx, p.origin.command[0], slices.Concat(p.origin.command[1:], []string{"apply", "-input=false", copyPath})...)
	command.Dir, command.ExtraFiles = p.origin.directory, []*os.File{file}
	return command, nil
}
