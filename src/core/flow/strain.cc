#include "core/flow/strain.h"

#include <algorithm>
#include <cmath>

namespace shardkeep {
namespace {

constexpr Duration kMemory = 1s;
// A node that is merely busy is overtaken now and then too, but serves far more than that.
constexpr double kFewestComplaints = 3.5;
constexpr double kPiecesPerComplaint = 12;
constexpr Duration kFirstTerm = 3s;
constexpr Duration kLongestTerm = 20s;
constexpr Duration kContendedFor = 20ms;

bool is_piece(const wire::Request& request) { return request.get().length() > 0; }

}  // namespace

bool Strain::admit(const wire::Request& request) {
  if (request.ping().complaint()) on_complaint(runtime_.clock.now());
  if (!is_piece(request)) return true;
  if (is_crawling() && !request.get().last_resort()) return false;
  const Time now = runtime_.clock.now();
  if (now - faded_at_ > kMemory / 8) fade(now);
  ++pieces_;
  if (request.priority() == wire::RESUME_CRITICAL) last_critical_ = now;
  return true;
}

void Strain::annotate(const wire::Request& request, wire::Reply& reply) const {
  reply.set_crawling(is_crawling());
  reply.set_contended(request.priority() == wire::RESUME_BULK &&
                      last_critical_ > runtime_.clock.now() - kContendedFor);
}

void Strain::fade(Time now) {
  const double left = std::exp(-std::chrono::duration<double>(now - faded_at_) / kMemory);
  pieces_ *= left;
  complaints_ *= left;
  faded_at_ = now;
}

// Once nobody asks any more, nobody complains. So the verdict runs out, later with each relapse.
void Strain::on_complaint(Time now) {
  fade(now);
  if (++complaints_ < std::max(kFewestComplaints, pieces_ / kPiecesPerComplaint)) return;
  if (!is_crawling()) {
    const bool relapsed = crawling_until_ > now - kLongestTerm;
    term_ = relapsed ? std::min(3 * term_, kLongestTerm) : kFirstTerm;
    runtime_.counters.add("holder.found_crawling");
  }
  crawling_until_ = now + term_;
}

}  // namespace shardkeep
