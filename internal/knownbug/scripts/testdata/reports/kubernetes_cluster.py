"""Starts etcd and kube-apiserver, guarded by a gateway with the files of examples/gateway."""
import base64

from gateway_harness import *

API_PORT, ETCD_PORT = 6443, 2379
ADMIN_TOKEN = "token-of-the-administrator"
POLICIES = "/apis/networking.k8s.io/v1/namespaces/default/networkpolicies"
BINDINGS = "/apis/rbac.authorization.k8s.io/v1/namespaces/default/rolebindings"
WEBHOOKS = "/apis/admissionregistration.k8s.io/v1/validatingwebhookconfigurations"
SNAPSHOT_API = "/apis/snapshot.storage.k8s.io/v1"
KUBERNETES_SOURCE = f'[[kubernetes]]\ncluster = "prod"\nurl = "https://127.0.0.1:{API_PORT}"\nca_file = "tls.crt"\ntoken_file = "admin.token"\n'


def send_kubernetes(method, path, body=None, expected_codes=None, token=ADMIN_TOKEN, content_type=None):
    content_type = content_type or ("application/merge-patch+json" if method == "PATCH" else "application/json")
    response = send_request(API_PORT, method, path, body, {"Authorization": "Bearer " + token, "Content-Type": content_type}, uses_tls=True)
    require(expected_codes is None or response.code in expected_codes, f"{method} {path}: {response}")
    return response


def create_object(path, body):
    return send_kubernetes("POST", path, body, (201,)).get_json()


def get_ca_bundle():
    return base64.b64encode(read_text("tls.crt").encode()).decode()


def read_example(name):
    text = read_text(os.path.join(os.environ["DECLOG_SOURCE"], "examples/gateway", name))
    return text.replace("/etc/declog", os.getcwd()).replace("gateway.internal:8470", f"127.0.0.1:{GATEWAY_PORT}").replace("BASE64_OF_THE_CA_CERTIFICATE", get_ca_bundle())


def start_kubernetes(deployment, approvals=None, edit_webhooks=lambda webhooks: None):
    """The users are admin, with ADMIN_TOKEN, and ann, with the token "token-of-ann"."""
    create_certificate()
    subprocess.run(["openssl", "genrsa", "-out", "signing.key", "2048"], check=True, capture_output=True)
    write_text("admin.token", ADMIN_TOKEN)
    write_text("api-server.token", TOKEN)
    write_text("tokens.csv", f"{ADMIN_TOKEN},admin,admin,system:masters\ntoken-of-ann,ann,ann,system:masters\ntoken-of-the-controller,system:kube-controller-manager,controller,system:masters\n")
    for name in ("admission.kubeconfig", "admission.yaml"):
        write_text(name, read_example(name))
    etcd_url = f"http://127.0.0.1:{ETCD_PORT}"
    deployment.etcd = deployment.start_process(["etcd", "--data-dir=etcd", "--unsafe-no-fsync", "--listen-client-urls=" + etcd_url, "--advertise-client-urls=" + etcd_url], "etcd.log")
    deployment.start_process(["kube-apiserver", "--etcd-servers=" + etcd_url, "--cert-dir=.", "--tls-cert-file=tls.crt", "--tls-private-key-file=tls.key", f"--secure-port={API_PORT}",
                              "--bind-address=127.0.0.1", "--advertise-address=127.0.0.1", "--endpoint-reconciler-type=none", "--service-cluster-ip-range=10.96.0.0/24",
                              "--authorization-mode=RBAC", "--token-auth-file=tokens.csv", f"--service-account-issuer=https://127.0.0.1:{API_PORT}",
                              f"--service-account-jwks-uri=https://127.0.0.1:{API_PORT}/openid/v1/jwks", "--service-account-key-file=signing.key",
                              "--service-account-signing-key-file=signing.key", "--disable-admission-plugins=StorageObjectInUseProtection",
                              "--admission-control-config-file=" + os.path.abspath("admission.yaml")], "apiserver.log")
    deployment.start_validators()
    wait_until(lambda: all(send_kubernetes("GET", path).code == 200 for path in ("/readyz", "/api/v1/namespaces/default")), "kube-apiserver is ready", 120)
    deployment.start_attestor(KUBERNETES_SOURCE + (approvals or format_standing_approval()))
    deployment.gateway = deployment.start_gateway('[kubernetes.prod]\napi_server = "api-server"', 'tls_certificate_file = "tls.crt"\ntls_key_file = "tls.key"', caller="api-server")
    configuration = json.loads(read_example("webhook.json"))
    edit_webhooks(configuration["webhooks"])
    create_object(WEBHOOKS, configuration)
    probe = {"metadata": {"name": "probe"}, "spec": {"podSelector": {}}}
    wait_until(lambda: "declog" in send_kubernetes("POST", POLICIES + "?dryRun=All", probe).headers.get("Warning", ""), "the API server calls the webhook")


