package source

import (
	"context"
	"fmt"
	"slices"

	"github.com/tidwall/gjson"
)

// boundVolume is a claim and its persistent volume. The one that a change names exists, and the other may not.
type boundVolume struct {
	claimName, volumeName objectName
	claim, volume         gjson.Result
	// changedUID is that of the object that the change names.
	changedUID string
}

func (s *kubernetesSource) readBoundVolume(ctx context.Context, changed objectName) (b boundVolume, err error) {
	object, err := s.getObject(ctx, changed)
	if err != nil {
		return b, err
	}
	if b.changedUID = object.Get("metadata.uid").Str; changed.objectType == typeClaim {
		b.claim, b.claimName, b.volumeName = object, changed, objectName{clusterScope, typeVolume, object.Get("spec.volumeName").Str}
		if b.volumeName.name != "" {
			b.volume, err = s.getObject(ctx, b.volumeName)
		} else {
			b.volume, err = s.findReservedVolume(ctx, changed, b.changedUID)
			b.volumeName.name = b.volume.Get("metadata.name").Str
		}
	} else {
		b.volume, b.volumeName, b.claimName = object, changed, objectName{object.Get("spec.claimRef.namespace").Str, typeClaim, object.Get("spec.claimRef.name").Str}
		if b.claimName.name != "" {
			b.claim, err = s.getObject(ctx, b.claimName)
		}
	}
	if isNotFound(err) {
		return b, nil
	}
	return b, err
}

// findReservedVolume returns the volume whose claimRef names a claim without volumeName, if any. The controller binds the volume first,
// and from then on the claim's deletion releases it.
func (s *kubernetesSource) findReservedVolume(ctx context.Context, claim objectName, uid string) (gjson.Result, error) {
	volumes, err := s.listObjects(ctx, clusterScope, typeVolume)
	volumes = slices.DeleteFunc(volumes, func(volume gjson.Result) bool {
		reference := volume.Get("spec.claimRef")
		return reference.Get("namespace").Str != claim.namespace || reference.Get("name").Str != claim.name || !slices.Contains([]string{"", uid}, reference.Get("uid").Str)
	})
	switch len(volumes) {
	case 0:
		return gjson.Result{}, err
	case 1:
		return volumes[0], nil
	default:
		return gjson.Result{}, fmt.Errorf("the claimRef of %d volumes names %q, expected at most one", len(volumes), s.formatPath(claim))
	}
}

// readVolumeHolds looks for HoldKeys on the claim, its persistent volume and its namespace.
func (s *kubernetesSource) readVolumeHolds(ctx context.Context, query Query, changed objectName) (Answer, error) {
	b, err := s.readBoundVolume(ctx, changed)
	if err != nil {
		return Answer{}, err
	}
	names := []objectName{b.claimName, b.volumeName, {clusterScope, typeNamespace, b.claimName.namespace}}
	objects := []gjson.Result{b.claim, b.volume, {}}
	if b.claimName.namespace != "" {
		if objects[2], err = s.getObject(ctx, names[2]); err != nil && !isNotFound(err) {
			return Answer{}, err
		}
	}
	var holds []string
	for index, name := range names {
		for _, field := range []string{"label", "annotation"} {
			for _, key := range s.HoldKeys {
				if value := objects[index].Get("metadata." + field + "s." + gjson.Escape(key)); value.Exists() && value.Str != "false" {
					holds = append(holds, fmt.Sprintf("%s %s=%.200s on %s/%s", field, key, value.Str, name.objectType, name.name))
				}
			}
		}
	}
	if len(holds) == 0 && s.mayHaveLostHold(b.claim, objects[2]) {
		holds = append(holds, fmt.Sprintf("unknown, because the claim has outlived %s/%s; create that namespace with the label %s=false if it had no hold", typeNamespace, names[2].name, s.HoldKeys[0]))
	}
	return buildAnswer(record{"resource": query.Change.GetResource(), "uid": b.changedUID, "holds": holds}, s.listDependencies(names...)...)
}

