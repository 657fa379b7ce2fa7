package sim

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/server/replica"
	"github.com/pilgrim-cloud/declog/internal/store/archive"
)

// supplementReadFault fails each read of a whole supplement for which isFailing returns true.
type supplementReadFault struct {
	archive.Bucket
	isFailing func() bool
}

func (f supplementReadFault) Get(key string) ([]byte, error) {
	if strings.Contains(key, "-supplement-") && f.isFailing() {
		return nil, errors.New("503 SlowDown")
	}
	return f.Bucket.Get(key)
}

// growWithSupplementReadFault grows a committee of 4 to 5, with the fault at validator 0, whose scrub is too slow to interfere.
func (s *simulation) growWithSupplementReadFault(isFailing func() bool) (unused []*node) {
	spares := s.createGrowingCluster(committee{validatorCount: 4, retention: longRetention}, 2)
	s.nodes[0].editConfig = func(_ *process, config *replica.Config) {
		config.Bucket, config.ArchiveOptions.ScrubRate = supplementReadFault{config.Bucket, isFailing}, 1
	}
	s.startNodes()
	s.checkCommitResumes()
	for s.nodes[0].getArchiveStatus().GetSealedSegments() < 12 {
		s.sealEntries(20)
	}
	s.operator.changeMembership(spares[:1], nil)
	s.runUntilHandedOver()
	return spares[1:]
}

func TestSupplementsAreBuiltSoonAfterAnOutage(t *testing.T) {
	runScenario(t, func(s *simulation) {
		isFailing := true
		s.growWithSupplementReadFault(func() bool { return isFailing })
		s.runFor(30 * time.Second)
		isFailing = false
		s.runUntilSupplemented(s.nodes[:1])
	})
}

func TestSupplementsAreBuiltDespiteSporadicReadErrors(t *testing.T) {
	runScenario(t, func(s *simulation) {
		readCount := 0
		s.growWithSupplementReadFault(func() bool { readCount++; return readCount%2 == 1 })
		s.runUntilSupplemented(s.nodes[:1])
	})
}

func TestReplacementRepeatsNoSweepOfSupplements(t *testing.T) {
	runScenario(t, func(s *simulation) {
		readCount := 0
		spares := s.growWithSupplementReadFault(func() bool { readCount++; return false })
		s.sealEntries(20) // The last segment of the first epoch is then sealed.
		s.runUntilSupplemented(s.nodes[:1])
		readCount = 0
		s.operator.changeMembership(spares, s.nodes[3:4])
		s.runUntilHandedOver()
		if s.runUntilSupplemented(s.nodes[:1]); readCount > 1 {
			s.failf("validator 0 has read %d supplements, expected at most one for the scrub", readCount)
		}
	})
}
