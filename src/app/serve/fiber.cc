#include "app/serve/fiber.h"

#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>

#include "app/serve/fiber_context.h"

namespace shardkeep::serve {

namespace asio = boost::asio;

void Fiber::suspend(const std::function<void(const std::function<void()>& wake)>& start) {
  const auto begin = [&start](auto handler) {
    start([resume = std::make_shared<decltype(handler)>(std::move(handler))] {
      asio::post(std::move(*resume));
    });
  };
  asio::async_initiate<asio::yield_context, void()>(begin, context.yield);
}

struct Turns::Waiter {
  asio::steady_timer timer;
};

Turns::Mine::Mine(Turns& turns, Fiber& fiber, Deadline deadline) : turns_(turns) {
  if (!std::exchange(turns.is_taken_, true)) return;
  Waiter waiter{{fiber.context.yield.get_executor(), deadline}};
  turns.waiting_.push_back(&waiter);
  boost::system::error_code woken_or_not;
  waiter.timer.async_wait(fiber.context.yield[woken_or_not]);
  if (std::erase(turns.waiting_, &waiter) == 0) return;
  throw Refusal({ErrorCode::kUnavailable, "the time ran out behind the session's earlier writes"});
}

Turns::Mine::~Mine() {
  turns_.is_taken_ = !turns_.waiting_.empty();
  if (!turns_.is_taken_) return;
  boost::system::error_code ignored;
  turns_.waiting_.front()->timer.cancel(ignored);
  turns_.waiting_.pop_front();
}

}  // namespace shardkeep::serve
