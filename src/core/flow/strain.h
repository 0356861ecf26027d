// What a node tells its callers about its own link. Each of them sees only its own few requests,
// and would have to learn by adding to the queue; the node hears from all. Only hints come of it.
#pragma once

#include "base/runtime.h"
#include "wire/message.pb.h"

namespace shardkeep {

class Strain {
 public:
  explicit Strain(Runtime runtime) : runtime_(runtime) {}

  // Takes note of a request. False if its sender should get those bytes elsewhere.
  [[nodiscard]] bool admit(const wire::Request& request);
  void annotate(const wire::Request& request, wire::Reply& reply) const;

 private:
  void fade(Time now);
  void on_complaint(Time now);
  bool is_crawling() const { return runtime_.clock.now() < crawling_until_; }

  Runtime runtime_;
  // Both fade, so they count about the last second.
  double pieces_ = 0;
  double complaints_ = 0;
  Time faded_at_{};
  Time crawling_until_ = Time::min();
  Duration term_{};
  Time last_critical_ = Time::min();
};

}  // namespace shardkeep
