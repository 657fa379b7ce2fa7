package terraform

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/sync/errgroup"

	"github.com/pilgrim-cloud/declog/internal/durable"
	"github.com/pilgrim-cloud/declog/internal/textfile"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	digestKeyFile     = "digest.key"
	digestKeyBytes    = 32
	evidenceDirectory = "evidence"
	maxParallelWrites = 8
)

var unsafeNameCharacters = compileLazily(`[^A-Za-z0-9_.]+`)

// Workspace is the directory in which a pipeline collects the evidence and the certificates of one plan.
type Workspace struct {
	Directory string
	// PlanID is the member terraform.plan in the content of each change.
	PlanID  string
	Changes []Change
	// ReferenceTime is that of the plan, which the directory keeps for reruns.
	ReferenceTime time.Time
	// ExemptResources are not in Changes, because Exemptions cover them.
	ExemptResources []ExemptResource
	Exemptions      *pb.ExemptionList

	digestKey  []byte
	references []resourceReferences
	// moves are the resources with a previous address, changed or not.
	moves []resourceChange
}

// GetDefaultDirectory returns the workspace beside a plan file: plan.declog for plan.json.
func GetDefaultDirectory(planPath string) string {
	return strings.TrimSuffix(planPath, ".json") + ".declog"
}

// CreateWorkspace creates or completes directory, with a subdirectory and a change.json for each change of plan.
func CreateWorkspace(directory string, plan *Plan) (*Workspace, error) {
	if err := durable.CreateDirectory(filepath.Join(directory, evidenceDirectory), 0o700); err != nil {
		return nil, err
	}
	keyPath := filepath.Join(directory, digestKeyFile)
	if _, err := os.Stat(keyPath); errors.Is(err, fs.ErrNotExist) {
		key := make([]byte, digestKeyBytes)
		_, _ = rand.Read(key) // Never fails.
		if err := durable.CreateFile(keyPath, key, 0o600); err != nil {
			return nil, err
		}
	}
	if err := cmp.Or(renewReferenceTime(directory, plan), storeRefresh(directory, plan)); err != nil {
		return nil, err
	}
	workspace, err := OpenWorkspace(directory, plan)
	if err != nil {
		return nil, err
	}
	if err := workspace.writeChanges(); err != nil {
		return nil, err
	}
	return workspace, nil
}

func (w *Workspace) writeChanges() error {
	var group errgroup.Group
	group.SetLimit(maxParallelWrites)
	for _, change := range w.Changes {
		group.Go(func() error { return w.writeChange(change) })
	}
	return group.Wait()
}

// OpenWorkspace writes nothing. The changes come from plan, never from a change.json. It sets plan.ReferenceTime and plan.IsRefreshed.
func OpenWorkspace(directory string, plan *Plan) (*Workspace, error) {
	keyPath := filepath.Join(directory, digestKeyFile)
	key, err := textfile.ReadBytes(keyPath, textfile.MaxSettingsBytes)
	if err != nil {
		return nil, fmt.Errorf("%s is not the workspace of a plan: %w", directory, err)
	}
	if len(key) != digestKeyBytes {
		return nil, fmt.Errorf("%s has %d bytes, expected %d", keyPath, len(key), digestKeyBytes)
	}
	reference, err := readReferenceTime(directory)
	if err == nil && !plan.AllowsAnyAge {
		err = cmp.Or(reference.checkAge(plan), plan.checkEnvironment())
	}
	if err := cmp.Or(err, loadRefresh(directory, plan)); err != nil {
		return nil, err
	}
	plan.ReferenceTime = reference.Time
	mappers, err := plan.mapResources(key)
	if err != nil {
		return nil, err
	}
	return &Workspace{
		Directory: directory, PlanID: plan.computeID(key), Changes: collectChanges(mappers...), ExemptResources: plan.ListExemptResources(), Exemptions: plan.Exemptions,
		ReferenceTime: plan.ReferenceTime,
		digestKey:     key, references: listReferences(mappers...), moves: plan.listMoves(),
	}, nil
}

// ListPlanChanges returns the value of verify.GateOptions.PlanChanges.
func (w *Workspace) ListPlanChanges() (changes []*pb.Change) {
	for _, change := range w.Changes {
		changes = append(changes, change.Change)
	}
	return changes
}

func (w *Workspace) writeChange(change Change) error {
	if err := os.MkdirAll(w.GetEvidenceDirectory(change), 0o700); err != nil {
		return err
	}
	if change.Values != nil {
		if err := os.WriteFile(filepath.Join(w.GetEvidenceDirectory(change), "terraform-values.json"), change.Values, 0o600); err != nil {
			return err
		}
	}
	text, err := json.Marshal(
		attributes{"action": change.GetAction(), "resource": change.GetResource(), "content": jsontext.Value(change.GetContent())},
		json.Deterministic(true), jsontext.WithIndent("  "))
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(w.GetChangeDirectory(change), "change.json"), append(text, '\n'), 0o600)
}

// GetChangeDirectory returns the subdirectory of a change. Its name depends on nothing but the change.
func (w *Workspace) GetChangeDirectory(change Change) string {
	name := unsafeNameCharacters().ReplaceAllString(change.Address, "_")
	return filepath.Join(w.Directory, fmt.Sprintf("%.100s-%.16s", name, change.GetDigest().String()))
}

// GetEvidenceDirectory returns the directory whose files are submitted with one change.
func (w *Workspace) GetEvidenceDirectory(change Change) string {
	return filepath.Join(w.GetChangeDirectory(change), evidenceDirectory)
}

// GetSharedEvidenceDirectory returns the directory whose files are submitted with every change.
func (w *Workspace) GetSharedEvidenceDirectory() string {
	return filepath.Join(w.Directory, evidenceDirectory)
}

// GetCertificatePath returns the file that holds the certificate of a change.
func (w *Workspace) GetCertificatePath(change Change) string {
	return filepath.Join(w.GetChangeDirectory(change), "certificate.json")
}
