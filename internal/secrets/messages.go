package secrets

import (
	"cmp"
	"errors"
	"fmt"

	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// RulesID names the rules and the decoders of this package, so that a validator can tell whether a client has already
// run the same scan. TestRulesIDCoversTheSources fails with the new value after each change of them.
const RulesID = "b99b9586ed23464c"

// ErrSecret is in the error for a message that holds a secret, or content that cannot be scanned.
var ErrSecret = errors.New("secrets must not enter the log")

// ScanProposal scans all that a proposer chooses. The error is ErrSecret, ErrWorkLimit, or that of the Scanner's context.
func (s *Scanner) ScanProposal(proposal *pb.Proposal, evidence *pb.Evidence) error {
	type part struct {
		name    string
		content []byte
	}
	parts := []part{
		{"the idempotency key", []byte(proposal.GetIdempotencyKey())},
		{"the caller", []byte(proposal.GetCaller())},
		{"the execution ID", []byte(proposal.GetExecutionId())},
		{"the change's action", []byte(proposal.GetChange().GetAction())},
		{"the change's resource", []byte(proposal.GetChange().GetResource())},
		{"the change's content", []byte(proposal.GetChange().GetContent())},
	}
	for _, part := range parts {
		if err := s.scanPart(part.name, part.content); err != nil {
			return err
		}
	}
	for index, item := range evidence.GetManifest().GetItems() {
		parts = append(parts[:0], part{"the name", []byte(item.GetName())},
			part{"the kind or attested resource", []byte(item.GetKind() + " " + item.GetAttestation().GetResource())})
		for _, dependency := range item.GetAttestation().GetDependsOn() {
			parts = append(parts, part{"a dependency", []byte(dependency)})
		}
		for _, part := range parts {
			if err := s.scanContent(part.content); err != nil {
				return s.wrapError(fmt.Sprintf("%s of evidence item %d", part.name, index+1), err)
			}
		}
		if index < len(evidence.GetContents()) {
			if err := s.scanContent(evidence.GetContents()[index]); err != nil {
				return s.wrapError(fmt.Sprintf("evidence item %q", item.GetName()), err)
			}
		}
	}
	return nil
}

// ScanClaim returns ErrSecret if the claim's ID or note holds a secret.
func ScanClaim(claim *pb.Claim) error {
	s := newUnlimitedScanner()
	return cmp.Or(s.scanPart("the claim ID", []byte(claim.GetClaimId())), s.scanPart("the note", []byte(claim.GetNote())))
}

// ScanAction returns ErrSecret if the action's reason, or a text that it adds to the configuration, holds a secret. It skips
// what the action copies from the log, so that operators can deny or redact a proposal that holds one, and remove such a name.
func ScanAction(action *pb.Action) error {
	s := newUnlimitedScanner()
	for index, operation := range action.GetChange().GetOperations() {
		err := protorange.Range(operation.ProtoReflect(), func(values protopath.Values) error {
			// An operation that is itself a string names a part of the current configuration.
			if text, isText := values.Index(-1).Value.Interface().(string); isText && values.Len() > 2 {
				return s.scanPart(fmt.Sprintf("operation %d (%s)", index+1, values.Path[1].FieldDescriptor().Name()), []byte(text))
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	for _, text := range append([]string{action.GetRestriction().GetResource()}, action.GetRestriction().GetActions()...) {
		if err := s.scanPart("the restriction", []byte(text)); err != nil {
			return err
		}
	}
	if emergency := action.GetEmergency(); emergency != nil {
		proposal := &pb.Proposal{
			Caller: emergency.GetCaller(), ExecutionId: emergency.GetExecutionId(), Change: emergency.GetChange(),
		}
		if err := cmp.Or(s.ScanProposal(proposal, nil), s.scanPart("the executor", []byte(emergency.GetDirectoryId())),
			s.scanPart("the call's arguments", []byte(emergency.GetArguments()))); err != nil {
			return err
		}
	}
	return s.scanPart("the reason", []byte(action.GetReason()))
}

func (s *Scanner) scanPart(name string, content []byte) error {
	return s.wrapError(name, s.scanContent(content))
}

func (s *Scanner) wrapError(name string, err error) error {
	if err == nil || errors.Is(err, ErrWorkLimit) {
		return err
	}
	return cmp.Or(s.getContextError(), fmt.Errorf("%s: %w; %w", name, err, ErrSecret))
}
