# Each call has one doubt

**A call has one flag that says whether it may have taken effect.** A step raises it where a changing request leaves, and every outcome passes through it at
one exit (`session/context/doubt.h`). No step reports *in doubt* by itself. All of this page is reasoned, and nothing was measured.

## The problem

A review counted seven trackers: three shared flags in the handle, a timeout's error that doubled as a flag, one flag each in the deletion and in the search
for a log's end, and a fixed error for each kind of cancelled call. Each converted some errors and forgot others. W130 forgot a denial, and W829 an expiry.
Commits and conditional resumes would each have added a tracker.

## The options

| Option | Why it lost or won |
|---|---|
| Keep a list of the errors that become doubt | That was the old way. A forgotten error said "did not happen" of a change that had |
| Raise the flag in the transport, for every request that changes something | Seals, reservations and write-backs change things too, but not the thing that the caller asked for. Nearly every call would be in doubt |
| Let every call that changes something end in doubt | It is never wrong, but a caller could no longer retry a refused create or tell *exists* from silence |
| **Once raised, every error is doubt, unless a step proves otherwise** | A forgotten error now costs a needless *in doubt*. The proofs are few, and each is a call of `dispel` |

## What changed for callers

- A create, deletion or recovery that is cancelled or times out before its change has left is now *unavailable*. It used to be *in doubt*.
- A create or a recovery whose request was sent twice, and then refused for anything but *exists*, is now *in doubt*. The other copy may still succeed.
- A `discard` that fails is *in doubt*. The first version of this change kept it *unavailable*, although it had often deleted the draft (W1251).
- A deletion for an heir is a step of another call, and so has no doubt of its own.

Steps have results of their own where an error code used to stand for an outcome: `Erasure`, `Publication` and that of `delete_by_mark`. Eviction's step still
reports a deletion as *not found*.

A write keeps its flag in the pipeline, as `proposed` in its record, because the writer needs that state anyway.
