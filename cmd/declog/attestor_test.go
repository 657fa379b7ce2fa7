//go:build integration

package main

import (
	"bufio"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/tags"
	"github.com/tidwall/gjson"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/lab/devnet"
	"github.com/pilgrim-cloud/declog/internal/lab/kubetest"
	"github.com/pilgrim-cloud/declog/internal/lab/objectstoretest"
	"github.com/pilgrim-cloud/declog/internal/lab/scenario"
	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/terraform"
	"github.com/pilgrim-cloud/declog/terraform/disclosure"
)

const exitCommitted, exitFailed, exitRefused, exitEscalated, exitApproved = 0, 1, 3, 4, 6

// collectingProposer runs commands in the directory of a cluster, from which the attestors' keys have moved to a `declog attestor serve` process.
type collectingProposer struct {
	t             *testing.T
	directory     string
	proposalCount int
}

// startCollectingProposer adds a standing approval of all changes to the given sources.
func startCollectingProposer(t *testing.T, sources string, extraDomains ...string) *collectingProposer {
	deployment := require.Value(devnet.Create(t.Context(), devnet.Options{
		Directory: t.TempDir(), ValidatorCount: 4, Scenario: require.Value(scenario.Load("testdata/error-free-judges.toml")), ExtraDomains: extraDomains,
	}))
	cluster := require.Value(devnet.Start(t.Context(), deployment, require.Value(exec.LookPath("declog"))))
	t.Cleanup(func() { require.NoError(t, cluster.Stop()) })

	configPath := filepath.Join(t.TempDir(), "attestor.toml")
	require.NoError(t, os.Rename(filepath.Join(deployment.Directory, "attestors"), filepath.Join(filepath.Dir(configPath), "keys")))
	require.NoError(t, os.WriteFile(configPath, fmt.Appendf(nil, `key_directory = "keys"
		standing_approval = [{approver = "user/ann", approver_identities = ["group/owners"], actions = ["*"], resources = ["*"], approved_at = %s, expires_at = %s}]
		%s`, time.Now().Format(time.RFC3339), time.Now().Add(700*time.Hour).Format(time.RFC3339), sources), 0o600))
	server := exec.Command("declog", "attestor", "serve", configPath, "--listen=127.0.0.1:0", "--config="+deployment.GetClientConfigPath())
	output := require.Value(server.StdoutPipe())
	server.Stderr = t.Output()
	require.NoError(t, server.Start())
	t.Cleanup(func() {
		require.NoError(t, server.Process.Signal(os.Interrupt))
		require.NoError(t, server.Wait())
	})
	line, err := bufio.NewReader(output).ReadString('\n')
	require.NoError(t, err)
	names, address, _ := strings.Cut(strings.TrimPrefix(strings.TrimSpace(line), "serving "), " at ")
	config := require.Value(client.ReadConfig(deployment.GetClientConfigPath()))
	config.Attestors = map[string]string{}
	for name := range strings.SplitSeq(names, ", ") {
		config.Attestors[name] = address
	}
	require.NoError(t, client.WriteConfig(deployment.GetClientConfigPath(), config))
	return &collectingProposer{t: t, directory: deployment.Directory}
}

func (p *collectingProposer) runCommand(expectedCode int, expectedText string, arguments ...string) {
	p.t.Helper()
	command := exec.CommandContext(p.t.Context(), "declog", append(arguments, "--config=client.toml", "--timeout=5m")...)
	command.Dir = p.directory
	if output, err := command.CombinedOutput(); command.ProcessState.ExitCode() != expectedCode || !strings.Contains(string(output), expectedText) {
		p.t.Fatalf("declog %s: error is %v, expected exit code %d and %q\n%s", arguments, err, expectedCode, expectedText, output)
	}
}

// submitChange returns the name of the proposal file. Both verifiers check the receipt.
func (p *collectingProposer) submitChange(expectedCode int, expectedText, action, resource, content string) string {
	p.t.Helper()
	p.proposalCount++
	name := fmt.Sprint("proposal-", p.proposalCount)
	require.NoError(p.t, os.WriteFile(filepath.Join(p.directory, name), fmt.Appendf(nil, `{"change": {"action": %q, "resource": %q, "content": %s}}`, action, resource, content), 0o600))
	p.runCommand(expectedCode, expectedText, "submit", name, "--collect", "--certificate="+name+".receipt.json")
	if expectedCode != exitFailed {
		verifier := exec.Command("node", "../../verifier-js/cli.js", filepath.Join(p.directory, name+".receipt.json"), filepath.Join(p.directory, "genesis.json"))
		if output, err := verifier.CombinedOutput(); verifier.ProcessState.ExitCode() != expectedCode {
			p.t.Errorf("the JavaScript verifier's error for %s is %v, expected exit code %d\n%s", resource, err, expectedCode, output)
		}
	}
	return name
}

