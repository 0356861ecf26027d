#include "io/crypto/openssl.h"

#include <openssl/ssl.h>
#include <pthread.h>

#include <cstdlib>

namespace shardkeep {
namespace {

// Threads in OpenSSL hold this as readers. They would starve a fork if writers were not preferred.
pthread_rwlock_t gate = PTHREAD_RWLOCK_WRITER_NONRECURSIVE_INITIALIZER_NP;
bool is_exiting = false;
thread_local int nested_uses = 0;

// Exit handlers run in reverse order. Ours is registered as the library is loaded, so it runs after
// the application's, which may still make calls. OpenSSL must then add none of its own. If another
// library has already made it do so, that one frees OpenSSL's tables only after ours.
[[gnu::constructor(102)]] void install_handlers() {
  pthread_atfork([] { pthread_rwlock_wrlock(&gate); }, [] { pthread_rwlock_unlock(&gate); },
                 [] { gate = PTHREAD_RWLOCK_WRITER_NONRECURSIVE_INITIALIZER_NP; });
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
  std::atexit([] {
    pthread_rwlock_wrlock(&gate);
    is_exiting = true;
    pthread_rwlock_unlock(&gate);
  });
}

// OpenSSL would otherwise free a thread's state as the thread ends, under one of its locks.
struct ThreadEnd {
  ~ThreadEnd() {
    if (const OpenSslUse use; use) OPENSSL_thread_stop();
  }
};

}  // namespace

OpenSslUse::OpenSslUse() {
  if (nested_uses++ == 0) {
    pthread_rwlock_rdlock(&gate);
    thread_local const ThreadEnd at_end;
  }
  is_allowed_ = !is_exiting;
}

OpenSslUse::~OpenSslUse() {
  if (--nested_uses == 0) pthread_rwlock_unlock(&gate);
}

}  // namespace shardkeep
