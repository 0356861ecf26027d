// The DSCP marks: how they are written in settings, and that packets carry them.
#include <gmock/gmock.h>
#include <netinet/ip.h>
#include <netinet/tcp.h>

#include <cstring>
#include <set>

#include "io/net/limits.h"
#include "tests/io/net/rig.h"

namespace shardkeep::net {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr std::array<wire::Priority, kTrafficClasses> kOneOfEachClass = {
    wire::PACED, wire::WRITE, wire::RESUME_CRITICAL, wire::RESUME_BULK, wire::REPAIR_NO_MARGIN};

TEST(DscpSetting, ChangesOnlyTheClassesThatItNames) {
  EXPECT_EQ(*parse_dscp(""), kDefaultDscp);
  EXPECT_THAT(*parse_dscp("bulk=10,interactive=63"), ElementsAre(63, 34, 18, 10, 8));
  EXPECT_THAT(*parse_dscp("write=1,critical=2,background=0"), ElementsAre(34, 1, 2, 0, 0));
  EXPECT_THAT(*parse_dscp("off"), ElementsAre(0, 0, 0, 0, 0));
}

TEST(DscpSetting, SaysWhatIsWrongWithIt) {
  for (const char* text : {"bulk=64", "bulk=256", "bulk=-1", "bulk=", "bulk", "bulk=1x", "a=1"}) {
    EXPECT_THAT(parse_dscp(std::string("write=1,") + text).error().message, HasSubstr(text));
  }
}

// Captures the TCP packets that go to a loopback address, or that come from it.
class Capture {
 public:
  struct Marks {
    std::set<int> on_syn;
    std::set<int> on_data;
  };

  Capture(const char* host, bool from_it) {
    const sockaddr_in address{AF_INET, 0, {inet_addr(host)}};
    (void)(from_it ? connect : bind)(fd_, reinterpret_cast<const sockaddr*>(&address),
                                     sizeof address);
    // Until it had an address, the socket took every TCP packet of the machine. Four large ones
    // fill it, and the kernel would then drop the first packets of the test. Some may still be on
    // their way, so it needs room too.
    const int room_bytes = 32 << 20;
    if (setsockopt(fd_, SOL_SOCKET, SO_RCVBUFFORCE, &room_bytes, sizeof room_bytes) != 0) {
      setsockopt(fd_, SOL_SOCKET, SO_RCVBUF, &room_bytes, sizeof room_bytes);
    }
    take(0);
  }
  Capture(const Capture&) = delete;
  ~Capture() { close(fd_); }

  bool is_permitted() const { return fd_ >= 0; }

  // Of the packets to or from `port` since the last call.
  Marks take(uint16_t port) const {
    Marks marks;
    std::array<char, 2048> packet{};
    while (recv(fd_, packet.data(), packet.size(), MSG_DONTWAIT) > 0) {
      iphdr ip{};
      tcphdr tcp{};
      std::memcpy(&ip, packet.data(), sizeof ip);
      std::memcpy(&tcp, &packet[4 * ip.ihl], sizeof tcp);
      if (ntohs(tcp.source) != port && ntohs(tcp.dest) != port) continue;
      if (tcp.syn) marks.on_syn.insert(ip.tos >> 2);
      if (ntohs(ip.tot_len) > 4 * (ip.ihl + tcp.doff)) marks.on_data.insert(ip.tos >> 2);
    }
    return marks;
  }

 private:
  int fd_ = socket(AF_INET, SOCK_RAW, IPPROTO_TCP);
};

class DscpOnTheWire : public testing::WithParamInterface<DscpMarks>, public Rig {
 protected:
  DscpOnTheWire() : Rig({.dscp = GetParam()}) {}
};

TEST_P(DscpOnTheWire, LongTrafficHasTheMarksOfItsClassAndTheSharedConnectionKeepsTheMostUrgent) {
  // With an address in common, the cases that run beside this one would fill its captures.
  const std::string host = inet_ntoa({htonl((127U << 24) | (1U << 23) | getpid())});
  const Capture requests(host.c_str(), false);
  const Capture replies(host.c_str(), true);
  if (!requests.is_permitted()) GTEST_SKIP() << "capturing packets needs root";
  const auto server = *loop.listen(host + ":0", echo);
  const Address to = host + ":" + std::to_string(server->port());
  // Echo sends no payload back, so these count as long without filling the captures.
  std::vector<std::byte> long_read(kLongRunBytes + 1);
  for (size_t traffic = 0; traffic < kTrafficClasses; ++traffic) {
    const wire::Request request = numbered(1, kOneOfEachClass[traffic]);
    for (int calls = 0; calls < 100 && count("net.dials") == traffic; ++calls) {
      run_for(kLongRunTime / 8);
      await(start(to, request, {{}, long_read}));
    }
    ASSERT_EQ(count("net.dials"), traffic + 1);
    Capture::Marks sent = requests.take(server->port());
    Capture::Marks answered = replies.take(server->port());
    const size_t outbound = std::array{0, 1, 0, 0, 4}[traffic];  // Streams ask as interactive.
    EXPECT_THAT(sent.on_syn, ElementsAre(GetParam()[outbound]));
    // A server learns the class from the first request, and until then uses the most urgent.
    EXPECT_THAT(answered.on_syn, ElementsAre(GetParam().front()));
    const size_t first = is_background(request.priority()) ? traffic : 0;
    EXPECT_THAT(sent.on_data, ElementsAre(GetParam()[first]));
    EXPECT_THAT(answered.on_data, ElementsAre(GetParam()[first]));

    await(start(to, request));
    sent = requests.take(server->port());
    answered = replies.take(server->port());
    EXPECT_THAT(sent.on_data, ElementsAre(GetParam()[outbound]));
    EXPECT_THAT(answered.on_data, ElementsAre(GetParam()[traffic]));
  }
}

INSTANTIATE_TEST_SUITE_P(, DscpOnTheWire,
                         testing::Values(kDefaultDscp, DscpMarks{46, 0, 26, 10, 1}, DscpMarks{}));

}  // namespace
}  // namespace shardkeep::net
