// The state of the unary calls on one gRPC connection. It uses nghttp2 to turn requests into bytes
// and bytes into replies, and does no IO itself.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "shardkeep/result.h"

struct nghttp2_session;

namespace shardkeep {

class GrpcStreams {
 public:
  using Id = int32_t;
  struct Ended {
    Id id;
    Result<std::string> reply;  // An error is kUnavailable, with the server's message.
  };

  // `authority` is the server's "host:port".
  GrpcStreams(std::string authority, bool secure);
  GrpcStreams(const GrpcStreams&) = delete;
  ~GrpcStreams();

  // False once the server has sent GOAWAY, or the stream ids have run out.
  bool can_begin() const;
  Id begin(std::string_view method, std::string_view request);
  size_t open() const { return streams_.size(); }

  std::string take_output();
  // False if the bytes are not HTTP/2.
  bool put_input(std::string_view bytes);
  std::optional<Ended> take_ended();

 private:
  struct Stream {
    std::string request;
    size_t sent_bytes = 0;
    std::string reply;
    std::string status;
    std::string complaint;
  };
  struct Callbacks;

  const std::string authority_;
  const bool secure_;
  nghttp2_session* session_ = nullptr;
  std::map<Id, Stream> streams_;
  std::deque<Ended> ended_;
};

}  // namespace shardkeep
