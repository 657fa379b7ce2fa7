package terraform_test

import (
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/genesis"
)

// V5-300: an attestor can depend on the absence of the object, whose ARN the plan has as unknown.
func TestLedgerRecognizesEveryCreation(t *testing.T) {
	for _, resourceType := range []string{"aws_sns_topic", "aws_ecs_cluster", "google_pubsub_topic"} {
		change := mapLastChange(formatCreation(resourceType, `"name":"alerts"`, `"arn":true`))
		if !genesis.MayCreateName(change.Change) {
			t.Errorf("the content %s is not that of a creation", change.GetContent())
		}
		affects := getDescription(change, "affects")
		if resourceType == "aws_sns_topic" && !strings.Contains(affects, ":alerts") {
			t.Errorf("the creation of a topic affects only %s", affects)
		}
	}
	change := mapLastChange(formatUpdate("aws_db_instance", `"identifier":"a"`, `"identifier":"b"`))
	if !genesis.MayCreateName(change.Change) {
		t.Errorf("the content %s of a renaming creates no name", change.GetContent())
	}
}
