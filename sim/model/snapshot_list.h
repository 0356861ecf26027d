// What the answers so far say about the snapshots that were taken under one session's name: which
// must be listed, which must not, and in what order. Each call gives a label of its own.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "sim/model/state.h"

namespace shardkeep::sim {

class SnapshotList {
 public:
  using Tick = uint32_t;

  Tick now() { return ++now_; }

  // `creators` are those of the sessions that the handle may be of. A call that is neither
  // confirmed nor refused is in doubt.
  void begin(const std::string& label, std::set<CallNumber> creators, uint32_t keep_last);
  // It has been acknowledged, or some answer has shown it. False if it was refused.
  [[nodiscard]] bool confirm(const std::string& label);
  [[nodiscard]] bool refuse(const std::string& label);  // False if it has been confirmed.

  // Its call has listed a second one (F1). The first has gone, and is called `first` from now on.
  void take_again(const std::string& label, const std::string& first);

  void begin_a_drop(const std::string& label) { ++taken_.at(label).drops; }
  void refuse_a_drop(const std::string& label) { --taken_.at(label).drops; }
  void note_gone(const std::string& label);

  // These two leave out that snapshots go with their session.
  bool may_be_dropped(const std::string& label) const;
  bool is_dropped(const std::string& label) const { return taken_.at(label).gone_by != kNever; }
  const std::set<CallNumber>& creators(const std::string& label) const {
    return taken_.at(label).creators;
  }

  // What is wrong with the answer of a call that began at `since`, if it is about that session.
  std::string judge(const std::vector<std::string>& listed, CallNumber creator, Tick since) const;
  // Takes an answer that has been judged right.
  void learn(const std::vector<std::string>& listed);
  // After a rollback of etcd, exactly these are listed, and no earlier call takes effect.
  void reset_to(const std::set<std::string>& listed);

 private:
  static constexpr Tick kNever = UINT32_MAX;

  struct Taken {
    std::set<CallNumber> creators;
    uint32_t keep_last = 0;
    Tick began = 0;
    Tick listed_by = kNever;
    Tick gone_by = kNever;
    bool is_refused = false;
    int drops = 0;
    std::set<const Taken*> listed_after = {};

    bool precedes(const Taken& other) const {
      return listed_by < other.began || other.listed_after.contains(this);
    }
    bool may_be_beside(const Taken& other) const;
  };

  bool may_push_out(const Taken& trimming, const Taken& old) const;
  bool has_pushed_out(const Taken& trimming, const Taken& old) const;

  Tick now_ = 0;
  std::map<std::string, Taken> taken_;
};

}  // namespace shardkeep::sim
