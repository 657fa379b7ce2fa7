package client

import (
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/tidwall/gjson"

	"github.com/pilgrim-cloud/declog/bundle"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// AttestationSuffix turns the path of an evidence file into that of its attestation.
const AttestationSuffix = ".attestation.json"

// AttestationFile is the content of an attestation file. Kind and Digest repeat what the signature covers,
// so that a mismatch can be explained.
type AttestationFile struct {
	Attestor   string `json:"attestor"`
	Kind       string `json:"kind"`
	Resource   string `json:"resource"`
	Digest     string `json:"digest"`
	IssuedAtMs int64  `json:"issued_at_ms"`
	// DependsOn, DescribesResult and SingleUse are the fields of pb.Attestation.
	DependsOn       []string `json:"depends_on,omitempty"`
	DescribesResult bool     `json:"describes_result,omitzero"`
	SingleUse       bool     `json:"single_use,omitzero"`
	// Signature is in base64.
	Signature string `json:"signature"`
}

// NewAttestationFile describes the attestation of item.
func NewAttestationFile(item bundle.Item) *AttestationFile {
	return &AttestationFile{
		Attestor:        item.Attestation.GetAttestor(),
		Kind:            item.Kind,
		Resource:        item.Attestation.GetResource(),
		Digest:          "sha256:" + signing.Digest(sha256.Sum256(item.Content)).String(),
		IssuedAtMs:      item.Attestation.GetIssuedAtMs(),
		DependsOn:       item.Attestation.GetDependsOn(),
		DescribesResult: item.Attestation.GetDescribesResult(),
		SingleUse:       item.Attestation.GetSingleUse(),
		Signature:       base64.StdEncoding.EncodeToString(item.Attestation.GetSignature()),
	}
}

// Write stores the attestation beside the evidence file at evidencePath.
func (a *AttestationFile) Write(evidencePath string) error {
	text, err := formatJSON(a)
	if err != nil {
		return err
	}
	return os.WriteFile(evidencePath+AttestationSuffix, text, 0o600)
}

// ReadAttestationFile returns the attestation beside the evidence file at evidencePath, or nil if there is none.
func ReadAttestationFile(evidencePath string) (*AttestationFile, error) {
	path := evidencePath + AttestationSuffix
	text, err := readJSONFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	file, err := parseAttestationFile(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return file, nil
}

func parseAttestationFile(text []byte) (*AttestationFile, error) {
	file := &AttestationFile{}
	if err := parseJSON(text, file); err != nil {
		return nil, err
	}
	return file, requireFields(text, "", gjson.ParseBytes(text), "attestor", "kind", "digest", "issued_at_ms", "signature")
}

// bindToItem returns the attestation if it was made for an item with the given kind and digest.
func (a *AttestationFile) bindToItem(kind string, digest signing.Digest) (*pb.Attestation, error) {
	attestedDigest, err := signing.ParseDigest(a.Digest)
	if err != nil {
		return nil, fmt.Errorf("attestation: %w", err)
	}
	if attestedDigest != digest {
		return nil, fmt.Errorf("file changed after it was attested: its digest is sha256:%s, but %q signed sha256:%s; attest it again",
			digest, a.Attestor, attestedDigest)
	}
	if a.Kind != kind {
		return nil, fmt.Errorf("the proposal gives kind %q, but the file was attested as kind %q", kind, a.Kind)
	}
	signature, err := base64.StdEncoding.DecodeString(a.Signature)
	if err != nil {
		return nil, fmt.Errorf("attestation signature: %w", err)
	}
	return &pb.Attestation{
		Attestor: a.Attestor, Resource: a.Resource, IssuedAtMs: a.IssuedAtMs, Signature: signature,
		DependsOn: a.DependsOn, DescribesResult: a.DescribesResult, SingleUse: a.SingleUse,
	}, nil
}
