package terraform

import (
	"archive/zip"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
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

// readLockFile returns no locks if directory has no lock file.
func readLockFile(directory fs.FS) ([]providerLock, error) {
	source, err := directory.Open(lockMember)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer source.Close()
	text, err := io.ReadAll(io.LimitReader(source, maxSourceBytes+1))
	if err != nil || len(text) > maxSourceBytes {
		return nil, cmp.Or(err, fmt.Errorf("%s exceeds the limit of %d bytes", lockMember, maxSourceBytes))
	}
	var file struct {
		Locks []providerLock `hcl:"provider,block"`
		Rest  hcl.Body       `hcl:",remain"`
	}
	err = hclsimple.Decode(lockMember, text, nil, &file)
	return file.Locks, err
}

// verifyProviders returns each provider that showing or applying the saved plan can start, and runs no program. A provider gets the
// pipeline's credentials, so it must be hashicorp/aws, one that changes only the state, or one of TrustedProviders.
func (s SavedPlan) verifyProviders(content []byte) (providers []InstalledProvider, err error) {
	archive, err := zip.NewReader(bytes.NewReader(content), int64(len(content)))
	if err != nil {
		return nil, fmt.Errorf("%s is no archive, so its providers are not known: %w", s.Path, ErrSavedPlanRequired)
	}
	locks, err := readLockFile(archive)
	if err != nil {
		return nil, fmt.Errorf("read the saved plan's dependency locks: %w", err)
	}
	directory := planOrigin{command: s.Command, directory: s.findDirectory()}.getWorkingDirectory()
	for _, lock := range locks {
		name := normalizeProvider(lock.Address)
		if name != awsProvider && !stateOnlyProviders[name] && !slices.ContainsFunc(s.TrustedProviders, func(trusted string) bool { return normalizeProvider(trusted) == name }) {
			return nil, fmt.Errorf("provider %s can run code with the pipeline's credentials; pass --trust-provider %s to permit it", lock.Address, name)
		}
		provider, err := lock.findInstallation(directory)
		if err != nil {
			return nil, fmt.Errorf("provider %s %s: %w", lock.Address, lock.Version, err)
		}
		providers = append(providers, provider)
	}
	return providers, checkDirectoryLocks(directory, locks)
}

// checkDirectoryLocks returns an error unless the lock file in directory, from which `show` selects its providers, has only versions of planLocks.
func checkDirectoryLocks(directory string, planLocks []providerLock) error {
	path := filepath.Join(directory, lockMember)
	locks, err := readLockFile(os.DirFS(cmp.Or(directory, ".")))
	if err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	for _, lock := range locks {
		if !slices.ContainsFunc(planLocks, func(other providerLock) bool { return other.Address == lock.Address && other.Version == lock.Version }) {
			return fmt.Errorf("%s selects provider %s %s, which the saved plan's dependency lock file lacks; plan again", path, lock.Address, lock.Version)
		}
	}
	return nil
}

// ListInstalledProviders returns the providers of a plan that was read with SavedPlan.VerifiesProviders.
func (p *Plan) ListInstalledProviders() ([]InstalledProvider, error) {
	for _, address := range p.listProviderAddresses() {
		if address != builtinProvider && !slices.ContainsFunc(p.origin.providers, func(provider InstalledProvider) bool { return provider.Address == address }) {
			return nil, fmt.Errorf("provider %s is not in the saved plan's dependency lock file, so it would run outside the proxy", address)
		}
	}
	return p.origin.providers, nil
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
	content []byte
	// providers is the result of verifyProviders.
	providers []InstalledProvider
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
