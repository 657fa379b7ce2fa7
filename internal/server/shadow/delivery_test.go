package shadow

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// scriptedCandidate returns its errors in turn, repeats the last one, and endorses for a nil one.
type scriptedCandidate struct {
	errs         []error
	requestCount int
}

func (s *scriptedCandidate) JudgeIfPermitted(ctx context.Context, _ *justification.Case, checkDelivery func(context.Context) error) (judge.Judgment, error) {
	if err := checkDelivery(ctx); err != nil {
		return judge.Judgment{}, err
	}
	err := s.errs[min(s.requestCount, len(s.errs)-1)]
	s.requestCount++
	return judge.Judgment{Vote: &pb.Vote{Verdict: pb.Verdict_VERDICT_ENDORSE}, DelegatesCitations: true}, err
}

func TestCaseThatReachesTheCandidateGetsAVerdict(t *testing.T) {
	crash := &judge.TransientError{Cause: errors.New("connection closed")}
	rateLimit := &judge.TransientError{IsRateLimit: true, RetryAfter: 5 * time.Second, Cause: errors.New("status 429")}
	unreachable := &judge.TransientError{Cause: judge.ErrNotSent}
	for name, test := range map[string]struct {
		errs []error
		// expected is unspecified for a skipped case.
		expected pb.Verdict
	}{
		"crash on every request":      {[]error{crash}, pb.Verdict_VERDICT_ABSTAIN},
		"rate limit on every request": {[]error{rateLimit}, pb.Verdict_VERDICT_ABSTAIN},
		"crash without a restart":     {[]error{crash, unreachable}, pb.Verdict_VERDICT_ABSTAIN},
		"short outage":                {[]error{crash, unreachable, unreachable, unreachable, nil}, pb.Verdict_VERDICT_ENDORSE},
		"one rate limit":              {[]error{rateLimit, nil}, pb.Verdict_VERDICT_ENDORSE},
		"unreachable from the start":  {[]error{unreachable}, pb.Verdict_VERDICT_UNSPECIFIED},
	} {
		synctest.Test(t, func(t *testing.T) {
			runner, _ := startRunner(t, buildOptions(&scriptedCandidate{errs: test.errs}))
			sampleEntries(runner, 0, 1)
			time.Sleep(2 * maxSampleAge)
			results, actual := runner.GetResults(), pb.Verdict_VERDICT_UNSPECIFIED
			for _, result := range results.GetResults() {
				actual = result.GetVerdict()
			}
			if actual != test.expected || uint64(len(results.GetResults()))+results.GetSkippedCount() != 1 {
				t.Errorf("%s: the results are %v, expected one with %v", name, results, test.expected)
			}
		})
	}
}

func TestRedactionPreventsTheRepetitionOfARequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		candidate := &scriptedCandidate{errs: []error{&judge.TransientError{Cause: errors.New("connection closed")}, nil}}
		options := buildOptions(candidate)
		options.CheckRedactions = func(context.Context, uint64, *pb.Manifest) error {
			if candidate.requestCount > 0 {
				return errors.New("entry 0 is redacted")
			}
			return nil
		}
		runner, stopRunner := startRunner(t, options)
		sampleEntries(runner, 0, 1)
		time.Sleep(time.Minute)
		stopRunner()
		if results := runner.GetResults(); candidate.requestCount != 1 || results.GetSkippedCount() != 1 {
			t.Errorf("%d requests and the results %v, expected 1 request and a skipped entry", candidate.requestCount, results)
		}
	})
}
