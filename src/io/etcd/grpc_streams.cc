#include "io/etcd/grpc_streams.h"

#include <nghttp2/nghttp2.h>

#include <array>
#include <boost/endian/conversion.hpp>

#include "base/bytes.h"
#include "base/check.h"
#include "base/printable.h"

namespace shardkeep {
namespace {

constexpr size_t kPrefixBytes = 5;  // Before a message: 0 for "not compressed", and its length.
constexpr size_t kMaxReplyBytes = 128 * kMiB;
constexpr int32_t kWindowBytes = 16 * kMiB;

std::string_view text_of(const uint8_t* bytes, size_t size) {
  return {reinterpret_cast<const char*>(bytes), size};
}

std::string prefix_for(size_t message_bytes) {
  std::array<uint8_t, kPrefixBytes> prefix{};
  boost::endian::store_big_u32(&prefix[1], message_bytes);
  return {prefix.begin(), prefix.end()};
}

bool is_one_message(std::string_view bytes) {
  return bytes.size() >= kPrefixBytes && bytes.starts_with(prefix_for(bytes.size() - kPrefixBytes));
}

// gRPC's codes for a lack of permission, a missing method and a lack of credentials. etcd calls a
// certificate without a common name an invalid argument.
bool is_refusal(std::string_view status, std::string_view complaint) {
  return status == "7" || status == "12" || status == "16" ||
         complaint.ends_with("user name is empty");
}

// nghttp2 copies both, and changes neither.
nghttp2_nv header(std::string_view name, std::string_view value) {
  const auto bytes = [](std::string_view text) {
    return reinterpret_cast<uint8_t*>(const_cast<char*>(text.data()));
  };
  return {bytes(name), bytes(value), name.size(), value.size(), NGHTTP2_NV_FLAG_NONE};
}

}  // namespace

struct GrpcStreams::Callbacks {
  static Stream* find(void* self, Id id) {
    auto& streams = static_cast<GrpcStreams*>(self)->streams_;
    const auto found = streams.find(id);
    return found == streams.end() ? nullptr : &found->second;
  }

  static ssize_t read_request(nghttp2_session* /*session*/, Id id, uint8_t* into, size_t room,
                              uint32_t* flags, nghttp2_data_source* /*source*/, void* self) {
    Stream& stream = *find(self, id);
    const size_t size = stream.request.copy(reinterpret_cast<char*>(into), room, stream.sent_bytes);
    stream.sent_bytes += size;
    if (stream.sent_bytes == stream.request.size()) *flags |= NGHTTP2_DATA_FLAG_EOF;
    return static_cast<ssize_t>(size);
  }

  static int on_header(nghttp2_session* /*session*/, const nghttp2_frame* frame,
                       const uint8_t* name, size_t name_size, const uint8_t* value,
                       size_t value_size, uint8_t /*flags*/, void* self) {
    Stream* stream = find(self, frame->hd.stream_id);
    if (stream == nullptr) return 0;
    const std::string text(text_of(value, value_size));
    if (text_of(name, name_size) == "grpc-status") stream->status = text;
    if (text_of(name, name_size) == "grpc-message") stream->complaint = printable(text);
    return 0;
  }

  static int on_data(nghttp2_session* /*session*/, uint8_t /*flags*/, Id id, const uint8_t* bytes,
                     size_t size, void* self) {
    Stream* stream = find(self, id);
    if (stream == nullptr) return 0;
    stream->reply += text_of(bytes, size);
    return stream->reply.size() > kMaxReplyBytes ? NGHTTP2_ERR_CALLBACK_FAILURE : 0;
  }

  static int on_close(nghttp2_session* /*session*/, Id id, uint32_t /*error*/, void* self) {
    Stream* stream = find(self, id);
    if (stream == nullptr) return 0;
    auto& streams = *static_cast<GrpcStreams*>(self);
    if (stream->status == "0" && is_one_message(stream->reply)) {
      streams.ended_.push_back({id, stream->reply.substr(kPrefixBytes)});
    } else {
      if (stream->complaint.empty()) stream->complaint = "the call ended without an answer";
      const bool refuses = is_refusal(stream->status, stream->complaint);
      streams.ended_.push_back(
          {id, Error{refuses ? ErrorCode::kDenied : ErrorCode::kUnavailable, stream->complaint}});
    }
    streams.streams_.erase(id);
    return 0;
  }
};

GrpcStreams::GrpcStreams(std::string authority, bool secure)
    : authority_(std::move(authority)), secure_(secure) {
  nghttp2_session_callbacks* callbacks = nullptr;
  check(nghttp2_session_callbacks_new(&callbacks) == 0, "there is memory");
  nghttp2_session_callbacks_set_on_header_callback(callbacks, Callbacks::on_header);
  nghttp2_session_callbacks_set_on_data_chunk_recv_callback(callbacks, Callbacks::on_data);
  nghttp2_session_callbacks_set_on_stream_close_callback(callbacks, Callbacks::on_close);
  check(nghttp2_session_client_new(&session_, callbacks, this) == 0, "there is memory");
  nghttp2_session_callbacks_del(callbacks);

  const std::array<nghttp2_settings_entry, 2> settings{
      {{NGHTTP2_SETTINGS_ENABLE_PUSH, 0}, {NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE, kWindowBytes}}};
  nghttp2_submit_settings(session_, NGHTTP2_FLAG_NONE, settings.data(), settings.size());
  nghttp2_session_set_local_window_size(session_, NGHTTP2_FLAG_NONE, 0, kWindowBytes);
}

GrpcStreams::~GrpcStreams() { nghttp2_session_del(session_); }

bool GrpcStreams::can_begin() const { return nghttp2_session_check_request_allowed(session_) != 0; }

GrpcStreams::Id GrpcStreams::begin(std::string_view method, std::string_view request) {
  const std::array headers{header(":method", "POST"),
                           header(":scheme", secure_ ? "https" : "http"),
                           header(":authority", authority_),
                           header(":path", method),
                           header("content-type", "application/grpc"),
                           header("te", "trailers")};
  const nghttp2_data_provider body{{}, Callbacks::read_request};
  const Id id =
      nghttp2_submit_request(session_, nullptr, headers.data(), headers.size(), &body, nullptr);
  check(id > 0, "a call begins only where one can");
  streams_[id].request = prefix_for(request.size()).append(request);
  return id;
}

std::string GrpcStreams::take_output() {
  std::string output;
  const uint8_t* bytes = nullptr;
  for (ssize_t size = 0; (size = nghttp2_session_mem_send(session_, &bytes)) > 0;) {
    output += text_of(bytes, size);
  }
  return output;
}

bool GrpcStreams::put_input(std::string_view bytes) {
  const auto* data = reinterpret_cast<const uint8_t*>(bytes.data());
  return nghttp2_session_mem_recv(session_, data, bytes.size()) >= 0;
}

std::optional<GrpcStreams::Ended> GrpcStreams::take_ended() {
  if (ended_.empty()) return std::nullopt;
  Ended ended = std::move(ended_.front());
  ended_.pop_front();
  return ended;
}

}  // namespace shardkeep
