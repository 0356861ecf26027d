// Makes a fork wait while another thread initialises a function's static variable. The child would
// otherwise wait for that thread for ever, at its own first use of the variable.
//
// The compiler surrounds each such initialisation with the calls below, in Boost's and fmt's
// headers too. In the client's shared objects the linker sends them here (cmake/package.cmake).
#include <cxxabi.h>
#include <pthread.h>

namespace shardkeep {
namespace {

// It prefers readers, so initialisations may nest. They are too few to starve a fork.
pthread_rwlock_t gate = PTHREAD_RWLOCK_INITIALIZER;

// Before our other handlers, so that a fork comes here last: what they wait for may need a static.
[[gnu::constructor(101)]] void install_handlers() {
  pthread_atfork([] { pthread_rwlock_wrlock(&gate); }, [] { pthread_rwlock_unlock(&gate); },
                 [] { gate = PTHREAD_RWLOCK_INITIALIZER; });
}

}  // namespace

using Guard = __cxxabiv1::__guard;

int real_acquire(Guard* guard) asm("__real___cxa_guard_acquire");
void real_release(Guard* guard) asm("__real___cxa_guard_release");
void real_abort(Guard* guard) asm("__real___cxa_guard_abort");
[[gnu::visibility("hidden")]] int begin_static(Guard* guard) asm("__wrap___cxa_guard_acquire");
[[gnu::visibility("hidden")]] void end_static(Guard* guard) asm("__wrap___cxa_guard_release");
[[gnu::visibility("hidden")]] void fail_static(Guard* guard) asm("__wrap___cxa_guard_abort");

int begin_static(Guard* guard) {
  pthread_rwlock_rdlock(&gate);
  const int must_initialise = real_acquire(guard);
  if (must_initialise == 0) pthread_rwlock_unlock(&gate);
  return must_initialise;
}

void end_static(Guard* guard) {
  real_release(guard);
  pthread_rwlock_unlock(&gate);
}

void fail_static(Guard* guard) {
  real_abort(guard);
  pthread_rwlock_unlock(&gate);
}

}  // namespace shardkeep
