// The real etcd under the traffic of 4,000 nodes, for journal/etcd-client.md. It needs the whole
// machine, so it runs only with --gtest_also_run_disabled_tests.
#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <csignal>

#include "catalog/registrar.h"
#include "etcd/etcd.h"
#include "tests/etcd/real_etcd.h"

namespace shardkeep {
namespace {

constexpr int kProcesses = 8;
constexpr int kNodesPerProcess = 500;
constexpr Duration kPhase = 20s;
constexpr size_t kManifestBytes = 4 * kKiB;

// The nodes of one process. They share a roster, as if they gossiped.
class Share {
 public:
  Share(int number, const std::vector<std::string>& endpoints) : nodes_(kNodesPerProcess) {
    for (Node& node : nodes_) {
      node.self.set_node(number * kNodesPerProcess + (&node - nodes_.data()) + 1);
      node.self.set_name(fmt::format("node-{}", node.self.node()));
      node.self.set_address(node.self.name());
      node.self.set_rack("rack");
      std::vector<Kv*> pointers;
      for (const auto& endpoint : endpoints) {
        pointers.push_back(node.kvs.emplace_back(*etcd_member(loop_.io(), endpoint)).get());
      }
      node.catalog.emplace(loop_.runtime(), pointers, "test");
    }
  }

  // Whether every node got through every phase.
  bool run(Time start) {
    bool all = phase("sign in", start, [this](Node& node) { sign_in(node); });
    all &= phase("swap", start + kPhase, [this](Node& node) { swap(node); });
    all &= phase("look up", start + 2 * kPhase, [this](Node& node) { look_up(node); });
    return all;
  }

 private:
  struct Node {
    wire::Member self;
    std::vector<std::unique_ptr<Kv>> kvs;
    std::optional<Catalog> catalog;
    std::optional<Registrar> registrar;
    Pending step;
  };

  bool phase(const char* name, Time start, const std::function<void(Node&)>& begin) {
    Clock& clock = loop_.runtime().clock;
    began_ = start;
    times_.clear();
    const Pending first =
        clock.after(start - clock.now(), [&] { std::ranges::for_each(nodes_, begin); });
    const Pending last = clock.after(start + kPhase - 1s - clock.now(), [&] { loop_.stop(); });
    loop_.run();
    if (times_.size() < nodes_.size()) {
      fmt::print("{}: only {} got through\n", name, times_.size());
      return false;
    }
    fmt::print("{}: median {} ms, slowest {} ms\n", name, times_[times_.size() / 2] / 1ms,
               times_.back() / 1ms);
    return true;
  }

  void succeed() { times_.push_back(loop_.runtime().clock.now() - began_); }

  void sign_in(Node& node) {
    const Registrar::Listener listener{
        [this](Revision) { succeed(); },
        [this](const wire::Rumour& rumour) { roster_.merge(rumour); },
        [](const wire::ClusterSettings&, Revision) {}};
    node.step = node.catalog->open({}, [this, &node, listener] {
      node.registrar.emplace(loop_.runtime(), *node.catalog, roster_, node.self, listener);
    });
  }

  void swap(Node& node) {
    const auto edit = [](const Catalog::Item&) {
      return Catalog::Change{std::string(kManifestBytes, 'm')};
    };
    node.step =
        node.catalog->update(node.self.name(), edit, Urgency::kForeground,
                             [this, &node](const auto& done) { done ? succeed() : swap(node); });
  }

  void look_up(Node& node) {
    node.step =
        node.catalog->get({node.self.name()}, Consistency::kAnyCopy,
                          [this, &node](const auto& done) { done ? succeed() : look_up(node); });
  }

  EventLoop loop_;
  Roster roster_{loop_.runtime().clock, [](const auto&) {}};
  std::vector<Node> nodes_;
  Time began_;
  std::vector<Duration> times_;
};

TEST(Fleet, DISABLED_StartsSwapsAndLooksUpAllAtOnceWithThreeMembersFrozen) {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);

  RealEtcd etcd(7);
  std::vector<std::string> endpoints;
  for (int i = 0; i < 7; ++i) endpoints.push_back(etcd.endpoint(i));
  const int leader = etcd.leader();
  for (int i = 1; i <= 3; ++i) etcd.signal((leader + i) % 7, SIGSTOP);

  const Time start = etcd.loop().runtime().clock.now() + 1s;
  std::vector<pid_t> children;
  std::fflush(stdout);
  for (int i = 0; i < kProcesses; ++i) {
    if (children.emplace_back(fork()) != 0) continue;
    const bool succeeded = Share(i, endpoints).run(start);
    std::fflush(stdout);
    _exit(succeeded ? 0 : 1);
  }
  for (const pid_t child : children) {
    int status = -1;
    waitpid(child, &status, 0);
    EXPECT_EQ(status, 0);
  }
}

}  // namespace
}  // namespace shardkeep
