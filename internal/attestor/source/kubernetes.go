package source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/pilgrim-cloud/declog/bundle"
)

const (
	// clusterScope is the namespace in the resource name of an object that has none.
	clusterScope = "_"

	defaultMaxSnapshotAgeHours = 24
)

// The types of objects, as PLURAL[.GROUP]. All are read in version v1.
const (
	typeNamespace          = "namespaces"
	typePod                = "pods"
	typeClaim              = "persistentvolumeclaims"
	typeVolume             = "persistentvolumes"
	typeSnapshot           = "volumesnapshots.snapshot.storage.k8s.io"
	typeSnapshotContent    = "volumesnapshotcontents.snapshot.storage.k8s.io"
	typeRole               = "roles.rbac.authorization.k8s.io"
	typeClusterRole        = "clusterroles.rbac.authorization.k8s.io"
	typeRoleBinding        = "rolebindings.rbac.authorization.k8s.io"
	typeClusterRoleBinding = "clusterrolebindings.rbac.authorization.k8s.io"
	typeNetworkPolicy      = "networkpolicies.networking.k8s.io"
)

// kubernetesReaders holds, by kind of evidence, the types of changed objects and the function that reads the facts about one.
var kubernetesReaders = map[string]struct {
	namespacedType, clusterType string
	readFacts                   func(*kubernetesSource, context.Context, Query, objectName) (Answer, error)
}{
	"volume-backup": {typeClaim, typeVolume, (*kubernetesSource).readVolumeBackup},
	"volume-holds":  {typeClaim, typeVolume, (*kubernetesSource).readVolumeHolds},
	"role-rules":    {typeRoleBinding, typeClusterRoleBinding, (*kubernetesSource).readRoleRules},
	"pod-isolation": {typeNetworkPolicy, "", (*kubernetesSource).readPodIsolation},
}

// KubernetesConfig describes an API server. Its resources are named kubernetes/CLUSTER/NAMESPACE/PLURAL[.GROUP]/NAME.
type KubernetesConfig struct {
	Cluster string `toml:"cluster"`
	Endpoint
	// HoldKeys are the labels and annotations that declare a hold.
	HoldKeys []string `toml:"hold_keys,omitempty"`
	// MaxSnapshotAgeHours limits the age of a snapshot that counts as a backup. It is 24 by default.
	MaxSnapshotAgeHours float64 `toml:"max_snapshot_age_hours,omitempty"`
}

type kubernetesSource struct {
	KubernetesConfig
	client *endpointClient
}

// objectName names an object, or without name all objects of a type in a namespace.
type objectName struct{ namespace, objectType, name string }

// segmentSyntax, with traversalPattern, is the API server's rule for a name.
var segmentSyntax = regexp.MustCompile(`^[^/%]+$`)

func isInvalidSegment(name string) bool {
	return !segmentSyntax.MatchString(name) || traversalPattern.MatchString(name)
}

func openKubernetes(parent Config, config KubernetesConfig) (source, error) {
	if isInvalidSegment(config.Cluster) {
		return nil, fmt.Errorf("cluster is %q, expected a name without a slash", config.Cluster)
	}
	if config.MaxSnapshotAgeHours = cmp.Or(config.MaxSnapshotAgeHours, defaultMaxSnapshotAgeHours); !(config.MaxSnapshotAgeHours > 0) {
		return nil, fmt.Errorf("max_snapshot_age_hours is %v, expected a positive number", config.MaxSnapshotAgeHours)
	}
	if config.HoldKeys == nil {
		config.HoldKeys = defaultHoldKeys
	}
	client, err := openEndpoint(parent, config.Endpoint)
	return &kubernetesSource{config, client}, err
}

func (s *kubernetesSource) coversQuery(query Query) bool {
	_, isKnown := kubernetesReaders[query.Kind]
	return isKnown && strings.HasPrefix(query.Change.GetResource(), bundle.KubernetesPrefix+s.Cluster+"/")
}

