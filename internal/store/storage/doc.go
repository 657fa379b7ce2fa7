// Package storage keeps one validator's blocks, safety state, shards, rationales, entries and
// ledger snapshots on disk.
//
// All variable-length data goes to one segmented write-ahead log, so a consensus round costs one
// fdatasync. Slot tables (entry index, block height, Merkle node) and a key index locate records.
// They are derived data, and are made durable only by SaveSnapshot.
//
// Invariants:
//  1. A slot or index value reaches the disk only after the record that it locates is durable.
//  2. A manifest is written only after all derived data up to its height is durable or listed in
//     one of its gaps. Open resets the store to a manifest, and the caller replays later blocks.
//  3. Every read is verified by a checksum that covers the position of the data.
//  4. The first write error, or the loss of a log segment that was in use, fails every later Sync, Flush, SaveSnapshot and repair.
//
// docs/internals/storage.md describes the formats and the recovery rules.
package storage