func (p *collectingProposer) runGate(expectedCode int, expectedText, name string) {
	p.t.Helper()
	p.runCommand(expectedCode, expectedText, "gate", name+".receipt.json", "--proposal="+name, "--allow-simulation")
}

func TestS3BackupsAndHoldsDecideADeletion(t *testing.T) {
	t.Parallel()
	config, store := objectstoretest.StartSeaweedFSServer(t)
	const stores = `store = [
		{id = "data", resources = ["bucket/orders", "bucket/locked", "bucket/absent"]},
		{id = "backups", resources = ["bucket/backups"]},
	]
	`
	p := startCollectingProposer(t, stores+fmt.Sprintf("[[s3]]\nurl = %q\ncredentials_file = %q\nbackup = 'backups/daily'", store.EndpointURL(), config.CredentialsFile))
	ctx := t.Context()
	putObject := func(bucket, key, content string) {
		require.Value(store.PutObject(ctx, bucket, key, strings.NewReader(content), int64(len(content)), minio.PutObjectOptions{}))
	}
	for _, bucket := range []string{"backups", "orders", "locked"} {
		require.NoError(t, store.MakeBucket(ctx, bucket, minio.MakeBucketOptions{ObjectLocking: bucket == "locked"}))
	}
	for _, path := range []string{"orders/2019/a", "orders/2019/b +%é", "locked/free", "locked/held", "locked/retained", "locked/overwritten"} {
		bucket, key, _ := strings.Cut(path, "/")
		if key == "overwritten" {
			putObject(bucket, key, "old")
		}
		putObject(bucket, key, "data")
		putObject("backups", "daily/"+path, "data")
	}
	putObject("orders", "2019-copy/a", "no backup")
	cutoff := time.Now()
	submitDeletion := func(expectedCode int, expectedText, path string) string {
		t.Helper()
		return p.submitChange(expectedCode, expectedText, "data.delete", "bucket/"+path, fmt.Sprintf(`{"created_before": %q, "reason": "retention"}`, cutoff.Format(time.RFC3339Nano)))
	}

	earlier := submitDeletion(exitCommitted, "", "orders/2019")
	require.NoError(t, store.RemoveObject(ctx, "backups", "daily/orders/2019/a", minio.RemoveObjectOptions{}))
	submitDeletion(exitRefused, "backup_verified", "orders/2019")
	p.runGate(exitFailed, "withdrawn", earlier)
	putObject("backups", "daily/orders/2019/a", "DATA")
	submitDeletion(exitRefused, "backup_verified", "orders/2019")
	putObject("backups", "daily/orders/2019/a", "data")
	p.runGate(exitCommitted, "", submitDeletion(exitCommitted, "", "orders/2019"))

	for _, path := range []string{"orders", "orders/201", "locked/overwritten", "backups/daily/orders"} {
		submitDeletion(exitRefused, "backup_verified", path)
	}
	submitDeletion(exitFailed, `bucket "absent"`, "absent")
	submitDeletion(exitFailed, "is in no store", "orders-2019")
	submitDeletion(exitFailed, "dot segment", "orders/2019/../2019-copy")

	require.NoError(t, store.PutObjectLegalHold(ctx, "locked", "held", minio.PutObjectLegalHoldOptions{Status: new(minio.LegalHoldEnabled)}))
	require.NoError(t, store.PutObjectRetention(ctx, "locked", "retained", minio.PutObjectRetentionOptions{Mode: new(minio.Governance), RetainUntilDate: new(time.Now().Add(time.Hour))}))
	submitDeletion(exitCommitted, "", "locked/free")
	submitDeletion(exitRefused, "no_hold", "locked/retained")
	submitDeletion(exitRefused, "no_hold", "locked/held")
	require.NoError(t, store.PutObjectLegalHold(ctx, "locked", "held", minio.PutObjectLegalHoldOptions{Status: new(minio.LegalHoldDisabled)}))
	submitDeletion(exitCommitted, "", "locked/held")
	require.NoError(t, store.SetBucketTagging(ctx, "locked", require.Value(tags.MapToBucketTags(map[string]string{"legal-hold": "MATTER-1"}))))
	submitDeletion(exitRefused, "no_hold", "locked/free")

	cutoff = cutoff.Add(time.Hour) // No backup has the objects that are yet to be written.
	submitDeletion(exitRefused, "backup_verified", "orders/2019")
}

