# W763: an export to an async file succeeded and wrote nothing

**Found by** an independent test of the clients, by a model.

**How it showed.** `await session.export(file)` with a file of anyio returned the size, and left the file empty.

**Cause.** `write` returned a coroutine, which nobody awaited.

**Fix.** That is a `TypeError` now, as it already was for an import. It costs nothing.

**Test.** `test_an_export_refuses_a_file_whose_writes_must_be_awaited`.
