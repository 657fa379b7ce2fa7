//go:build integration

package integration

import (
	"debug/elf"
	"path/filepath"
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

func TestInstallFromArchive(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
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
