// Included in every file of the portable wheel, so that it runs with the C++ library of GCC 11.
//
// GCC 12 gave std::condition_variable::wait a new version, which is the only newer symbol that we
// would use. The old one differs only in that pthread_cancel cannot unwind it, and we cancel no
// threads.
__asm__(
    ".symver _ZNSt18condition_variable4waitERSt11unique_lockISt5mutexE,"
    "_ZNSt18condition_variable4waitERSt11unique_lockISt5mutexE@GLIBCXX_3.4.11");
