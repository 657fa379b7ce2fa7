package gateway

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/tidwall/gjson"
	admissionv1 "k8s.io/api/admission/v1"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// A deletion takes several requests. Each later step is a change with actionFinalize, because the policy of its object
// would judge it as a new object or a second deletion.

const actionFinalize = "kubernetes.finalize"

// deletionStep is the member "step" of such a change's content.
type deletionStep string

const (
	noStep               deletionStep = ""
	stepRemoveFinalizers deletionStep = "remove_finalizers"
	stepEditOwners       deletionStep = "edit_owners"
	stepReleaseVolume    deletionStep = "release_volume"
	stepDeleteVolume     deletionStep = "delete_volume"
)

const (
	// maxTerminationTime is the age up to which the decision on a claim's deletion covers the release of its volume.
	maxTerminationTime = 7 * 24 * time.Hour

	kindVolumeHolds = "volume-holds"

	controllerManagerUser = "system:kube-controller-manager"
	volumeBinderUser      = "system:serviceaccount:kube-system:persistent-volume-binder"
	garbageCollectorUser  = "system:serviceaccount:kube-system:generic-garbage-collector"
)

// checkLaterStep returns noStep without an error if the request must be decided as mapped.
func (e *exchange) checkLaterStep(r review, mapped *call) (deletionStep, error) {
	step := r.classifyStep()
	if step == noStep {
		return noStep, nil
	}
	ctx, cancel := e.startWait()
	defer cancel()
	defer func() { e.call, e.evidence = mapped, nil }()
	state, err := e.cluster.GetGovernance(ctx)
	if err != nil {
		return noStep, fmt.Errorf("read the configuration in force: %w", err)
	}
	if step == stepReleaseVolume || step == stepDeleteVolume || r.objectType == typeClaim && r.mayDestroyObject() {
		if isStep, err := e.isVolumeStepCovered(ctx, r, state); !isStep {
			return noStep, err
		}
	}
	if record := state.FindRestriction(mapped.change); record != nil { // The ledger would miss one that names only the request's own action.
		return noStep, newRestrictionAnswer(record)
	}
	return step, nil
}

// isVolumeStepCovered reports whether a step that leads to the destruction of a volume's data belongs to its claim's deletion. It replaces e.call and e.evidence.
func (e *exchange) isVolumeStepCovered(ctx context.Context, r review, state governance.State) (_ bool, err error) {
	deletion := *r.AdmissionRequest
	deletion.Operation, deletion.SubResource, deletion.Object.Raw = admissionv1.Delete, "", nil
	// The deletion of a terminating object would map to no call.
	deletion.OldObject.Raw = []byte(r.current.Get(`{"metadata":{metadata.name,metadata.uid}}`).Raw)
	if e.call, err = mapAdmissionRequest(r.cluster, e.caller, &deletion, noStep); err != nil {
		return false, err
	}
	domain := matchDomain(state.Log, e.call.change)
	if domain.IsObserved && state.FindSuspension(domain.Name) == nil { // The claim's deletion can still be undecided.
		return true, nil
	} else if err := e.checkVolumeHolds(ctx, domain); err != nil {
		return false, err
	} else if r.objectType == typeClaim {
		return true, nil
	}
	return e.isClaimDeletionAuthorized(ctx, r)
}

// checkVolumeHolds returns a refusal if domain would now refuse e.call for a hold, which can be newer than the claim's deletion.
func (e *exchange) checkVolumeHolds(ctx context.Context, domain *genesis.Domain) error {
	if domain.Policy == nil {
		return nil
	} else if err := e.collectEvidence(ctx); err != nil {
		return err
	}
	change, _ := justification.ParseChange(e.call.change) // matchDomain has parsed it.
	for _, unmet := range justification.ListUnmetObligations(&justification.Case{Change: change, Bundle: e.evidence, Policy: domain.Policy, ExpiresAtMs: time.Now().UnixMilli()}) {
		if domain.Policy.Source.GetObligations()[unmet.Number-1].GetItemKind() == kindVolumeHolds {
			return newAnswer(statusRefused, "the volume cannot be reclaimed, because obligation %s is not met: %.*v", unmet.Name, maxQuotedLength, unmet.Cause)
		}
	}
	return nil
}

