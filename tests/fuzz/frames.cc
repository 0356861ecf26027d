// Any bytes, in pieces of any size, as a connection would deliver them.
#include <fuzzer/FuzzedDataProvider.h>

#include "base/check.h"
#include "io/net/frame_reader.h"
#include "wire/inspection.h"
#include "wire/message.pb.h"

namespace shardkeep::net {
namespace {

void read_frames(FuzzedDataProvider& input) {
  const auto kind = input.ConsumeBool() ? FrameKind::kRequest : FrameKind::kReply;
  FrameReader reader(kind);
  std::vector<std::byte> receive_buffer;
  for (auto event = reader.next(); event != FrameReader::Event::kMalformed; event = reader.next()) {
    if (event == FrameReader::Event::kHeader) {
      const ByteView header = reader.header();
      check(header.size() == reader.prefix().header_bytes, "a header has the announced size");
      const int size = static_cast<int>(header.size());
      std::ignore = inspect_request(header);
      std::ignore = kind == FrameKind::kRequest
                        ? wire::Request().ParseFromArray(header.data(), size)
                        : wire::Reply().ParseFromArray(header.data(), size);
      if (reader.prefix().payload_bytes > 64 * kKiB || input.ConsumeBool()) continue;
      receive_buffer = std::vector<std::byte>(reader.prefix().payload_bytes);
      reader.receive_into(receive_buffer);
    } else if (event == FrameReader::Event::kNeedsBytes) {
      if (input.remaining_bytes() == 0) return;
      const auto step = input.ConsumeIntegral<uint8_t>();
      if (step == 0) reader.skip_rest_of_payload();
      size_t bytes = 0;
      for (const iovec& room : reader.room()) {
        check(room.iov_len > 0, "a reader that needs bytes has room for some");
        bytes += input.ConsumeData(room.iov_base, std::min(room.iov_len, step - bytes));
      }
      reader.received(bytes);
    }
  }
}

}  // namespace
}  // namespace shardkeep::net

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const google::protobuf::LogSilencer silence;
  FuzzedDataProvider input(data, size);
  shardkeep::net::read_frames(input);
  return 0;
}
