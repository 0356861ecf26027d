#include "slot_map.h"

#include <fmt/core.h>
#include <poll.h>

#include <algorithm>
#include <boost/crc.hpp>

#include "redis_link.h"

namespace shardkeep::redis {
namespace {

constexpr int kSlots = 16384;
constexpr int kSeedsAtOnce = 4;  // So that three frozen seeds cost nothing.

int slot_of(const std::string& key) {
  boost::crc_xmodem_t crc;
  crc.process_bytes(key.data(), key.size());
  return crc.checksum() % kSlots;
}

std::span<redisReply*> items(const redisReply& array) { return {array.element, array.elements}; }

}  // namespace

std::vector<std::string> SlotMap::copies_of(const std::string& key) {
  const std::lock_guard lock(mutex_);
  while (in_doubt_) in_doubt_ = !fetch();
  return copies_by_last_slot_.lower_bound(slot_of(key))->second;
}

void SlotMap::doubt() {
  const std::lock_guard lock(mutex_);
  in_doubt_ |= std::chrono::steady_clock::now() - fetched_ > kRetryAfter / 4;
}

bool SlotMap::fetch() {
  const Timeout none = [] { return false; };
  std::vector<Link> links;
  std::vector<pollfd> asked;
  for (int i = 0; i < kSeedsAtOnce; ++i) {
    Link& link = links.emplace_back(seeds_[next_seed_++ % seeds_.size()]);
    asked.push_back({link.send("CLUSTER SLOTS\r\n", none) ? link.descriptor() : -1, POLLIN});
  }
  if (poll(asked.data(), asked.size(), kRetryAfter.count()) <= 0) return false;
  const auto first = std::ranges::find_if(asked, &pollfd::revents) - asked.begin();
  const Reply ranges = links[first].receive(none);
  if (!ranges || ranges->type != REDIS_REPLY_ARRAY) return false;

  for (const redisReply* range : items(*ranges)) {  // First slot, last slot, then the servers.
    auto& copies = copies_by_last_slot_[items(*range)[1]->integer] = {};
    for (const redisReply* server : items(*range).subspan(2)) {
      copies.push_back(fmt::format("{}:{}", items(*server)[0]->str, items(*server)[1]->integer));
    }
  }
  fetched_ = std::chrono::steady_clock::now();
  return true;
}

}  // namespace shardkeep::redis
