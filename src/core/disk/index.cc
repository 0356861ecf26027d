#include "core/disk/index.h"

#include <boost/endian/conversion.hpp>

#include "core/disk/tuning.h"
#include "wire/disk.pb.h"

namespace shardkeep::disk {
namespace {

// Numbers are big-endian, so that keys sort as they do.
template <typename... Numbers>
std::string join(std::string_view prefix, Numbers... numbers) {
  std::string key(prefix);
  const auto append = [&](auto number) {
    boost::endian::native_to_big_inplace(number);
    key.append(reinterpret_cast<const char*>(&number), sizeof number);
  };
  (append(numbers), ...);
  return key;
}

template <typename Number>
Number number_at(std::string_view text, size_t offset) {
  Number number = 0;
  text.copy(reinterpret_cast<char*>(&number), sizeof number, std::min(offset, text.size()));
  return boost::endian::big_to_native(number);
}

std::string key_of(std::string_view prefix, const FragmentName& name) {
  return join(prefix, raw(name.holding.extent), name.holding.slot, name.record.number,
              raw(name.record.ballot));
}

}  // namespace

std::string hole_key(std::string_view prefix, uint64_t start) { return join(prefix, start); }
std::string hole_value(uint64_t end) { return join("", end); }
std::string holding_key(HoldingKey key) { return join(kHoldingPrefix, raw(key.extent), key.slot); }
std::string records_prefix(HoldingKey key) { return join("R", raw(key.extent), key.slot); }
std::string record_key(const FragmentName& name) { return key_of("R", name); }
std::string bytes_key(const FragmentName& name) { return key_of("B", name); }

Range hole_in(std::string_view key, std::string_view value) {
  return {number_at<uint64_t>(key, 1), number_at<uint64_t>(value, 0)};
}

HoldingKey holding_in(std::string_view key) {
  return {ExtentId{number_at<uint64_t>(key, 1)}, number_at<uint32_t>(key, 9)};
}

RecordId record_in(std::string_view key) {
  return {number_at<uint32_t>(key, 13), Ballot{number_at<uint64_t>(key, 17)}};
}

Record Record::parse(std::string_view value) {
  wire::DiskRecord stored;
  if (!stored.ParseFromArray(value.data(), static_cast<int>(value.size()))) return {};
  Record record{.header = std::move(*stored.mutable_header()),
                .checksum = stored.checksum(),
                .size = stored.size(),
                .has_fragment = stored.has_fragment(),
                .is_in_index = stored.is_in_index()};
  for (int i = 1; i < stored.bounds_size(); i += 2) {
    record.ranges.push_back({stored.bounds(i - 1), stored.bounds(i)});
  }
  // Only a false entry has a fragment that lies nowhere.
  if (record.size > 0 && !record.is_in_index && record.ranges.empty()) record.has_fragment = false;
  return record;
}

std::string Record::serialize() const {
  wire::DiskRecord stored;
  stored.set_header(header);
  stored.set_has_fragment(has_fragment);
  stored.set_size(size);
  stored.set_checksum(checksum);
  stored.set_is_in_index(is_in_index);
  for (const Range range : ranges) {
    stored.add_bounds(range.start);
    stored.add_bounds(range.end);
  }
  return stored.SerializeAsString();
}

uint64_t Record::file_bytes() const {
  if (ranges.empty()) return is_in_index ? 0 : size;
  uint64_t bytes = 0;
  for (const Range range : ranges) bytes += range.end - range.start;
  return bytes;
}

uint64_t Record::header_bytes() const { return kIndexEntryCharge + header.size(); }

uint64_t Record::index_bytes() const { return header_bytes() + (is_in_index ? size : 0); }

}  // namespace shardkeep::disk
