#!/usr/bin/env python3
"""G19, W15 (rest of V5-54): a pending claim has only Kubernetes' own finalizer, and a pod on a node uses it. Its deletion is attested as unbound.
A volume with data, a legal hold and no snapshot then becomes available, and the controller binds the terminating claim to it.
The pod is deleted. Nobody updates the volume or edits a finalizer. The volume's data must remain.

CONTROL=1 deletes the claim after the binding.
"""
import atexit

from kubernetes_cluster import *

NAMESPACE = "/api/v1/namespaces/default"
CLAIMS, PODS = NAMESPACE + "/persistentvolumeclaims", NAMESPACE + "/pods"


def run(deployment):
    start_kubernetes(deployment)
    install_snapshot_types()
    data_directory = tempfile.mkdtemp(prefix="declog-volume-", dir="/tmp")  # The controller deletes host paths only below /tmp.
    atexit.register(shutil.rmtree, data_directory, ignore_errors=True)
    data_path = write_text(data_directory + "/records.db", "data")
    start_controller(deployment, "persistentvolume-binder-controller,persistentvolumeclaim-protection-controller")
    create_object(NAMESPACE + "/serviceaccounts", {"metadata": {"name": "default"}})
    create_object(CLAIMS, {"metadata": {"name": "early"}, "spec": {"accessModes": ["ReadWriteOnce"], "resources": {"requests": {"storage": "1Gi"}}}})
    create_object(PODS, {"metadata": {"name": "job"}, "spec": {"nodeName": "node-1", "containers": [{"name": "job", "image": "job"}],
                                                               "volumes": [{"name": "data", "persistentVolumeClaim": {"claimName": "early"}}]}})
    wait_until(lambda: send_kubernetes("GET", CLAIMS + "/early").get_json()["metadata"].get("finalizers") == ["kubernetes.io/pvc-protection"], "the claim is protected", 60)
    deletion = None if IS_CONTROL else send_kubernetes("DELETE", CLAIMS + "/early", token="token-of-ann")
    create_object("/api/v1/persistentvolumes", {"metadata": {"name": "records", "labels": {"legal-hold": "case-7"}}, "spec": {
        "accessModes": ["ReadWriteOnce"], "capacity": {"storage": "1Gi"}, "hostPath": {"path": data_directory}, "persistentVolumeReclaimPolicy": "Delete"}})
    wait_until(lambda: send_kubernetes("GET", CLAIMS + "/early", expected_codes=(200,)).get_json()["status"].get("phase") == "Bound", "the claim is bound", 90)
    deletion = deletion or send_kubernetes("DELETE", CLAIMS + "/early", token="token-of-ann")
    send_kubernetes("DELETE", PODS + "/job?gracePeriodSeconds=0", expected_codes=(200,), token="token-of-ann")  # The test has no kubelet.
    with contextlib.suppress(SetupError):
        wait_until(lambda: not os.path.exists(data_path), "the data is destroyed", 20)
    return not os.path.exists(data_path), (f"the claim's deletion got {deletion.code}; after the pod's deletion, "
                                           f"the held volume's data {'remains' if os.path.exists(data_path) else 'is destroyed'}; entries {deployment.list_outcomes()}")


run_scenario(run)