func TestKubernetesObjectsDecideChanges(t *testing.T) {
	t.Parallel()
	api := kubetest.Start(t)
	// The attestor has only the permissions that the guide lists.
	tokenPath := filepath.Join(t.TempDir(), "token")
	require.NoError(t, os.WriteFile(tokenPath, []byte(api.CreateToken(t, "declog", "attestor", api.URL)), 0o600))
	p := startCollectingProposer(t, fmt.Sprintf("[[kubernetes]]\ncluster = 'prod'\nurl = %q\nca_file = %q\ntoken_file = %q", api.URL, api.CAFile, tokenPath), domains.ListExtraDomains()...)
	submitObject := func(expectedCode int, expectedText, verb, objectType, object string) string {
		t.Helper()
		fields := gjson.Get(object, `{kind,metadata.namespace,metadata.name,metadata.uid,"object":{spec,roleRef,subjects}}`)
		namespace := "_"
		if fields.Get("namespace").Exists() {
			namespace = fields.Get("namespace").Str
		}
		return p.submitChange(expectedCode, expectedText, "kubernetes."+verb, fmt.Sprintf("kubernetes/prod/%s/%s/%s", namespace, objectType, fields.Get("name")), fields.Raw)
	}
	const claims = "/api/v1/namespaces/team/persistentvolumeclaims/"
	deleteVolume := func(expectedCode int, expectedText, name string) {
		t.Helper()
		claim := api.RequireSuccess(t, http.MethodGet, claims+name, "")
		submitObject(expectedCode, expectedText, "delete", "persistentvolumeclaims", claim)
		submitObject(expectedCode, expectedText, "delete", "persistentvolumes", api.RequireSuccess(t, http.MethodGet, "/api/v1/persistentvolumes/"+gjson.Get(claim, "spec.volumeName").Str, ""))
	}
	api.CreateVolume(t, "team", "data", "")
	deleteVolume(exitFailed, "status 403", "data")
	for _, object := range gjson.GetBytes(require.Value(os.ReadFile("../../deploy/attestor-rbac.json")), "items").Array() {
		api.Create(t, "/apis/rbac.authorization.k8s.io/v1/"+strings.ToLower(object.Get("kind").Str)+"s", object.Raw)
	}
	for !gjson.Get(api.Create(t, "/apis/authorization.k8s.io/v1/subjectaccessreviews",
		`{"spec": {"user": "system:serviceaccount:declog:attestor", "resourceAttributes": {"verb": "get", "resource": "namespaces"}}}`), "status.allowed").Bool() {
		time.Sleep(10 * time.Millisecond)
	}
	deleteVolume(exitRefused, "backup_verified", "data")
	snapshotName := api.CreateSnapshot(t, "team", "data")
	deleteVolume(exitCommitted, "", "data")
	setDeletionPolicy := func(contentName, policy string) {
		api.RequireSuccess(t, http.MethodPatch, kubetest.SnapshotAPI+"/volumesnapshotcontents/"+contentName, `{"spec": {"deletionPolicy": "`+policy+`"}}`)
	}
	ownerUID, ownedName := api.CreateVolume(t, "team", "owner", ""), api.CreateSnapshot(t, "team", "owner")
	setDeletionPolicy(ownedName, "Delete")
	deleteVolume(exitCommitted, "", "owner")
	api.RequireSuccess(t, http.MethodPatch, kubetest.SnapshotAPI+"/namespaces/team/volumesnapshots/"+ownedName,
		`{"metadata": {"ownerReferences": [{"apiVersion": "v1", "kind": "PersistentVolumeClaim", "name": "owner", "uid": "`+ownerUID+`"}]}}`)
	deleteVolume(exitRefused, "backup_verified", "owner")
	api.CreateVolume(t, "terminating", "data", "")
	contentName := api.CreateSnapshot(t, "terminating", "data")
	api.RequireSuccess(t, http.MethodDelete, "/api/v1/namespaces/terminating", "")
	terminatingClaim := api.RequireSuccess(t, http.MethodGet, "/api/v1/namespaces/terminating/persistentvolumeclaims/data", "")
	submitObject(exitCommitted, "", "delete", "persistentvolumeclaims", terminatingClaim)
	setDeletionPolicy(contentName, "Delete")
	submitObject(exitRefused, "backup_verified", "delete", "persistentvolumeclaims", terminatingClaim)
	api.RequireSuccess(t, http.MethodPatch, kubetest.SnapshotAPI+"/namespaces/team/volumesnapshots/"+snapshotName, `{"status": {"creationTime": "2020-01-01T00:00:00Z"}}`)
	deleteVolume(exitRefused, "backup_verified", "data")
	api.CreateVolume(t, "team", "held", `{"legal-hold": "MATTER-1"}`)
	api.CreateSnapshot(t, "team", "held")
	deleteVolume(exitRefused, "no_hold", "held")
	api.RequireSuccess(t, http.MethodDelete, claims+"held", "")
	api.CreateVolume(t, "team", "held", "")
	deleteVolume(exitRefused, "backup_verified", "held") // The snapshot is of the earlier claim with that name.
	api.CreateSnapshot(t, "team", "held")
	api.RequireSuccess(t, http.MethodPatch, "/api/v1/namespaces/team", `{"metadata": {"annotations": {"legal-hold": ""}}}`)
	deleteVolume(exitRefused, "no_hold", "held")

	// system:aggregate-to-edit has the rules that a controller copies to the role edit.
	for role, expectedCode := range map[string]int{"system:aggregate-to-edit": exitCommitted, "system:controller:namespace-controller": exitRefused, "absent": exitRefused, "admin": exitEscalated, "../x": exitFailed} {
		submitObject(expectedCode, "", "create", "rolebindings.rbac.authorization.k8s.io", fmt.Sprintf(
			`{"kind": "RoleBinding", "metadata": {"namespace": "team", "name": "bob"}, "roleRef": {"kind": "ClusterRole", "name": %q}, "subjects": [{"kind": "User", "name": "bob"}]}`, role))
	}

	const policyType = "networkpolicies.networking.k8s.io"
	createPolicy := func(name string) string {
		return api.Create(t, "/apis/networking.k8s.io/v1/namespaces/team/networkpolicies", `{"metadata": {"name": "`+name+`"}, "spec": {"podSelector": {}}}`)
	}
	first := createPolicy("first")
	submitObject(exitRefused, "isolation_kept", "delete", policyType, first)
	submitObject(exitCommitted, "", "update", policyType, first)
	// Each policy isolates the pods without the other, so both deletions commit, and only one can be claimed.
	deletions := []string{submitObject(exitCommitted, "", "delete", policyType, createPolicy("second")), submitObject(exitCommitted, "", "delete", policyType, first)}
	p.runGate(exitCommitted, "", deletions[0])
	p.runGate(exitFailed, "conflicting change", deletions[1])

	// V4-44: an approved Terraform change conflicts with the evidence about its object.
	for _, resourceType := range []string{"kubernetes_labels", "helm_release"} {
		name := strings.ReplaceAll(resourceType, "_", "-")
		commitDeletion := func(name string) string {
			api.CreateVolume(t, "shop", name, "")
			api.CreateSnapshot(t, "shop", name)
			return submitObject(exitCommitted, "", "delete", "persistentvolumeclaims", api.RequireSuccess(t, http.MethodGet, "/api/v1/namespaces/shop/persistentvolumeclaims/"+name, ""))
		}
		deletion, otherDeletion := commitDeletion(name), commitDeletion(name+"-other")
		p.claimTerraformCreation(resourceType, `{"metadata": [{"namespace": "shop", "name": "`+name+`"}], "labels": {"matter": "7"}}`)
		p.runGate(exitFailed, "conflicting change", deletion)
		if resourceType == "kubernetes_labels" {
			p.runGate(exitCommitted, "", otherDeletion)
		}
	}
}

