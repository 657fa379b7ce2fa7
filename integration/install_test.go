//go:build integration

package integration

import (
	"debug/elf"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
)

func checkInstalledProgram(t *testing.T, s *shell) {
	t.Helper()
	executable, err := elf.Open(filepath.Join(s.directory, "bin", "declog"))
	require.NoError(t, err)
	defer executable.Close()
	if executable.Section(".interp") != nil {
		t.Error("the executable is linked dynamically")
	}
	if version := s.runScript("declog version"); !strings.HasPrefix(version, "declog "+releaseTag+" ") {
		t.Errorf("version is %q, expected %s", version, releaseTag)
	}
	s.runScript("declog demo --validators 8")
}

// checkLinks requires that the target of each relative link in the archive's pages exists.
func checkLinks(t *testing.T, directory string) {
	linkCount := 0
	require.NoError(t, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".md" {
			return err
		}
		for _, match := range regexp.MustCompile(`\]\(([^):#\s]+)[)#]`).FindAllStringSubmatch(string(require.Value(os.ReadFile(path))), -1) {
			linkCount++
			if _, err := os.Stat(filepath.Join(filepath.Dir(path), match[1])); err != nil {
				t.Errorf("%s has a dead link: %v", path, err)
			}
		}
		return nil
	}))
	if linkCount == 0 {
		t.Error("the archive has no relative link")
	}
}

func TestInstallFromArchive(t *testing.T) {
	s := newShell(t)
	s.runScript(`
		git clone --quiet "file://$REPOSITORY" source
		tar --extract --strip-components 1 --file "$(source/scripts/build-archive archives)"
		rm -rf source
		declog plan examples/terraform/plan.json
		test -x bin/declog-agent -a -f policies/firewall.txtpb -a -f proto/declog/v1/api.proto -a -f verifier-js/client.js
		source completions/declog.bash
		complete -p declog`)
	checkLinks(t, s.directory)
	checkInstalledProgram(t, s)
}

// TestInstallAndImportFromGit takes the module from the local repository, and its dependencies from the module cache.
func TestInstallAndImportFromGit(t *testing.T) {
	s := newShell(t)
	output := s.runScript(`
		(cd "$CHECKOUT" && go mod download)
		export GOPROXY=file://$(go env GOMODCACHE)/cache/download GONOPROXY=github.com/pilgrim-cloud GOSUMDB=off
		export GOMODCACHE=$PWD/modules
		export GIT_CONFIG_COUNT=1 GIT_CONFIG_KEY_0=url.file://$REPOSITORY.insteadOf GIT_CONFIG_VALUE_0=https://github.com/pilgrim-cloud/declog
		go install "github.com/pilgrim-cloud/declog/cmd/declog@$TAG"

		cp -r "$CHECKOUT/integration/testdata/consumer" .
		cd consumer
		go mod init example.com/consumer
		go get "github.com/pilgrim-cloud/declog@$TAG"
		go run -mod=mod .`)
	if !strings.Contains(output, "VERDICT_ABSTAIN; open missing.toml") {
		t.Errorf("output of the consumer module is\n%s", output)
	}
	checkInstalledProgram(t, s)
}
