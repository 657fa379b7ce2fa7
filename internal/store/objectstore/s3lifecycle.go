package objectstore

import (
	"context"
	"encoding/xml"
	"fmt"
	"slices"
	"strings"
)

// lifecycleRule has a list for each action, because the client library's type keeps only the last of several transitions.
type lifecycleRule struct {
	ID, Status, Prefix string
	Filter             struct {
		Prefix string
		Tag    []struct{ Key string }
		And    struct {
			Prefix string
			Tag    []struct{ Key string }
		}
	}
	Expiration []struct {
		Days int
		Date string
	}
	Transition []struct {
		Days         int
		StorageClass string
	}
	NoncurrentVersionExpiration []struct{ NoncurrentDays int }
	// Other holds the remaining elements.
	Other []struct{ XMLName xml.Name } `xml:",any"`
}

// harmlessActions never affect the current version of an object.
var harmlessActions = []string{"NoncurrentVersionTransition", "AbortIncompleteMultipartUpload", "DelMarkerExpiration"}

func (b *s3Bucket) readLifecycle(ctx context.Context) ([]lifecycleRule, error) {
	var document []byte
	if _, err := b.client.GetBucketLifecycle(withDocumentCopy(ctx, &document), b.name); err != nil {
		return nil, err
	}
	var configuration struct{ Rule []lifecycleRule }
	err := xml.Unmarshal(document, &configuration)
	return configuration.Rule, err
}

// getPrefix relies on a rule having at most one.
func (r lifecycleRule) getPrefix() string { return r.Prefix + r.Filter.Prefix + r.Filter.And.Prefix }

// appliesTo reports whether the rule affects any object without tags under prefix.
func (r lifecycleRule) appliesTo(prefix string) bool {
	needsTag := slices.ContainsFunc(slices.Concat(r.Filter.Tag, r.Filter.And.Tag), func(tag struct{ Key string }) bool {
		return tag.Key != ""
	})
	return r.Status != "Disabled" && !needsTag &&
		(strings.HasPrefix(prefix, r.getPrefix()) || strings.HasPrefix(r.getPrefix(), prefix))
}

func normalizeClass(class string) string { return strings.ToUpper(strings.TrimSpace(class)) }

// checkLifecycle takes the rules that apply to prefix.
func checkLifecycle(rules []lifecycleRule, prefix string) (problems []SettingsProblem, expiresOldVersions bool) {
	for _, rule := range rules {
		coversAll := strings.HasPrefix(prefix, rule.getPrefix())
		problems = append(problems, rule.listProblems()...)
		for _, expiration := range rule.NoncurrentVersionExpiration {
			expiresOldVersions = expiresOldVersions || coversAll && expiration.NoncurrentDays > 0
		}
	}
	return problems, expiresOldVersions
}

func (r lifecycleRule) listProblems() (problems []SettingsProblem) {
	losesData := false
	for _, expiration := range r.Expiration {
		losesData = losesData || expiration.Days != 0 || expiration.Date != ""
	}
	for _, transition := range r.Transition {
		if class := normalizeClass(transition.StorageClass); slices.Contains(offlineStorageClasses, class) {
			losesData = true
		} else if !slices.Contains(knownStorageClasses, class) {
			problems = append(problems, SettingsProblem{fmt.Sprintf("lifecycle rule %q moves objects to the unknown storage class %q, which must allow immediate reads", r.ID, class), false})
		}
	}
	for _, element := range r.Other {
		if name := element.XMLName.Local; !slices.Contains(harmlessActions, name) {
			problems = append(problems, SettingsProblem{fmt.Sprintf("lifecycle rule %q has the unknown element %q, which is not checked", r.ID, name), false})
		}
	}
	if losesData {
		problems = append(problems, SettingsProblem{fmt.Sprintf("lifecycle rule %q deletes current objects or takes them offline", r.ID), true})
	}
	return problems
}
