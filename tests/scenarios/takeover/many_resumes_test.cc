// Many resumes in one process take turns (core/session/context/turnstile.h).
#include "core/session/sessions.h"
#include "core/session/tuning.h"
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

// The clock of a thread that always has something to do, until `is_busy` is cleared.
struct BusyClock final : Clock {
  explicit BusyClock(Clock& inner) : inner(inner) {}

  Time now() const override { return inner.now(); }
  Duration wall_time() const override { return inner.wall_time(); }
  Pending after(Duration delay, std::function<void()> fire) override {
    return inner.after(delay, std::move(fire));
  }
  Pending when_idle(std::function<void()> fire) override {
    return after(is_busy ? 1h : 0h, std::move(fire));
  }

  Clock& inner;
  bool is_busy = true;
};

class ManyResumes : public testing::Test {
 protected:
  static constexpr size_t kSessions = 3 * kOpeningsAtOnce;

  ManyResumes() {
    for (size_t i = 0; i < kSessions; ++i) {
      EXPECT_TRUE(ScriptedSession::create(s_.client("a"), std::to_string(i), {}).ok());
    }
  }

  void resume_all() {
    for (size_t i = 0; i < kSessions; ++i) {
      calls_.push_back(resume_session(context_, std::to_string(i), kScriptTimeout,
                                      [this](const Result<std::unique_ptr<Handle>>& resumed) {
                                        EXPECT_TRUE(resumed.ok());
                                        most_under_way_ =
                                            std::max(most_under_way_, begun_.size() - ended_++);
                                      }));
    }
  }

  Scenario s_;
  Process& process_ = s_.client("b").process();
  BusyClock clock_{process_.runtime().clock};
  Runtime runtime_{clock_, process_.runtime().random, process_.runtime().counters,
                   process_.runtime().buffers};
  Context context_{runtime_, process_.transport(), {s_.nodes().front().host().address}};
  std::vector<PendingCall> calls_;
  std::set<uint64_t> begun_;
  const GatePtr watch_ = s_.hold(requests(Request::kPromise) & [this](const Packet& packet) {
    begun_.insert(packet.request->promise().slot().extent());
    return false;
  });
  size_t ended_ = 0;
  size_t most_under_way_ = 0;
};

TEST_F(ManyResumes, EndOneAfterAnotherWhileTheThreadIsBusy) {
  GatePtr promises = s_.hold(requests(Request::kPromise));
  resume_all();
  s_.wait(10ms);
  promises->release();
  promises = nullptr;
  ASSERT_TRUE(s_.world().run_until([&] { return ended_ == kSessions; }));
  EXPECT_EQ(most_under_way_, kOpeningsAtOnce);
}

TEST_F(ManyResumes, DoNotWaitForThoseWhoseNodesAreSilent) {
  clock_.is_busy = false;
  std::set<uint64_t> stuck;
  const GatePtr silent = s_.hold(requests(Request::kPromise) & [&](const Packet& packet) {
    const uint64_t extent = packet.request->promise().slot().extent();
    if (stuck.size() < kSessions - 1) stuck.insert(extent);
    return stuck.contains(extent);
  });
  resume_all();
  s_.wait(10ms);
  EXPECT_EQ(ended_, 1);
}

TEST_F(ManyResumes, ThatAreCancelledLeaveTheirTurnsToTheOthers) {
  const GatePtr promises = s_.hold(requests(Request::kPromise));
  resume_all();
  s_.wait(10ms);
  calls_.clear();
  begun_.clear();
  resume_all();
  s_.wait(10ms);
  EXPECT_EQ(begun_.size(), kOpeningsAtOnce);
}

}  // namespace
}  // namespace shardkeep::sim
