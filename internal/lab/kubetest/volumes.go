package kubetest

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"
)

// SnapshotAPI is the path of the API group of VolumeSnapshot and VolumeSnapshotContent.
const SnapshotAPI = "/apis/snapshot.storage.k8s.io/v1"

// installSnapshotTypes defines the two types without a schema, and with a status that a test can write directly.
func (s *Server) installSnapshotTypes(ctx context.Context, t testing.TB) {
	for kind, scope := range map[string]string{"VolumeSnapshot": "Namespaced", "VolumeSnapshotContent": "Cluster"} {
		plural := strings.ToLower(kind) + "s"
		s.Create(t, "/apis/apiextensions.k8s.io/v1/customresourcedefinitions", fmt.Sprintf(`{
			"metadata": {"name": "%s.snapshot.storage.k8s.io", "annotations": {"api-approved.kubernetes.io": "unapproved, for tests"}},
			"spec": {"group": "snapshot.storage.k8s.io", "scope": %q, "names": {"kind": %q, "plural": %q}, "versions": [
				{"name": "v1", "served": true, "storage": true, "schema": {"openAPIV3Schema": {"type": "object", "x-kubernetes-preserve-unknown-fields": true}}}]}}`,
			plural, scope, kind, plural))
		s.waitForPaths(ctx, t, SnapshotAPI+"/"+plural)
	}
}

func generateName(prefix string) string { return prefix + "-" + strings.ToLower(rand.Text()) }

// CreateVolume creates a PersistentVolumeClaim that is bound to a new CSI volume, and returns its UID. labels is a JSON object, or "".
// It creates the namespace if that is absent.
func (s *Server) CreateVolume(t testing.TB, namespace, name, labels string) string {
	t.Helper()
	s.createIfAbsent(t, "/api/v1/namespaces", namespace)
	volumeName := generateName("pvc")
	uid := gjson.Get(s.Create(t, "/api/v1/namespaces/"+namespace+"/persistentvolumeclaims", fmt.Sprintf(`{"metadata": {"name": %q, "labels": %s},
		"spec": {"accessModes": ["ReadWriteOnce"], "resources": {"requests": {"storage": "1Gi"}}, "volumeName": %q}}`, name, cmp.Or(labels, "{}"), volumeName)), "metadata.uid").Str
	s.Create(t, "/api/v1/persistentvolumes", fmt.Sprintf(`{"metadata": {"name": %q}, "spec": {"accessModes": ["ReadWriteOnce"], "capacity": {"storage": "1Gi"},
		"csi": {"driver": "csi.example.com", "volumeHandle": %[1]q}, "claimRef": {"namespace": %q, "name": %q, "uid": %q}}}`, volumeName, namespace, name, uid))
	return uid
}

// CreateSnapshot creates a ready VolumeSnapshot of a result of CreateVolume, with its VolumeSnapshotContent. It returns the name of both.
func (s *Server) CreateSnapshot(t testing.TB, namespace, claimName string) string {
	t.Helper()
	claim, name := s.RequireSuccess(t, http.MethodGet, "/api/v1/namespaces/"+namespace+"/persistentvolumeclaims/"+claimName, ""), generateName("snapshot")
	s.Create(t, SnapshotAPI+"/volumesnapshotcontents", fmt.Sprintf(`{"apiVersion": "snapshot.storage.k8s.io/v1", "kind": "VolumeSnapshotContent", "metadata": {"name": %q},
		"spec": {"driver": "csi.example.com", "deletionPolicy": "Retain", "volumeSnapshotRef": {"name": %[1]q, "namespace": %q}, "source": {"volumeHandle": %q}},
		"status": {"readyToUse": true}}`, name, namespace, gjson.Get(claim, "spec.volumeName").Str))
	s.Create(t, SnapshotAPI+"/namespaces/"+namespace+"/volumesnapshots", fmt.Sprintf(`{"apiVersion": "snapshot.storage.k8s.io/v1", "kind": "VolumeSnapshot", "metadata": {"name": %q},
		"status": {"readyToUse": true, "boundVolumeSnapshotContentName": %[1]q, "creationTime": %q}, "spec": {"source": {"persistentVolumeClaimName": %q}}}`,
		name, time.Now().UTC().Format(time.RFC3339), claimName))
	return name
}
