package emergency

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/pilgrim-cloud/declog/internal/durable"
	"github.com/pilgrim-cloud/declog/internal/textfile"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// Only a gateway can compute the change of a call, and the callers of its webhook can attach nothing to a request.
// So a gateway and the operators exchange files that are named after the call: the gateway writes requests/CALL.json,
// and reads authorizations/CALL.json.

const (
	// MaxRequestCount bounds the files in requests/, because any caller can cause one.
	MaxRequestCount = 256
	// callSuffix marks a call that has passed, with its action ID.
	callSuffix = ".call"
)

// getCallName returns the name of the call's files. Its execution ID is gateway:CALL.
func getCallName(request *pb.EmergencyAuthorization) string {
	return strings.TrimPrefix(request.GetExecutionId(), "gateway:")
}

func (d *Directory) getCallPath(subdirectory string, request *pb.EmergencyAuthorization) string {
	return filepath.Join(d.path, subdirectory, getCallName(request)+".json")
}

// SaveRequest writes the file from which operators draft the authorization of a call, unless none could cover it.
// It deletes the oldest files beyond MaxRequestCount.
func (d *Directory) SaveRequest(request *pb.EmergencyAuthorization) (path string, err error) {
	path = d.getCallPath(requestDirectory, request)
	if _, err := os.Stat(path); err == nil {
		return path, nil
	}
	log, _, err := d.ReadConfiguration()
	if err == nil {
		_, err = Draft(log, request, "request", time.Minute)
	}
	for _, name := range []string{requestDirectory, authorizationDirectory} {
		if err == nil {
			err = durable.CreateDirectory(filepath.Join(d.path, name), 0o700)
		}
	}
	if err == nil {
		err = ignoreExisting(publishMessage(path, request))
	}
	if err != nil {
		return "", err
	}
	return path, d.pruneRequests()
}

func (d *Directory) pruneRequests() error {
	files, err := os.ReadDir(filepath.Join(d.path, requestDirectory))
	if err != nil || len(files) <= MaxRequestCount {
		return err
	}
	var infos []fs.FileInfo
	for _, file := range files {
		if info, err := file.Info(); err == nil && filepath.Ext(file.Name()) == ".json" {
			infos = append(infos, info)
		}
	}
	slices.SortFunc(infos, func(a, b fs.FileInfo) int { return b.ModTime().Compare(a.ModTime()) })
	for _, info := range infos[min(len(infos), MaxRequestCount):] {
		_ = os.Remove(filepath.Join(d.path, requestDirectory, info.Name())) // A concurrent call may have removed it.
	}
	return nil
}

// ReadRequest loads a file of SaveRequest.
func ReadRequest(path string) (*pb.EmergencyAuthorization, error) {
	request := &pb.EmergencyAuthorization{}
	if err := textfile.ReadMessage(path, request); err != nil {
		return nil, err
	}
	if request.GetExecutionId() == "" {
		return nil, fmt.Errorf("%s lacks execution_id, expected a file from a gateway's directory requests/", path)
	}
	return request, nil
}

// FindAuthorization returns the file that operators have placed for the call, or nil. It does not verify it.
func (d *Directory) FindAuthorization(request *pb.EmergencyAuthorization) (*pb.SignedAction, error) {
	signed, err := d.ReadAuthorization(d.getCallPath(authorizationDirectory, request))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return signed, err
}

// MarkCall follows Pass for a call that no later request may forward. It returns ErrUsed if the call has a mark.
func (d *Directory) MarkCall(action *pb.Action) error {
	path := d.getPathByID(getCallName(action.GetEmergency()), callSuffix)
	err := durable.PublishFile(path, []byte(signing.HashAction(action).String()), 0o600)
	if errors.Is(err, fs.ErrExist) {
		return ErrUsed
	}
	return err
}

// FindCallResult returns nil if the call has no mark. Otherwise it returns its result, which may have no kind yet.
func (d *Directory) FindCallResult(request *pb.EmergencyAuthorization) (*pb.Claim, error) {
	id, err := textfile.ReadFile(d.getPathByID(getCallName(request), callSuffix), maxIDFileBytes)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	result := &pb.Claim{}
	if err := textfile.ReadMessage(d.getPathByID(string(id), resultSuffix), result); !errors.Is(err, fs.ErrNotExist) {
		return result, err
	}
	return result, nil
}
