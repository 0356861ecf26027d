# W764: C listed a session under another name

**Found by** an independent test of the clients, by a model.

**How it showed.** Python may create a name with a zero byte in it. C listed the part before that byte, which may be another session's name.

**Cause.** The callback takes a C string.

**Fix.** C leaves such names out, since none of its calls could reach them. Failing the listing would have let one such name break it for good.

**Test.** `test_c_lists_no_name_that_does_not_exist`.
