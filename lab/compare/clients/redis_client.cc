#include "redis_client.h"

#include <fmt/core.h>

#include <thread>
#include <utility>

namespace shardkeep::redis {
namespace {

constexpr std::chrono::milliseconds kPauseAfterFailure{5};

void run_once(Client::Meanwhile& meanwhile) {
  if (meanwhile) std::exchange(meanwhile, nullptr)();
}

auto getting(const std::string& key, std::span<std::byte> into, Client::Meanwhile& meanwhile) {
  return [&key, into, &meanwhile](Link& link, const Timeout& timeout) {
    if (!link.send(fmt::format("GET {}\r\n", key), timeout)) return false;
    run_once(meanwhile);
    return link.receive_block(into, timeout);
  };
}

}  // namespace

void Client::get(const std::string& key, std::span<std::byte> into, Meanwhile meanwhile) {
  on_primary(key, getting(key, into, meanwhile));
}

void Client::get_any(const std::string& key, std::span<std::byte> into, Meanwhile meanwhile) {
  const auto copies = slots_.copies_of(key);
  const auto get = getting(key, into, meanwhile);
  for (size_t turn = random_() % copies.size();; ++turn) {
    if (on_server(copies[turn % copies.size()], get, [] { return false; })) return;
  }
}

int Client::set(const std::string& key, std::span<const std::byte> block, int replicas,
                std::chrono::milliseconds wait, Meanwhile meanwhile) {
  const auto before =
      fmt::format("*3\r\n$3\r\nSET\r\n${}\r\n{}\r\n${}\r\n", key.size(), key, block.size());
  const auto after = fmt::format("\r\nWAIT {} {}\r\n", replicas, wait.count());
  int copies = 0;
  on_primary(key, [&](Link& link, const Timeout& timeout) {
    if (!link.send(before, block, after, timeout)) return false;
    run_once(meanwhile);
    const Reply stored = link.receive(timeout);
    if (!stored || stored->type != REDIS_REPLY_STATUS) return false;
    const Reply confirmed = link.receive(timeout);
    if (!confirmed || confirmed->type != REDIS_REPLY_INTEGER) return false;
    copies = 1 + static_cast<int>(confirmed->integer);
    return true;
  });
  return copies;
}

// A silent primary is given up only once it has been replaced, so a slow one loses no work.
void Client::on_primary(const std::string& key, const Attempt& attempt) {
  while (true) {
    const std::string primary = slots_.copies_of(key).front();
    const Timeout still_primary = [&] {
      slots_.doubt();
      return slots_.copies_of(key).front() == primary;
    };
    if (on_server(primary, attempt, still_primary)) return;
    if (still_primary()) std::this_thread::sleep_for(kPauseAfterFailure);
  }
}

bool Client::on_server(const std::string& address, const Attempt& attempt, const Timeout& timeout) {
  const auto [entry, is_new] = links_.try_emplace(address, address);
  Link& link = entry->second;
  const bool open = !is_new || (link.send("READONLY\r\n", timeout) && link.receive(timeout));
  if (open && attempt(link, timeout)) return true;
  links_.erase(entry);
  return false;
}

}  // namespace shardkeep::redis
