package ledger

import (
	"runtime"
	"sync"
)

const conflictShardCount = 256

// conflictIndex is a map that is sharded by the first byte of a key. Each rollback of an orphaned block rebuilds it
// from up to millions of keys, and a shard fits the CPU's cache meanwhile.
type conflictIndex[V any] [conflictShardCount]map[conflictKey]V

func (x *conflictIndex[V]) findValue(key conflictKey) (value V, isFound bool) {
	value, isFound = x[key[0]][key]
	return value, isFound
}

func (x *conflictIndex[V]) setValue(key conflictKey, value V) {
	if x[key[0]] == nil {
		x[key[0]] = map[conflictKey]V{}
	}
	x[key[0]][key] = value
}

func (x *conflictIndex[V]) removeKey(key conflictKey) { delete(x[key[0]], key) }

// addSources calls listValues for each source number below sourceCount, on all cores. merge receives the values of one key
// in the order of the sources, and a zero value before the first.
func (x *conflictIndex[V]) addSources(sourceCount int, listValues func(source int, add func(conflictKey, V)), merge func(earlier, later V) V) {
	type pair struct {
		key   conflictKey
		value V
	}
	workerCount := min(sourceCount, runtime.GOMAXPROCS(0))
	partitions := make([][conflictShardCount][]pair, workerCount)
	var group sync.WaitGroup
	for worker := range workerCount {
		group.Go(func() {
			add := func(key conflictKey, value V) {
				partitions[worker][key[0]] = append(partitions[worker][key[0]], pair{key, value})
			}
			for source := worker * sourceCount / workerCount; source < (worker+1)*sourceCount/workerCount; source++ {
				listValues(source, add)
			}
		})
	}
	group.Wait()
	for worker := range workerCount {
		group.Go(func() {
			for shard := worker; shard < conflictShardCount; shard += workerCount {
				for number := range partitions {
					for _, added := range partitions[number][shard] {
						x.setValue(added.key, merge(x[shard][added.key], added.value))
					}
					partitions[number][shard] = nil
				}
			}
		})
	}
	group.Wait()
}
