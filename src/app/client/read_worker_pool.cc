#include "app/client/read_worker_pool.h"

#include <future>
#include <thread>

namespace shardkeep {
namespace {

constexpr size_t kSmallestBlockBytes = 512 * kKiB;

}  // namespace

// A thread with connections of its own. It inherits the client thread's blocked signals, and never
// waits for that thread, so waiting for it cannot deadlock.
class Crew::Hand {
 public:
  explicit Hand(std::unique_ptr<EventLoop> loop)
      : loop_(std::move(loop)),
        peers_(loop_->runtime(), loop_->transport()),
        inflow_(loop_->runtime(), Throttle::Direction::kIn),
        thread_([this] { loop_->run(); }) {}

  ~Hand() {
    loop_->stop();
    thread_.join();
  }

  // `report` runs on the hand's thread, once it has let go of the plan's memory.
  void start(const void* errand, GatherPlan plan, std::function<void(bool)> report) {
    loop_->post([this, errand, plan = std::move(plan), report = std::move(report)]() mutable {
      const auto end = [this, errand, report](bool ok) {
        gathers_.erase(errand);
        report(ok);
      };
      plan.on_late = nullptr;  // It belongs to the client's thread.
      plan.on_short = [this, errand, end] {
        gathers_[errand].abort = loop_->runtime().clock.after({}, [this, end] {
          loop_->runtime().counters.add("crew.short");
          end(false);
        });
      };
      gathers_[errand].work =
          gather(peers_, inflow_, std::move(plan), [end](const Status& s) { end(s.ok()); });
    });
  }

  void cancel(const void* errand) {
    wait_for([&] { gathers_.erase(errand); });
  }

  void add_counters_to(std::map<std::string, uint64_t>& sums) {
    wait_for([&] {
      for (const auto& [name, value] : loop_->runtime().counters.values()) {
        sums[std::string(name)] += value;
      }
    });
  }

 private:
  struct Gather {
    Pending work;
    Pending abort;
  };

  void wait_for(const std::function<void()>& work) {
    const auto task = std::make_shared<std::packaged_task<void()>>(work);
    std::future<void> finished = task->get_future();
    loop_->post([task] { (*task)(); });
    finished.get();
  }

  std::unique_ptr<EventLoop> loop_;
  Peers peers_;
  Throttle inflow_;
  std::map<const void*, Gather> gathers_;
  std::thread thread_;
};

class Crew::Errand : public Operation {
 public:
  Errand(Crew& crew, Hand& hand, GatherPlan plan, Callback<Ok> done)
      : context_(crew.context_), hand_(&hand), plan_(std::move(plan)), done_(std::move(done)) {
    hand.start(this, plan_, [&home = crew.home_, weak = std::weak_ptr(self_)](bool ok) {
      home.post([weak, ok] {
        if (const auto self = weak.lock()) (*self)->on_report(ok);
      });
    });
  }

  ~Errand() override {
    if (hand_) hand_->cancel(this);
  }

 private:
  void on_report(bool ok) {
    hand_ = nullptr;
    if (ok) return finish(done_, Ok{});
    context_.runtime.counters.add("crew.handed_back");
    at_home_ = gather(context_.peers, context_.inflow, std::move(plan_), std::move(done_));
  }

  Context& context_;
  Hand* hand_;
  GatherPlan plan_;
  Callback<Ok> done_;
  std::shared_ptr<Errand*> self_ = std::make_shared<Errand*>(this);
  Pending at_home_;
};

Crew::Crew(EventLoop& home, Context& context, MakeLoop make_loop, Terms terms)
    : home_(home), context_(context), make_loop_(std::move(make_loop)), terms_(terms) {}

Crew::~Crew() = default;

// The client's own thread takes every third block, which keeps its measure of the link fresh.
Crew::Hand* Crew::choose_hand(const GatherPlan& plan) {
  if (plan.into.size() < kSmallestBlockBytes || plan.backlog_bytes < terms_.least_backlog_bytes ||
      context_.inflow.peak_bytes_per_s() < terms_.fast_bytes_per_s) {
    return nullptr;
  }
  while (hands_.size() < terms_.hands) hands_.push_back(std::make_unique<Hand>(make_loop_()));
  const size_t turn = turn_++ % (hands_.size() + 1);
  return turn < hands_.size() ? hands_[turn].get() : nullptr;
}

Pending Crew::fetch(GatherPlan plan, Callback<Ok> done) {
  Hand* hand = choose_hand(plan);
  if (!hand) return gather(context_.peers, context_.inflow, std::move(plan), std::move(done));
  context_.runtime.counters.add("crew.blocks");
  return std::make_unique<Errand>(*this, *hand, std::move(plan), std::move(done));
}

void Crew::add_counters_to(std::map<std::string, uint64_t>& sums) {
  for (const auto& hand : hands_) hand->add_counters_to(sums);
}

}  // namespace shardkeep
