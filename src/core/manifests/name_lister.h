// Lists keys page by page. etcd walks every key of a range, whatever the limit, and its writes wait
// meanwhile. So a page asks for a range that is likely to be only a little larger than itself, and
// widens that until it is full.
#pragma once

#include <deque>

#include "core/catalog/catalog.h"

namespace shardkeep {

class NameLister {
 public:
  struct Page {
    std::vector<std::string> keys;
    bool has_more = false;  // If so, the page is full. The next may still be empty.
  };

  explicit NameLister(Catalog& catalog) : catalog_(catalog) {}

  // The next keys after `after` that start with `prefix`. A first page has no key to go by, so it
  // costs etcd a walk over all of them.
  [[nodiscard]] Pending list(std::string prefix, std::string after, Consistency consistency,
                             Callback<Page> done);

 private:
  class Listing;

  // A page that was listed lately, and how many bytes all its keys began with.
  struct Density {
    std::string last_key;
    size_t shared_bytes = 0;
  };

  Catalog& catalog_;
  std::deque<Density> recent_;  // These only save reads.
};

}  // namespace shardkeep