// mayHaveLostHold reports whether claim has outlived its namespace, as after a forced finalization, and no later namespace of that name has one of HoldKeys.
func (s *kubernetesSource) mayHaveLostHold(claim, namespace gjson.Result) bool {
	const createdAtPath = "metadata.creationTimestamp"
	isDeclared := func(key string) bool {
		return namespace.Get("metadata.labels."+gjson.Escape(key)).Exists() || namespace.Get("metadata.annotations."+gjson.Escape(key)).Exists()
	}
	isOrphan := claim.Exists() && (!namespace.Exists() || namespace.Get(createdAtPath).Time().After(claim.Get(createdAtPath).Time()))
	return isOrphan && len(s.HoldKeys) > 0 && !slices.ContainsFunc(s.HoldKeys, isDeclared)
}

// readVolumeBackup looks for the newest ready VolumeSnapshot of the claim. Its content must have the volume's handle, because a claim's name can be reused.
func (s *kubernetesSource) readVolumeBackup(ctx context.Context, query Query, changed objectName) (Answer, error) {
	b, err := s.readBoundVolume(ctx, changed)
	if err != nil {
		return Answer{}, err
	}
	backup := record{"resource": query.Change.GetResource(), "uid": b.changedUID, "status": "missing", "path": s.formatPath(changed)}
	if b.volumeName.name == "" {
		backup["status"] = "unbound"
		// The controller also binds a terminating claim, whose end then releases that volume without a decision.
		if slices.ContainsFunc(b.claim.Get("metadata.finalizers").Array(), func(name gjson.Result) bool { return name.Str != "kubernetes.io/pvc-protection" }) {
			backup["status"] = "unbound_with_finalizer"
		}
	}
	handle := b.volume.Get("spec.csi.volumeHandle").Str
	if handle == "" || isInvalidSegment(b.claimName.namespace) {
		return buildAnswer(backup)
	}
	snapshots, err := s.listObjects(ctx, b.claimName.namespace, typeSnapshot)
	if err != nil {
		return Answer{}, err
	}
	snapshots = slices.DeleteFunc(snapshots, func(snapshot gjson.Result) bool {
		return snapshot.Get("spec.source.persistentVolumeClaimName").Str != b.claimName.name || !isReadyToUse(snapshot)
	})
	slices.SortStableFunc(snapshots, func(left, right gjson.Result) int {
		return right.Get("status.creationTime").Time().Compare(left.Get("status.creationTime").Time())
	})
	namespace, err := s.getObject(ctx, objectName{clusterScope, typeNamespace, b.claimName.namespace})
	if err != nil && !isNotFound(err) {
		return Answer{}, err
	}
	for _, snapshot := range snapshots {
		contentName := objectName{clusterScope, typeSnapshotContent, snapshot.Get("status.boundVolumeSnapshotContentName").Str}
		content, err := s.getObject(ctx, contentName)
		if err != nil && !isNotFound(err) {
			return Answer{}, err
		}
		if !isReadyToUse(content) || content.Get("spec.source.volumeHandle").Str != handle || content.Get("spec.driver").Str != b.volume.Get("spec.csi.driver").Str {
			continue
		}
		// The garbage collector follows owners of any type, which this source may not read.
		mayBeCollected := !namespace.Exists() || namespace.Get("metadata.deletionTimestamp").Exists() || hasOwner(snapshot) || hasOwner(content)
		if content.Get("spec.deletionPolicy").Str != "Retain" && mayBeCollected {
			backup["status"] = "deleted_with_volume"
			continue
		}
		createdAt := snapshot.Get("status.creationTime").Time()
		backup["status"], backup["snapshot_at"] = "verified", createdAt
		snapshotName := objectName{b.claimName.namespace, typeSnapshot, snapshot.Get("metadata.name").Str}
		backup["path"] = s.formatPath(snapshotName)
		if query.Time.Sub(createdAt).Hours() > s.MaxSnapshotAgeHours {
			backup["status"] = "outdated"
		}
		return buildAnswer(backup, s.listDependencies(snapshotName, contentName)...)
	}
	return buildAnswer(backup)
}

func hasOwner(object gjson.Result) bool {
	return len(object.Get("metadata.ownerReferences").Array()) > 0
}

func isReadyToUse(object gjson.Result) bool {
	return object.Get("status.readyToUse").Type == gjson.True && !object.Get("metadata.deletionTimestamp").Exists()
}
