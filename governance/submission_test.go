package governance

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

func TestHoldIsNarrowedOnlyWithItsRelease(t *testing.T) {
	state := require.Value(applyChange(State{Log: fixture.Log}, 20, parseOperations(`place_hold {name: "case" first_index: 5}`)...))
	for text, isRefused := range map[string]bool{
		`place_hold {name: "case" first_index: 9}`:                       true,
		`place_hold {name: "case" first_index: 1}`:                       false,
		`place_hold {name: "other" first_index: 9}`:                      false,
		`release_hold: "case"; place_hold {name: "case" first_index: 9}`: false,
	} {
		if _, err := NewDraft(state, require.Value(state.DraftChange("", parseOperations(text)...))); (err != nil) != isRefused {
			t.Errorf("%s: error is %v, expected refused = %t", text, err, isRefused)
		}
	}
}

func TestNoApprovalOverridesARuleOnTheChange(t *testing.T) {
	const format = `{"cidr":%q,"direction":"ingress","from_port":22,"protocol":"tcp","reason":"","to_port":22%s}`
	for _, test := range []struct {
		cidr, suffix          string
		isApproved, isRefused bool
	}{
		{"0.0.0.0/0", "", true, true}, {"0.0.0.0/0", `,"zone":"a"`, true, true}, {"0.0.0.0/0", "", false, false},
		{"10.0.0.0/16", "", true, false}, {"10.0.0.0/16", `,"zone":"a"`, true, false},
	} {
		change := &pb.Change{Action: "firewall.add_rule", Resource: "firewall/web", Content: fmt.Sprintf(format, test.cidr, test.suffix)}
		action := &pb.Action{Body: &pb.Action_Resolution{Resolution: &pb.Resolution{Approved: test.isApproved, Proposal: &pb.Proposal{Change: change}}}}
		if err := (State{Log: fixture.Log}).CheckNewAction(action); (err != nil) != test.isRefused {
			t.Errorf("%+v: error is %v", test, err)
		}
	}
}

func TestDescriptionShowsEveryFieldOfAPolicy(t *testing.T) {
	source := proto.CloneOf(fixture.Log.Configuration.GetPolicies()[0])
	source.ContinueInOutage, source.Obligations[0].LatestBy = true, "time"
	source.Obligations[0].Condition, source.Obligations[0].DependsOn, source.Obligations[0].DescribesResult = "true", []string{"{resource}"}, true
	complete := describePolicy(source)
	for _, selectMessage := range []func(*pb.Policy) protoreflect.Message{
		(*pb.Policy).ProtoReflect, func(source *pb.Policy) protoreflect.Message { return source.GetObligations()[0].ProtoReflect() },
	} {
		fields := selectMessage(source).Descriptor().Fields()
		for index := range fields.Len() {
			edited := proto.CloneOf(source)
			if selectMessage(edited).Clear(fields.Get(index)); slices.Equal(describePolicy(edited), complete) {
				t.Errorf("the description does not depend on %s", fields.Get(index).FullName())
			}
		}
	}
}

func TestDraftStoresSharedProofsOnce(t *testing.T) {
	draft := &Draft{Before: State{Log: fixture.Log}}
	for _, sequence := range []uint64{1, 2, 1} {
		draft.Group = append(draft.Group, &verify.Decision{Certificate: &pb.Certificate{
			Entry: &pb.Entry{Configuration: &pb.ConfigurationReference{Sequence: sequence}}, Epochs: []*pb.EpochProof{{}},
			Configuration: &pb.ConfigurationExcerpt{Approvals: slices.Repeat([]*pb.Approval{{}}, int(sequence))},
		}})
	}
	stored := draft.listStoredReceipts()
	if len(stored[0].GetEpochs()) != 1 || len(stored[1].GetEpochs()) > 0 || len(stored[2].GetConfiguration().GetApprovals()) > 0 {
		t.Errorf("the stored receipts repeat proofs: %v", stored)
	}
	for index, receipt := range restoreApprovals(stored) {
		if expected := draft.Group[index].Certificate.GetConfiguration(); !proto.Equal(receipt.GetConfiguration(), expected) {
			t.Errorf("receipt %d has the excerpt %v, expected %v", index, receipt.GetConfiguration(), expected)
		}
	}
}

