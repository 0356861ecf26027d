// What all sessions of one generator process share. Everything runs on the generator's one thread;
// the client's thread only notes the time of an answer and passes it on.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <functional>
#include <optional>

#include "buffers.h"
#include "content.h"
#include "history.h"
#include "shardkeep/client.h"

namespace shardkeep::load {

struct Context {
  Context(const std::string& history_path, uint32_t writer, size_t buffer_bytes)
      : buffers(buffer_bytes), history(history_path), ids(writer) {}

  Time time_at(double seconds) const {
    return start + duration_cast<Clock::duration>(std::chrono::duration<double>(seconds));
  }
  double seconds_at(Time time) const { return std::chrono::duration<double>(time - start).count(); }

  void at(Time time, std::function<void()> task) {
    auto timer = std::make_shared<boost::asio::steady_timer>(io, time);
    timer->async_wait([timer, task = std::move(task)](boost::system::error_code) { task(); });
  }

  // A callback for the client that runs `then(result, time of the answer)` on our own thread.
  template <typename T, typename Then>
  Callback<T> on_answer(Then then) {
    ++calls_in_flight;
    return [this, then = std::move(then)](Result<T> result) mutable {
      boost::asio::post(io, [this, then = std::move(then), result = std::move(result),
                             time = Clock::now()]() mutable {
        then(std::move(result), time);
        --calls_in_flight;
      });
    };
  }

  // Records the answer to a call, with `keys` if it has any to add.
  template <typename T>
  void record(CallId id, const Result<T>& result, Time time, boost::json::object keys = {}) {
    if (!result) {
      keys["error"] = std::string(name_of(result.error().code));
      keys["message"] = last_error = result.error().message;
    }
    history.answer(id, time, std::move(keys));
  }

  BufferPool buffers;
  boost::asio::io_context io{1};
  History history;
  ContentIds ids;
  std::optional<Client> client;
  Time start;  // Of the timed part,
  Time end;    // after which nothing more falls due.
  size_t calls_in_flight = 0;
  uint64_t bytes_read = 0;
  std::string last_error;
};

// A handle, and the number that the history knows it by.
struct Handle {
  Session session;
  CallId id;
};

// For the answer to a resume: what there is to read.
inline boost::json::object describe(const Session& session) {
  uint64_t bytes = 0, critical_bytes = 0;
  const std::vector<BlockInfo> blocks = session.list();
  for (const BlockInfo& block : blocks) {
    bytes += block.size;
    if (block.critical) critical_bytes += block.size;
  }
  return {{"blocks", blocks.size()}, {"bytes", bytes}, {"critical_bytes", critical_bytes}};
}

}  // namespace shardkeep::load