def start_other_webhook(review_request, operations, resources=("networkpolicies",), group="networking.k8s.io", port=8480):
    """Registers another validating webhook. review_request(request) returns whether it admits the request."""
    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            review = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            review["response"] = {"uid": review["request"]["uid"], "allowed": review_request(review.pop("request"))}
            body = json.dumps(review).encode()
            self.wfile.write(b"HTTP/1.0 200 OK\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body))

    server, context = http.server.ThreadingHTTPServer(("127.0.0.1", port), Handler), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain("tls.crt", "tls.key")
    server.socket = context.wrap_socket(server.socket, server_side=True)
    Call(server.serve_forever)
    create_object(WEBHOOKS, {"metadata": {"name": "other"}, "webhooks": [{
        "name": "other.example.com", "clientConfig": {"url": f"https://127.0.0.1:{port}/", "caBundle": get_ca_bundle()}, "admissionReviewVersions": ["v1"], "sideEffects": "None",
        "rules": [{"apiGroups": [group], "apiVersions": ["v1"], "resources": list(resources), "operations": list(operations)}]}]})
    time.sleep(2)


def start_controller(deployment, name):
    write_text("kubeconfig", json.dumps({"apiVersion": "v1", "kind": "Config", "current-context": "test", "users": [{"name": "admin", "user": {"token": "token-of-the-controller"}}],
                                         "clusters": [{"name": "test", "cluster": {"server": f"https://127.0.0.1:{API_PORT}", "certificate-authority": "tls.crt"}}],
                                         "contexts": [{"name": "test", "context": {"cluster": "test", "user": "admin"}}]}))
    deployment.start_process(["kube-controller-manager", "--kubeconfig=kubeconfig", "--controllers=" + name, "--leader-elect=false", "--secure-port=0"], "controller.log")


def install_snapshot_types():
    for kind, scope in (("VolumeSnapshot", "Namespaced"), ("VolumeSnapshotContent", "Cluster")):
        plural, schema = kind.lower() + "s", {"openAPIV3Schema": {"type": "object", "x-kubernetes-preserve-unknown-fields": True}}
        create_object("/apis/apiextensions.k8s.io/v1/customresourcedefinitions", {
            "metadata": {"name": plural + ".snapshot.storage.k8s.io", "annotations": {"api-approved.kubernetes.io": "unapproved, for tests"}},
            "spec": {"group": "snapshot.storage.k8s.io", "scope": scope, "names": {"kind": kind, "plural": plural},
                     "versions": [{"name": "v1", "served": True, "storage": True, "schema": schema}]}})
        wait_until(lambda: send_kubernetes("GET", f"{SNAPSHOT_API}/{plural}").code == 200, f"{plural} are served")


def create_volume(name, namespace="default", **metadata):
    """Returns a claim that is bound to the new CSI volume pv-NAME."""
    claim = create_object(f"/api/v1/namespaces/{namespace}/persistentvolumeclaims", {"metadata": {"name": name, **metadata}, "spec": {
        "accessModes": ["ReadWriteOnce"], "resources": {"requests": {"storage": "1Gi"}}, "volumeName": "pv-" + name}})
    create_object("/api/v1/persistentvolumes", {"metadata": {"name": "pv-" + name}, "spec": {
        "accessModes": ["ReadWriteOnce"], "capacity": {"storage": "1Gi"}, "csi": {"driver": "csi.example.com", "volumeHandle": "pv-" + name},
        "claimRef": {"namespace": namespace, "name": name, "uid": claim["metadata"]["uid"]}}})
    return claim


def create_snapshot(name, namespace="default", **metadata):
    """Creates the ready snapshot snapshot-NAME of the claim NAME, with the deletion policy Delete."""
    snapshot_name, version = "snapshot-" + name, "snapshot.storage.k8s.io/v1"
    create_object(SNAPSHOT_API + "/volumesnapshotcontents", {"apiVersion": version, "kind": "VolumeSnapshotContent", "metadata": {"name": snapshot_name}, "spec": {
        "driver": "csi.example.com", "deletionPolicy": "Delete", "volumeSnapshotRef": {"name": snapshot_name, "namespace": namespace}, "source": {"volumeHandle": "pv-" + name}},
        "status": {"readyToUse": True}})
    return create_object(f"{SNAPSHOT_API}/namespaces/{namespace}/volumesnapshots", {
        "apiVersion": version, "kind": "VolumeSnapshot", "metadata": {"name": snapshot_name, **metadata}, "spec": {"source": {"persistentVolumeClaimName": name}},
        "status": {"readyToUse": True, "boundVolumeSnapshotContentName": snapshot_name, "creationTime": format_time()}})


def wait_for_deletion(deployment, path, timeout_s):
    """Approves each escalation meanwhile, and returns the last response to a GET of path."""
    deadline, approved_indexes = time.monotonic() + timeout_s, set()
    while (response := send_kubernetes("GET", path)).code == 200 and time.monotonic() < deadline:
        for index in {entry["index"] for entry in deployment.list_entries() if entry["outcome"] == "escalated"} - approved_indexes:
            deployment.run_command("escalations", "resolve", index, "--approve", "--reason", "checked", *OPERATOR_KEYS, expected_codes=None)
            approved_indexes.add(index)
        time.sleep(3)
    return response
