package replica

import (
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/server/execution"
	"github.com/pilgrim-cloud/declog/internal/server/rationale"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// rationaleParts holds the parts that make the texts of new votes durable.
type rationaleParts struct {
	author *rationale.Author
	holder *rationale.Holder
}

// connectRationales needs the outbox.
func (r *Replica) connectRationales() {
	config := rationale.Config{
		Environment: r.environment, Ledger: r.speculative, Syncer: r.syncer, Outbox: r.outbox,
		HasUnfinalizedContent: r.HasUnfinalizedContent, InlinesSmallCuts: r.config.InlinesSmallCuts,
		GetRoundTrip: r.config.GetRoundTrip,
	}
	r.rationales.holder = rationale.NewHolder(config)
	r.rationales.author = rationale.NewAuthor(config, r.rationales.holder)
}

func (p *rationaleParts) handleProposed(block execution.ProposedBlock) {
	p.author.HandleProposed(block.Height, block.Batch)
	p.holder.HandleProposed(block.Height, block.Batch)
}

func (p *rationaleParts) handleFinalized(result *ledger.Result) {
	p.author.HandleFinalized(result)
	p.holder.HandleFinalized(result)
}

func (p *rationaleParts) runMaintenance() {
	p.author.RunMaintenance()
	p.holder.RunMaintenance()
}

func (r *Replica) handleRationaleMessage(peer int, message *pb.RationaleMessage) {
	switch {
	case r.config.IsReadOnly:
	case message.GetHandover() != nil:
		r.handleRationaleHandover(peer, message.GetHandover())
	case message.GetPush() != nil && peer < r.config.Log.Committee.GetSize():
		r.rationales.holder.HandlePush(peer, message.GetPush())
	}
}
