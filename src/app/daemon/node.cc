#include "app/daemon/node.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <boost/asio/signal_set.hpp>
#include <csignal>

#include "app/daemon/arena_file.h"
#include "app/daemon/identity_file.h"
#include "app/daemon/witness_segment.h"
#include "core/server/server.h"
#include "core/store/storage.h"
#include "io/access/guard.h"
#include "io/crypto/tls.h"
#include "io/etcd/etcd.h"
#include "io/monitor/alarm_logger.h"
#include "io/monitor/endpoints.h"
#include "io/monitor/log.h"
#include "io/net/address.h"
#include "io/net/event_loop.h"

namespace shardkeep {
namespace {

constexpr Duration kStartCheckPeriod = 100ms;
constexpr int kChecksPerComplaint = 50;
constexpr Duration kStorageCheckPeriod = 1s;

// The members are declared in the order of their construction, and each needs those above it.
class Node {
 public:
  Node(NodeConfig config, std::shared_ptr<Tls> tls)
      : config_(std::move(config)),
        tls_(std::move(tls)),
        loop_({.tls = tls_}, {.connections = net::limits_of_node(),
                              .threads = {.most_threads = net::usable_cores()},
                              .dscp = *parse_dscp(config_.dscp)}) {}
  Node(const Node&) = delete;
  Node& operator=(const Node&) = delete;

  Status open() {
    for (const auto step :
         {&Node::open_etcd, &Node::open_storage, &Node::open_server, &Node::open_monitor}) {
      if (auto done = (this->*step)(); !done) return done;
    }
    return Ok{};
  }

  void run() {
    signals_.async_wait([this](auto cancelled, int) {
      if (!cancelled) stop();
    });
    announce_when_ready(1);
    keep_checking_storage();
    loop_.run();
    // The witness may have been removed since the last check.
    if (const std::string loss = what_a_restart_would_lose(); !loss.empty()) spdlog::warn(loss);
  }

 private:
  Status open_etcd() {
    for (const std::string& endpoint : config_.etcd) {
      auto member = etcd_member(loop_.io(), endpoint, tls_.get());
      if (!member) return Error{ErrorCode::kInvalid, "--etcd: " + member.error().message};
      etcd_.push_back(std::move(*member));
    }
    return Ok{};
  }

  Status open_storage() {
    auto file = IdentityFile::open(config_.dir, loop_.runtime().random);
    if (!file) return file.error();
    identity_file_ = std::move(*file);
    if (config_.arena.empty()) config_.arena = default_arena_path(identity().node);
    // The server checks this too, but by then a refused start would have allocated an arena.
    if (const Status same = check_identity(identity_file_->record(), identity()); !same) {
      return Error{same.error().code,
                   fmt::format("{} (the folder is {}, and the arena {})", same.error().message,
                               config_.dir, config_.arena)};
    }

    auto arena = ArenaFile::open(config_.arena, config_.memory_bytes);
    if (!arena) return arena.error();
    arena_.emplace(std::move(*arena));

    segment_.emplace(WitnessSegment::open(config_.arena, arena_->descriptor()));
    return Ok{};
  }

  Witness& witness() { return *segment_ ? (*segment_)->witness() : witness_of_this_run_; }

  // `rm`, `ipcrm` and logind's RemoveIPC can remove what this process is using. It goes on working,
  // so without this check nothing would show until the next start.
  std::string what_a_restart_would_lose() {
    const auto loss = [](std::string_view cause, std::string_view what) {
      return fmt::format(
          "{}, so this node loses {} when it stops. Treat its next restart as a "
          "reboot: restart such nodes one at a time, each when the last is ready",
          cause, what);
    };
    if (access(identity_file_->path().c_str(), F_OK) != 0) {
      return loss("the file node-id has been removed from --dir", "its identity and its data");
    }
    if (!arena_->is_at(config_.arena)) return loss("the arena's file has been removed", "its data");
    const Status kept = *segment_ ? (*segment_)->restore_if_removed() : segment_->error();
    return kept ? "" : loss(kept.error().message, "its votes");
  }

  void keep_checking_storage() {
    server_->set_host_alarm(what_a_restart_would_lose());
    storage_check_ =
        loop_.runtime().clock.after(kStorageCheckPeriod, [this] { keep_checking_storage(); });
  }

  NodeIdentity identity() const {
    return {.node = identity_file_->record().node,
            .cluster = config_.cluster,
            .name = config_.name,
            .address = config_.advertise,
            .rack = config_.rack,
            .zone = config_.zone};
  }

