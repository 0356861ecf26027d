# H751: one SGLang server's switch of role deleted every server's pages

**How it showed.** A model suspected it from reading the code. It showed when SGLang's own function for the switch was run on the real
backend. A whole switch between prefill and decode was not run.

**The cause.** SGLang clears its backend at a switch, to release what it takes to be that server's storage. Ours is shared.

**The fix.** The backend knows that caller by a variable in its frame, and then deletes nothing. A page does not depend on the role. The
option of never clearing would have broken the documented endpoint.

**Tests.** `test_a_servers_switch_of_role_deletes_no_page`.
