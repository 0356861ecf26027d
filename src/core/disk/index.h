// The keys of a disk's index, and the form in which its records are kept on the heap.
// docs/internals/formats.md describes the format.
#pragma once

#include <boost/container/small_vector.hpp>
#include <string>
#include <string_view>

#include "core/disk/free_map.h"
#include "core/store/storage.h"

namespace shardkeep::disk {

inline constexpr uint32_t kFormatVersion = 1;

struct FragmentName {
  HoldingKey holding;
  RecordId record;
  auto operator<=>(const FragmentName&) const = default;
};

inline constexpr std::string_view kLabelKey = "L";
inline constexpr std::string_view kHolePrefix = "F";
inline constexpr std::string_view kLentPrefix = "I";
inline constexpr std::string_view kHoldingPrefix = "H";

std::string hole_key(std::string_view prefix, uint64_t start);
std::string hole_value(uint64_t end);
std::string holding_key(HoldingKey key);
std::string records_prefix(HoldingKey key);
std::string record_key(const FragmentName& name);
std::string bytes_key(const FragmentName& name);

Range hole_in(std::string_view key, std::string_view value);
HoldingKey holding_in(std::string_view key);
RecordId record_in(std::string_view key);

// As wire::DiskRecord.
struct Record {
  static Record parse(std::string_view value);
  std::string serialize() const;

  uint64_t file_bytes() const;
  uint64_t header_bytes() const;
  uint64_t index_bytes() const;  // That, and the fragment if it is in the index.

  std::string header;
  boost::container::small_vector<Range, 1> ranges = {};  // None until its commit begins.
  uint64_t checksum = 0;
  uint32_t size = 0;
  bool has_fragment = false;
  bool is_in_index = false;
};

}  // namespace shardkeep::disk
