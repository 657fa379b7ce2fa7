package ledger

import (
	"fmt"
	"slices"

	"github.com/pilgrim-cloud/declog/genesis"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// CheckConversion refuses an action that could lose rationales from before protocol version 4, unless its signers accept that.
// A departed validator converts none, and a redaction makes the peers withhold the pages from which a validator replaces its lost objects.
// next is the configuration after the action.
func CheckConversion(action *pb.Action, next *genesis.Log, unconvertedNames []string) error {
	names := slices.DeleteFunc(slices.Clone(unconvertedNames), func(name string) bool {
		_, isContinuing := next.FindValidatorByName(name)
		return isContinuing && action.GetRedaction() == nil
	})
	if len(names) == 0 || action.GetAbandonsRationales() {
		return nil
	}
	return fmt.Errorf("the action could lose rationales, because the validators %q have not reported that they converted those from before the upgrade; "+
		"start them and wait, or give those texts up in a new action with abandons_rationales (--abandon-rationales)", names)
}

// ListUnconvertedValidators returns the names of the validators that may have the only copy of a rationale from before protocol version 4.
func (l *Ledger) ListUnconvertedValidators() (names []string) {
	s := &l.archive.rationales
	if s.old == (OldHistory{IsFinal: true}) || l.frontier.End() == 0 && len(l.proposals) == 0 {
		return nil
	}
	for _, validator := range l.log.Validators {
		if !l.HasConverted(validator.GetName()) {
			names = append(names, validator.GetName())
		}
	}
	return names
}

// HasConverted returns the latest report of the named validator on its conversion.
func (l *Ledger) HasConverted(name string) bool {
	_, isFound := slices.BinarySearch(l.archive.rationales.convertedNames, name)
	return isFound
}

// setConverted also drops the names of departed validators. It replaces the slice, which a snapshot may share.
func (l *Ledger) setConverted(reporter int, hasConverted bool) {
	var names []string
	for index, validator := range l.log.Validators {
		if index == reporter && hasConverted || index != reporter && l.HasConverted(validator.GetName()) {
			names = append(names, validator.GetName())
		}
	}
	slices.Sort(names)
	l.archive.rationales.convertedNames = names
}
