# Freeing whole holdings

**A node learns of garbage by a hint, with a slow sweep behind it, and frees only on a proof from etcd.**

Holdings become garbage through the manifest, perhaps while their node is down. A fleet has 4,000 nodes with about 1,000 holdings each,
and etcd manages about 4,000 writes a second. The figures are reasoned.

| option | verdict |
|---|---|
| Whoever changes the manifest tells the holders to free | A lost message leaks for ever, and a late or wrong one loses data |
| Every node watches etcd | Either 4 million watches, or every change sent to every node |
| Every node polls each minute | 67,000 manifests a second |
| **A hint, with a slow sweep behind it** | The hint carries the manifest, so the usual change costs etcd nothing |

The sweep costs the fleet 100 reads a second at any size, so at full size a lost hint can leave a view stale for an hour. A starting node
reads up to 50 manifests at a time in place of ten, and with 1,000 sessions is ready after 8.4 s instead of 17.2 (simulated).

The first idea was to let every unused holding expire. But an owner that is paused between preparing an extent and publishing it would
then publish one with no majority. So only an unused *first* extent expires, after ten minutes, which can hurt only an empty session.
A proof is also old when it arrives, so the collector notes each holding's tenure before it asks, and spares one that has changed.

## An etcd that was restored

A restored etcd would prove that every session since the backup was deleted. Remembering the highest revision was not enough, because one
node's own audit brought the revision back up for the next. So a proof must also explain the latest change that the node has heard of.
The price is that a peer that lies can raise the alarm, and a node that is down until the revision has caught up notices nothing.

A manifest may also name as open an extent that has been succeeded since. That looked like a roll left half done, so the session opened
without its later writes.

| option | verdict |
|---|---|
| The closed mark names the next extent, and whoever finishes the roll publishes that one | It would recover the writes. But a next extent that died unpublished would then cost a session that survives today, to serve a rarer case |
| An era in etcd, changed by a restore and stamped on closed marks | It has to be read with every manifest, and nodes restart one by one, so eras overlap |
| **Slots note which marks were closed at the time of the restore** | Nothing in etcd. A successor exists only if a majority held the closed mark, so every majority hears of it |

A roll that really was half done at that instant now answers *lost* too. With stalling nodes the test still got a shorter session in 5
runs of 376, since every cure depended on what some node happened to have seen. One does not: a restore under a new token changes the id
in each of etcd's replies. [The procedure](../../../docs/operating/incidents.md#rolling-etcd-back) asks for that, and the older checks stay.

## A swap that straddles a restore

A swap that [starts from a remembered value](../membership/etcd-client.md#making-each-call-cheaper-and-making-fewer) writes before any reply can raise
the alarm. It now also compares the first 66 bytes, which hold the latest swaps' random tokens; comparing the whole value would have
doubled etcd's log. A swap that somebody waits for trusts a remembered value for 3 s and not 20. A steward may still try a seal for 15 s,
so the procedure leaves etcd down for a minute.
