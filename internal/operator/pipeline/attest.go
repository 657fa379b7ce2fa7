package pipeline

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/justification"
	"github.com/pilgrim-cloud/declog/keystore"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// Attestation describes the signature on an evidence file. AttestFile completes the fields that are empty.
type Attestation struct {
	Attestor, Kind, Resource string
	// KeyPath defaults to the file ATTESTOR.key in KeyDirectory.
	KeyPath, KeyDirectory string
	IssuedAt              time.Time
	// DependsOn and DescribesResult get their defaults only if DependsOn is nil.
	DependsOn       []string
	DescribesResult bool
	// DependenciesExist adds justification.ExistenceDependency to DependsOn.
	DependenciesExist bool
	// SingleUse is also set if the previous attestation has it.
	SingleUse bool
}

// MissingValueError means that an empty field of Attestation has no default.
type MissingValueError string

func (e MissingValueError) Error() string { return string(e) }

// AttestFile signs the evidence file at path, and stores the attestation beside it.
func (a *Attestation) AttestFile(ctx context.Context, log *genesis.Log, path string) (*client.AttestationFile, error) {
	content, err := client.ReadEvidenceFile(path, log.Parameters.GetMaxBundleBytes())
	if err != nil {
		return nil, err
	}
	if err := a.applyDefaults(log, path); err != nil {
		return nil, err
	}
	key, err := a.readKey(ctx, log)
	if err != nil {
		return nil, err
	}
	if a.IssuedAt.IsZero() {
		a.IssuedAt = time.Now()
	}
	item := bundle.Item{Name: filepath.Base(path), Kind: a.Kind, Content: content}
	unsigned := &pb.Attestation{
		Attestor: a.Attestor, Resource: a.Resource, IssuedAtMs: a.IssuedAt.UnixMilli(), DependsOn: a.DependsOn, DescribesResult: a.DescribesResult, SingleUse: a.SingleUse,
	}
	justification.AddRequiredDependencies(unsigned, log.Configuration.GetPolicies(), a.Kind, content)
	justification.StateExistence(unsigned, a.Kind, content, a.DependenciesExist)
	a.DependsOn = unsigned.GetDependsOn()
	if item.Attestation, err = signing.SignWithKey(ctx, key, func(signer signing.Signer) *pb.Attestation {
		return bundle.SignAttestation(log.ID, signer, a.Kind, content, unsigned)
	}); err != nil {
		return nil, err
	}
	if _, err := bundle.New([]bundle.Item{item}); err != nil {
		return nil, err
	}
	file := client.NewAttestationFile(item)
	return file, file.Write(path)
}

// applyDefaults completes kind, resource and attestor from the previous attestation and the policies.
func (a *Attestation) applyDefaults(log *genesis.Log, path string) error {
	previous, _ := client.ReadAttestationFile(path) // A damaged file provides no defaults, and is replaced.
	if previous == nil || (a.Kind != "" && a.Kind != previous.Kind) {
		previous = &client.AttestationFile{}
	}
	a.Kind, a.Resource = cmp.Or(a.Kind, previous.Kind), cmp.Or(a.Resource, previous.Resource)
	a.SingleUse = a.SingleUse || previous.SingleUse
	if a.DependsOn == nil && len(previous.DependsOn) > 0 {
		if a.Resource != previous.Resource {
			return MissingValueError(fmt.Sprintf("--depends-on is required, because the previous attestation of %s has dependencies and is for resource %q", path, previous.Resource))
		}
		a.DependsOn, a.DescribesResult = previous.DependsOn, a.DescribesResult || previous.DescribesResult
	}
	if a.Kind == "" {
		return MissingValueError(fmt.Sprintf("--kind is required, because %s has no previous attestation", path))
	}
	var accepted []string
	for _, domain := range log.ListDomains() {
		for _, obligation := range domain.Policy.Source.GetObligations() {
			if obligation.GetItemKind() != a.Kind {
				continue
			}
			if obligation.GetBoundToResource() && a.Resource == "" {
				return MissingValueError(fmt.Sprintf("--resource is required: the policy of domain %q binds kind %q to the change's resource", domain.Name, a.Kind))
			}
			accepted = append(accepted, obligation.GetAttestors()...)
		}
	}
	if a.Attestor != "" || a.KeyPath != "" {
		return nil
	}
	slices.Sort(accepted)
	switch accepted = slices.Compact(accepted); {
	case len(accepted) == 1:
		a.Attestor = accepted[0]
	case previous.Attestor != "":
		a.Attestor = previous.Attestor
	default:
		return MissingValueError(fmt.Sprintf("--attestor or --key is required: the policies name %d attestors for kind %q", len(accepted), a.Kind))
	}
	return nil
}

// readKey returns the attestor's key, and sets the attestor's name if only the key was given.
func (a *Attestation) readKey(ctx context.Context, log *genesis.Log) (signing.Key, error) {
	if a.Attestor != "" && log.FindAttestorKey(a.Attestor) == nil {
		return nil, fmt.Errorf("configuration %d has no attestor named %q; see --current", log.Sequence, a.Attestor)
	}
	keyPath := cmp.Or(a.KeyPath, filepath.Join(a.KeyDirectory, a.Attestor+".key"))
	key, err := keystore.Open(ctx, keyPath)
	if err != nil {
		return nil, err
	}
	attestors := log.Configuration.GetAttestors()
	index := slices.IndexFunc(attestors, func(attestor *pb.Attestor) bool { return bytes.Equal(attestor.GetPublicKey(), key.GetPublicKey()) })
	if index < 0 {
		return nil, fmt.Errorf("unknown key: %s is not the key of any attestor in configuration %d; see --current", keyPath, log.Sequence)
	}
	owner := attestors[index].GetName()
	if a.Attestor = cmp.Or(a.Attestor, owner); a.Attestor != owner {
		return nil, fmt.Errorf("%s is the key of attestor %q, not of %q", keyPath, owner, a.Attestor)
	}
	return key, nil
}
