package governance

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// The entry of an emergency authorization reports a pass that has already happened. So the ledger does not repeat the
// executor's checks: it accepts an expired authorization, replaced operators and an action that is no longer listed.

const (
	// emergencyClockToleranceMs lets the entry be appended although the drafter's clock is ahead of ledger time.
	emergencyClockToleranceMs = 24 * 60 * 60 * 1000
	// maxEmergencyDelayMs ends before the ledger forgets the action, so that no action has two entries.
	maxEmergencyDelayMs = ResolutionWindowMs - emergencyClockToleranceMs
)

// DraftEmergency returns the unsigned action that authorizes request, which has a change and an executor.
func (s State) DraftEmergency(
	reason string, request *pb.EmergencyAuthorization, now time.Time, validity time.Duration,
) (*pb.SignedAction, error) {
	authorization := proto.CloneOf(request)
	authorization.OperatorsDigest = genesis.IdentifyOperators(s.Log.Configuration.GetOperators())
	authorization.IssuedAtMs, authorization.ExpiresAtMs = now.UnixMilli(), now.Add(validity).UnixMilli()
	return s.wrapAction(&pb.Action{Reason: reason, Body: &pb.Action_Emergency{Emergency: authorization}}, nil)
}

// checkEmergencyDraft makes the checks that the signers and the executor share, each under the configuration it has.
func (s State) checkEmergencyDraft(action *pb.Action) error {
	authorization := action.GetEmergency()
	switch {
	case strings.TrimSpace(action.GetReason()) == "":
		return errors.New("an emergency authorization needs a reason")
	case !s.Log.HasOperators(authorization):
		return fmt.Errorf("the authorization is for other operators than those of configuration %d; draft it again",
			s.Log.Sequence)
	}
	if _, err := s.Log.FindClaimant(&pb.Claim{Client: authorization.GetClient()}); err != nil {
		return err
	}
	return s.Log.CheckEmergencyChange(authorization.GetChange())
}

// checkEmergencyEntry requires a key that is in force, so that retired keys alone cannot block claims with an entry.
func (s State) checkEmergencyEntry(signed *pb.SignedAction, ledgerTimeMs int64) error {
	authorization := signed.GetAction().GetEmergency()
	if ageMs := ledgerTimeMs - authorization.GetIssuedAtMs(); ageMs >= maxEmergencyDelayMs ||
		ageMs < -emergencyClockToleranceMs {
		return fmt.Errorf("authorization is issued at %s, expected from 89 days before to 1 day after ledger time %s",
			formatTime(authorization.GetIssuedAtMs()), formatTime(ledgerTimeMs))
	}
	if s.Log.HasOperators(authorization) {
		return nil
	}
	client := s.Log.FindClient(authorization.GetClient())
	if client == nil || !s.Log.Committee.Verifier.Verify(signing.Claim{
		Key: client.Key, Message: signing.BuildExecutorMessage(s.Log.ID, signed.GetAction()),
		Signature: signed.GetExecutorSignature(),
	})[0] {
		return fmt.Errorf("%w: its operators are replaced, so only client %q can append it, with its key in force",
			ErrUnauthorized, authorization.GetClient())
	}
	return nil
}

func (e *editor) addEmergencyAction(action string) error {
	if slices.Contains(e.EmergencyActions, action) {
		return fmt.Errorf("%q is already an emergency action", action)
	}
	e.EmergencyActions = append(e.EmergencyActions, action)
	return genesis.CheckEmergencyAction(e.Configuration, action)
}

func (e *editor) removeEmergencyAction(action string) (err error) {
	getName := func(name string) string { return name }
	e.EmergencyActions, err = removeNamed(e.EmergencyActions, "emergency action", action, getName)
	return err
}

func describeEmergency(authorization *pb.EmergencyAuthorization) []string {
	change := authorization.GetChange()
	lines := []string{
		fmt.Sprintf("Emergency: let executor %q pass %q on %q once, from %s to %s.",
			genesis.FormatExecutor(authorization), change.GetAction(), change.GetResource(),
			formatTime(authorization.GetIssuedAtMs()), formatTime(authorization.GetExpiresAtMs())),
		"  No validator judges it, and no freeze, suspension or refusal stops it.",
		"  content: " + change.GetContent(),
	}
	if authorization.GetExecutionId() != "" {
		lines = append(
			lines,
			fmt.Sprintf("  call: %s of caller %q", authorization.GetExecutionId(), authorization.GetCaller()),
		)
	}
	if authorization.GetArguments() != "" {
		lines = append(lines, "  arguments: "+authorization.GetArguments())
	}
	return lines
}
