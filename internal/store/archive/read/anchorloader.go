package read

import (
	"cmp"
	"errors"
	"io/fs"
	"math"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// peerAnchorTimeout is the time for which a read-only replica waits for the anchors of its peers, any of which may have a later redaction.
const peerAnchorTimeout = 2500 * time.Millisecond

// anchorLoader implements Service.LoadLaterAnchor.
type anchorLoader struct {
	env       *environment.Environment
	fetcher   *Fetcher
	retention *RetentionScanner
	logSize   uint64
	onLoad    func()
	// answered holds the peers that have sent an anchor, or have none.
	answered validatorset.Set
	// anchors holds those of the peers, and an own one without a checksum. checkedAnchors holds those with a checksum.
	anchors, checkedAnchors []*pb.ArchiveAnchor
	// hasTriedOwnAnchor is set once the first read of the own anchor has ended.
	hasTriedOwnAnchor bool
	peerRedactions    []*storage.Redactions
}

func StartAnchorLoad(fetcher *Fetcher, retention *RetentionScanner, logSize uint64, onLoad func()) {
	loader := &anchorLoader{env: fetcher.env, fetcher: fetcher, retention: retention, logSize: logSize, onLoad: onLoad}
	loader.env.Scheduler.RunAfter(FetchTimeout, loader.finishLoad)
	loader.readOwnAnchor()
	loader.pollPeers()
}

func (l *anchorLoader) finishLoad() {
	if !l.env.LaterAnchor.IsLoadFinished {
		l.env.LaterAnchor.IsLoadFinished = true
		l.onLoad()
	}
}

func (l *anchorLoader) finishIfAllAnswered() {
	if l.hasTriedOwnAnchor && l.answered.Count() == l.env.Log.Committee.GetSize()-1 {
		l.finishLoad()
	}
}

func (l *anchorLoader) readOwnAnchor() {
	var anchor *pb.ArchiveAnchor
	var catalog format.Catalog
	var hasChecksum bool
	var err error
	l.env.Scheduler.RunJob(runloop.PoolArchive, func() {
		anchor, hasChecksum, err = l.env.ReadSealedAnchor()
		if catalog = anchor.GetCatalog(); err == nil && !hasChecksum {
			catalog = l.env.ConfirmCatalog(catalog)
		}
	}, func() {
		if err == nil {
			l.env.Store.AdoptRedactionList(anchor.GetRedactions())
			if l.adoptCatalog(catalog); !hasChecksum {
				l.anchors = append(l.anchors, anchor)
				l.adoptConfirmed()
			}
		} else if !errors.Is(err, fs.ErrNotExist) {
			if l.env.Scheduler.RunAfter(environment.MaxProbeInterval, l.readOwnAnchor); !l.hasTriedOwnAnchor {
				l.env.Logger.Warn("only peers can report redactions and deletions after the backup, because the anchor is unreadable", "error", err)
			}
		}
		l.hasTriedOwnAnchor = true
		l.env.Scheduler.RunAfter(peerAnchorTimeout, l.finishLoad)
		l.finishIfAllAnswered()
	})
}

// pollPeers does not wait for the timeout of a request, because one to a peer that has not started is lost.
func (l *anchorLoader) pollPeers() {
	validatorCount := l.env.Log.Committee.GetSize()
	for peer := range validatorCount {
		if peer != l.env.Self && !l.answered.Contains(peer) {
			l.fetcher.QueryPeer(peer, &pb.SegmentReadRequest{RequestsAnchor: true}, func(response *pb.SegmentReadResponse) { l.handleAnswer(peer, response) })
		}
	}
	if l.answered.Count() < validatorCount-1 {
		l.env.Scheduler.RunAfter(environment.RetryDelay, l.pollPeers)
	}
}

func (l *anchorLoader) handleAnswer(peer int, response *pb.SegmentReadResponse) {
	if l.answered.Contains(peer) || len(response.GetData()) == 0 && !response.GetIsPartAbsent() {
		return
	}
	l.answered.Add(peer)
	if anchor, hasChecksum, err := format.DecodeAnchor(response.GetData()); err == nil {
		if l.anchors = append(l.anchors, anchor); hasChecksum {
			l.checkedAnchors = append(l.checkedAnchors, anchor)
		}
		if !l.env.IgnoresUnconfirmedRedactions {
			l.peerRedactions = append(l.peerRedactions, storage.NewRedactions(anchor.GetRedactions()))
			l.env.LaterAnchor.PeerRedactions.Store(new(l.peerRedactions))
		}
		l.adoptConfirmed()
	}
	l.finishIfAllAnswered()
}

// adoptConfirmed applies what more than f anchors contain, and a catalog without a checksum only if two do. The locator finds the rows of the bundles again.
func (l *anchorLoader) adoptConfirmed() {
	anchors, liarCount := slices.Clone(l.anchors), l.env.Log.ByzantineCount
	for range liarCount + 1 { // The known redactions need no confirmation.
		anchors = append(anchors, &pb.ArchiveAnchor{Redactions: l.env.Store.GetRedactions().GetList()})
	}
	list := &pb.RedactionList{ItemDigests: listConfirmedValues(anchors, liarCount,
		func(anchor *pb.ArchiveAnchor) [][]byte { return anchor.GetRedactions().GetItemDigests() }, func(digest []byte) []byte { return digest })}
	for _, withheld := range listConfirmedValues(anchors, liarCount,
		func(anchor *pb.ArchiveAnchor) []*pb.WithheldBundle { return anchor.GetRedactions().GetBundles() },
		func(withheld *pb.WithheldBundle) []byte { return signing.Marshal(withheld.GetBundle()) }) {
		list.Bundles = append(list.Bundles, &pb.WithheldBundle{Bundle: withheld.GetBundle(), End: format.MakeAddress(math.MaxUint64, 0)})
	}
	slices.SortFunc(list.Bundles, func(a, b *pb.WithheldBundle) int {
		return cmp.Compare(a.GetBundle().GetEntryIndex(), b.GetBundle().GetEntryIndex())
	})
	l.env.Store.AdoptRedactionList(list)
	for _, catalog := range slices.Concat(listConfirmedCatalogs(l.checkedAnchors, liarCount), listConfirmedCatalogs(l.anchors, max(liarCount, 1))) {
		l.adoptCatalog(catalog)
	}
}

func listConfirmedCatalogs(anchors []*pb.ArchiveAnchor, faultCount int) []format.Catalog {
	return listConfirmedValues(anchors, faultCount,
		func(anchor *pb.ArchiveAnchor) []format.Catalog { return []format.Catalog{anchor.GetCatalog()} },
		func(catalog format.Catalog) []byte { return signing.Marshal(&pb.ArchiveAnchor{Catalog: catalog}) })
}

// adoptCatalog ignores a catalog that is no later than the backup's or the adopted one.
func (l *anchorLoader) adoptCatalog(catalog format.Catalog) {
	later := &l.env.LaterAnchor
	if known := cmp.Or(later.Catalog.Load(), l.env.Catalog.Load()); catalog.GetSealedCount() > known.GetSealedCount() {
		_, firstIndex := catalog.GetFirstRetained()
		later.FirstIndex.Store(min(firstIndex, l.logSize))
		later.Catalog.Store(&catalog)
		l.retention.idleSealedCount = 0
	}
}
