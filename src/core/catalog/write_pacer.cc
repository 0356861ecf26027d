#include "core/catalog/write_pacer.h"

#include "core/catalog/tuning.h"

namespace shardkeep {

class WritePacer::Wait : public Operation {
 public:
  Wait(WritePacer& pacer, Urgency urgency, std::function<Pending()> begin)
      : pacer_(pacer), ticket_(urgency, pacer.tickets_++), begin_(std::move(begin)) {
    pacer_.waiting_.emplace(ticket_, this);
    pacer_.give_turns();
  }
  ~Wait() override { pacer_.waiting_.erase(ticket_); }

  void take_turn() { change_ = begin_(); }

 private:
  WritePacer& pacer_;
  const Ticket ticket_;
  const std::function<Pending()> begin_;
  Pending change_;
};

Pending WritePacer::in_turn(Urgency urgency, std::function<Pending()> begin) {
  return std::make_unique<Wait>(*this, urgency, std::move(begin));
}

void WritePacer::set_delay(Duration delay) {
  delay_ = delay;
  give_turns();
}

// The rest follows the latest answer, so it ends as soon as etcd is quick again.
void WritePacer::give_turns() {
  while (!waiting_.empty()) {
    const Time now = runtime_.clock.now();
    const Time turn = last_turn_ + rest_per_second_ * ((delay_ - kEtcdBusyAfter) / 1ms) / 1000;
    if (turn > now) {
      timer_ = runtime_.clock.after(turn - now, [this] { give_turns(); });
      return;
    }
    last_turn_ = now;
    const Duration mean = Duration(1s) * static_cast<int64_t>(fleet_size_) / kFleetChangesInFlight;
    rest_per_second_ = runtime_.random.around(mean);
    waiting_.extract(waiting_.begin()).mapped()->take_turn();
  }
}

}  // namespace shardkeep
