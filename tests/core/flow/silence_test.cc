// Which bytes count as a peer's sign of life after a call to it has ended as UNREACHABLE (R11).
#include <gtest/gtest.h>

#include "core/flow/peers.h"
#include "sim/world/world.h"

namespace shardkeep {
namespace {

// Ends the first call with that reply. After that it answers none, but bytes may keep arriving.
class Trickle : public Transport {
 public:
  Trickle(Clock& clock, wire::Reply first, bool has_bytes)
      : clock_(clock), first_(std::move(first)), has_bytes_(has_bytes) {}

  Pending call(const Address& /*to*/, const wire::Request& /*request*/, CallBuffers /*buffers*/,
               ReplyHandler on_reply) override {
    return clock_.after(calls_++ == 0 ? 1ms : 1h, [this, on_reply] { on_reply(first_); });
  }
  Time last_arrival(const Address& /*from*/) const override {
    return has_bytes_ ? clock_.now() : Time::min();
  }

 private:
  Clock& clock_;
  wire::Reply first_;
  const bool has_bytes_;
  int calls_ = 0;
};

class UnreachablePeer : public testing::Test {
 protected:
  bool fails(bool has_bytes) {
    Trickle link(process_, reply_, has_bytes);
    Peers peers(process_.runtime(), link);
    Peer& peer = peers.at("0");
    const Time since = process_.now();
    peer.ping();
    for (; process_.now() < since + 30s; world_.run_for(10ms)) {
      if (peer.has_failed(since, process_.now())) return true;
    }
    return false;
  }

  sim::World world_{1};
  sim::Process& process_ = world_.spawn("reader");
  wire::Reply reply_ = reply_of(wire::Reply::UNREACHABLE);
};

// H506: a flooded link timed out two connections of three.
TEST_F(UnreachablePeer, HasNotFailedWhileAnotherOfItsConnectionsBringsBytes) {
  EXPECT_FALSE(fails(/*has_bytes=*/true));
}

TEST_F(UnreachablePeer, HasFailedIfNothingArrives) { EXPECT_TRUE(fails(/*has_bytes=*/false)); }

TEST_F(UnreachablePeer, HasFailedIfTheBytesAreThoseOfAnotherNodeAtItsAddress) {
  reply_ = not_the_addressee();
  reply_.set_arrived_ns(1);
  EXPECT_TRUE(fails(/*has_bytes=*/true));
}

}  // namespace
}  // namespace shardkeep
