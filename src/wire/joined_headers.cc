#include "wire/joined_headers.h"

#include <google/protobuf/io/coded_stream.h>

#include <array>

namespace shardkeep {
namespace {

void append_length(std::string& joined, size_t length) {
  std::array<uint8_t, 10> varint{};
  const uint8_t* end =
      google::protobuf::io::CodedOutputStream::WriteVarint64ToArray(length, varint.data());
  joined.append(reinterpret_cast<const char*>(varint.data()), end - varint.data());
}

}  // namespace

void join_header(std::string& joined, const wire::RecordHeader& header) {
  append_length(joined, header.ByteSizeLong());
  header.AppendToString(&joined);
}

void join_serialized_header(std::string& joined, std::string_view header) {
  append_length(joined, header.size());
  joined += header;
}

bool for_each_header(std::string_view joined, int count,
                     const std::function<bool(int, wire::RecordHeader&)>& see) {
  google::protobuf::io::CodedInputStream input(reinterpret_cast<const uint8_t*>(joined.data()),
                                               static_cast<int>(joined.size()));
  wire::RecordHeader header;
  for (int i = 0; i < count; ++i) {
    int size = 0;
    if (!input.ReadVarintSizeAsInt(&size)) return false;
    const char* start = joined.data() + input.CurrentPosition();
    if (!input.Skip(size) || !header.ParseFromArray(start, size) || !see(i, header)) return false;
  }
  return true;
}

}  // namespace shardkeep
