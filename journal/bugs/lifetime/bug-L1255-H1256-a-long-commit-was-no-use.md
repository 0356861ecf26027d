# L1255, H1256: a session expired during its own commit, and a large commit evicted nothing

Independent testing found both, minutes after commits were merged. No release has them.

**L1255.** A session with 8 s to live took a commit of 24 s on a slow link, and was deleted after 8.5 s, with its last checkpoint. Only a new mark counted as a use, and a commit sends none until its
end. The design had gone through everything that reads a mark, and had missed what watches for marks that do not come.

A commit now touches a session that can expire or be evicted, as a draft's owner does. It begins after 20 ms, so that small commits cost no more requests.

**H1256.** A commit that needed 60% of each node was *full* in a cluster of idle evictable sessions, where the same batch passed. A node evicts only while it is short of memory. The owner rolled at the
first refusals, which freed all that the commit had stored, and so ended the shortage.

A commit that is larger than the pipeline now stays on full nodes until it has stored nothing for 2 s. So *full* comes that much later for each extent that it tries.

**Tests.** `CommitsSize.OneThatOutlastsTheTimeToLiveKeepsItsSession` and `CommitsSize.OneThatNeedsMostOfEachNodeEvictsIdleSessions`. Each fails without its fix.
