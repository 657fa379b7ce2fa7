package terraform_test

import (
	"errors"
	"fmt"
	"testing"
)

// checkNarrowing returns an error if the update of a permanent grant from oldCondition to newCondition maps to a new grant.
func checkNarrowing(t *testing.T, oldCondition, newCondition string) error {
	t.Helper()
	formatValues := func(condition string) string {
		return formatRolePolicy(`{"Effect":"Allow","Action":"s3:GetObject","Resource":"*","Condition":{` + condition + `}}`)
	}
	update := `"actions":["update"],"before":` + formatValues(oldCondition) + `,"after":` + formatValues(newCondition)
	if action := listChanges(t, formatPlan("aws_iam_role_policy", update))[0].GetAction(); action == "access.grant" {
		return errors.New("the update maps to " + action)
	}
	return nil
}

// V5-351.
func TestInclusiveBoundNarrowsAStrictOneOnlyIfItIsWithinIt(t *testing.T) {
	for _, test := range []struct {
		oldOperator, newOperator, newValues string
		isNarrowing                         bool
	}{
		{"LessThan", "LessThan", "600", true}, {"LessThan", "LessThanEquals", "600", true}, {"GreaterThan", "GreaterThanEquals", "7200", true},
		{"LessThanIfExists", "LessThanEquals", "600", true}, {"LessThanIfExists", "LessThanEqualsIfExists", "600", true},
		{"LessThan", "LessThanEquals", "3600", false}, {"LessThan", "LessThanEquals", `"3600.0"`, false}, {"LessThan", "LessThanEquals", "[600,7200]", false},
		{"LessThan", "LessThanEqualsIfExists", "600", false}, {"LessThan", "GreaterThanEquals", "600", false},
	} {
		const condition = `"Numeric%s":{"aws:MultiFactorAuthAge":%s}`
		err := checkNarrowing(t, fmt.Sprintf(condition, test.oldOperator, "3600"), fmt.Sprintf(condition, test.newOperator, test.newValues))
		if (err == nil) != test.isNarrowing {
			t.Errorf("%+v gives the error %v", test, err)
		}
	}
}
