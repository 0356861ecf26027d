// One HTTP request and its answer, as a route sees them. connection.cc implements this.
// If the connection fails, the calls throw boost::system::system_error.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "app/serve/fiber.h"

namespace shardkeep::serve {

using Piece = std::span<const std::byte>;

class HttpExchange {
 public:
  virtual ~HttpExchange() = default;

  virtual Fiber& fiber() = 0;

  virtual std::string_view method() const = 0;
  virtual std::string_view target() const = 0;
  // A header that is given twice is refused.
  virtual std::optional<std::string_view> header(std::string_view name) const = 0;

  virtual bool is_body_read() const = 0;
  // The bytes of the body that are yet to be read, unless it comes in chunks.
  virtual std::optional<uint64_t> body_left() const = 0;
  // Fills `into`, unless the body ends first. Returns the number of bytes.
  virtual size_t read_body(std::span<std::byte> into) = 0;

  // A header stays if the request is refused later.
  virtual void set_header(std::string_view name, std::string_view value) = 0;
  virtual void answer(unsigned status, std::string_view type, Piece body) = 0;
  // Sends a part of an answer of unknown length, whose status is 200. It ends when the route does.
  // If that throws, the connection is cut, so that no caller takes a part for the whole.
  virtual void send(std::string_view type, std::span<const Piece> pieces) = 0;
};

}  // namespace shardkeep::serve