func (r review) classifyStep() deletionStep {
	switch {
	case r.isFinalizerRemoval():
		return stepRemoveFinalizers
	case r.Operation == admissionv1.Update && slices.Contains([]string{controllerManagerUser, garbageCollectorUser}, r.UserInfo.Username) && r.changesOnly("metadata", "ownerReferences"):
		return stepEditOwners
	case !r.isReclamationStep():
		return noStep
	case r.Operation == admissionv1.Delete:
		return stepDeleteVolume
	}
	return stepReleaseVolume
}

// isFinalizerRemoval reports whether the request only removes finalizers from a terminating object.
func (r review) isFinalizerRemoval() bool {
	listFinalizers := func(object gjson.Result) []gjson.Result { return object.Get("metadata.finalizers").Array() }
	isAdded := func(name gjson.Result) bool {
		return !slices.ContainsFunc(listFinalizers(r.current), func(other gjson.Result) bool { return other.Str == name.Str })
	}
	return r.Operation == admissionv1.Update && r.current.Get("metadata.deletionTimestamp").Exists() &&
		!slices.ContainsFunc(listFinalizers(r.requested), isAdded) && r.changesOnly("metadata", "finalizers")
}

// isReclamationStep reports whether the request is one of those that follow the deletion of a volume's claim.
func (r review) isReclamationStep() bool {
	if r.objectType != typeVolume || r.current.Get("spec.claimRef.uid").Str == "" {
		return false
	} else if r.Operation == admissionv1.Delete {
		return r.current.Get("status.phase").Str == "Released" && r.current.Get("spec.persistentVolumeReclaimPolicy").Str == "Delete"
	}
	return slices.Contains([]string{controllerManagerUser, volumeBinderUser}, r.UserInfo.Username) &&
		r.requested.Get("status.phase").Str == "Released" && r.changesOnly("status", "phase", "message", "reason")
}

// changesOnly reports whether both objects are equal apart from the named members of their member parent.
func (r review) changesOnly(parent string, names ...string) bool {
	current, currentErr := parseObject(r.OldObject.Raw)
	requested, requestedErr := parseObject(r.Object.Raw)
	for _, o := range []object{current, requested} {
		members, _ := o.fields[parent].(map[string]any)
		for _, name := range names {
			delete(members, name)
		}
	}
	return currentErr == nil && requestedErr == nil && reflect.DeepEqual(current.fields, requested.fields)
}

// isClaimDeletionAuthorized reports whether the deletion of the volume's claim was authorized as a deletion of this volume.
// The controller also binds volumes to a claim that is already terminating, and no decision covers those.
func (e *exchange) isClaimDeletionAuthorized(ctx context.Context, r review) (bool, error) {
	query := &pb.SearchQuery{Resource: r.formatClaimName(r.current), Action: genesis.ActionKubernetesDelete, FirstTimeMs: time.Now().Add(-maxTerminationTime).UnixMilli()}
	for decision, err := range e.cluster.Search(ctx, query, 0) {
		if errors.Is(err, client.ErrIncompleteSearch) || errors.Is(err, client.ErrInvalid) {
			break
		} else if err != nil {
			return false, fmt.Errorf("search for the deletion of claim %q: %w", query.GetResource(), err)
		}
		change, proposer := decision.GetProposal().GetChange(), decision.Configuration.FindClient(decision.GetProposal().GetClient())
		if proposer.HasRole(pb.Role_ROLE_GATEWAY) && // No attestor checks the affected names that another proposer states.
			slices.Contains([]pb.Outcome{pb.Outcome_OUTCOME_COMMITTED, pb.Outcome_OUTCOME_RESOLVED_APPROVED, pb.Outcome_OUTCOME_OBSERVED}, decision.Outcome) &&
			change.GetResource() == query.GetResource() && gjson.Get(change.GetContent(), "uid").Str == r.current.Get("spec.claimRef.uid").Str &&
			slices.Contains(genesis.ListKubernetesNames(change), genesis.DeletionPrefix+r.formatObjectName()) {
			return true, nil
		}
	}
	return false, nil
}
