package terraform_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestDeletionEscalatesIfATagMayProtectTheResource(t *testing.T) {
	for tags, isProtected := range map[string]bool{
		"state=Frozen keep_forever=true KeepForever=true auto-delete=no delete=never ComplianceHold=true undeletable=true DONOTDELETE= GDPRHold=1":           true,
		"change-freeze=true retention-allow-delete=no expires=never mode=worm class=permanent data=persistent store=forever":                                 true,
		"deletion-protection=off team=data threshold=5 auto-delete=yes do-not-delete=false legal-hold=released stakeholder=ann service=zookeeper type=block": false,
	} {
		for tag := range strings.FieldsSeq(tags) {
			key, value, _ := strings.Cut(tag, "=")
			for _, format := range []string{`"tags":{%q:%q}`, `"labels":{%q:%q}`, `"tag":[{"key":%q,"value":%q}]`, `"key":%q,"value":%q`} {
				change := mapLastChange(formatResources(formatResource("aws_s3_bucket.a", "delete", `"arn":"arn:aws:s3:::a",`+fmt.Sprintf(format, key, value), "")))
				if slices.Contains(change.Gaps, "a tag or the description may protect the resource") != isProtected {
					t.Errorf("gaps are %q for %s in the format %s, expected protected = %t", change.Gaps, tag, format, isProtected)
				}
			}
		}
	}
}