  Status open_server() {
    const Incarnation last = witness().incarnation();
    auto server = Server::open(loop_.runtime(), loop_.transport(), pointers_to(etcd_),
                               config_.server_settings(), identity(), *identity_file_,
                               arena_->memory(), witness());
    if (!server) {
      return Error{server.error().code, config_.arena + ": " + server.error().message};
    }
    server_ = std::move(*server);
    if (witness().incarnation() != last && !server_->store().sessions().empty()) {
      spdlog::warn(
          "the arena is a copy, is damaged, or has outlived its witness: its fragments are served, "
          "but its votes no longer count. In a container, keep the IPC namespace with the arena");
    }

    auto listening = listen();
    if (!listening) return listening.error();
    listening_ = std::move(*listening);
    spdlog::info("{} in rack {} listens at {}, with {} MiB in {}", config_.name, config_.rack,
                 config_.listen, config_.memory_bytes / kMiB, config_.arena);
    return Ok{};
  }

  Result<std::unique_ptr<Listening>> listen() {
    if (tls_ == nullptr) {
      return loop_.listen(config_.listen, *server_, {arena_->descriptor(), arena_->memory()});
    }
    auto guard = Guard::open(
        loop_.runtime(), *server_, server_->store(), [this] { return server_->fleet_size(); },
        std::bind_front(&Server::cached_manifest, server_.get()),
        std::filesystem::path(config_.tls) / kTokenKeysFile);
    if (!guard) return guard.error();
    guard_ = std::move(*guard);
    return loop_.listen(config_.listen, *guard_);
  }

  Status open_monitor() {
    alarm_logger_.emplace(loop_.runtime().clock, [this] { return server_->report(); });
    if (config_.http.empty()) return Ok{};
    auto endpoints =
        serve_endpoints(loop_, config_.http, *server_, std::bind_front(&Node::may_see_names, this));
    if (!endpoints) return Error{endpoints.error().code, "--http: " + endpoints.error().message};
    endpoints_ = std::move(*endpoints);
    return Ok{};
  }

  // HTTP is unencrypted, so sessions' names and tokens are served only on loopback.
  bool may_see_names(std::string_view token) const {
    if (!config_.allow_insecure && !is_loopback(parse_address(config_.http)->host)) return false;
    return guard_ == nullptr || guard_->is_administrator(token);
  }

  void announce_when_ready(int checks) {
    if (server_->ready()) return spdlog::info("ready");
    if (checks % kChecksPerComplaint == 0) {
      spdlog::warn("still waiting for etcd at {}", fmt::join(config_.etcd, ","));
    }
    start_check_ = loop_.runtime().clock.after(kStartCheckPeriod,
                                               [this, checks] { announce_when_ready(checks + 1); });
  }

  void stop() {
    spdlog::info("stopping");
    start_check_.reset();
    stopping_ = server_->stop([this] { loop_.stop(); });
    signals_.async_wait([this](auto cancelled, int) {
      if (!cancelled) loop_.stop();
    });
  }

  NodeConfig config_;
  std::shared_ptr<Tls> tls_;  // Null in a cluster without security, like the guard.
  EventLoop loop_;
  boost::asio::signal_set signals_{loop_.io(), SIGTERM, SIGINT};
  std::vector<std::unique_ptr<Kv>> etcd_;
  std::unique_ptr<IdentityFile> identity_file_;
  std::optional<ArenaFile> arena_;
  std::optional<Result<WitnessSegment>> segment_;
  Witness witness_of_this_run_;  // Used only if there is no segment.
  std::unique_ptr<Server> server_;
  std::unique_ptr<Guard> guard_;
  Pending listening_;
  std::optional<AlarmLogger> alarm_logger_;
  Pending endpoints_;
  Pending start_check_;
  Pending storage_check_;
  Pending stopping_;
};

}  // namespace

Status run_node(const NodeConfig& given) {
  auto config = complete(given);
  if (!config) return config.error();

  start_log(config->name, config->rack, config->log_level);
  std::signal(SIGPIPE, SIG_IGN);  // The node must survive if the reader of its log goes away.

  auto tls = config->tls.empty() ? std::shared_ptr<Tls>() : Tls::for_node(config->tls);
  if (!tls) return tls.error();

  Node node(std::move(*config), *std::move(tls));
  if (auto opened = node.open(); !opened) return opened;
  node.run();
  return Ok{};
}

}  // namespace shardkeep
