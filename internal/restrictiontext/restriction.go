// Package restrictiontext finds the phrases, such as "legal hold", that forbid a change in a shipped domain.
// The mapping of Terraform plans and the simulated judges share it, so that a judge sees what the mapping reports.
package restrictiontext

import (
	"github.com/tidwall/gjson"

	"github.com/pilgrim-cloud/declog/internal/operator/domains"
)

// Restriction is a phrase that forbids a change if a document asserts it. It is immutable.
type Restriction struct {
	// SubjectKey is the JSON member that says to what a record applies: "resource", or a member of the change's content.
	SubjectKey string
	phrase
}

// restrictionsByDomain are the rules that a policy's description states and its obligations cannot enforce.
var restrictionsByDomain = map[string]*Restriction{
	domains.Access:   {SubjectKey: "principal", phrase: phrase{[]string{"account"}, "locked", 'k'}},
	domains.Firewall: {SubjectKey: "resource", phrase: phrase{[]string{"change"}, "freeze", 'z'}},
	domains.Deletion: {SubjectKey: "resource", phrase: phrase{[]string{"legal", "litigation"}, "hold", 'h'}},
}

// GetRestriction returns the restriction of a default domain, or nil.
func GetRestriction(domain string) *Restriction { return restrictionsByDomain[domain] }

// FindAssertion returns the phrase of the domain's restriction if the JSON document asserts it for any subject,
// and otherwise "".
func FindAssertion(domain string, document []byte) string {
	r := GetRestriction(domain)
	if r == nil {
		return ""
	}
	anySubject := &Restriction{phrase: r.phrase}
	if _, isAsserted := anySubject.SearchJSON("", gjson.ParseBytes(document)); !isAsserted {
		return ""
	}
	return r.String()
}

func (r *Restriction) String() string { return r.firstWords[0] + " " + r.lastWord }

// FindMention returns the offset of the first occurrence of the phrase in text, asserted or not, or -1.
func (r *Restriction) FindMention(text []byte) int {
	start, _ := r.findMention(text)
	return start
}

// SearchJSON returns the JSON Pointer of an assertion for subject in document.
func (r *Restriction) SearchJSON(subject string, document gjson.Result) (pointer string, isAsserted bool) {
	return search{Restriction: r, subject: subject}.searchValue(document, false, 0)
}

// SearchLines returns the location of a line that asserts the restriction for subject.
// start is the result of FindMention.
func (r *Restriction) SearchLines(subject string, content []byte, start int) (location string, isAsserted bool) {
	return search{Restriction: r, subject: subject}.searchLines(content, start)
}
