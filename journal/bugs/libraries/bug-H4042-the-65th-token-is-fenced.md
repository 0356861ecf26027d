# H4042: with 65 tokens in turn, `serve` says *fenced* although nobody took over (open)

[An independent test of the clients](../../runs/independent-tests-of-0.4.0-as-landed.md), by a model, found it in 0.4.0.

**How it showed.** Callers with a token each took turns, one request at a time. With 64 tokens, all 192 appends kept their generation. With 65, each append of the first round became a new client and a resume, and then some owners got 412 for good.

**Cause.** `make_room` in `serve/callers.cc` drops an idle token's tenancies, and nothing else remembers the earlier generations. Taking turns makes that cache miss every time. By the code, a new token and ten idle minutes forget them too.

**Proposed cure (untried).** Keep the generations apart from the clients, by session.

**Test.** `test_nobody_is_fenced_if_nobody_has_resumed`, in [tests/processes/open](../../../tests/processes/open). It showed in one run on 0.4.0, and the control passed.
