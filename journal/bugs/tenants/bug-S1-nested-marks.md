# S1: one deeply nested mark cost other tenants their sessions

**How it showed.** A tenant sent a mark with 98 nested groups. At their next restart the nodes dropped all their votes. A sealed
mark of that kind made a session impossible to delete. Found by the outside review of `0f9f5e8`.

**The cause.** Protobuf parses 100 levels, and keeps fields that it does not know. A mark is at level 2 of its request, but deeper in the
arena, in a reply and in a hint. So a node stored what it could not read again, and took its arena for damaged. The fuzzers parsed each
input once, and never a second time inside another message.

**The fix.** The transport inspects each request's bytes before it parses them (`wire/inspection.h`). A request with a group, or with a
message inside one of its own type, is answered with `INVALID`. No release sends either, and without them the schema bounds the depth.

**Options that lost.** A lower limit on the depth of a request passes the reproduction, but only moves the bug: a mark at the limit is
beyond it in the hint that a node sends next. A node still gives up its votes if an entry of its arena is unreadable. That entry may have
been a vote, so keeping the others' incarnation would break [the witness's proof](../../decisions/space/witness.md). A tenant can no longer cause it.

**Tests.** `test_a_tenants_mark_does_not_make_a_restart_lose_other_tenants_sessions`,
`test_an_administrator_can_delete_a_session_whatever_its_tenant_has_sealed`,
`BadPeer.ARequestThatCanBeNestedWithoutLimitIsInvalidAndItsConnectionGoesOn`, and the fuzzer `tests/fuzz/nesting.cc`, which stores,
reads back and passes on every mark that is taken.

**The cost.** A node walks each request's header once more. That was not measured by itself. No later release may use groups, or nest a
request's message in itself.