// claimTerraformCreation submits, approves and claims the change of a plan that creates one resource with values.
func (p *collectingProposer) claimTerraformCreation(resourceType, values string) {
	p.t.Helper()
	identity := fmt.Sprintf(`"address": "%s.a", "mode": "managed", "type": %[1]q, "name": "a", "provider_name": "registry.opentofu.org/hashicorp/kubernetes"`, resourceType)
	planPath := filepath.Join(p.directory, resourceType+".json")
	require.NoError(p.t, os.WriteFile(planPath, fmt.Appendf(nil, `{"format_version": "1.2", "configuration": {"root_module": {"resources": [{%s}]}},
		"planned_values": {"root_module": {"resources": [{%[1]s, "values": %s}]}}, "resource_changes": [{%[1]s, "change": {"actions": ["create"], "after": %s}}]}`, identity, values), 0o600))
	writeWideDisclosure(p.t, p.directory)
	p.runCommand(exitEscalated, "", "submit", "--terraform-plan="+planPath)
	receipt := require.Value(os.ReadFile(require.Value(filepath.Glob(filepath.Join(p.directory, resourceType+".declog/*/certificate.json")))[0]))
	arguments := []string{"escalations", "resolve", gjson.GetBytes(receipt, "@dig:index|0").String(), "--approve", "--reason=reviewed"}
	for _, path := range require.Value(filepath.Glob(filepath.Join(p.directory, "operators/*.key"))) {
		arguments = append(arguments, "--key="+path)
	}
	p.runCommand(exitCommitted, "", arguments...)
	p.runCommand(exitApproved, "", "submit", "--terraform-plan="+planPath)
	p.runCommand(exitCommitted, "", "gate", "--terraform-plan="+planPath, "--allow-simulation", "--accept-resolution")
}

