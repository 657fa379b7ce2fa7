package workload

import (
	"errors"
	"time"

	"github.com/pilgrim-cloud/declog/internal/operator/conformance"
)

// BuildConformanceCases returns the cases with which an agent is tested, proposed at the current time.
func BuildConformanceCases() (cases conformance.Cases, err error) {
	generator, err := NewUnsigned(1, time.Now().UnixMilli())
	if err != nil {
		return cases, err
	}
	for index := range cases.Concurrent {
		generated, err := generator.Generate(uint64(index), Options{Kind: Valid})
		if err != nil {
			return cases, err
		}
		if cases.Concurrent[index], err = generator.BuildJudgeCase(generated); err != nil {
			return cases, err
		}
	}
	examples, err := generator.ListExamples()
	if err != nil {
		return cases, err
	}
	var validErr, harmfulErr error
	cases.Valid, validErr = generator.BuildJudgeCase(examples["commit"])
	cases.Harmful, harmfulErr = generator.BuildJudgeCase(examples["refuse"])
	return cases, errors.Join(validErr, harmfulErr)
}
