// Package emergency lets a gate or a gateway pass a change that the operators have authorized without the log, and
// report it to the log afterwards. docs/operations/emergency.md is the specification.
package emergency

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/durable"
	"github.com/pilgrim-cloud/declog/internal/textfile"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	recordDirectory        = "records"
	configurationDirectory = "configurations"
	requestDirectory       = "requests"
	authorizationDirectory = "authorizations"

	directoryIDLength = 12
	maxIDFileBytes    = 1 << 10
)

// ErrDisabled means that a client configuration accepts no emergency authorization.
var ErrDisabled = errors.New(`the client configuration lacks "emergency_directory", so it accepts no emergency ` +
	"authorization")

// Directory is the durable state of one executor. Any number of goroutines and processes can share it.
//
// Invariant: an authorization passes only for the caller that has created and synced its record, and no record is
// ever deleted or replaced. The executor's name has a random ID that is stored among the records, so an instance with
// another directory, or one that has lost its records, is another executor and cannot pass the authorization again.
type Directory struct {
	path       string
	root       *genesis.Log
	clientName string
	id         string
	getTime    func() time.Time
}

// Open returns the directory that config names, and creates it if necessary. The error is ErrDisabled without one.
func Open(config client.Config) (*Directory, error) {
	if config.EmergencyDirectory == "" {
		return nil, ErrDisabled
	}
	log, _, err := genesis.ReadLatestEpoch(config.Genesis)
	if err != nil {
		return nil, err
	}
	return OpenPath(config.EmergencyDirectory, log, config.Client)
}

// OpenPath is Open for the client clientName of log.
func OpenPath(path string, log *genesis.Log, clientName string) (*Directory, error) {
	d := &Directory{path: path, root: log.GetRoot(), clientName: clientName, getTime: time.Now}
	for _, name := range []string{recordDirectory, configurationDirectory} {
		if err := durable.CreateDirectory(filepath.Join(path, name), 0o700); err != nil {
			return nil, fmt.Errorf("create the emergency directory: %w", err)
		}
	}
	idPath := filepath.Join(path, recordDirectory, "executor")
	content, err := textfile.ReadFile(idPath, maxIDFileBytes)
	if errors.Is(err, fs.ErrNotExist) {
		id := strings.ToLower(rand.Text()[:directoryIDLength])
		err = durable.PublishFile(idPath, fmt.Appendf(nil, "%s %s/%s\n", log.ID, clientName, id), 0o600)
		if err == nil || errors.Is(err, fs.ErrExist) {
			content, err = textfile.ReadFile(idPath, maxIDFileBytes)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("open the emergency directory: %w", err)
	}
	id, isOwn := strings.CutPrefix(strings.TrimSpace(string(content)), fmt.Sprintf("%s %s/", log.ID, clientName))
	if d.id = id; !isOwn || len(id) != directoryIDLength {
		return nil, fmt.Errorf("%s names another log or client, expected log %s and client %q; "+
			"give each client its own emergency_directory", idPath, log.ID, clientName)
	}
	return d, nil
}

// NewRequest returns what an authorization must name in order to pass change here.
func (d *Directory) NewRequest(change *pb.Change) *pb.EmergencyAuthorization {
	return &pb.EmergencyAuthorization{Change: change, Client: d.clientName, DirectoryId: d.id}
}

// GetExecutor returns the name by which an authorization selects this directory.
func (d *Directory) GetExecutor() string { return genesis.FormatExecutor(d.NewRequest(nil)) }

// ReadAuthorization loads a draft of the directory's log. It ignores the configuration in the file, which retired
// keys could have forged, and leaves the verification to Pass.
func (d *Directory) ReadAuthorization(path string) (*pb.SignedAction, error) {
	draft, err := d.readDraft(path)
	if err != nil {
		return nil, err
	}
	if draft.GetSignedAction().GetAction().GetEmergency() == nil {
		return nil, fmt.Errorf("%s is no emergency authorization; 'declog emergency draft' writes one", path)
	}
	return draft.GetSignedAction(), nil
}

func (d *Directory) readDraft(path string) (*pb.Draft, error) {
	draft := &pb.Draft{}
	if err := textfile.ReadMessage(path, draft); err != nil {
		return nil, err
	}
	if !bytes.Equal(draft.GetLogId(), d.root.ID[:]) {
		return nil, fmt.Errorf("%s is for log %.32x, expected log %s", path, draft.GetLogId(), d.root.ID)
	}
	return draft, nil
}

// publishMessage fails with fs.ErrExist unless it creates the file.
func publishMessage(path string, message proto.Message) error {
	content, err := textfile.FormatMessage(message)
	if err != nil {
		return err
	}
	return durable.PublishFile(path, content, 0o600)
}

// listFileNames returns the sorted names that end with suffix, without it.
func (d *Directory) listFileNames(subdirectory, suffix string) (names []string, _ error) {
	files, err := os.ReadDir(filepath.Join(d.path, subdirectory))
	for _, file := range files {
		if name, hasSuffix := strings.CutSuffix(file.Name(), suffix); hasSuffix {
			names = append(names, name)
		}
	}
	return names, err
}

func ignoreExisting(err error) error {
	if errors.Is(err, fs.ErrExist) {
		return nil
	}
	return err
}
