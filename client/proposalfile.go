package client

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/tidwall/gjson"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/durable"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// proposalFile is the format that docs/reference/cli.md describes.
type proposalFile struct {
	IdempotencyKey string    `json:"idempotency_key,omitempty"`
	Caller         string    `json:"caller,omitempty"`
	ExecutionID    string    `json:"execution_id,omitempty"`
	ProposedAt     time.Time `json:"proposed_at,omitzero"`
	// CreatedAt and IsUniqueToCreatedAt have no effect. Files of earlier releases have them.
	CreatedAt           time.Time `json:"created_at,omitzero"`
	IsUniqueToCreatedAt bool      `json:"is_unique_to_created_at,omitzero"`
	Change              struct {
		Action   string         `json:"action"`
		Resource string         `json:"resource"`
		Content  jsontext.Value `json:"content"`
	} `json:"change"`
	Evidence []evidenceReference `json:"evidence"`
}

type evidenceReference struct {
	File   string `json:"file"`
	Kind   string `json:"kind"`
	Name   string `json:"name,omitempty"`
	Digest string `json:"digest,omitempty"`
}

// ReadProposalFile is ReadProposalFileWithLimit with the default limit of 16 MiB.
func ReadProposalFile(path string) (Request, error) {
	return ReadProposalFileWithLimit(path, genesis.NewDefaultParameters().GetMaxBundleBytes())
}

// ReadProposalFileWithLimit reads a proposal file, the evidence files that it names, and their attestations.
// It refuses evidence of more than maxBundleBytes before it reads any.
func ReadProposalFileWithLimit(path string, maxBundleBytes uint64) (Request, error) {
	file, err := readProposalFile(path)
	if err != nil {
		return Request{}, err
	}
	evidence, err := readBundle(path, file.Evidence, maxBundleBytes)
	if err != nil {
		return Request{}, fmt.Errorf("%s: %w", path, err)
	}
	return Request{
		IdempotencyKey: file.IdempotencyKey, Caller: file.Caller, ExecutionID: file.ExecutionID,
		ProposedAt: file.ProposedAt, Change: file.getChange(), Bundle: evidence,
	}, nil
}

func readProposalFile(path string) (*proposalFile, error) {
	text, err := readJSONFile(path)
	if err != nil {
		return nil, fmt.Errorf("read proposal: %w", err)
	}
	file, err := parseProposalFile(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return file, nil
}

func (f *proposalFile) getChange() *pb.Change {
	return &pb.Change{Action: f.Change.Action, Resource: f.Change.Resource, Content: string(f.Change.Content)}
}

// parseProposalFile also makes the change's content canonical.
func parseProposalFile(text []byte) (*proposalFile, error) {
	file, document := &proposalFile{}, gjson.ParseBytes(text)
	if err := parseJSON(text, file); err != nil {
		return nil, err
	}
	err := cmp.Or(requireFields(text, "", document, "change"), requireFields(text, "/change", document.Get("change"), "action", "resource", "content"))
	for index, reference := range document.Get("evidence").ForEach {
		if err == nil {
			err = requireFields(text, jsontext.Pointer("/evidence").AppendToken(index.String()), reference, "file", "kind")
		}
	}
	if err != nil {
		return nil, err
	}
	canonical, err := justification.CanonicalizeContent(file.Change.Content)
	if err != nil {
		return nil, newLineError(text, int64(document.Get("change.content").Index), `field "change.content": %w`, err)
	}
	file.Change.Content = jsontext.Value(canonical)
	return file, nil
}

func readBundle(proposalPath string, references []evidenceReference, maxBytes uint64) (*bundle.Bundle, error) {
	if len(references) > bundle.MaxItems {
		return nil, fmt.Errorf("%w: %d items, the limit is %d", bundle.ErrTooLarge, len(references), bundle.MaxItems)
	}
	var totalBytes uint64
	for _, reference := range references {
		path := resolvePath(proposalPath, reference.File)
		size, err := getFileSize(path)
		if err != nil {
			return nil, err
		}
		if totalBytes += size; totalBytes > maxBytes {
			return nil, fmt.Errorf("%w: %s brings it to %d bytes, the limit is %d", bundle.ErrTooLarge, path, totalBytes, maxBytes)
		}
	}
	items := make([]bundle.Item, len(references))
	for index, reference := range references {
		path := resolvePath(proposalPath, reference.File)
		content, err := ReadEvidenceFile(path, maxBytes)
		if err != nil {
			return nil, err
		}
		if items[index], err = buildItem(path, reference, content); err != nil {
			return nil, fmt.Errorf("evidence file %s: %w", path, err)
		}
	}
	return bundle.New(items)
}

func getFileSize(path string) (uint64, error) {
	info, err := os.Stat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return 0, fmt.Errorf("evidence file %s: %w", path, fs.ErrNotExist)
	case err != nil:
		return 0, err
	case !info.Mode().IsRegular():
		return 0, fmt.Errorf("evidence file %s is not a regular file", path)
	}
	return uint64(info.Size()), nil
}

