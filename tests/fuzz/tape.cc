#include "tests/fuzz/tape.h"

#include "base/check.h"

namespace shardkeep::fuzz {

const Tape::Answer& Tape::record(sim::Cluster& cluster, const Address& to,
                                 const wire::Request& request, CallBuffers buffers) {
  Answer& answer = tracks_[{to, request.body_case()}].emplace_back();
  answer.payload.resize(buffers.receive_bytes());
  bool answered = false;
  const Pending call =
      cluster.client("recorder")
          .process()
          .call(to, request, {buffers.payload, answer.payload}, [&](wire::Reply& reply) {
            answer.reply = reply;
            answered = true;
          });
  check(cluster.world().run_until([&] { return answered; }), "a healthy node answers");
  return answer;
}

const Tape::Answer& Tape::play(const Track& track, size_t number) const {
  const auto found = tracks_.find(track);
  if (found == tracks_.end()) return unreachable_;
  return found->second[std::min(number, found->second.size() - 1)];
}

Tape::Answer Tape::make_unreachable() {
  Answer answer;
  answer.reply.set_status(wire::Reply::UNREACHABLE);
  return answer;
}

}  // namespace shardkeep::fuzz
