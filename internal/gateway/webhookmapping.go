package gateway

import (
	"errors"
	"reflect"
	"strings"

	"github.com/go-json-experiment/json"
	admissionv1 "k8s.io/api/admission/v1"

	"github.com/pilgrim-cloud/declog/genesis"
)

// volatileMetadata is set by the API server, and differs between the retries of one request.
var volatileMetadata = []string{"uid", "resourceVersion", "generation", "creationTimestamp", "managedFields", "selfLink"}

// object is a Kubernetes object without volatileMetadata.
type object struct {
	fields   map[string]any
	metadata map[string]any
	uid      string
}

func parseObject(encoded []byte) (o object, _ error) {
	if len(encoded) == 0 {
		return o, nil
	}
	if err := json.Unmarshal(encoded, &o.fields); err != nil {
		return o, err
	}
	o.metadata, _ = o.fields["metadata"].(map[string]any)
	o.uid, _ = o.metadata["uid"].(string)
	for _, name := range volatileMetadata {
		delete(o.metadata, name)
	}
	if status, hasStatus := o.fields["status"].(map[string]any); hasStatus {
		delete(status, "lastPhaseTransitionTime") // The API server sets it in each request that changes a volume's phase.
	}
	return o, nil
}

// mapAdmissionRequest returns no call for a request that changes nothing.
func mapAdmissionRequest(cluster string, user caller, request *admissionv1.AdmissionRequest, step deletionStep) (*call, error) {
	current, currentErr := parseObject(request.OldObject.Raw)
	requested, requestedErr := parseObject(request.Object.Raw)
	options, optionsErr := parseObject(request.Options.Raw)
	if err := errors.Join(currentErr, requestedErr, optionsErr); err != nil {
		return nil, newAnswer(statusInvalid, "the review has an invalid object: %v", err)
	}
	if err := visitValues(requested.fields, 1, checkNumber); err != nil {
		return nil, newAnswer(statusInvalid, "object: %v", err)
	}
	r := newReview(cluster, request)
	content := map[string]any{
		"kind": request.Kind.Kind, "api_version": strings.TrimPrefix(request.Kind.Group+"/"+request.Kind.Version, "/"),
		"namespace": r.namespace, "name": r.name,
	}
	action, names := "kubernetes."+strings.ToLower(string(request.Operation)), r.listAffectedNames()
	if step != noStep {
		action, content["step"] = actionFinalize, step
	}
	if step == stepDeleteVolume {
		names = append(names, genesis.DeletionPrefix+r.formatObjectName())
	}
	if len(names) > 0 {
		content["kubernetes"] = map[string]any{"affects": names}
	}
	if current.fields != nil {
		content["uid"] = current.uid
	}
	// Server-side apply can create an object that has a grace period and was never deleted.
	isDeleted := current.metadata["deletionTimestamp"] != nil && current.metadata["deletionGracePeriodSeconds"] == 0.0
	switch {
	case !r.determinesEffect():
		return nil, newAnswer(statusDenied, "the review of a connection to %s/%s omits what is sent, so no decision can cover it; only pods/exec and pods/attach can be decided",
			r.objectType, request.SubResource)
	case request.Operation == admissionv1.Create && requested.metadata["deletionTimestamp"] != nil: // The removal of its finalizers would delete it.
		return nil, newAnswer(statusDenied, "metadata.deletionTimestamp is set in a new object, which could then be deleted without a decision; remove that field")
	case request.Operation == admissionv1.Delete && isDeleted && !r.changesPropagation(): // Only finalizers delay an earlier deletion.
		return nil, nil
	case request.Operation == admissionv1.Update && current.fields != nil && reflect.DeepEqual(current.fields, requested.fields):
		return nil, nil
	case request.Operation != admissionv1.Delete && request.Resource.Group == "" && request.Resource.Resource == "secrets":
		return nil, newAnswer(statusDenied, "the data of a Secret must not enter the log; limit the webhook's rule for secrets to DELETE")
	case request.Operation == admissionv1.Delete:
		delete(options.fields, "preconditions") // They only narrow the request.
		if requested = options; r.getPropagationPolicy() != "" {
			content["propagation_policy"] = r.getPropagationPolicy()
		}
	}
	input, err := json.Marshal(requested.fields, json.Deterministic(true))
	if err != nil {
		return nil, err
	}
	showsObject := request.Operation != admissionv1.Delete && step == noStep
	members, isComplete, err := abbreviateMembers(input)
	if err != nil {
		return nil, err
	} else if showsObject {
		content[getMemberName("object", isComplete)] = members
	}
	resource := r.formatObjectName()
	if request.SubResource != "" {
		resource += "/" + request.SubResource
	}
	mapped, err := buildCall(user, resource, action, resource, content, input)
	if err == nil && (!isComplete || !showsObject) {
		mapped.omittedArguments = input
	}
	return mapped, err
}
