package devnet

import (
	"bytes"
	"os"
	"path/filepath"
	"time"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	"github.com/pilgrim-cloud/declog/signing"
)

// maxExampleAge is half of the time for which the shipped policies accept the examples' attestations.
const maxExampleAge = 12 * time.Hour

// GetExamplePath returns the proposal file of the example "commit", "refuse" or "escalate".
func (d *Deployment) GetExamplePath(name string) string {
	return filepath.Join(d.ClientDirectory, examplesDirectory, name+".json")
}

// NewGenerator returns a generator of small cases that the deployment's attestors sign at the current time.
func (d *Deployment) NewGenerator() (*workload.Generator, error) {
	keys, err := readAttestorKeys(d.ClientDirectory, d.Log)
	if err != nil {
		return nil, err
	}
	signers := map[string]signing.Signer{}
	for name, key := range keys {
		signers[name] = key
	}
	return workload.New(workload.Config{
		LogID: d.Log.ID, Signers: signers, Shape: workload.Small, NowMs: time.Now().UnixMilli(), InstalledPolicies: d.Log.Configuration.GetPolicies(),
	})
}

// RefreshExamples writes each example that is missing, is older than maxExampleAge, or lists the policies of another release.
// A recent one is kept, so that submitting it again after a restart returns the same decision.
func (d *Deployment) RefreshExamples() error {
	generator, err := d.NewGenerator()
	if err != nil {
		return err
	}
	examples, err := generator.ListExamples()
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Join(d.ClientDirectory, examplesDirectory), 0o755); err != nil {
		return err
	}
	for name, example := range examples {
		path := d.GetExamplePath(name)
		if info, err := os.Stat(path); err == nil && time.Since(info.ModTime()) < maxExampleAge && !hasOtherPolicies(path, example.Bundle) {
			continue
		}
		if err := client.WriteProposalFile(path, client.Request{Change: example.Change, Bundle: example.Bundle}); err != nil {
			return err
		}
	}
	return nil
}

// hasOtherPolicies reports whether the proposal file at path has a policy-hash item that differs from that of expected.
func hasOtherPolicies(path string, expected *bundle.Bundle) bool {
	stored, err := client.ReadProposalFile(path)
	if err != nil || stored.Bundle == nil {
		return false
	}
	content := findPolicyItem(stored.Bundle)
	return content != nil && !bytes.Equal(content, findPolicyItem(expected))
}

func findPolicyItem(evidence *bundle.Bundle) []byte {
	for index, item := range evidence.Manifest.GetItems() {
		if item.GetKind() == domains.KindPolicyHash {
			return evidence.Contents[index]
		}
	}
	return nil
}
