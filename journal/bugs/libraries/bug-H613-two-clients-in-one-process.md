# H613: loading libshardkeep.so beside the Python package aborted the process

**Found by** an independent test of the real programs, by a model.

**Cause.** Each has its own copy of the generated messages, and both use the system's libprotobuf. Each registered the same
files there as it was loaded, and protobuf aborts at that. Two releases of the library would have done the same.

**Fix.** The shared objects no longer register at load. Protobuf registers a file when reflection first needs it, and the client uses none on
its messages.

**What lost.** Debian's static libprotobuf cannot be linked into a shared object. Lite messages have no registry, but nodes need reflection, so the
client would be compiled twice, and most tests would run the other copy. Another package name for Python would mend only that pair.

**Cost.** The fix wraps an internal symbol of protobuf. If a release renames it, the tests fail.

**Tests.** `test_the_library_loads_beside_the_python_package`, and `test_three_copies_of_the_client_take_turns_at_a_session`. Both abort without the fix.
