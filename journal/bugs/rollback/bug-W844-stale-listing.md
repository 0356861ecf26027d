# W844: a stale read of etcd hid sessions from a listing

**Found by** a try of what [W16](../network/bug-W16-stale-not-found.md) had left, with an emulated stale read, by a model.

**Cause.** Listings were only "linearizable", which etcd 3.4 can serve from the past after a pause.

**Fix.** The first read of each page passes through etcd's log. The catalog refuses any later read that is older, so the page's other reads need no more.

`accept-restore` was never at risk (reasoned). The oldest state of a restored etcd is the snapshot, which has every session that the command must find.

**Cost** (reasoned). One entry in etcd's log for each page of a caller's listing.

**Test.** `StaleEtcd.HidesNoSessionFromAListing`.
