# Package layout

## Problem

Five packages of 0.5.0 had 47 to 62 files each: `client`, `gateway`, `consensus`, `replica.storage` and `cli`. The module
`protocol`, which firms link, also held the servers' Linux code and the administration of lane grants.

## Decision

Each package is split by subject, with no change of behavior. The documented client classes keep their names. A throwaway
program on the compiler's API moved the files, and made a declaration public only if a reference to it now crosses packages.

| Question | Options | Choice and reason |
|---|---|---|
| Where does Linux code go? | A module below `protocol`, or one above it | Above, as `platform`. One below would be a third jar for firms. What lanes, keys and the book need, such as `MappedFile` and `ProcessLock`, stays in `protocol.runtime`. |
| Which client classes move? | All internal ones, or all but those that depend most on the API's internals | The second. A dry run of the first made the mutable fields of `TrackedOrder` and `OrderRequest` public, and ten members of `OrderTracker`. So `LaneTracker`, `TrackingListener`, `RequestSender` and `OfferWarmUp` stay. |

## Costs

- About 1,150 declarations became public, those of tests included. Some are public only for a test in another package.
- `Response`, `OrderEvent`, `BusyResponses`, `ResumePoint`, `LaneClientOptions` and `RefilledRequest` now have public members
  that are not meant for firms.
- The new packages of a module depend on each other in cycles. The move shows those dependencies, and removes none.

## Wrong guess

A move that compiles and passes the linter looked complete. `CountersTest` still failed, because its fixture had stayed in `protocol`.
