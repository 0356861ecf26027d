#include "io/net/name_lookup.h"

#include <netdb.h>
#include <sys/socket.h>
#include <unistd.h>

#include <boost/asio/post.hpp>
#include <cstring>
#include <deque>
#include <map>
#include <mutex>
#include <system_error>

#include "io/net/detached_thread.h"
#include "io/net/resolver_use.h"

namespace shardkeep::net {
namespace {

// The names that one loop looks up at once. It is more than a session has holders.
constexpr size_t kMaxLookupThreads = 32;

using Found = Result<std::vector<Endpoint>>;

// The resolver says that a name does not exist if it had no descriptor to read its files with.
Error lookup_error(int error) {
  const int probe = socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0);
  if (probe < 0 && is_shortage(errno)) return {kShortage, describe_errno(errno)};
  if (probe >= 0) close(probe);
  if (error == EAI_MEMORY || error == EAI_SYSTEM) return {kShortage, gai_strerror(error)};
  return {error == EAI_AGAIN ? kNoPath : ErrorCode::kUnavailable, gai_strerror(error)};
}

Error no_thread(const std::system_error& error) {
  return {kShortage, std::string("no thread to look up a name: ") + error.what()};
}

Found ask_the_resolver(const std::string& host) {
  begin_resolver_use();
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* list = nullptr;
  if (const int error = getaddrinfo(host.c_str(), nullptr, &hints, &list)) {
    return lookup_error(error);
  }
  std::vector<Endpoint> endpoints;
  for (const addrinfo* entry = list; entry != nullptr; entry = entry->ai_next) {
    std::memcpy(endpoints.emplace_back().data(), entry->ai_addr, entry->ai_addrlen);
  }
  freeaddrinfo(list);
  return endpoints;
}

// One loop's lookups. Asio makes it at the first use, and shuts it down with the loop.
class Lookups final : public boost::asio::io_context::service {
 public:
  inline static boost::asio::io_context::id id;

  explicit Lookups(boost::asio::io_context& io) : service(io) { link_->lookups = this; }

  Pending start(const HostPort& address, Callback<std::vector<Endpoint>> done) {
    auto request = std::make_unique<Request>();
    request->done = std::make_shared<Callback<std::vector<Endpoint>>>(
        [port = address.port, done = std::move(done)](Found found) {
          for (size_t i = 0; found && i < found->size(); ++i) (*found)[i].port(port);
          done(std::move(found));
        });
    const auto [host, is_new] = waiting_.try_emplace(address.host);
    std::erase_if(host->second, [](const auto& waiter) { return waiter.expired(); });
    host->second.push_back(request->done);
    if (is_new) queue_.push_back(address.host);
    start_threads();
    return request;
  }

 private:
  struct Request final : Operation {
    std::shared_ptr<Callback<std::vector<Endpoint>>> done;
  };

  // The threads' way back to the loop, which they may outlive.
  struct Link {
    void report(const std::string& host, const Found& found) {
      const std::lock_guard lock(mutex);
      if (lookups == nullptr) return;
      boost::asio::post(lookups->get_io_context(),
                        [to = lookups, host, found] { to->on_found(host, found); });
    }

    std::mutex mutex;
    Lookups* lookups = nullptr;
  };

  void start_threads() {
    for (; threads_ < kMaxLookupThreads && !queue_.empty(); ++threads_, queue_.pop_front()) {
      const std::string& host = queue_.front();
      try {
        const DetachedThread asking(
            [link = link_, host] { link->report(host, ask_the_resolver(host)); });
      } catch (const std::system_error& error) {
        link_->report(host, no_thread(error));
      }
    }
  }

  void on_found(const std::string& host, const Found& found) {
    const auto waiters = waiting_.extract(host);
    --threads_;
    start_threads();
    for (const auto& waiter : waiters.mapped()) {
      if (const auto done = waiter.lock()) (*done)(found);
    }
  }

  void shutdown() override {
    const std::lock_guard lock(link_->mutex);
    link_->lookups = nullptr;
  }

  const std::shared_ptr<Link> link_ = std::make_shared<Link>();
  std::map<std::string, std::vector<std::weak_ptr<Callback<std::vector<Endpoint>>>>> waiting_;
  std::deque<std::string> queue_;  // The hosts that have no thread yet.
  size_t threads_ = 0;
};

}  // namespace

Pending look_up(boost::asio::io_context& io, const HostPort& address,
                Callback<std::vector<Endpoint>> done) {
  return boost::asio::use_service<Lookups>(io).start(address, std::move(done));
}

}  // namespace shardkeep::net