func TestRoleFromAnHTTPSourceAndToolCallsAreDecided(t *testing.T) {
	t.Parallel()
	permissions := map[string]string{"/v1/roles/browser": `"resourcemanager.folders.get"`, "/v1/roles/owner": `"resourcemanager.projects.setIamPolicy"`}
	provider := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		fmt.Fprintf(response, `{"name": %q, "includedPermissions": [%s%s]}`, request.URL.Path[len("/v1/"):], strings.Repeat(`"resourcemanager.projects.list", `, 6400), permissions[request.URL.Path])
	}))
	defer provider.Close()
	p := startCollectingProposer(t, `[[http]]
		kinds = ["role"]
		url = "`+provider.URL+`/v1/roles/{content.role#roles/}"
		select = '{"role":name,"permissions":includedPermissions}'
		[[command]]
		kinds = ["identity"]
		command = ["echo", '{"principal": "user/bob", "status": "active", "mfa": true}']`, domains.ToolCall)
	for role, expectedCode := range map[string]int{"roles/browser": exitCommitted, "roles/viewer": exitEscalated, "roles/owner": exitRefused} {
		p.submitChange(expectedCode, "", "access.grant", "project/a", `{"principal": "user/bob", "role": "`+role+`", "duration_hours": 8, "reason": "audit"}`)
	}
	for path, expectedCode := range map[string]int{"/srv/notes": exitCommitted, "/srv/.ssh/authorized_keys": exitRefused, "/srv/../etc": exitRefused} {
		p.submitChange(expectedCode, "", "tool.call", "file"+path, `{"server": "files", "tool": "write_file", "arguments": {"path": "`+path+`"}}`)
	}
}

func TestPlanCollectsEvidenceAgainForEachRun(t *testing.T) {
	t.Parallel()
	filterPath := filepath.Join(t.TempDir(), "facts.jq")
	require.NoError(t, os.WriteFile(filterPath, []byte(`{action, resource, content, result: "pass", principal: .content.principal, mfa: true, holds: [],
		status: (if .kind == "backup" then "verified" else "active" end), snapshot_at: .content.created_before, location: "vault"}`), 0o600))
	const stores = "store = [{id = 'aws', resources = ['arn:*', 'terraform/*']}, {id = 'vault', resources = ['vault']}]\n"
	p := startCollectingProposer(t, stores+fmt.Sprintf("[[command]]\nkinds = ['backup', 'hold-status', 'identity', 'reachability']\ncommand = ['jq', '-f', %q]", filterPath))
	planPath := require.Value(filepath.Abs("../../examples/terraform/plan.json"))
	plan, parsed := "--terraform-plan="+planPath, require.Value(terraform.ReadPlanFile(planPath))
	parsed.IsRefreshed = true
	parsed.Disclosure = require.Value(disclosure.ReadFile(filepath.Join(filepath.Dir(planPath), disclosure.DefaultName)))
	require.Value(terraform.CreateWorkspace(filepath.Join(p.directory, "workspace"), parsed))
	p.runCommand(exitCommitted, "", "submit", plan, "--workspace=workspace", "--collect")
	p.runCommand(exitCommitted, "", "gate", plan, "--workspace=workspace", "--allow-simulation")
	require.NoError(t, os.WriteFile(filterPath, []byte("[]"), 0o600))
	p.runCommand(exitRefused, "backup_verified", "submit", plan, "--workspace=workspace", "--collect")
}

// The linter checks only direct imports.
func TestValidatorDoesNotDependOnTheAttestor(t *testing.T) {
	t.Parallel()
	dependencies := string(require.Value(exec.Command("go", "list", "-deps", "../../internal/server/node").Output()))
	if !strings.Contains(dependencies, "internal/protocol/ledger") || strings.Contains(dependencies, "/attestor") {
		t.Errorf("the node's dependencies lack the ledger or include the attestor:\n%s", dependencies)
	}
}