func (s *kubernetesSource) answerQuery(ctx context.Context, query Query) (Answer, error) {
	segments := strings.Split(query.Change.GetResource(), "/")
	if len(segments) != 5 || slices.ContainsFunc(segments, isInvalidSegment) {
		return Answer{}, fmt.Errorf("%w: resource is %q, expected kubernetes/CLUSTER/NAMESPACE/TYPE/NAME", ErrInvalidChange, query.Change.GetResource())
	}
	changed, reader := objectName{segments[2], segments[3], segments[4]}, kubernetesReaders[query.Kind]
	expectedType := reader.namespacedType
	if changed.namespace == clusterScope {
		expectedType = reader.clusterType
	}
	if changed.objectType != expectedType {
		return Answer{}, fmt.Errorf("%w: the type of a resource in namespace %q is %q, expected %q", ErrInvalidChange, changed.namespace, changed.objectType, expectedType)
	}
	return reader.readFacts(s, ctx, query, changed)
}

// formatPath returns the resource name without bundle.KubernetesPrefix.
func (s *kubernetesSource) formatPath(object objectName) string {
	return strings.TrimSuffix(strings.TrimPrefix(bundle.FormatKubernetesName(s.Cluster, object.namespace, object.objectType, object.name), bundle.KubernetesPrefix), "/")
}

// listDependencies returns the names under which the webhook and Terraform write objects.
func (s *kubernetesSource) listDependencies(objects ...objectName) []string {
	names := []string{bundle.AnyKubernetesObject}
	for _, object := range objects {
		if object.name != "" {
			names = append(names, bundle.KubernetesPrefix+s.formatPath(object), bundle.FormatKubernetesAlias(object.namespace, object.name))
		}
	}
	return names
}

func (s *kubernetesSource) fetchJSON(ctx context.Context, object objectName, suffix string) (gjson.Result, error) {
	path := "/api/v1"
	plural, group, hasGroup := strings.Cut(object.objectType, ".")
	if hasGroup {
		path = "/apis/" + group + "/v1"
	}
	if object.namespace != clusterScope {
		path += "/namespaces/" + url.PathEscape(object.namespace)
	}
	body, err := s.client.sendRequest(ctx, http.MethodGet, strings.TrimSuffix(s.URL, "/")+path+"/"+plural+suffix, nil)
	if err == nil && (!gjson.ValidBytes(body) || !gjson.GetBytes(body, "metadata.resourceVersion").Exists()) {
		err = errors.New("the response is not a Kubernetes object")
	}
	if err != nil {
		return gjson.Result{}, fmt.Errorf("read %q: %w", s.formatPath(object), err)
	}
	return gjson.ParseBytes(body), nil
}

func (s *kubernetesSource) getObject(ctx context.Context, object objectName) (gjson.Result, error) {
	if isInvalidSegment(object.namespace) || isInvalidSegment(object.name) {
		return gjson.Result{}, fmt.Errorf("%w: %.200q is not the name of one of the %s", ErrInvalidChange, object.name, object.objectType)
	}
	found, err := s.fetchJSON(ctx, object, "/"+url.PathEscape(object.name))
	if failure, hasStatus := errors.AsType[*statusError](err); hasStatus && failure.reportsAbsence(object) {
		return found, fmt.Errorf("%w: %w", errAbsent, err)
	} else if err == nil && found.Get("metadata.name").Str != object.name {
		return gjson.Result{}, fmt.Errorf("read %q: the response is another object", s.formatPath(object))
	}
	return found, err
}

func (s *kubernetesSource) listObjects(ctx context.Context, namespace, objectType string) (objects []gjson.Result, err error) {
	for token := ""; ; {
		page, err := s.fetchJSON(ctx, objectName{namespace: namespace, objectType: objectType}, "?limit=500&continue="+url.QueryEscape(token))
		if err != nil {
			return nil, err
		} else if !page.Get("items").IsArray() {
			return nil, fmt.Errorf("list the %s: the response has no array items", objectType)
		}
		objects = append(objects, page.Get("items").Array()...)
		if token = page.Get("metadata.continue").Str; token == "" {
			return objects, nil
		}
	}
}

var errAbsent = errors.New("the object does not exist")

// reportsAbsence requires the API server's Status for this object, because a proxy without a route also answers with 404.
func (e *statusError) reportsAbsence(object objectName) bool {
	status := gjson.ParseBytes(e.body)
	plural, _, _ := strings.Cut(object.objectType, ".")
	return e.code == http.StatusNotFound && status.Get("kind").Str == "Status" && status.Get("reason").Str == "NotFound" &&
		status.Get("details.kind").Str == plural && status.Get("details.name").Str == object.name
}

func isNotFound(err error) bool { return errors.Is(err, errAbsent) }
