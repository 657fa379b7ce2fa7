package rpc

import (
	"fmt"
	"strconv"

	"github.com/pilgrim-cloud/declog/proto/declog/v1/declogv1connect"
	"github.com/pilgrim-cloud/declog/signing"
)

// ProtocolVersionHeader holds the sender's protocol version: in a response since version 3, and in a request of
// a client that verifies entries since version 6.
const ProtocolVersionHeader = "Declog-Protocol-Version"

// The earliest protocol versions with which this release works. See journal/decisions/client-versions.md.
const (
	// MinClientVersion verifies the usual receipt. A validator refuses each answer that such a client cannot verify.
	MinClientVersion = 5
	// MinValidatorVersion has read barriers for all answers, consistency proofs and compressed uploads.
	MinValidatorVersion = 4
)

// CheckVersion returns an error unless the client or validator that role names has at least minVersion. version is its
// ProtocolVersionHeader. The procedures that diagnose an upgrade and return no entry work with any version.
func CheckVersion(procedure, role, version string, minVersion uint64) error {
	switch procedure {
	case declogv1connect.DecisionServiceGetStatusProcedure, declogv1connect.DecisionServiceGetEpochsProcedure:
		return nil
	}
	description := "an earlier protocol version"
	if number, err := strconv.ParseUint(version, 10, 32); err == nil && number >= minVersion {
		return nil
	} else if err == nil {
		description = fmt.Sprintf("protocol version %d", number)
	} else if version != "" {
		return fmt.Errorf("the %s's %s is %.32q, expected a number", role, ProtocolVersionHeader, version)
	}
	return fmt.Errorf("the %s has %s, expected at least version %d; upgrade the %s to version %d",
		role, description, minVersion, role, signing.ProtocolVersion)
}
