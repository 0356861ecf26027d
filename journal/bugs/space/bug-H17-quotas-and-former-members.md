# H17: former members shrank every quota

**How it showed.** After machines had been replaced under new names, a tenant could fill only a part of its quota. Found by
the outside review of `0f9f5e8`.

**The cause.** Each node allows an even share, and divided by all names that the cluster had ever had.

**The fix.** It divides by the present members, up or down (`MemberList::size`). Background work is still paced by all names,
so it slows down with every former member. An attempt to change that too was undone: the tests in
`tests/core/repair/crowd_test.cc` use forgotten members to stand for a large fleet, and failed.

**Tests.** `test_a_tenant_can_use_its_quota_after_the_machines_have_been_replaced`, and
`Admin.ALateForgetSparesANodeThatHasRunSince`.

**The cost,** by reasoning: none.
