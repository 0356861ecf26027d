// A client works with nodes whose replies are altered on the way. It may fail, but not crash.
#include "tests/fuzz/small_cluster.h"
#include "tests/fuzz/tamper.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace shardkeep;
  FuzzedDataProvider input(data, size);
  int to_spare = input.ConsumeIntegral<uint8_t>();
  sim::Cluster cluster(fuzz::small_shape());
  const sim::Host* client = &cluster.client("client").host();
  cluster.network().tap([&](const sim::Packet& packet) {
    if (packet.reply == nullptr || packet.to != client || to_spare-- > 0) return;
    do fuzz::tamper(const_cast<wire::Reply&>(*packet.reply), input);
    while (input.ConsumeBool());
    to_spare = input.ConsumeIntegralInRange(0, 15);
  });
  fuzz::use_a_session(cluster);
  return 0;
}
