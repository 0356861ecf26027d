// Whole nodes get altered copies of all that a client and their peers have sent them, and then time
// to act on what they made of it.
#include "tests/fuzz/small_cluster.h"
#include "tests/fuzz/tamper.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace shardkeep;
  FuzzedDataProvider input(data, size);
  std::vector<std::pair<Address, wire::Request>> seen;
  sim::Cluster cluster(fuzz::small_shape());
  cluster.network().tap([&](const sim::Packet& packet) {
    if (packet.request == nullptr || packet.reply != nullptr || packet.request->has_ping()) return;
    seen.emplace_back(packet.to->address, *packet.request);
  });
  fuzz::use_a_session(cluster);
  cluster.client("client").crash();

  sim::Process& attacker = cluster.world().spawn("attacker");
  const std::vector<std::byte> payload(64);
  std::vector<Pending> calls;
  while (input.remaining_bytes() > 0) {
    auto [to, request] = seen[input.ConsumeIntegralInRange<size_t>(0, seen.size() - 1)];
    do fuzz::tamper(request, input);
    while (input.ConsumeBool());
    const ByteView sent = ByteView(payload).first(input.ConsumeIntegralInRange(0, 64));
    calls.push_back(attacker.call(to, request, {.payload = sent}, [](wire::Reply&) {}));
    cluster.world().run_for(1ms);
  }
  cluster.world().run_for(3s);
  return 0;
}
