# The simulator judges answers, not internals

**The simulator keeps, call by call, every order of changes that explains the answers so far.** It looks inside the system only for what answers cannot show.

Spin checks the rules and not the code, and a run of the lab cannot be repeated. These judges were weighed by reasoning:

1. Watch the wire and work out which marks are chosen. Exact and cheap, but it is a second copy of the
   protocol, and would share its mistakes.
2. Record the history and search it at the end, as Porcupine does. Independent, but the verdict comes
   long after the cause, and writes in doubt stay open for ever, which makes the search explode.
3. Keep, call by call, every order of changes that explains the answers so far, and put a change into
   an order only when an answer needs it. **Chosen.** There is nearly always just one such order, because
   a handle's list of block sizes is checked after every acknowledgement and sizes are random. The
   workload stops writing to a session with seven changes unsettled, which bounds the rest.

Planted bugs steered the mix of faults. A slot that voted under any incarnation survived 2,000 seeds until many nodes were rolled back at
once. Ignoring gaps survived 2,000 too, and 5 of 444 catch it with a fault that hides one extent's headers. A seed takes 0.1 core-seconds.

*Lost*, timeouts and gaps need an excuse from the ledger of faults. **The simulator missed defects wherever its referee was written from the
code and not from what a user expects.** Every restart excused lost votes, any trouble with etcd excused every timeout, a session was
removed as soon as it had lost anything, and handles lived for seconds. Each of those is now stricter.

Three times the judge was wrong, and was changed instead of the system: a demoted block is not critical inside the window, an incoming
node counts as a holder, and an owner's stream need not include an unacknowledged block. A fourth such change has been taken back.
