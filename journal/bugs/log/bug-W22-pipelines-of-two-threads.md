# W22: a `gather` left a hole while a second thread wrote

**How it showed.** A write of a `gather` failed, and later ones of the same `gather` were stored. Found by the outside review of
`0f9f5e8`.

**The cause.** A handle had one pipeline, in Python and in C++. Another thread's write failed behind the first, ended that
pipeline and began a new one, which the rest of the `gather` then joined.

**The fix.** Each thread has its own pipeline on a handle, in both languages (`app/client/pipelines.h`). The review's trial kept
one pipeline, and let each thread end only its own part. That lost, by reasoning: while several threads keep retrying, the failed
pipeline may never end.

**Tests.** `test_a_gather_leaves_no_hole_while_another_thread_writes`.

**The cost.** Each write takes a mutex. In C++, a thread that has begun a pipeline continues that one, and not a later one of
another thread.