func TestApprovalIsSubjectToExactlyTheRulesForItsResource(t *testing.T) {
	state := require.Value(applyChange(State{Log: fixture.Log}, 1, parseOperations(`set_policy {domain: "scaling" actions: "service.scale"
		match: "size(change.content) == 1 && change.resource.startsWith('production/')"
		obligations {name: "redundant" item_kind: "a" predicate: "change.content.replicas >= 2"}}`)...))
	paddedGrant := `{"actions":[` + strings.Repeat(`"s3:GetObject",`, 1000) + `"iam:PassRole"],"duration_hours":8,"principal":"a","reason":"","resources":["b"]}`
	for change, isRefused := range map[*pb.Change]bool{
		{Action: "service.scale", Resource: "staging/a", Content: `{"replicas":1}`}:             false,
		{Action: "service.scale", Resource: "production/a", Content: `{"replicas":1,"zone":1}`}: true,
		{Action: "access.grant", Resource: "b", Content: paddedGrant}:                           true,
	} {
		if err := state.checkChangeRules(change); (err != nil) != isRefused || isRefused && !strings.Contains(err.Error(), "breaks") {
			t.Errorf("%s on %s: error is %v, expected refused = %t", change.GetAction(), change.GetResource(), err, isRefused)
		}
	}
}

func TestMissingOrMistypedMemberDoesNotEvadeARule(t *testing.T) {
	const grant = `{"actions":%s,"duration_hours":%s,"principal":"a","reason":"","resources":["b"]}`
	const publicRule = `{"cidr":"0.0.0.0/0","direction":%s,"from_port":%d,"protocol":%s,"reason":"","to_port":%[2]d}`
	const rule = `{%s,"direction":"ingress","from_port":%s,"protocol":"tcp","reason":"","to_port":%[2]s}`
	for _, test := range []struct {
		action, content string
		isRefused       bool
	}{
		{"access.grant", fmt.Sprintf(grant, `"iam:AttachRolePolicy"`, "8"), true},
		{"access.grant", fmt.Sprintf(grant, `["s3:GetObject"]`, `"87600"`), true},
		{"access.grant", fmt.Sprintf(grant, `["s3:GetObject"]`, "8"), false},
		{"firewall.add_rule", fmt.Sprintf(rule, `"cidr":"0.0.0.0/0"`, `"22"`), true},
		{"firewall.add_rule", fmt.Sprintf(rule, `"cidr":"203.0.113.7/32"`, `"22"`), true},
		{"firewall.add_rule", fmt.Sprintf(rule, `"cidr_blocks":["0.0.0.0/0"]`, "22"), true},
		{"firewall.add_rule", fmt.Sprintf(rule, `"client_group":"sg-1"`, "443"), false},
		{"firewall.add_group_rule", fmt.Sprintf(rule, `"client_group":"sg-1"`, "22"), false},
		{"firewall.add_rule", fmt.Sprintf(publicRule, `"egress"`, 22, `"tcp"`), false},
		{"firewall.add_rule", fmt.Sprintf(publicRule, `null`, 22, `"tcp"`), true},
		{"firewall.add_rule", fmt.Sprintf(publicRule, `["ingress"]`, 22, `"tcp"`), true},
		{"firewall.add_rule", fmt.Sprintf(publicRule, `"INGRESS"`, 22, `"tcp"`), true},
		{"firewall.add_rule", fmt.Sprintf(publicRule, `"ingress"`, 443, `"all"`), true},
		{"firewall.add_rule", fmt.Sprintf(publicRule, `"ingress"`, 443, `-1`), true},
		{"access.grant", fmt.Sprintf(grant, `["s3:GetObject"]`, "-1"), true},
		{"access.grant", fmt.Sprintf(grant, `[]`, "8"), true},
		{"access.grant", `{"actions":["s3:GetObject"],"duration_hours":8,"principal":"a","reason":"","resources":{"b":"*"}}`, true},
		{"access.grant", `{"actions":["s3:GetObject"],"principal":"a","reason":"","resources":["b"]}`, true},
	} {
		err := State{Log: fixture.Log}.checkChangeRules(&pb.Change{Action: test.action, Resource: "b", Content: test.content})
		if (err != nil) != test.isRefused || test.isRefused && !strings.Contains(err.Error(), "breaks") {
			t.Errorf("%+v: error is %v", test, err)
		}
	}
}

