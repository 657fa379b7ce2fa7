package governance

import (
	"errors"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/signing/signingtest"
)

var fixture = genesistest.New(16, signingtest.Verifier{})

// parseOperations parses operations in protobuf text format, separated by semicolons.
func parseOperations(text string) []*pb.Operation {
	var operations []*pb.Operation
	for source := range strings.SplitSeq(text, ";") {
		operation := &pb.Operation{}
		operations = append(operations, require.Value(operation, prototext.Unmarshal([]byte(source), operation)))
	}
	return operations
}

func applyChange(state State, entryIndex uint64, operations ...*pb.Operation) (State, error) {
	signed := fixture.SignAction(require.Value(state.DraftChange("", operations...)).GetAction(), "operator-2", "operator-1", "operator-0")
	next, _, err := state.Apply(signed, entryIndex, genesistest.CreatedAtMs)
	return next, err
}

func TestInvalidOperationsChangeNothing(t *testing.T) {
	original := proto.CloneOf(fixture.Log.Configuration)
	for text, expected := range map[string]string{
		``:                         "operation 1: operation is empty",
		`revoke_client: "nobody"`:  `client "nobody" is not registered`,
		`revoke_client: "client"`:  "no client with ROLE_OPERATOR",
		`revoke_attestor: "other"`: `attestor "other" is not registered`,
		`scope_client {client: "client" resources: "a*b"}`:   "resource pattern",
		`scope_client {client: "nobody"}`:                    "not registered",
		`register_client {name: "a" public_key: "b"}`:        "public key has 1 bytes",
		`quarantine: "lineage-9"`:                            "no validator or lineage",
		`quarantine: "lineage-1"; quarantine: "validator-1"`: `operation 2: "validator-1" is already quarantined`,
		`release: "lineage-1"`:                               "is not quarantined",
		`set_judge_version {lineage: "other" version: "2"}`:  "no lineage",
		`set_judge_version {lineage: "lineage-1"}`:           "judge version has 0 bytes",
		`resume {domain: "access"}`:                          "is not suspended",
		`set_operators {}`:                                   "threshold is 0 of 0",
		`set_policy {domain: "access"}`:                      "actions",
		`install_profile {domain: "other"}`:                  "has no policy",
		`install_profile {domain: "access"}`:                 "was measured for another policy",
		`set_policy {domain: "a" actions: "a" obligations {name: "a" item_kind: "a" attestors: "other" predicate: "true"}}`: `attestor "other", which is not registered`,
	} {
		if _, err := (State{Log: fixture.Log}).ApplyOperations(parseOperations(text)...); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error is %v, expected one that contains %q", text, err, expected)
		}
	}
	if !proto.Equal(original, fixture.Log.Configuration) {
		t.Error("the operations modified the configuration in force")
	}
}

func TestNewOperatorKeyNeedsItsProof(t *testing.T) {
	key, otherKey := genesistest.DeriveKey("new"), genesistest.DeriveKey("other")
	operator := &pb.Operator{Name: "operator-0", PublicKey: key.GetPublicKey()}
	proven := genesis.ProveOperatorKey(fixture.Log.ID, operator, signingtest.Signer(key.GetPublicKey()))
	applyOperator := func(member *pb.ProvenOperator) (State, error) {
		change := require.Value(EditOperators(fixture.Log, []*pb.ProvenOperator{member}, []string{"operator-2"}))
		return State{Log: fixture.Log}.ApplyOperations(&pb.Operation{Body: &pb.Operation_SetOperators{SetOperators: change}})
	}
	next := require.Value(applyOperator(proven)).Log
	if name, _ := next.FindOperatorByKey(key.GetPublicKey()); name != "operator-0" || len(next.Configuration.GetOperators().GetMembers()) != 2 {
		t.Errorf("operators are %v, expected operator-0 with the new key, and operator-1", next.Configuration.GetOperators())
	}
	for name, member := range map[string]*pb.ProvenOperator{
		"no proof":         {Operator: operator},
		"other key":        {Operator: &pb.Operator{Name: "operator-0", PublicKey: otherKey.GetPublicKey()}, KeyProof: proven.GetKeyProof()},
		"other name":       {Operator: &pb.Operator{Name: "other", PublicKey: key.GetPublicKey()}, KeyProof: proven.GetKeyProof()},
		"other log":        genesis.ProveOperatorKey(signing.Digest{1}, operator, signingtest.Signer(key.GetPublicKey())),
		"key of a removed": {Operator: &pb.Operator{Name: "other", PublicKey: genesistest.DeriveKey("operator-2").GetPublicKey()}},
	} {
		if _, err := applyOperator(member); err == nil || !strings.Contains(err.Error(), "key_proof") {
			t.Errorf("%s: error is %v, expected one about key_proof", name, err)
		}
	}
}

