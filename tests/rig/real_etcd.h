// Real etcd processes on loopback, which end with the test.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <vector>

#include "core/catalog/kv.h"
#include "io/net/event_loop.h"

namespace shardkeep {

class RealEtcd {
 public:
  // Returns once every member has answered a linearizable read.
  explicit RealEtcd(int members, const std::string& parent_folder = "/dev/shm");
  ~RealEtcd();

  EventLoop& loop() { return loop_; }
  std::string endpoint(int member) const;
  std::unique_ptr<Kv> connect(int member);
  int leader();
  void signal(int member, int number);
  // Raise and disarm the NOSPACE alarm, which is the state that etcd enters at its quota.
  void fill() { set_full(true); }
  void make_room() { set_full(false); }

  // Runs the loop until the operation that `begin` starts has finished, or `limit` has passed.
  template <typename T>
  Result<T> await(const std::function<Pending(Callback<T>)>& begin, Duration limit = 30s) {
    std::optional<Result<T>> result;
    const Pending pending = begin([&](Result<T> r) { result = std::move(r); });
    run_until([&] { return result.has_value(); }, limit);
    return result.value_or(Error{ErrorCode::kUnavailable, "no answer"});
  }
  void run_until(const std::function<bool()>& done, Duration limit);

 private:
  void set_full(bool full);

  EventLoop loop_;
  std::filesystem::path folder_;
  std::vector<uint16_t> client_ports_;
  std::vector<pid_t> pids_;
};

}  // namespace shardkeep
