// The oracle's notes on calls in progress.
#pragma once

#include "sim/campaign/oracle.h"

namespace shardkeep::sim {

inline SessionId id_of(const Handle& handle) { return SessionId{handle.log().manifest().id()}; }

// The call's callback owns it. So it ends without an answer, in doubt, if the client dies.
class Oracle::Call {
 public:
  Call(Oracle& oracle, Client& client, TrackedHandlePtr tracked, CallNumber number,
       std::string what);
  Call(const Call&) = delete;
  ~Call() { end(); }

  template <typename T>
  void note_answer(const Result<T>& result) {
    count(result ? "ok" : name_of(result.error().code));
    say(result ? "OK"
               : fmt::format("{}: {}", name_of(result.error().code), result.error().message));
  }
  template <typename T>
  void end(const Result<T>& result, const Then& then) {
    end();
    if (then) then(result ? Status(Ok{}) : result.error());
  }
  void end();
  std::string describe() const;

  Client& client;
  TrackedHandlePtr tracked;
  const CallNumber number;
  const Duration since;
  ClaimCheck::Ticket claim;
  bool is_a_stream = false;
  std::function<void()> at_end;                // While the model still knows the call.
  std::map<uint32_t, Version> first_versions;  // Of an owner's stream, unless a gap hid them.

 private:
  void count(std::string_view outcome);
  void say(std::string_view event);

  Oracle& oracle_;
  const std::string what_;
  bool ended_ = false;
};

struct Oracle::Copy {
  std::vector<std::byte> buffer;
  std::vector<HeldBlock> have;
};

struct Oracle::Streaming {
  StreamId id{};
  Blocks which{};
  Duration timeout{};
  Then then;
  // An owner's stream is fixed by the writes that were acknowledged when it was made.
  CallNumber latest_write_owed = 0;
  std::vector<uint32_t> indexes;     // Handed out so far.
  std::map<uint32_t, Block> blocks;  // Those of them that were not lost.
};

}  // namespace shardkeep::sim
