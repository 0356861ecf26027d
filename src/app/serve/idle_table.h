// A bounded table of things that can be made again. It forgets those that nobody has used for long.
#pragma once

#include <chrono>
#include <list>
#include <map>
#include <optional>

namespace shardkeep::serve {

template <typename Key, typename Value>
class IdleTable {
 public:
  using Clock = std::chrono::steady_clock;
  explicit IdleTable(size_t capacity) : capacity_(capacity) {}

  bool empty() const { return places_.empty(); }

  // Counts as a use.
  std::optional<Value> find(const Key& key) {
    const auto place = places_.find(key);
    if (place == places_.end()) return std::nullopt;
    entries_.splice(entries_.end(), entries_, place->second);
    place->second->used = Clock::now();
    return place->second->value;
  }

  void put(const Key& key, Value value) {
    erase(key);
    if (places_.size() == capacity_) erase(entries_.front().key);
    places_[key] = entries_.insert(entries_.end(), {key, std::move(value), Clock::now()});
  }

  void erase(const Key& key) {
    if (const auto place = places_.extract(key)) entries_.erase(place.mapped());
  }

  void forget_unused_since(Clock::time_point moment) {
    while (!empty() && entries_.front().used < moment) erase(entries_.front().key);
  }

 private:
  struct Entry {
    Key key;
    Value value;
    Clock::time_point used;
  };

  const size_t capacity_;
  std::list<Entry> entries_;  // The longest idle first.
  std::map<Key, typename std::list<Entry>::iterator> places_;
};

}  // namespace shardkeep::serve
