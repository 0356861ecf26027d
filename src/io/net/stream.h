// The byte stream under a connection. It hides from the framing whether that is TCP or TLS.
#pragma once

#include <sys/uio.h>

#include <cerrno>
#include <chrono>
#include <cstddef>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <system_error>

namespace shardkeep::net {

// The error of a stream that has carried nothing, and whose handshake may succeed on a new one.
inline constexpr int kDialAgain = ERESTART;

struct Transfer {
  size_t bytes = 0;  // If this is fewer than offered, wait before trying again.
  int error = 0;     // An errno value. The end of the stream counts as an error.
};

// A stream never blocks, and keeps no reference to the memory that it is given (but see
// MappedFile). Destroying it closes it. `read` and `write` may be called on any thread, but no two
// calls overlap.
class ByteStream {
 public:
  virtual ~ByteStream() = default;

  virtual Transfer read(std::span<iovec> into) = 0;
  virtual Transfer write(std::span<iovec> from) = 0;

  // Whether `write` can take bytes yet. A TLS stream cannot until its handshake is complete.
  virtual bool takes_bytes() const { return true; }
  // Whether the stream has bytes of its own to send. Any `write` sends them, even one of nothing.
  virtual bool holds_output() const { return false; }
  // Whether it has read ahead, so that `read` can go on although its socket has nothing.
  virtual bool holds_input() const { return false; }

  // Returns the socket, so that another thread can wait for it. Until the next of the waits below,
  // its packets do not wake the loop. Waits that are in progress call back early.
  virtual int lend_socket() = 0;
  // Calls back once, in a later turn of the loop, also if the stream is ready already. It may do so
  // after the stream is gone.
  virtual void when_readable(std::function<void()> ready) = 0;
  virtual void when_writable(std::function<void()> ready) = 0;

  // When the last bytes that were read reached this host, if the kernel has said. Fewer than a
  // frame's prefix do not count: they are too few to be refused, and may be any program's greeting.
  virtual std::optional<std::chrono::system_clock::time_point> last_arrival() const {
    return std::nullopt;
  }
  // Sets the DSCP mark of the packets that are sent from now on.
  virtual void set_dscp(uint8_t /*mark*/) {}
  // While this is on, a quiet stream finds out within a second that its peer has rebooted.
  virtual void probe_often(bool /*on*/) {}
  // The kernel's measure of the round trip, which leaves out the waits of both processes.
  virtual std::chrono::nanoseconds path_round_trip() const { return {}; }
  // Whether the kernel has had to repeat itself, and has had no acknowledgement for that long.
  virtual bool is_unacknowledged_for(std::chrono::nanoseconds /*time*/) const { return false; }

  virtual bool peer_is_node() const { return false; }
  virtual std::string describe(int error) const { return std::generic_category().message(error); }
};

inline size_t size_of(std::span<const iovec> pieces) {
  size_t bytes = 0;
  for (const iovec& piece : pieces) bytes += piece.iov_len;
  return bytes;
}

}  // namespace shardkeep::net
