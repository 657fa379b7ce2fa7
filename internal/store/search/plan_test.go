package search

import (
	"testing"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestOnlyTheMemberThatTheGateReadsNamesAPlan(t *testing.T) {
	for content, expected := range map[string]string{
		`{"terraform":{"plan":"a"}}`: "a", `{"Terraform":{"Plan":"a"}}`: "", `{"terraform":{"PLAN":"a"}}`: "", `{"terraform":{"plan":1}}`: "",
	} {
		if actual := GetPlanID(&pb.Change{Content: content}); actual != expected {
			t.Errorf("the plan of %s is %q, expected %q", content, actual, expected)
		}
	}
}
