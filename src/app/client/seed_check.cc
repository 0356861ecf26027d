#include "app/client/seed_check.h"

#include "io/net/dial.h"

namespace shardkeep {
namespace {

constexpr Duration kGraceForSeeds = 2s;
// A dial that takes longer than this to fail counts as silence.
constexpr Duration kLongestRefusal = 1s;

class SeedCheck : public Operation {
 public:
  SeedCheck(EventLoop& loop, std::vector<Address> seeds, Callback<Ok> done)
      : loop_(loop), seeds_(std::move(seeds)), done_(std::move(done)) {
    timer_ = loop.runtime().clock.after(kGraceForSeeds, [this] { dial_next(); });
  }

 private:
  void dial_next() {
    if (has_been_answered(loop_)) return end(Ok{});
    timer_ = loop_.runtime().clock.after(kLongestRefusal, [this] { end(Ok{}); });
    dial_ = net::dial(loop_.io(), loop_.runtime(), seeds_.back(), {}, [this](auto stream) {
      if (stream || has_been_answered(loop_)) return end(Ok{});
      if (seeds_.size() == 1) {
        return end(Error{ErrorCode::kUnavailable,
                         "every seed refuses the connection: check their addresses, and that the "
                         "cluster is running (" +
                             seeds_.back() + ": " + stream.error().message + ")"});
      }
      seeds_.pop_back();
      timer_ = loop_.runtime().clock.after({}, [this] { dial_next(); });
    });
  }

  void end(Status status) {
    timer_ = nullptr;
    dial_ = nullptr;
    finish(done_, std::move(status));
  }

  EventLoop& loop_;
  std::vector<Address> seeds_;  // Those that have yet to refuse.
  Callback<Ok> done_;
  Pending timer_;
  Pending dial_;
};

}  // namespace

Pending check_seeds(EventLoop& loop, std::vector<Address> seeds, Callback<Ok> done) {
  return std::make_unique<SeedCheck>(loop, std::move(seeds), std::move(done));
}

bool has_been_answered(EventLoop& loop) {
  const auto& counters = loop.runtime().counters.values();
  const auto received = counters.find("net.bytes_received");
  return received != counters.end() && received->second > 0;
}

}  // namespace shardkeep
