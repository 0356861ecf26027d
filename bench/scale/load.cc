// Creates, opens or deletes numbered sessions as fast as it can, and prints one line of JSON.
//   shardkeep-many SEEDS create|open|delete PREFIX FIRST END CLIENTS SECONDS
// A session has one critical block of 1 KiB that depends on its name, and `open` checks it.
#include <shardkeep/client.h>

#include <algorithm>
#include <atomic>
#include <iostream>
#include <thread>

namespace shardkeep {
namespace {

constexpr int kCallersOfAClient = 8;

std::vector<std::byte> block_of(const std::string& name) {
  std::vector<std::byte> block(1024);
  for (size_t i = 0; i < block.size(); ++i)
    block[i] = static_cast<std::byte>(name[i % name.size()]);
  return block;
}

bool perform(Client& client, const std::string& mode, const std::string& name) {
  if (mode == "delete") return client.remove(name).ok();
  Result<Session> session =
      mode == "create" ? client.create(name, {.critical_first = 1}) : client.open(name);
  if (!session) return false;
  if (mode == "create") return session->append(block_of(name)).ok();
  const auto block = session->read(0);
  return block && std::ranges::equal(block->data, block_of(name));
}

int run(const std::vector<std::string>& words) {
  using std::chrono::steady_clock;
  std::vector<Client> clients;
  for (int left = std::stoi(words[5]); left > 0; --left) {
    Result<Client> client = Client::connect({.seeds = words[0]});
    if (!client) return 1;
    clients.push_back(*std::move(client));
  }
  std::atomic next = std::stol(words[3]);
  const auto end = std::stol(words[4]);
  std::atomic done = 0;
  std::atomic errors = 0;
  const auto began = steady_clock::now();
  const auto stop = began + std::chrono::seconds(std::stoi(words[6]));
  std::vector<std::jthread> callers(kCallersOfAClient * clients.size());
  for (size_t i = 0; i < callers.size(); ++i) {
    callers[i] = std::jthread([&, &client = clients[i % clients.size()]] {
      while (steady_clock::now() < stop) {
        const auto number = next++;
        if (number >= end) return;
        ++(perform(client, words[1], words[2] + std::to_string(number)) ? done : errors);
      }
    });
  }
  callers.clear();
  const std::chrono::duration<double> took = steady_clock::now() - began;
  std::cout << R"({"done":)" << done << R"(,"errors":)" << errors << R"(,"s":)" << took.count()
            << "}\n";
  return 0;
}

}  // namespace
}  // namespace shardkeep

int main(int argc, char** argv) { return argc == 8 ? shardkeep::run({argv + 1, argv + argc}) : 2; }
