// Whole nodes get altered copies of real requests, through their guards, from callers of each role.
//
// Starting a cluster costs as much as hundreds of requests, so one cluster takes many inputs, and a
// crash may need those before it. They are left in requests-PID.scene, which is itself an input.
#include <unistd.h>

#include <fstream>

#include "coding/checksum.h"
#include "io/access/guard.h"
#include "tests/fuzz/samples.h"
#include "tests/fuzz/small_cluster.h"
#include "tests/fuzz/tamper.h"
#include "wire/extent.h"

namespace shardkeep::fuzz {
namespace {

constexpr int kRequestsForOneCluster = 500;
constexpr Duration kBetweenRequests = 2ms;
constexpr Duration kAfterLastRequest = 2s;

// The last two have no right to anything that is there.
enum Caller : uint8_t { kNode, kAdministrator, kOwner, kRival, kAnonymous };

class Scene {
 public:
  Scene() : cluster_(small_shape()) {
    leave_a_session(cluster_);
    const std::string key(64, 'a');
    const std::string keys_file = fmt::format("requests-{}.keys", getpid());
    std::ofstream(keys_file) << key;
    for (sim::Node& node : cluster_.nodes()) admit_callers(node, keys_file, *TokenKeys::parse(key));
    std::filesystem::remove(keys_file);
  }
  Scene(const Scene&) = delete;
  Scene& operator=(const Scene&) = delete;
  // The last scene is destroyed at exit, after the thread's own variables, such as its coding
  // tables. So the cluster must not run here.
  ~Scene() { std::filesystem::remove(log_name_); }

  // An input is a series of steps, each after its length, so inputs can be joined.
  void play(std::string_view input) {
    while (!input.empty()) {
      const std::string_view step = input.substr(1, static_cast<uint8_t>(input.front()));
      input.remove_prefix(1 + step.size());
      log_ << static_cast<char>(step.size()) << step << std::flush;
      FuzzedDataProvider choices(reinterpret_cast<const uint8_t*>(step.data()), step.size());
      attack(choices);
      cluster_.world().run_for(kBetweenRequests);
    }
    if (is_over()) cluster_.world().run_for(kAfterLastRequest);
  }

  bool is_over() const { return requests_ >= kRequestsForOneCluster; }

 private:
  void admit_callers(sim::Node& node, const std::string& keys_file, const TokenKeys& keys) {
    Guard& guard = *guards_.emplace_back(*Guard::open(
        node.process().runtime(), node.server(), node.server().store(),
        [&node] { return node.server().fleet_size(); },
        std::bind_front(&Server::cached_extents, &node.server()),
        std::bind_front(&Server::address_of_member, &node.server()), keys_file));
    const std::array<std::string, 5> tokens = {
        "", *keys.issue({}), *keys.issue({kTenant, 32 * kKiB}), *keys.issue({"rival"}), ""};
    auto& services = services_.emplace_back();
    for (const Caller caller : {kNode, kAdministrator, kOwner, kRival, kAnonymous}) {
      services.push_back(guard.admit([caller] { return caller == kNode; }));
      wire::Request hello;
      hello.mutable_hello()->set_token(tokens[caller]);
      services.back()->handle(hello, {}, [](const wire::Reply&, const Bytes&) {});
    }
  }

  void attack(FuzzedDataProvider& input) {
    static const auto samples = sample_requests();
    const auto& kind = samples[input.ConsumeIntegralInRange<size_t>(0, samples.size() - 1)];
    auto [node, request] = kind[input.ConsumeIntegralInRange<size_t>(0, kind.size() - 1)];
    const Caller caller = input.PickValueInArray(
        {kNode, kNode, kNode, kAdministrator, kOwner, kOwner, kRival, kAnonymous});
    const std::vector<std::byte> payload(input.ConsumeIntegralInRange(0, 8));
    const bool true_checksum = input.ConsumeBool();
    do tamper(request, input);
    while (input.ConsumeBool());
    if (request.has_put() && true_checksum) sign(*request.mutable_put(), payload);

    ConnectionService& service = *services_[node][caller];
    Bytes receive_buffer =
        payload.empty() ? Bytes{} : service.receive_buffer_for(request, payload.size());
    std::ranges::fill(receive_buffer.span, std::byte{0});
    const bool may_succeed = caller < kRival || request.has_hello() || request.has_ping();
    service.handle(request, std::move(receive_buffer), [=](const wire::Reply& reply, const Bytes&) {
      check(may_succeed || (reply.status() != wire::Reply::OK &&
                            reply.body_case() == wire::Reply::BODY_NOT_SET),
            "a caller without the right gets nothing");
    });
    ++requests_;
  }

  static void sign(wire::Put& put, ByteView payload) {
    put.set_checksum(fragment_checksum(ExtentId{put.slot().extent()},
                                       static_cast<int>(put.slot().slot()), id_of(put.header()),
                                       payload));
  }

  const std::string log_name_ = fmt::format("requests-{}.scene", getpid());
  std::ofstream log_{log_name_, std::ios::binary};
  sim::Cluster cluster_;
  std::vector<std::unique_ptr<Guard>> guards_;
  std::vector<std::vector<std::unique_ptr<ConnectionService>>>
      services_;  // By node, then by caller.
  int requests_ = 0;
};

}  // namespace
}  // namespace shardkeep::fuzz

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static std::unique_ptr<shardkeep::fuzz::Scene> scene;
  if (!scene) scene = std::make_unique<shardkeep::fuzz::Scene>();
  scene->play({reinterpret_cast<const char*>(data), size});
  if (scene->is_over()) scene.reset();
  return 0;
}
