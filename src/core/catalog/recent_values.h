// The values that a node has recently read from etcd or written there. A session's changes come in
// bursts, so these are good guesses for the next swap to start from. The swap's comparison detects
// a wrong guess.
#pragma once

#include <algorithm>
#include <deque>

#include "base/bytes.h"
#include "core/catalog/kv.h"
#include "core/catalog/tuning.h"

namespace shardkeep {

class RecentValues {
 public:
  struct Value {
    std::string key;
    KvPage page;  // Of that key alone.
    Revision as_of = 0;
    Time noted;
  };

  void note(Value value) {
    std::erase_if(values_, [&](const Value& old) { return old.key == value.key; });
    const auto& entries = value.page.entries;
    if (!entries.empty() && entries.front().value.size() > kMaxRecentValueBytes) return;
    if (values_.size() == kMaxRecentValues) values_.pop_front();
    values_.push_back(std::move(value));
  }

  const Value* find(const std::string& key, Time noted_since) const {
    const auto found = std::ranges::find(values_, key, &Value::key);
    return found != values_.end() && found->noted > noted_since ? &*found : nullptr;
  }

  bool has_any(Time noted_since) const {
    return !values_.empty() && values_.back().noted > noted_since;
  }

 private:
  std::deque<Value> values_;  // Oldest first.
};

}  // namespace shardkeep
