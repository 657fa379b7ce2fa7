package genesis

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"github.com/pilgrim-cloud/declog/bundle"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	// MaxEmergencyValidity bounds the time from the draft of an emergency authorization to its expiry.
	MaxEmergencyValidity = 4 * time.Hour
	// MaxEmergencyArgumentBytes keeps an emergency authorization with the largest change below the size of an action.
	MaxEmergencyArgumentBytes = 64 << 10

	actionDataDelete = "data.delete"
)

// ErrMayDelete means that no emergency authorization can cover a change.
var ErrMayDelete = errors.New("an emergency authorization never covers a deletion")

var (
	// deletingActions delete an object, or have an effect that their change does not state.
	deletingActions = []string{
		actionDataDelete, ActionKubernetesDelete, "kubernetes.finalize", "kubernetes.connect", "terraform.unmapped",
		"tool.call",
	}
	// ruleActions edit only who can reach a resource, and so do the writes of the Kubernetes objects of ruleKinds.
	ruleActions = []string{
		"access.grant", "access.revoke", "firewall.add_rule", "firewall.remove_rule", "firewall.update_metadata",
	}
	// ruleKinds maps an API version and a kind to their type in the name of a resource.
	ruleKinds = map[string]string{
		"networking.k8s.io/v1 NetworkPolicy":              "networkpolicies.networking.k8s.io",
		"rbac.authorization.k8s.io/v1 RoleBinding":        "rolebindings.rbac.authorization.k8s.io",
		"rbac.authorization.k8s.io/v1 ClusterRoleBinding": "clusterrolebindings.rbac.authorization.k8s.io",
	}
)

// GetEmergencyProposal returns the client, the caller and the change of an authorization, or nil for nil.
// No client has signed the result.
func GetEmergencyProposal(authorization *pb.EmergencyAuthorization) *pb.Proposal {
	if authorization == nil {
		return nil
	}
	return &pb.Proposal{
		Client: authorization.GetClient(), Caller: authorization.GetCaller(), Change: authorization.GetChange(),
		ExecutionId: authorization.GetExecutionId(),
	}
}

// FormatExecutor returns the name of the authorization's executor: CLIENT/DIRECTORY_ID.
func FormatExecutor(authorization *pb.EmergencyAuthorization) string {
	return authorization.GetClient() + "/" + authorization.GetDirectoryId()
}

// GetEmergencyClaimID returns the claim ID under which the executor records the result of an emergency action.
func GetEmergencyClaimID(action *pb.Action) string {
	return cmp.Or(action.GetEmergency().GetExecutionId(), "emergency:"+signing.HashAction(action).String())
}

// ValidateEmergency checks everything about an authorization that depends on no log and no clock.
func ValidateEmergency(authorization *pb.EmergencyAuthorization) error {
	proposal := GetEmergencyProposal(authorization)
	proposal.Version, proposal.IdempotencyKey = signing.FormatVersion, "unused"
	proposal.ManifestDigest = make([]byte, len(signing.Digest{}))
	if _, err := ValidateProposal(proposal); err != nil {
		return err
	}
	issuedAtMs, expiresAtMs := authorization.GetIssuedAtMs(), authorization.GetExpiresAtMs()
	switch resource, arguments := authorization.GetChange().GetResource(), authorization.GetArguments(); {
	case issuedAtMs <= 0 || expiresAtMs <= issuedAtMs || expiresAtMs-issuedAtMs > MaxEmergencyValidity.Milliseconds():
		return fmt.Errorf("issued_at_ms is %d and expires_at_ms is %d, expected a validity above 0 and of at most %v",
			issuedAtMs, expiresAtMs, MaxEmergencyValidity)
	case strings.ContainsAny(resource, bundle.Wildcards):
		return fmt.Errorf("resource %q has a wildcard, expected the name of one resource", resource)
	case len(arguments) > MaxEmergencyArgumentBytes:
		return fmt.Errorf("arguments have %d bytes, limit is %d", len(arguments), MaxEmergencyArgumentBytes)
	}
	return validateName("directory_id", authorization.GetDirectoryId())
}

