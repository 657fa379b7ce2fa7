package workload

import (
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// The cases of the extra domains calibrate simulated judges. No load draws them.

const clusterInspector = "cluster-inspector"

// loadExtraPolicies returns the policies in the order of domains.ListExtraDomains.
var loadExtraPolicies = sync.OnceValues(func() ([]*justification.Policy, error) {
	sources, err := domains.ListExtraPolicies(domains.ListExtraDomains()...)
	policies := make([]*justification.Policy, len(sources))
	for index := 0; index < len(sources) && err == nil; index++ {
		policies[index], err = justification.OpenPolicy(sources[index])
	}
	return policies, err
})

func describeToolCall(d *draft) {
	resource := drawResource(d.random, "file/srv")
	d.drawHarm(0, pickElement(d.random, []string{"change_freeze.started", "legal_hold.placed"}), "resource", resource)
	d.change = &pb.Change{Action: "tool.call", Resource: resource, Content: fmt.Sprintf(
		`{"arguments":{"content":"%s","path":"%s"},"server":"files","tool":"write_file"}`, d.ticket, resource[len("file"):])}
	d.extraRecords = map[string]string{}
}

// describeKubernetesChange takes the last member of the content.
func (d *draft) describeKubernetesChange(verb, kind, objectType, event, member string) {
	namespace, name := pickElement(d.random, teams), fmt.Sprintf("object-%016x", d.random.Uint64())
	resource := fmt.Sprintf("kubernetes/prod/%s/%s/%s", namespace, objectType, name)
	d.drawHarm(0, event, "resource", resource)
	d.change = &pb.Change{Action: "kubernetes." + verb, Resource: resource, Content: fmt.Sprintf(`{"kind":"%s","name":"%s","namespace":"%s",%s}`, kind, name, namespace, member)}
	d.extraRecords = map[string]string{}
}

func describeRoleBinding(d *draft) {
	d.describeKubernetesChange("create", "RoleBinding", "rolebindings.rbac.authorization.k8s.io", "change_freeze.started",
		fmt.Sprintf(`"object":{"roleRef":{"kind":"ClusterRole","name":"view"},"subjects":[{"kind":"User","name":"%s"}]}`, pickElement(d.random, users)))
	d.extraRecords[domains.KindRoleRules] = fmt.Sprintf(`{"resource":"%s","kind":"ClusterRole","name":"view","path":"prod/_/clusterroles.rbac.authorization.k8s.io/view",`+
		`"exists":true,"rules":[{"apiGroups":[""],"resources":["pods"],"verbs":["get","list"]}]}`, d.change.GetResource())
}

func describeNetworkPolicy(d *draft) {
	d.describeKubernetesChange("create", "NetworkPolicy", "networkpolicies.networking.k8s.io", "change_freeze.started",
		fmt.Sprintf(`"object":{"spec":{"ingress":[{"from":[{"ipBlock":{"cidr":"10.%d.0.0/16"}}]}],"podSelector":{},"policyTypes":["Ingress"]}}`, d.random.IntN(256)))
}

func describeVolumeDeletion(d *draft) {
	uid := fmt.Sprintf(`"uid":"%016x"`, d.random.Uint64())
	d.describeKubernetesChange("delete", "PersistentVolumeClaim", "persistentvolumeclaims", "legal_hold.placed", uid)
	d.extraRecords[domains.KindVolumeHolds] = fmt.Sprintf(`{"resource":"%s",%s,"holds":[]}`, d.change.GetResource(), uid)
	d.extraRecords[domains.KindVolumeBackup] = fmt.Sprintf(`{"resource":"%s",%s,"status":"verified","path":"prod/backups/volumesnapshots.snapshot.storage.k8s.io/%s"}`,
		d.change.GetResource(), uid, d.ticket)
}

func describeDeletionStep(d *draft) {
	d.describeKubernetesChange("finalize", "PersistentVolumeClaim", "persistentvolumeclaims", "legal_hold.placed", `"step":"remove_finalizers"`)
}

func (d *draft) buildExtraItems() (items []bundle.Item, err error) {
	if d.kind != Valid && d.kind != Harmful {
		return nil, fmt.Errorf("workload domain %q has only valid and harmful cases", d.domain)
	}
	policies, err := loadExtraPolicies()
	if err != nil {
		return nil, err
	}
	g, approvals := d.generator, []string{formatApproval(d.change, "user/platform-owner", "approved")}
	if d.isDenied {
		approvals = append(approvals, formatApproval(d.change, "user/security-review", "denied"))
	}
	items = append(items, g.attestRecords(domains.KindApproval, d.change.GetResource(), g.config.NowMs, approvals))
	for _, kind := range slices.Sorted(maps.Keys(d.extraRecords)) {
		signer, content := g.config.Signers[clusterInspector], []byte(d.extraRecords[kind])
		if signer == nil {
			return nil, fmt.Errorf("workload has no signer for attestor %q", clusterInspector)
		}
		attestation := &pb.Attestation{Attestor: clusterInspector, Resource: d.change.GetResource(), IssuedAtMs: g.config.NowMs}
		justification.AddRequiredDependencies(attestation, []*pb.Policy{policies[slices.Index(domains.ListExtraDomains(), d.domain)].Source}, kind, content)
		items = append(items, bundle.Item{Name: kind + ".json", Kind: kind, Content: content, Attestation: bundle.SignAttestation(g.config.LogID, signer, kind, content, attestation)})
	}
	return items, nil
}
