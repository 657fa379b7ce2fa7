package governance

import (
	"errors"
	"fmt"

	"github.com/pilgrim-cloud/declog/genesis"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// The validators of a mixed cluster must agree on a finalization. So nothing in this file, except NewFinalization,
// may depend on signing.ProtocolVersion.

// ErrNotUpgraded matches the errors of CheckUpgraded.
var ErrNotUpgraded = errors.New("the upgrade is incomplete")

// NewFinalization returns the operation that moves a log to version, which this release must implement.
func NewFinalization(version uint32, allowsMissing bool) (*pb.Operation, error) {
	if version != signing.ProtocolVersion {
		return nil, fmt.Errorf("this release of declog has protocol version %d; "+
			"draft the finalization with the release of version %d", signing.ProtocolVersion, version)
	}
	return &pb.Operation{Body: &pb.Operation_FinalizeVersion{FinalizeVersion: &pb.Finalization{
		Version: version, MinVerifierVersion: signing.MinVerifierVersion, AllowsMissing: allowsMissing,
	}}}, nil
}

func findFinalization(operations []*pb.Operation) *pb.Finalization {
	for _, operation := range operations {
		if finalization := operation.GetFinalizeVersion(); finalization != nil {
			return finalization
		}
	}
	return nil
}

func (e *editor) finalizeVersion(finalization *pb.Finalization) error {
	current, version := e.current.Committee.GetVersion(), finalization.GetVersion()
	verifierVersion := finalization.GetMinVerifierVersion()
	lowestVerifierVersion := max(e.MinVerifierVersion, signing.BaseVersion)
	switch {
	case e.current.NeedsUpgrade():
		return errors.New("the log has protocol version 1; sign its upgrade first")
	case version <= current:
		return fmt.Errorf("the log already has protocol version %d, and cannot move to version %d", current, version)
	case version != current+1:
		return fmt.Errorf("the log has protocol version %d, so it must finalize version %d before version %d",
			current, current+1, version)
	case verifierVersion < lowestVerifierVersion || verifierVersion > version:
		return fmt.Errorf("min_verifier_version is %d, expected %d to %d", verifierVersion, lowestVerifierVersion, version)
	}
	e.ProtocolVersion, e.MinVerifierVersion = version, verifierVersion
	return nil
}

// CheckUpgraded refuses a finalization after which too few validators would run, and accepts any other action.
// upgraded holds the responsive validators that report the next version. Up to f of them can lie.
func CheckUpgraded(log *genesis.Log, action *pb.Action, upgraded validatorset.Set) error {
	finalization := findFinalization(action.GetChange().GetOperations())
	missing := validatorset.NewRange(len(log.Validators)).Subtract(upgraded)
	if finalization == nil || missing.IsEmpty() {
		return nil
	}
	var names []string
	for index := range missing.All() {
		names = append(names, log.Validators[index].GetName())
	}
	cause := fmt.Errorf("%w: the validators %q are unresponsive or have not reported protocol version %d",
		ErrNotUpgraded, names, finalization.GetVersion())
	switch err := checkCommitsContinue(log, upgraded); {
	case err != nil:
		return fmt.Errorf("%w, and are too many for --allow-missing: without them and f = %d others, %w",
			cause, log.ByzantineCount, err)
	case !finalization.GetAllowsMissing():
		return fmt.Errorf("%w; upgrade and start them, or draft the finalization with --allow-missing", cause)
	}
	return nil
}

func checkCommitsContinue(log *genesis.Log, upgraded validatorset.Set) error {
	if count, quorum := max(upgraded.Count()-log.ByzantineCount, 0), log.Committee.GetQuorumSize(); count < quorum {
		return fmt.Errorf("%d validators remain, and ordering needs %d", count, quorum)
	}
	for _, domain := range log.ListDomains() {
		if domain.Rule == nil {
			continue
		}
		if err := domain.Rule.CheckByzantineMargin(upgraded); err != nil {
			return fmt.Errorf("domain %q %w", domain.Name, err)
		}
	}
	return nil
}

func describeFinalization(finalization *pb.Finalization) string {
	text := fmt.Sprintf("End the epoch, and finalize protocol version %d. No validator can be rolled back afterwards, "+
		"and clients need at least version %d.", finalization.GetVersion(), finalization.GetMinVerifierVersion())
	if finalization.GetAllowsMissing() {
		text += " Validators without that version exit."
	}
	return text
}
