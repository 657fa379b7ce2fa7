# The archive is split into packages by job

## Problem

`internal/store/archive` had 10,735 lines in 66 files when a model reviewed it, and 103 of its 437 dependencies between files pointed upward.
`Service` set the fields of more than 20 components directly, so no part could be replaced without reading all of them.

## Decision

The packages are `store/objectstore` and, in the order of their imports, `archive/{format,environment,index,read,seal,repair,offline,oldrationales}`.
The review proposed all but `environment` and `index`. The former is needed because every part shares the configuration, the published catalog and the uploads.

A throwaway program on `go/types` moved the declarations, exported those that cross a boundary, and listed the upward references. Three changes came first:

- `repair.Repairer` wires the seven repair components, so that `Service` no longer does.
- The sealer needs the loss detector, and repair needs the segment builder. The sealer now takes an interface of two methods.
- The offline reader's loop moved beside the online one, so that the fields of a `Reader` stay private.

Package `archive` keeps aliases for the types in the signatures of `Service`. Without them, about 110 references in other packages would have changed for no gain.

## Cost

The commit added 4,969 lines and removed 4,526. The difference is mostly imports and constructors. Stored objects did not change, and no effect on latency was expected or measured.
The tests that run a whole cluster stayed in `archive`, which made about 40 identifiers exported only for them.
