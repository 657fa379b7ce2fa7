package calibration

import (
	"cmp"
	"maps"
	"math"
	"math/big"
	"slices"

	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// moments holds the sums that give the Pearson correlation between the numbers of erring validators of two lineages.
// They are integers, so the result does not depend on the order of the cases.
type moments struct {
	caseCount int64
	sums      []int64
	// products is a square matrix in row-major order.
	products []int64
}

func newMoments(lineageCount int) *moments {
	return &moments{sums: make([]int64, lineageCount), products: make([]int64, lineageCount*lineageCount)}
}

// addCase calls countErrors for the members of each lineage.
func (m *moments) addCase(lineages []policy.Lineage, countErrors func(members validatorset.Set) int) {
	m.caseCount++
	for row, first := range lineages {
		count := int64(countErrors(first.Members))
		if count == 0 {
			continue
		}
		m.sums[row] += count
		for column, second := range lineages {
			m.products[row*len(lineages)+column] += count * int64(countErrors(second.Members))
		}
	}
}

func (m *moments) addMoments(other *moments) {
	m.caseCount += other.caseCount
	for index, sum := range other.sums {
		m.sums[index] += sum
	}
	for index, product := range other.products {
		m.products[index] += product
	}
}

// computeScaledCovariance returns the covariance times the square of the number of cases.
func (m *moments) computeScaledCovariance(row, column int) float64 {
	product := new(big.Int).Mul(big.NewInt(m.caseCount), big.NewInt(m.products[row*len(m.sums)+column]))
	covariance, _ := product.Sub(product, new(big.Int).Mul(big.NewInt(m.sums[row]), big.NewInt(m.sums[column]))).Float64()
	return covariance
}

// buildCorrelations returns the matrix to three decimals. An element is nil if either lineage's count never varies.
func (m *moments) buildCorrelations() [][]*float64 {
	matrix := make([][]*float64, len(m.sums))
	for row := range matrix {
		matrix[row] = make([]*float64, len(m.sums))
		for column := range matrix[row] {
			if variances := m.computeScaledCovariance(row, row) * m.computeScaledCovariance(column, column); variances > 0 {
				matrix[row][column] = new(math.Round(1000*m.computeScaledCovariance(row, column)/math.Sqrt(variances)) / 1000)
			}
		}
	}
	return matrix
}

// FailureCount says how many fault domains must endorse a harmful change for it to reach the threshold.
type FailureCount struct {
	// Domains is a set that reaches the threshold, found greedily.
	Domains []string `json:"domains"`
	// Minimum is a number below which no set does. If it is less than len(Domains), a smaller set may exist.
	Minimum int `json:"minimum"`
}

// countFailures counts the lineages and sources that, with byzantineCount other validators, weigh at least threshold.
// An exact answer is a maximum coverage problem, so it returns a lower bound and an example.
func countFailures(validators []*pb.Validator, weights *policy.Weights, byzantineCount int, threshold uint64) *FailureCount {
	domains := map[string]validatorset.Set{}
	for index, validator := range validators {
		names := []string{"lineage " + validator.GetLineage()}
		for _, source := range validator.GetSources() {
			names = append(names, "source "+source)
		}
		for _, name := range names {
			members := domains[name]
			members.Add(index)
			domains[name] = members
		}
	}
	names := slices.Sorted(maps.Keys(domains))
	result := &FailureCount{Domains: []string{}}
	for failed := (validatorset.Set{}); weights.SumWeight(failed)+sumHeaviestOutside(weights, len(validators), failed, byzantineCount) < threshold; {
		name := slices.MaxFunc(names, func(x, y string) int {
			return cmp.Compare(weights.SumWeight(domains[x].Subtract(failed)), weights.SumWeight(domains[y].Subtract(failed)))
		})
		failed, result.Domains = failed.Union(domains[name]), append(result.Domains, name)
	}
	slices.SortFunc(names, func(x, y string) int {
		return cmp.Compare(weights.SumWeight(domains[y]), weights.SumWeight(domains[x]))
	})
	for sum := sumHeaviestOutside(weights, len(validators), validatorset.Set{}, byzantineCount); sum < threshold; result.Minimum++ {
		sum += weights.SumWeight(domains[names[result.Minimum]])
	}
	return result
}

// sumHeaviestOutside returns the weight of the count heaviest validators that are not in excluded.
func sumHeaviestOutside(weights *policy.Weights, validatorCount int, excluded validatorset.Set, count int) (sum uint64) {
	remaining := make([]uint64, validatorCount)
	for index := range remaining {
		var single validatorset.Set
		single.Add(index)
		remaining[index] = weights.SumWeight(single.Subtract(excluded))
	}
	slices.Sort(remaining)
	for _, weight := range remaining[validatorCount-count:] {
		sum += weight
	}
	return sum
}
