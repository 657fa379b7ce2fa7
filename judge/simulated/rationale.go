package simulated

import (
	"encoding/binary"
	"math/rand/v2"
	"strconv"
	"strings"

	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/justification"
)

const (
	// A rationale ends with the first sentence that passes a length between these two, which makes about 400 bytes on average.
	minRationaleBytes, maxRationaleBytes = 260, 460
	minSentenceWords, maxSentenceWords   = 7, 20
	// One word in numberInterval is a number.
	numberInterval = 32
)

// vocabulary is in descending order of frequency.
const vocabulary = `the of and is to a that in it for this was not with by has no as on which an but are its so from be or at because
	change evidence record backup approval resource policy before after than only would each any within does have all one same both
	item attested recent owner ticket request window hours plan account verified access review there other could were been also if when
	matches covers shows names requires lists reports confirms mentions appears remains contains affects depends refers allows states
	deletion rule role bucket database snapshot restore checksum location team service network traffic permission retention schedule
	signature inventory audit log entry obligation condition exception incident freeze region replica volume cluster firewall address
	current earlier later stale valid complete separate public private internal production unrelated expected missing consistent
	however therefore although since while whether without against between during under about through until again still already never
	nothing neither either several enough exactly clearly directly probably explicitly successfully recently otherwise instead
	found checked compared read noted issued taken granted removed created listed described requested approved tested expired limited
	reason risk scope purpose author reviewer operator manager customer workload dependency copy version range port source target
	first second last latest oldest full partial narrow broad routine unusual small large safe relevant sufficient independent
	minutes days week morning time date age size count status result summary detail comment history activity usage identifier
	suggests implies contradicts supports indicates explains follows precedes exceeds satisfies applies belongs differs changes keeps
	should must might cannot will did had being itself their those these such more less most none another every further either
	migration rollback outage maintenance encryption credential principal binding subnet gateway pipeline deployment configuration`

// wordTable repeats each word so that a uniform draw follows Zipf's law.
var wordTable = func() (table []string) {
	words := strings.Fields(vocabulary)
	for rank, word := range words {
		for range 1 + len(words)/(2*rank+6) {
			table = append(table, word)
		}
	}
	return table
}()

// ExtendRationale appends random sentences to the rationale, which stand in for a model's reasoning. They have its length and
// compress as prose does, so that storing them costs the same. They are a pure function of the seed, the proposal and the validator.
func (j *Judge) ExtendRationale(c *justification.Case, judgment *judge.Judgment) {
	random := rand.New(rand.NewPCG(hashCase(c)^binary.LittleEndian.Uint64(c.ProposalID[:]), j.model.choiceKey))
	text := append(make([]byte, 0, 2*maxRationaleBytes), judgment.Rationale...)
	if len(text) > 0 {
		text = append(text, "\n\n"...)
	}
	text = append(text, "Simulated reasoning:"...)
	for length := minRationaleBytes + random.IntN(maxRationaleBytes-minRationaleBytes); len(text) < length; text = append(text, '.') {
		start := len(text) + 1
		for position := range minSentenceWords + random.IntN(maxSentenceWords-minSentenceWords) {
			if text = append(text, ' '); position > 0 && random.IntN(numberInterval) == 0 {
				text = strconv.AppendInt(text, random.Int64N(10_000), 10)
			} else {
				text = append(text, wordTable[random.IntN(len(wordTable))]...)
			}
		}
		text[start] -= 'a' - 'A'
	}
	judgment.Rationale = string(text)
}
