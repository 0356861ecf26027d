// One connection to one Redis server.
//
// hiredis dials and parses. Blocks go around it, straight between the socket and the caller's
// memory: it would copy each one twice more, and read it 16 KiB at a time.
#pragma once

#include <hiredis/hiredis.h>

#include <chrono>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <string_view>

namespace shardkeep::redis {

inline constexpr std::chrono::milliseconds kRetryAfter{100};

using Reply = std::unique_ptr<redisReply, void (*)(void*)>;

// Asked after every kRetryAfter of silence: whether to go on waiting.
using Timeout = std::function<bool()>;

// A call that fails, with false or no reply, leaves the link unusable.
class Link {
 public:
  explicit Link(const std::string& address);

  int descriptor() const { return context_->fd; }

  bool send(std::string_view before, std::span<const std::byte> block, std::string_view after,
            const Timeout& timeout);
  bool send(std::string_view text, const Timeout& timeout) { return send(text, {}, {}, timeout); }

  Reply receive(const Timeout& timeout);
  // Fails unless the reply is a string of just that size.
  bool receive_block(std::span<std::byte> into, const Timeout& timeout);

 private:
  bool await(short events, const Timeout& timeout);

  std::unique_ptr<redisContext, void (*)(redisContext*)> context_;
};

}  // namespace shardkeep::redis
