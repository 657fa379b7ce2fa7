package environment

import (
	"log/slog"
	"time"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/store/objectstore"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// Options limit the background work. A zero field has its default value.
type Options struct {
	// ScrubInterval is the minimum time between the starts of two passes over all objects. The default is a day.
	ScrubInterval time.Duration
	// ScrubRate is in bytes per second from this validator's object store. The default is 8 MiB/s, or more if a pass would exceed 30 days.
	ScrubRate uint64
	// The objects of segments that were sealed ColdAge before the last one are cold, unless it is 0. The scrub reads
	// each of them once per ColdScrubInterval instead.
	ColdAge, ColdScrubInterval time.Duration
	// RepairRate is in bytes per second from other validators. The default is 640 MiB/s.
	RepairRate uint64
	// RepairCoreCount is the number of jobs that decode for rebuilds at once. The default is 1.
	RepairCoreCount int
	// IgnoresUnconfirmedRedactions makes a read-only validator serve what only f or fewer peers report as redacted.
	IgnoresUnconfirmedRedactions bool
}

// Config holds the dependencies of a Service.
type Config struct {
	Options
	// IsReadOnly is set if the validator serves a backup.
	IsReadOnly bool
	Log        *genesis.Log
	Self       int
	Scheduler  runloop.Scheduler
	Network    runloop.Network
	Store      *storage.Store
	Bucket     objectstore.Bucket
	// Nonce must differ on every start.
	Nonce [32]byte
	// SecretSeed must differ on every start too, and be unpredictable for other validators.
	SecretSeed [32]byte
	// Signer authenticates the stored manifests of the search index. Without it, the Service keeps no index.
	Signer signing.Signer
	Logger *slog.Logger
	// RepairShard appends this validator's shard of a decision's evidence to Store, and then runs done on the loop.
	RepairShard func(entry *pb.Entry, done func(error))
	// RepairRationaleShard is RepairShard for a bundle of rationales.
	RepairRationaleShard func(durable *pb.RationaleBundle, done func(error))
	// QueueOldRationales queues texts of the votes on entry for their dispersal, and then runs done on the loop.
	QueueOldRationales func(entry *pb.Entry, texts [][]byte, done func(error))
	// HasDurableRationale searches the bundles for the text of a vote on entry, and then runs done on the loop. voter is an index in the entry's epoch.
	HasDurableRationale func(entry *pb.Entry, voter int, digest signing.Digest, done func(bool, error))
}
