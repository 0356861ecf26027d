# H765: the example in Go panicked on a slice of a struct's field

**Found by** an independent test of the clients, by a model.

**How it showed.** `Extend` panicked if its slice lay in a struct that also has a pointer.

**Cause.** A helper took the address, so cgo could not see that only the slice was meant, and checked the whole struct.

**Fix.** The address is taken in the call. It costs nothing.

**Test.** `test_go_saves_any_slice`.
