package probe

import "sync"

// Baseline holds the judge versions that have assessed the probe case. It outlasts an epoch, unlike a JudgeDetector.
// The zero value is ready, and safe for concurrent use.
type Baseline struct {
	// OnNewVersion, if not nil, is called once for each added version. It must not block.
	OnNewVersion func(judgeVersion string)
	versions     sync.Map
}

// AddVersion records that the judge version has assessed the probe case.
func (b *Baseline) AddVersion(judgeVersion string) {
	if _, isRecorded := b.versions.LoadOrStore(judgeVersion, true); !isRecorded && b.OnNewVersion != nil {
		b.OnNewVersion(judgeVersion)
	}
}

// SyncBaseline records in baseline, which may be nil, that the judge has assessed the probe case, or takes that from it.
func (d *JudgeDetector) SyncBaseline(baseline *Baseline, judgeVersion string) {
	if baseline == nil {
		return
	}
	if _, isRecorded := baseline.versions.Load(judgeVersion); isRecorded && !d.hasAssessedProbe {
		d.hasAssessedProbe, d.isSuspected = true, true // An outage may have begun in the previous epoch.
	} else if !isRecorded && d.hasAssessedProbe {
		baseline.AddVersion(judgeVersion)
	}
}