// ReadEvidenceFile returns the unchanged bytes of a regular file of at most maxBytes.
func ReadEvidenceFile(path string, maxBytes uint64) ([]byte, error) {
	size, err := getFileSize(path)
	if err != nil {
		return nil, err
	}
	if size > maxBytes {
		return nil, fmt.Errorf("%w: %s has %d bytes, the limit is %d", bundle.ErrTooLarge, path, size, maxBytes)
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, int64(size)+1))
	if err == nil && uint64(len(content)) != size {
		return nil, fmt.Errorf("evidence file %s changed while it was read", path)
	}
	return content, err
}

func buildItem(path string, reference evidenceReference, content []byte) (bundle.Item, error) {
	item := bundle.Item{Name: cmp.Or(reference.Name, filepath.Base(path)), Kind: reference.Kind, Content: content}
	digest := signing.Digest(sha256.Sum256(content))
	if reference.Digest != "" {
		expected, err := signing.ParseDigest(reference.Digest)
		if err != nil {
			return item, err
		}
		if digest != expected {
			return item, fmt.Errorf("%w: the file has digest sha256:%s, the proposal gives sha256:%s", bundle.ErrWrongDigest, digest, expected)
		}
	}
	attestation, err := ReadAttestationFile(path)
	if attestation != nil {
		item.Attestation, err = attestation.bindToItem(item.Kind, digest)
	}
	return item, err
}

// WriteProposalFile stores request so that ReadProposalFile returns an equal one. For NAME.json, the evidence goes
// into the directory NAME-evidence beside it.
func WriteProposalFile(path string, request Request) error {
	directoryName := strings.TrimSuffix(filepath.Base(path), ".json") + "-evidence"
	fileNames, err := WriteEvidenceFiles(resolvePath(path, directoryName), request.Bundle)
	if err != nil {
		return err
	}
	file := proposalFile{
		IdempotencyKey: request.IdempotencyKey, Caller: request.Caller, ExecutionID: request.ExecutionID,
		ProposedAt: request.ProposedAt, Evidence: make([]evidenceReference, len(fileNames)),
	}
	file.Change.Action, file.Change.Resource = request.Change.GetAction(), request.Change.GetResource()
	file.Change.Content = jsontext.Value(request.Change.GetContent())
	for index, item := range request.Bundle.Manifest.GetItems() {
		file.Evidence[index] = evidenceReference{File: directoryName + "/" + fileNames[index], Kind: item.GetKind()}
		if fileNames[index] != item.GetName() {
			file.Evidence[index].Name = item.GetName()
		}
	}
	text, err := formatJSON(file)
	if err != nil {
		return err
	}
	if err := durable.CheckReplaceable(path); err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o600)
}

// plainFileName cannot match the substitute names, which start with an underscore.
var plainFileName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)

const maxFileNameBytes = 200

// WriteEvidenceFiles stores each item and its attestation in directory, and returns the file names in manifest
// order. Another client may have chosen the names: an item whose name is not a plain, distinct file name is stored
// as _item-NUMBER, and no write leaves the directory, not even through a symbolic link.
func WriteEvidenceFiles(directory string, evidence *bundle.Bundle) ([]string, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	root, err := os.OpenRoot(directory)
	if err != nil {
		return nil, err
	}
	defer root.Close()
	var fileNames []string
	isUsed := map[string]bool{} // By lower-case name, for file systems that ignore case.
	for index, item := range evidence.Manifest.GetItems() {
		name, foldedName := item.GetName(), strings.ToLower(item.GetName())
		if len(name) > maxFileNameBytes || !plainFileName.MatchString(name) || isUsed[foldedName] || strings.HasSuffix(foldedName, AttestationSuffix) {
			name = fmt.Sprintf("_item-%d", index+1)
		}
		isUsed[foldedName] = true
		if err := writeItem(root, name, bundle.Item{Kind: item.GetKind(), Content: evidence.Contents[index], Attestation: item.GetAttestation()}); err != nil {
			return nil, err
		}
		fileNames = append(fileNames, name)
	}
	return fileNames, nil
}

func writeItem(root *os.Root, fileName string, item bundle.Item) error {
	if err := durable.CheckReplaceable(filepath.Join(root.Name(), fileName)); err != nil {
		return err
	}
	if err := root.WriteFile(fileName, item.Content, 0o600); err != nil {
		return err
	}
	if item.Attestation == nil {
		if err := root.Remove(fileName + AttestationSuffix); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	}
	text, err := formatJSON(NewAttestationFile(item))
	if err != nil {
		return err
	}
	return root.WriteFile(fileName+AttestationSuffix, text, 0o600)
}
