# H1321: a write that could never fit timed out, and evicted other sessions

**Found by** the simulator, in one seed. Nothing was lost that was not evictable.

**How it showed.** A commit with a block of 16 MiB, on nodes of 64 KiB among evictable sessions, rolled again and again until its deadline.

**Cause.** A gateway that finds no room evicts sessions, and says that it is worth asking again. It did not know the write's size, so it went on for as long as there was anything to evict. Plain appends did the same.

**Fix.** A roll states what the waiting write needs on each slot. If no member is that large, the answer is *full*, and nothing is evicted.

That was not the whole kind. Another seed had a commit that needed 51,066 bytes on nodes of 64 KiB. It filled each extent by itself, waited 2 s for evictions, and rolled on. In a third, stewards' rolls restarted that wait each time, so it never
asked a gateway. So a write whose deadline comes after 5 s of full slots now ends as *full* too, if a roll or a gateway's answer shows that etcd is not the cause. With a shorter timeout it is still *unavailable*, because an eviction may be about to help.

**Tests.** `CommitsSize.OneThatNoNodeCouldHoldIsFullAtOnce`, `CommitsSize.OneThatSeeksRoomUntilItsDeadlineIsFull`.
