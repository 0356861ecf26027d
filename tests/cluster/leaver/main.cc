// A program that exits while its client is alive: cluster_leaver SEEDS STORY
//
// Whenever one of the client's threads joins another, it is held up, as on a busy machine. So
// ThreadSanitizer, which looks one second after the exit has begun, finds any that needs a join.
#include <dlfcn.h>
#include <pthread.h>
#include <unistd.h>

#include <cstdlib>
#include <string_view>
#include <vector>

#include "shardkeep/client.h"

extern "C" [[gnu::visibility("default")]] int pthread_join(pthread_t thread, void** result) {
  if (gettid() != getpid()) sleep(5);
  return reinterpret_cast<decltype(&pthread_join)>(dlsym(RTLD_NEXT, "pthread_join"))(thread,
                                                                                     result);
}

namespace {

// Never freed. They are volatile so that the compiler keeps them for LeakSanitizer to find.
shardkeep::Client* volatile kept_client = nullptr;
std::vector<std::byte>* volatile kept_data = nullptr;

}  // namespace

int main(int argc, char** argv) {
  using namespace shardkeep;
  if (argc != 3) return 2;
  const std::string_view story = argv[2];
  Client client = *Client::connect({.seeds = argv[1], .timeout = std::chrono::seconds(60)});
  if (story == "BeforeItsFirstCallHasEnded") {
    client.open_async("s", {}, {});
    return 0;
  }
  Session session = *client.resume("s");
  kept_data = new std::vector<std::byte>(8 << 20, std::byte{1});
  if (story == "WithAClientThatItNeverDestroys") {
    kept_client = new Client(client);
  } else if (story == "DuringASmallWrite") {
    session.append_async(std::span(*kept_data).first(10), {}, {});
  } else if (story == "DuringLargeWrites") {
    if (!session.extend(*kept_data, {}, 1 << 20)) return 3;
    session.extend_async(*kept_data, {}, 1 << 20, {});
  } else {
    return 2;
  }
}
