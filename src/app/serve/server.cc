#include "app/serve/server.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <boost/asio/detached.hpp>
#include <boost/asio/signal_set.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/context/protected_fixedsize_stack.hpp>

#include "app/daemon/fatal_error.h"
#include "app/serve/connection.h"
#include "app/serve/fiber_context.h"
#include "app/serve/listener.h"
#include "app/serve/router.h"

namespace shardkeep::serve {
namespace {

namespace asio = boost::asio;

size_t most_connections(const ServeOptions& options) {
  rlimit files{};
  if (getrlimit(RLIMIT_NOFILE, &files) != 0) return options.connections;
  return std::min<double>(options.connections, kCallersShareOfDescriptors * files.rlim_cur);
}

class HttpService {
 public:
  HttpService(const ClientOptions& cluster, const ServeOptions& options)
      : router_{Callers(cluster), Memory(options.memory_bytes), cluster.timeout},
        listener_(io_, options, router_.callers.need_tokens()),
        most_connections_(most_connections(options)) {
    router_.checks_host = !listener_.is_unix && !listener_.tls;
  }

  void run() {
    asio::signal_set signals(io_, SIGINT, SIGTERM);
    signals.async_wait([](auto, int) { std::_Exit(0); });
    start([this](Fiber& fiber) { accept_for_ever(fiber); });
    start([this](Fiber& fiber) {
      for (;; pause(fiber, kHandleSweepPeriod)) router_.callers.forget_idle_handles();
    });
    fmt::print("Serving at {}, for up to {} connections\n", listener_.address, most_connections_);
    std::fflush(stdout);
    io_.run();
  }

 private:
  // An exception costs only the connection on which it has happened.
  template <typename Work>
  void start(Work work) {
    auto run = [work = std::move(work)](const asio::yield_context& yield) mutable {
      Fiber::Context context{yield};
      Fiber fiber(context);
      try {
        work(fiber);
      } catch (const std::exception& error) {
        spdlog::error("a connection has failed: {}", error.what());
      }
    };
    asio::spawn(io_, std::allocator_arg, boost::context::protected_fixedsize_stack(kStackBytes),
                std::move(run), asio::detached);
  }

  void pause(Fiber& fiber, Duration time) {
    asio::steady_timer(io_, time).async_wait(fiber.context.yield);
  }

  void accept_for_ever(Fiber& fiber) {
    for (;;) {
      Socket socket(io_);
      boost::system::error_code error;
      listener_.acceptor.async_accept(socket, fiber.context.yield[error]);
      if (error) {
        pause(fiber, kServeAcceptPause);
      } else if (connections_ < most_connections_) {
        admit(std::move(socket), connections_, serve_);
      } else if (refusals_ < kMaxRefusalsAtOnce) {
        admit(std::move(socket), refusals_, refuse_);
      }
    }
  }

  void admit(Socket socket, size_t& count, const Handler& handler) {
    if (listener_.is_unix) {  // Unlike that of TCP, its buffer does not grow by itself.
      boost::system::error_code ignored;
      std::ignore = socket.set_option(Socket::send_buffer_size(kPieceBytes), ignored);
    }
    ++count;
    const std::shared_ptr<void> counted(nullptr, [&count](void*) { --count; });
    start([this, &handler, counted, socket = std::move(socket)](Fiber& fiber) mutable {
      converse(fiber, std::move(socket), listener_.tls ? &*listener_.tls : nullptr, handler,
               &handler == &refuse_);
    });
  }

  asio::io_context io_{1};
  Router router_;
  Listener listener_;
  const size_t most_connections_;
  size_t connections_ = 0;
  size_t refusals_ = 0;
  const Handler serve_ = [this](HttpExchange& exchange) { router_.handle(exchange); };
  const Handler refuse_ = [](HttpExchange&) {
    throw overloaded("the server has all its --connections");
  };
};

}  // namespace

void run_server(const ClientOptions& cluster, const ServeOptions& options) {
  or_throw(Client::connect(cluster));  // Bad settings must show now, and not in each answer.
  HttpService(cluster, options).run();
}

}  // namespace shardkeep::serve
