// The C++ and C side of commits.py. Usage: shardkeep-commits c++|c BLOCKS BYTES
// For each line "batch N" or "commit N" it makes N such calls, and answers with an empty line.
#include <cstdlib>
#include <iostream>
#include <vector>

#include "shardkeep.h"
#include "shardkeep/client.h"

namespace {

using namespace shardkeep;

template <typename Call>
int serve(Call call) {
  std::string kind;
  for (int calls = 0; std::cin >> kind >> calls; std::cout << std::endl) {
    for (; calls > 0; --calls) {
      if (!call(kind)) return 1;
    }
  }
  return 0;
}

int serve_in_cpp(size_t count, std::span<std::byte> data) {
  Client client = *Client::connect({.timeout = std::chrono::minutes(5)});
  Session session = *client.resume("bench");
  const std::vector blocks(count, BlockToAppend{data});
  return serve([&](const std::string& kind) {
    if (kind == "truncate") return session.truncate(0).ok();
    if (kind == "batch") return session.append_batch(blocks).status().ok();
    return session.commit({.appends = blocks}).ok();
  });
}

int serve_in_c(size_t count, std::span<std::byte> data) {
  const shardkeep_client_options options{.timeout_ms = 300'000};
  shardkeep_client* client = nullptr;
  shardkeep_session* session = nullptr;
  shardkeep_connect(&options, &client, nullptr);
  shardkeep_resume(client, "bench", &session, nullptr);
  std::vector blocks(count, shardkeep_block{.data = data.data(), .size = data.size()});
  const int status = serve([&](const std::string& kind) {
    if (kind == "truncate") return shardkeep_truncate(session, 0, nullptr) == SHARDKEEP_OK;
    if (kind == "batch")
      return shardkeep_append_batch(session, blocks.data(), count, nullptr) == SHARDKEEP_OK;
    return shardkeep_commit(session, SHARDKEEP_END, nullptr, 0, blocks.data(), count, nullptr) ==
           SHARDKEEP_OK;
  });
  shardkeep_session_close(session);
  shardkeep_client_close(client);
  return status;
}

}  // namespace

int main(int count, char** words) {
  if (count != 4) return 2;
  std::vector<std::byte> data(std::stoul(words[3]), std::byte{1});
  return (std::string(words[1]) == "c" ? serve_in_c : serve_in_cpp)(std::stoul(words[2]), data);
}
