package emergency

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/secrets"
	"github.com/pilgrim-cloud/declog/internal/textfile"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

// maxClockSkew is the time by which the executor's clock may be behind the drafter's, or behind its own past.
const maxClockSkew = time.Minute

// The files of a record have the action ID and one of these suffixes.
const (
	passSuffix   = ".pass.json"
	resultSuffix = ".result.json"
)

// The reasons for which an authorization does not pass, beside genesis.ErrMayDelete, governance.ErrUnauthorized,
// client.ErrSecret and the errors of package verify for a simulation and the time.
var (
	ErrUsed          = errors.New("the emergency authorization has already passed")
	ErrOtherChange   = errors.New("the emergency authorization is for another change")
	ErrOtherExecutor = errors.New("the emergency authorization is for another executor")
)

// Draft returns the unsigned authorization of request under the configuration log.
func Draft(
	log *genesis.Log, request *pb.EmergencyAuthorization, reason string, validity time.Duration,
) (*governance.Draft, error) {
	state := governance.State{Log: log}
	signed, err := state.DraftEmergency(reason, request, time.Now(), validity)
	if err != nil {
		return nil, err
	}
	return openDraft(state, signed)
}

// openDraft refuses a secret, with which the log would refuse the entry after the change has passed.
func openDraft(state governance.State, signed *pb.SignedAction) (*governance.Draft, error) {
	if err := secrets.ScanAction(signed.GetAction()); err != nil {
		return nil, err
	}
	return governance.NewDraft(state, signed)
}

// Check returns the error that Pass would, and records nothing.
func (d *Directory) Check(signed *pb.SignedAction, request *pb.EmergencyAuthorization, allowsSimulation bool) error {
	_, err := d.verifyAuthorization(signed, request, allowsSimulation)
	return err
}

// Pass returns nil at most once for an authorization, and only if it covers request, a result of NewRequest. Its record
// is then on disk. The caller applies the change and calls RecordResult; AppendRecords reports both to the log.
func (d *Directory) Pass(signed *pb.SignedAction, request *pb.EmergencyAuthorization, allowsSimulation bool) error {
	draft, err := d.verifyAuthorization(signed, request, allowsSimulation)
	if err != nil {
		return err
	}
	record := &pb.Draft{
		LogId: d.root.ID[:], Base: draft.Before.Log.Version,
		SignedAction: &pb.SignedAction{Action: signed.GetAction(), Signatures: signed.GetSignatures()},
	}
	if err := publishMessage(d.getRecordPath(signed.GetAction(), passSuffix), record); errors.Is(err, fs.ErrExist) {
		return ErrUsed
	} else if err != nil {
		return fmt.Errorf("record the pass: %w", err)
	}
	return checkValidity(signed.GetAction().GetEmergency(), d.getTime()) // A disk can stall for any time.
}

func (d *Directory) verifyAuthorization(
	signed *pb.SignedAction, request *pb.EmergencyAuthorization, allowsSimulation bool,
) (*governance.Draft, error) {
	authorization, now := signed.GetAction().GetEmergency(), d.getTime()
	if err := d.checkRequest(authorization, request); err != nil {
		return nil, err
	}
	if _, err := os.Stat(d.getRecordPath(signed.GetAction(), passSuffix)); err == nil {
		return nil, ErrUsed
	}
	if d.root.Genesis.GetSimulation() && !allowsSimulation {
		return nil, verify.ErrSimulation
	}
	state, err := d.readTrustedState(now)
	if err != nil {
		return nil, err
	}
	draft, err := openDraft(state, signed)
	if err != nil {
		return nil, err
	}
	if missingCount := draft.CountMissingSignatures(); missingCount > 0 {
		return nil, fmt.Errorf("%w: it has the signatures of %q and needs %d more",
			governance.ErrUnauthorized, draft.ListSigners(), missingCount)
	}
	return draft, checkValidity(authorization, now)
}

func (d *Directory) checkRequest(authorization, request *pb.EmergencyAuthorization) error {
	authorized, requested := authorization.GetChange(), request.GetChange()
	switch {
	case authorization.GetClient() != d.clientName || authorization.GetDirectoryId() != d.id:
		return fmt.Errorf(
			"%w: %q, and this is %q",
			ErrOtherExecutor,
			genesis.FormatExecutor(authorization),
			d.GetExecutor(),
		)
	case !proto.Equal(authorized, requested):
		return fmt.Errorf("%w: %q on %q with content %.200s, expected %q on %q with content %.200s", ErrOtherChange,
			authorized.GetAction(), authorized.GetResource(), authorized.GetContent(),
			requested.GetAction(), requested.GetResource(), requested.GetContent())
	case authorization.GetExecutionId() != request.GetExecutionId() || authorization.GetCaller() != request.GetCaller() ||
		authorization.GetArguments() != request.GetArguments():
		return fmt.Errorf("%w: call %q of caller %q, expected call %q of caller %q with the same arguments",
			ErrOtherChange, authorization.GetExecutionId(), authorization.GetCaller(),
			request.GetExecutionId(), request.GetCaller())
	}
	return nil
}

func checkValidity(authorization *pb.EmergencyAuthorization, now time.Time) error {
	issuedAt, expiresAt := time.UnixMilli(authorization.GetIssuedAtMs()), time.UnixMilli(authorization.GetExpiresAtMs())
	switch {
	case now.After(expiresAt):
		return fmt.Errorf("%w: the emergency authorization expired at %s", verify.ErrExpired, formatTime(expiresAt))
	case now.Before(issuedAt.Add(-maxClockSkew)):
		return fmt.Errorf("%w: local time %s is more than %v before the draft at %s",
			verify.ErrFutureDated, formatTime(now), maxClockSkew, formatTime(issuedAt))
	}
	return nil
}

// RecordResult stores the one result of an action that has passed. Repeating it with the same kind changes nothing.
func (d *Directory) RecordResult(action *pb.Action, kind pb.ClaimKind, note string) error {
	if _, err := os.Stat(d.getRecordPath(action, passSuffix)); err != nil {
		return fmt.Errorf(
			"%w: executor %q has not passed this authorization: %w",
			verify.ErrNotClaimed,
			d.GetExecutor(),
			err,
		)
	}
	result := &pb.Claim{
		Kind: kind, Client: d.clientName, ClaimId: genesis.GetEmergencyClaimID(action), Note: note,
		IsExclusive: true, Nonce: make([]byte, genesis.ClaimNonceLength),
	}
	if err := errors.Join(genesis.ValidateClaim(result), secrets.ScanClaim(result)); err != nil {
		return err
	}
	path := d.getRecordPath(action, resultSuffix)
	err := publishMessage(path, &pb.Claim{Kind: kind, Note: note})
	if !errors.Is(err, fs.ErrExist) {
		return err
	}
	if err := textfile.ReadMessage(path, result); err != nil || result.GetKind() == kind {
		return err
	}
	return fmt.Errorf("the authorization already has the result %v", result.GetKind())
}

func (d *Directory) getRecordPath(action *pb.Action, suffix string) string {
	return d.getPathByID(signing.HashAction(action).String(), suffix)
}

func (d *Directory) getPathByID(id, suffix string) string {
	return filepath.Join(d.path, recordDirectory, id+suffix)
}
