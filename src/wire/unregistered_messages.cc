// Keeps the client's shared objects out of protobuf's registry of messages.
//
// Generated code registers its files as it is loaded, and protobuf aborts the process at a file
// that it has already. The linker sends those calls here (cmake/package.cmake). Only reflection
// needs the registry. It registers a file at its first use, and the client uses none on ours.

extern "C" void skip_registration() asm(
    "__wrap__ZN6google8protobuf8internal20AddDescriptorsRunnerC1EPKNS1_15DescriptorTableE");

extern "C" void skip_registration() {}
