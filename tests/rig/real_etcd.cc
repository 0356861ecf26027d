#include "tests/rig/real_etcd.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <boost/asio/ip/tcp.hpp>
#include <csignal>

#include "base/check.h"
#include "io/etcd/api.pb.h"
#include "io/etcd/etcd.h"
#include "io/etcd/grpc_client.h"

namespace shardkeep {
namespace {

using boost::asio::ip::tcp;

std::vector<uint16_t> free_ports(boost::asio::io_context& io, const std::string& host, int count) {
  std::vector<tcp::acceptor> held;
  std::vector<uint16_t> ports;
  for (int i = 0; i < count; ++i) {
    held.emplace_back(io, tcp::endpoint(boost::asio::ip::make_address(host), 0));
    ports.push_back(held.back().local_endpoint().port());
  }
  return ports;
}

// A loopback address of this process's own, so that tests side by side cannot take the same port.
std::string own_host() {
  const pid_t pid = getpid();
  return fmt::format("127.{}.{}.{}", 64 + (pid >> 16), pid >> 8 & 255, pid & 255);
}

pid_t spawn(std::vector<std::string> words, const std::string& log) {
  std::vector<char*> argv;
  for (std::string& word : words) argv.push_back(word.data());
  argv.push_back(nullptr);
  const pid_t pid = fork();
  check(pid >= 0, "fork works");
  if (pid > 0) return pid;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  const int fd = open(log.c_str(), O_WRONLY | O_CREAT, 0644);
  dup2(fd, STDOUT_FILENO);
  dup2(fd, STDERR_FILENO);
  execvp(argv[0], argv.data());
  _exit(127);
}

}  // namespace

RealEtcd::RealEtcd(int members, const std::string& parent_folder) {
  std::string pattern = parent_folder + "/shardkeep-etcd-XXXXXX";
  check(mkdtemp(pattern.data()) != nullptr, "there is a folder for etcd");
  folder_ = pattern;
  const auto ports = free_ports(loop_.io(), own_host(), 2 * members);
  client_ports_.assign(ports.begin(), ports.begin() + members);
  const auto url = [&](int i) { return fmt::format("http://{}:{}", own_host(), ports[i]); };
  std::vector<std::string> cluster;
  for (int i = 0; i < members; ++i) cluster.push_back(fmt::format("m{}={}", i, url(members + i)));
  for (int i = 0; i < members; ++i) {
    const std::string path = folder_ / std::to_string(i);
    pids_.push_back(spawn({"etcd", fmt::format("--name=m{}", i), "--data-dir=" + path,
                           "--listen-client-urls=" + url(i), "--advertise-client-urls=" + url(i),
                           "--listen-peer-urls=" + url(members + i),
                           "--initial-advertise-peer-urls=" + url(members + i),
                           fmt::format("--initial-cluster={}", fmt::join(cluster, ",")),
                           "--heartbeat-interval=50", "--election-timeout=500"},
                          path + ".log"));
  }
  for (int i = 0; i < members; ++i) {
    const auto kv = connect(i);
    const auto read = [&](auto done) { return kv->txn({.reads = {{"k"}}}, done); };
    for (int tries = 0; !await<KvReply>(read, 1s); ++tries) {
      check(tries < 300, "etcd starts; is it installed?");
      run_until([] { return false; }, 100ms);
    }
  }
}

RealEtcd::~RealEtcd() {
  for (const pid_t pid : pids_) kill(pid, SIGKILL);
  for (const pid_t pid : pids_) waitpid(pid, nullptr, 0);
  std::filesystem::remove_all(folder_);
}

std::string RealEtcd::endpoint(int member) const {
  return fmt::format("{}:{}", own_host(), client_ports_[member]);
}

std::unique_ptr<Kv> RealEtcd::connect(int member) {
  return *etcd_member(loop_.io(), endpoint(member));
}

int RealEtcd::leader() {
  for (size_t i = 0;; i = (i + 1) % pids_.size()) {
    GrpcClient grpc(loop_.io(), {own_host(), std::to_string(client_ports_[i])});
    const auto answer = await<std::string>(
        [&](auto done) { return grpc.call("/etcdserverpb.Maintenance/Status", "", done); });
    etcd::StatusResponse status;
    check(answer && status.ParseFromString(*answer), "every member answers");
    if (status.leader() == status.header().member_id()) return static_cast<int>(i);
  }
}

void RealEtcd::signal(int member, int number) {
  kill(pids_[member], number);
  siginfo_t info;
  const int state = number == SIGSTOP ? WSTOPPED : number == SIGCONT ? WCONTINUED : WEXITED;
  waitid(P_PID, pids_[member], &info, state | WNOWAIT);
}

void RealEtcd::set_full(bool full) {
  etcd::AlarmRequest request;
  request.set_action(full ? etcd::AlarmRequest::ACTIVATE : etcd::AlarmRequest::DEACTIVATE);
  request.set_type(etcd::AlarmRequest::NOSPACE);
  GrpcClient grpc(loop_.io(), {own_host(), std::to_string(client_ports_[0])});
  const auto answer = await<std::string>([&](auto done) {
    return grpc.call("/etcdserverpb.Maintenance/Alarm", request.SerializeAsString(), done);
  });
  check(answer.ok(), "etcd sets its alarm");
}

void RealEtcd::run_until(const std::function<bool()>& done, Duration limit) {
  bool expired = false;
  const Pending timer = loop_.runtime().clock.after(limit, [&] { expired = true; });
  loop_.io().restart();
  while (!expired && !done()) loop_.io().run_one();
}

}  // namespace shardkeep