func TestProfileMustFitTheResultOfTheWholeChange(t *testing.T) {
	state := State{Log: fixture.Log}
	renewal := genesistest.ListProfileOperations(fixture.Log.Configuration)[:1]
	for _, text := range []string{`quarantine: "validator-1"`, `set_judge_version {lineage: "lineage-1" version: "2"}`} {
		if _, err := state.ApplyOperations(append(renewal, parseOperations(text)...)...); err == nil {
			t.Errorf("%s: a profile of the previous validators was installed", text)
		}
	}
	renewal[0].GetInstallProfile().ExpiresAtMs = genesistest.CreatedAtMs
	if _, err := applyChange(state, 0, renewal...); err == nil || !strings.Contains(err.Error(), "expires_at_ms") {
		t.Errorf("error is %v, expected one about the expiry", err)
	}
	renewal[0].GetInstallProfile().Threshold--
	if _, err := state.ApplyOperations(renewal...); err == nil || !strings.Contains(err.Error(), "histograms give") {
		t.Errorf("error is %v, expected one about the threshold", err)
	}
}

func TestReleaseRestoresAProfileThatWasNotReplaced(t *testing.T) {
	quarantined := require.Value(applyChange(State{Log: fixture.Log}, 0, parseOperations(`quarantine: "lineage-1"`)...))
	released := require.Value(applyChange(quarantined, 1, parseOperations(`release: "lineage-1"`)...))
	before, during, after := fixture.Log.FindDomain("access"), quarantined.Log.FindDomain("access"), released.Log.FindDomain("access")
	if during.Rule != nil || after.Rule != before.Rule || after.Policy != before.Policy {
		t.Errorf("domains are %v, %v and %v, expected no rule in between, and then the same compiled values", before, during, after)
	}
}

func TestResumeLiftsOnlyTheSuspensionThatOperatorsSaw(t *testing.T) {
	first, second := require.Value(State{Log: fixture.Log}.Suspend("access", 3)), require.Value(State{Log: fixture.Log}.Suspend("access", 4))
	signed := fixture.SignAction(require.Value(first.DraftChange("", parseOperations(`resume {domain: "access" entry_index: 3}`)...)).GetAction(), "operator-0", "operator-1")
	if _, _, err := second.Apply(signed, 5, 0); err == nil {
		t.Error("another suspension was lifted")
	}
	if next, _, err := first.Apply(signed, 5, 0); err != nil || len(next.Suspensions) != 0 || len(first.Suspensions) != 1 {
		t.Errorf("suspensions went from %v to %v with error %v", first.Suspensions, next.Suspensions, err)
	}
}

func TestSignaturesAreBoundToTheLog(t *testing.T) {
	other := genesistest.New(16, signingtest.Verifier{}, func(source *pb.Genesis) { source.Name = "other" })
	state := State{Log: fixture.Log}
	if _, _, err := state.Apply(other.SignAction(require.Value(state.DraftSuspension("", "access")).GetAction(), "operator-0"), 0, 0); !errors.Is(err, ErrUnauthorized) {
		t.Errorf("error is %v, expected ErrUnauthorized", err)
	}
}

// FuzzApply signs an arbitrary action. Whatever the ledger installs, a verifier must be able to open.
func FuzzApply(f *testing.F) {
	state := State{Log: fixture.Log}
	f.Add(signing.Marshal(require.Value(state.DraftSuspension("reason", "access"))))
	f.Add(signing.Marshal(require.Value(state.DraftChange("", parseOperations(`quarantine: "lineage-1"; set_judge_version {lineage: "lineage-2" version: "2"}; scope_client {client: "client" resources: "a*"}`)...))))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		signed := &pb.SignedAction{}
		if signing.Unmarshal(encoded, signed) != nil {
			return
		}
		DescribeAction(signed.GetAction())
		if draft, err := state.DraftChange("", signed.GetAction().GetChange().GetOperations()...); err == nil {
			signed = draft
		}
		signed.Signatures = fixture.SignAction(signed.GetAction(), "operator-0", "operator-1").GetSignatures()
		next, _, err := state.Apply(signed, 0, 0)
		if err != nil {
			return
		}
		if opened, err := fixture.Log.OpenVersion(next.Log.Version); err != nil || opened.GetDigest() != next.Log.GetDigest() {
			t.Errorf("the installed configuration does not open: %v", err)
		}
	})
}
