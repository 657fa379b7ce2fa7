//go:build integration

package main

import (
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"sync"
)

var accessKeyAccount = regexp.MustCompile(`Credential=(\d{12})`)

// missingBucketSettings has the error code of S3 for each setting that a new bucket lacks.
var missingBucketSettings = map[string]string{
	"policy": "NoSuchBucketPolicy", "cors": "NoSuchCORSConfiguration", "website": "NoSuchWebsiteConfiguration", "tagging": "NoSuchTagSet",
	"lifecycle": "NoSuchLifecycleConfiguration", "replication": "ReplicationConfigurationNotFoundError",
	"encryption": "ServerSideEncryptionConfigurationNotFoundError", "object-lock": "ObjectLockConfigurationNotFoundError",
}

// mockAWS has buckets, inline policies of roles and ingress rules. An access key is the ID of its account.
type mockAWS struct {
	mutex sync.Mutex
	// objects maps a bucket's path, "ACCOUNT:ROLE:POLICY" or a rule's ID to its content.
	objects map[string]string
	// writes has a line for each request that is not known to be a read.
	writes []string
}

func (m *mockAWS) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	get := request.FormValue
	action, account := get("Action"), accessKeyAccount.FindStringSubmatch(request.Header.Get("Authorization"))[1]
	policyKey := strings.Join([]string{account, get("RoleName"), get("PolicyName")}, ":")
	writeResult := func(format string, arguments ...any) {
		fmt.Fprintf(writer, "<%[1]sResponse><%[1]sResult>%[2]s</%[1]sResult></%[1]sResponse>", action, fmt.Sprintf(format, arguments...))
	}
	switch action {
	case "":
		m.serveBucket(writer, request)
	case "GetCallerIdentity":
		writeResult("<Arn>arn:aws:iam::%s:user/example</Arn><Account>%[1]s</Account>", account)
	case "AssumeRole":
		writeResult("<Credentials><AccessKeyId>%s</AccessKeyId><SecretAccessKey>example</SecretAccessKey><SessionToken>example</SessionToken>"+
			"<Expiration>2099-01-01T00:00:00Z</Expiration></Credentials>", strings.Split(get("RoleArn"), ":")[4])
	case "GetRolePolicy":
		if document, exists := m.objects[policyKey]; exists {
			writeResult("<PolicyDocument>%s</PolicyDocument>", url.QueryEscape(document))
		} else {
			writer.WriteHeader(http.StatusNotFound)
			fmt.Fprint(writer, "<ErrorResponse><Error><Code>NoSuchEntity</Code></Error></ErrorResponse>")
		}
	case "PutRolePolicy":
		m.objects[policyKey], m.writes = get("PolicyDocument"), append(m.writes, fmt.Sprintln(action, policyKey, get("PolicyDocument")))
		writeResult("")
	case "DeleteRolePolicy":
		delete(m.objects, policyKey)
		m.writes = append(m.writes, fmt.Sprintln(action, policyKey))
		writeResult("")
	case "AuthorizeSecurityGroupIngress":
		id, cidr := fmt.Sprintf("sgr-%d", len(m.objects)), get("IpPermissions.1.IpRanges.1.CidrIp")
		m.objects[id] = fmt.Sprintf("<Response><securityGroupRuleSet><item><securityGroupRuleId>%s</securityGroupRuleId><groupId>%s</groupId><cidrIpv4>%s</cidrIpv4>"+
			"<isEgress>false</isEgress><ipProtocol>tcp</ipProtocol><fromPort>%s</fromPort><toPort>%[4]s</toPort></item></securityGroupRuleSet></Response>",
			id, get("GroupId"), cidr, get("IpPermissions.1.FromPort"))
		m.writes = append(m.writes, fmt.Sprintln(action, get("GroupId"), cidr))
		fmt.Fprint(writer, m.objects[id])
	case "DescribeSecurityGroups":
		fmt.Fprintf(writer, "<Response><securityGroupInfo><item><groupId>%s</groupId><tagSet><item><key>change-freeze</key><value>%t</value></item></tagSet></item></securityGroupInfo></Response>",
			get("GroupId.1"), m.objects[get("GroupId.1")] == "frozen")
	case "GetRole":
		writeResult("<Role><RoleName>%s</RoleName><Arn>arn:aws:iam::%s:role/%[1]s</Arn><CreateDate>2026-01-01T00:00:00Z</CreateDate>"+
			"<AssumeRolePolicyDocument>{}</AssumeRolePolicyDocument><Description>%[3]s</Description></Role>", get("RoleName"), account, m.objects["role/"+get("RoleName")])
	case "ListRolePolicies", "ListAttachedRolePolicies":
		writeResult("")
	case "DescribeSecurityGroupRules":
		fmt.Fprint(writer, m.objects[get("SecurityGroupRuleId.1")])
	default:
		m.writes = append(m.writes, fmt.Sprintln(action))
		writer.WriteHeader(http.StatusForbidden)
	}
}

func (m *mockAWS) serveBucket(writer http.ResponseWriter, request *http.Request) {
	path, setting := strings.Trim(request.URL.Path, "/"), strings.TrimSuffix(request.URL.RawQuery, "=")
	code := missingBucketSettings[setting]
	if request.Method != http.MethodGet && request.Method != http.MethodHead {
		m.objects[path], m.writes = "bucket", append(m.writes, fmt.Sprintln(request.Method, request.URL))
		if request.Method == http.MethodDelete {
			delete(m.objects, path)
		}
		return
	} else if m.objects[path] == "" && !strings.Contains(path, "/tags/") {
		code = "NoSuchBucket"
	}
	if code != "" {
		writer.WriteHeader(http.StatusNotFound)
		fmt.Fprintf(writer, "<Error><Code>%s</Code></Error>", code)
	} else {
		fmt.Fprint(writer, "<Empty/>")
	}
}
