package console

import (
	"fmt"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/policy"
)

// ZoneSummary says whether a log continues without one zone.
type ZoneSummary struct {
	Name       string   `json:"name"`
	Validators []string `json:"validators"`
	IsSurvived bool     `json:"survived"`
	// Reason says why commits stop without the zone.
	Reason string `json:"reason,omitempty"`
	// IsCalibrated is false if IsSurvived rests on the placement alone, because no domain has a profile.
	IsCalibrated bool `json:"calibrated"`
}

// SummarizeZones returns one summary for each zone of log.
func SummarizeZones(log *genesis.Log) []ZoneSummary {
	summaries := []ZoneSummary{}
	for _, zone := range policy.ListZones(log.Validators) {
		isCalibrated, err := checkZoneLoss(log, zone)
		summary := ZoneSummary{Name: zone.Name, IsSurvived: err == nil, IsCalibrated: isCalibrated}
		if err != nil {
			summary.Reason = err.Error()
		}
		for index := range zone.Members.All() {
			summary.Validators = append(summary.Validators, log.Validators[index].GetName())
		}
		summaries = append(summaries, summary)
	}
	return summaries
}

// PrintZones prints which zones log can lose.
func (app *Application) PrintZones(log *genesis.Log) {
	for _, zone := range SummarizeZones(log) {
		result := "commits continue without it"
		if !zone.IsSurvived {
			result = "its loss STOPS commits: " + EscapeText(zone.Reason)
		} else if !zone.IsCalibrated {
			result = "the placement allows its loss; calibration decides whether commits continue"
		}
		app.PrintText("zone %s has %d of %d validators; %s", EscapeText(zone.Name), len(zone.Validators), len(log.Validators), result)
	}
}

// checkZoneLoss checks each calibrated domain, or the placement alone if there is none.
func checkZoneLoss(log *genesis.Log, zone policy.Zone) (isCalibrated bool, err error) {
	for _, domain := range log.ListDomains() {
		if domain.Rule == nil {
			continue
		}
		if isCalibrated, err = true, policy.CheckZoneLoss(zone, log.Validators, domain.Rule); err != nil {
			return true, fmt.Errorf("in domain %s, %w", domain.Name, err)
		}
	}
	if !isCalibrated {
		err = policy.CheckZoneLoss(zone, log.Validators, nil)
	}
	return isCalibrated, err
}
