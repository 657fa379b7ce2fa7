package governance_test

import (
	"testing"

	"github.com/pilgrim-cloud/declog/governance"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestRestrictionCoversTheResourcesThatContainItsOwn(t *testing.T) {
	for _, pattern := range []string{"bucket/invoices/2020", "bucket/invoices/2020*", "bucket/invoices/*"} {
		state := governance.State{Restrictions: []*pb.RestrictionRecord{{Restriction: &pb.Restriction{Resource: pattern}}}}
		for resource, expected := range map[string]bool{"bucket/invoices": true, "bucket/invoices/": true, "bucket/invoice": false, "bucket/orders": false} {
			if actual := state.FindRestriction(&pb.Change{Resource: resource}) != nil; actual != expected {
				t.Errorf("pattern %q covers resource %q: %t, expected %t", pattern, resource, actual, expected)
			}
		}
	}
}
