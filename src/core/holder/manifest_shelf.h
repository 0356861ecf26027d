// Keeps manifests in about a hundred bytes each, where a parsed one takes thousands. Most of a
// manifest is its holders, and a node's sessions all have much the same. So each holder is kept
// once, and a manifest has only its number.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <set>
#include <string>
#include <vector>

#include "base/ids.h"
#include "wire/packed.h"

namespace shardkeep {

class ManifestShelf {
 public:
  // Its bytes mean something only to the shelf that has made it, and until it is removed.
  struct Item {
    std::string bytes;
  };
  using HolderTest = std::function<bool(NodeId, uint64_t incarnation)>;
  using ItemTest = std::function<bool(const Item&)>;

  // A long manifest cannot be unpacked from its item. Its session's data dwarfs it, and parsing it
  // would delay reads, so keep it parsed.
  static bool is_long(const wire::Manifest& manifest);

  // The manifest must be well formed.
  Item add(const wire::Manifest& manifest);
  void remove(const Item& item);
  void unpack(const Item& item, wire::Manifest& manifest) const;

  // These are cheap enough to be asked of every item. Use a test only until the next `add`.
  static std::vector<ExtentSize> extents_of(const Item& item);
  ItemTest has_in_its_log(const HolderTest& matches) const;
  ItemTest has_in_its_open_extent(const HolderTest& matches) const;

  size_t holders() const { return numbers_.size(); }

 private:
  // The node, its incarnation, and its rack in `racks_`.
  using Holder = std::tuple<NodeId, uint64_t, const std::string*>;
  struct Numbered {
    Holder holder;
    size_t uses = 0;
  };

  uint32_t number_of(const wire::Holder& holder);
  ItemTest test_of(const HolderTest& matches, bool only_the_open_extent) const;

  std::vector<Numbered> by_number_;
  std::vector<uint32_t> unused_numbers_;
  boost::unordered_flat_map<Holder, uint32_t> numbers_;
  std::set<std::string> racks_;  // Every label that it has met.
};

}  // namespace shardkeep