// CheckEmergencyChange returns nil only if the change and the configuration show that the change deletes nothing.
// An action that they do not show to be harmless counts as a deletion.
func (l *Log) CheckEmergencyChange(change *pb.Change) error {
	action, content := change.GetAction(), gjson.Parse(change.GetContent())
	isDestroyed := func(name string) bool { return name == "*" || strings.HasPrefix(name, DeletionPrefix) }
	objectType := getKubernetesType(change.GetResource())
	ruleType, isRuleKind := ruleKinds[content.Get("api_version").Str+" "+content.Get("kind").Str]
	isRuleObject := (action == "kubernetes.create" || action == "kubernetes.update") &&
		isRuleKind && (objectType == "" || objectType == ruleType)
	switch {
	case isDeletingAction(l.Configuration, action):
		return fmt.Errorf("%w, and the action %q can be one", ErrMayDelete, action)
	case slices.ContainsFunc(ListKubernetesNames(change), isDestroyed):
		return fmt.Errorf("%w, and this change can destroy an object in kubernetes.affects", ErrMayDelete)
	case objectType == "persistentvolumes": // Only the webhook's changes are certain to have kubernetes.affects.
		return fmt.Errorf("%w, and a write of a PersistentVolume can destroy its data", ErrMayDelete)
	case content.Get("terraform").Exists():
		return fmt.Errorf("%w, and this change is part of a Terraform plan, which can have one", ErrMayDelete)
	case isRuleObject, slices.Contains(ruleActions, action),
		slices.Contains(l.Configuration.GetEmergencyActions(), action):
		return nil
	}
	return fmt.Errorf("%w, and configuration %d does not list %q among the emergency actions, which delete nothing",
		ErrMayDelete, l.Sequence, action)
}

// getKubernetesType returns TYPE for the resource kubernetes/CLUSTER/NAMESPACE/TYPE/..., and otherwise "".
func getKubernetesType(resource string) string {
	if segments := strings.Split(path.Clean(resource), "/"); len(segments) > 3 && segments[0] == "kubernetes" {
		return segments[3]
	}
	return ""
}

// isDeletingAction is also true for an action that shares a policy with the deletion of data.
func isDeletingAction(configuration *pb.Configuration, action string) bool {
	return slices.Contains(deletingActions, action) ||
		slices.ContainsFunc(configuration.GetPolicies(), func(source *pb.Policy) bool {
			return slices.Contains(source.GetActions(), action) &&
				slices.Contains(source.GetActions(), actionDataDelete)
		})
}

// CheckEmergencyAction returns an error unless operators may add action to the emergency actions of configuration.
func CheckEmergencyAction(configuration *pb.Configuration, action string) error {
	if isDeletingAction(configuration, action) {
		return fmt.Errorf("%w, and the action %q can be one", ErrMayDelete, action)
	}
	if strings.ContainsAny(action, bundle.Wildcards) {
		return fmt.Errorf("action %q has a wildcard, expected an exact name", action)
	}
	return validateName("action", action)
}

// identifyEmergencyActions returns the value of ConfigurationHeader.emergency_actions_digest.
func identifyEmergencyActions(actions []string) []byte {
	if len(actions) == 0 {
		return nil
	}
	digest := signing.Hash("emergency-actions", signing.Marshal(&pb.Configuration{EmergencyActions: actions}))
	return digest[:]
}

// IdentifyOperators returns the value of EmergencyAuthorization.operators_digest.
func IdentifyOperators(operators *pb.OperatorSet) []byte {
	digest := signing.Hash("operators", signing.Marshal(operators))
	return digest[:]
}

// HasOperators reports whether the authorization names the operators of l, and not earlier or later ones.
func (l *Log) HasOperators(authorization *pb.EmergencyAuthorization) bool {
	return bytes.Equal(authorization.GetOperatorsDigest(), IdentifyOperators(l.Configuration.GetOperators()))
}

// findEmergencyOperators returns the current or earlier operators that the authorization names, or nil.
func (l *Log) findEmergencyOperators(authorization *pb.EmergencyAuthorization) *pb.OperatorSet {
	sets := []*pb.OperatorSet{l.root.Configuration.GetOperators()}
	for _, approval := range slices.Concat(l.Version.GetApprovals(), l.excerptApprovals) {
		sets = append(sets, approval.GetOperators())
	}
	for _, operators := range sets {
		if operators != nil && bytes.Equal(authorization.GetOperatorsDigest(), IdentifyOperators(operators)) {
			return operators
		}
	}
	return nil
}

func (l *Log) verifyEmergencySigners(action *pb.Action, requiredCount int, signatures []*pb.OperatorSignature) error {
	operators := l.findEmergencyOperators(action.GetEmergency())
	if operators == nil {
		return fmt.Errorf("operators_digest %.32x names no operators of log %s up to configuration %d",
			action.GetEmergency().GetOperatorsDigest(), l.ID, l.Sequence)
	}
	keys, err := l.newKeyRegistry().registerOperators(operators)
	if err != nil {
		return err
	}
	return l.verifySignatures("operator", keys, requiredCount, signing.BuildActionMessage(l.ID, action), signatures)
}