func TestInvalidPortRangeOrUnknownProtocolDoesNotEvadeARule(t *testing.T) {
	const publicCIDR = "203.0.113.0/24"
	for _, test := range []struct {
		cidr, protocol   string
		fromPort, toPort float64
		isForbidden      bool
	}{
		{publicCIDR, "tcp", -1, -1, true},
		{publicCIDR, "tcp", -1, 21, true},
		{publicCIDR, "tcp", 22, -1, true},
		{publicCIDR, "tcp", 22, 0, true},
		{publicCIDR, "tcp", 0, 0, true},
		{publicCIDR, "udp", 23, 21, true},
		{publicCIDR, "tcp", 22.5, 22.5, true},
		{"0.0.0.0/0", "132", 443, 443, true},
		{"0.0.0.0/0", "6", 443, 443, false},
		{publicCIDR, "TCP", 8080, 8090, true},
		{publicCIDR, "tcp", 8080, 8090, false},
		{publicCIDR, "icmp", 8, -1, false},
		{publicCIDR, "50", 0, 0, false},
		{"10.0.0.0/8", "tcp", -1, -1, false},
	} {
		content := fmt.Sprintf(`{"cidr":%q,"direction":"ingress","from_port":%v,"protocol":%q,"reason":"","to_port":%v}`, test.cidr, test.fromPort, test.protocol, test.toPort)
		err := State{Log: fixture.Log}.checkChangeRules(&pb.Change{Action: "firewall.add_rule", Resource: "b", Content: content})
		if (err != nil) != test.isForbidden {
			t.Errorf("%s has the error %v, expected forbidden = %t", content, err, test.isForbidden)
		}
	}
}

func TestAmbiguousNameDoesNotEvadeLeastPrivilege(t *testing.T) {
	checkGrant := func(isForbidden bool, action, resource, statementResource string) {
		t.Helper()
		content := require.Value(justification.CanonicalizeContent(require.Value(json.Marshal(map[string]any{
			"actions": []string{"s3:GetObject", action}, "duration_hours": 8, "principal": "a", "reason": "", "resources": []string{statementResource},
		}))))
		if err := (State{Log: fixture.Log}).checkChangeRules(&pb.Change{Action: "access.grant", Resource: resource, Content: content}); (err != nil) != isForbidden {
			t.Errorf("%+q on %+q has the error %v, expected forbidden = %t", content, resource, err, isForbidden)
		}
	}
	for _, action := range []string{
		"\tiam:PassRole", "\u00a0iam:PassRole", "\ufeffiam:PassRole", "iam :PassRole", "iam\uff1aPassRole", "\u0131am:PassRole", "iam%3APassRole", "",
		"s3:PutBucketPolicy\n", "s3:PutBucketPolicy\x00", "s3:GetObject,iam:PassRole", "s3:GetObject iam:PassRole", `s3:GetObject","iam:PassRole`, "s3:${action}", "s3:[A-Z]",
	} {
		checkGrant(true, action, "b", "b")
	}
	for _, action := range []string{"ec2:RunInstances", "rds-db:connect", "storage.objects.create", "Microsoft.Storage/storageAccounts/read", "read_rows"} {
		checkGrant(false, action, "b", "b")
	}
	for _, resource := range []string{"\tarn:aws:sqs", "\u00a0arn:aws:sqs", "arn\n", "arn:aws:s3:::\t", "arn:aws:s3:::\u00a0", "b\nc"} {
		checkGrant(true, "s3:PutObject", resource, resource)
	}
	for _, statementResource := range []string{"b/..", "b/../c", "b/.. ", `b/..\c`, `b/c\..\..\d`, "b/%2e%2E/c", "b/..%2Fc", "b/c%2F..%2F..%2Fd", "b/c\n*"} {
		checkGrant(true, "s3:PutObject", "b", statementResource)
	}
	for _, statementResource := range []string{"b/*", "b/annual reports/*", "b/..data", "b/a..b", "b/é", "b/home/${aws:username}/*"} {
		checkGrant(false, "s3:PutObject", "b", statementResource)
	}
}
