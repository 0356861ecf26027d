#include "core/manifests/name_lister.h"

#include <algorithm>

#include "core/manifests/tuning.h"

namespace shardkeep {

class NameLister::Listing : public Operation {
 public:
  Listing(NameLister& lister, std::string prefix, std::string after, Consistency consistency,
          Callback<Page> done)
      : lister_(lister),
        prefix_(std::move(prefix)),
        after_(std::move(after)),
        kept_bytes_(after_.starts_with(prefix_) ? after_.size() : 0),
        done_(std::move(done)) {
    const auto known = std::ranges::find(lister_.recent_, after_, &Density::last_key);
    if (known != lister_.recent_.end())
      kept_bytes_ = std::min(kept_bytes_, known->shared_bytes + 1);
    read(consistency);
  }

 private:
  // With four bytes kept of "s/1234", the range has the rest of "s/12" and all of "s/13".
  std::string end_of_range() {
    constexpr unsigned char kLastWithTwoAfterIt = 0xfd;
    for (; kept_bytes_ > prefix_.size(); --kept_bytes_) {
      const auto last = static_cast<unsigned char>(after_[kept_bytes_ - 1]);
      if (last <= kLastWithTwoAfterIt)
        return after_.substr(0, kept_bytes_ - 1) + static_cast<char>(last + 2);
    }
    return "";
  }

  // The catalog takes no read that is older than the first, so later ones need no more.
  void read(Consistency consistency = Consistency::kLinearizable) {
    const Catalog::Scan scan{.prefix = prefix_,
                             .after = page_.keys.empty() ? after_ : page_.keys.back(),
                             .limit = static_cast<uint32_t>(kNamesPerPage - page_.keys.size()),
                             .keys_only = true,
                             .before = end_of_range()};
    step_ =
        lister_.catalog_.scan(scan, consistency, [this, is_last = scan.before.empty()](auto found) {
          found ? take(*found, is_last) : finish(done_, found.error());
        });
  }

  void take(Catalog::Page& found, bool is_last) {
    for (Catalog::Item& item : found.items) page_.keys.push_back(std::move(item.key));
    if (!is_last && page_.keys.size() < kNamesPerPage) {
      // A name may end in a long hash, and each range that keeps a part of that is empty.
      kept_bytes_ -= std::min<size_t>(kept_bytes_, page_.keys.empty() && ++empty_ > 2 ? 2 : 1);
      return read();
    }
    page_.has_more = !is_last || found.count > found.items.size();
    if (page_.has_more) note_density();
    finish(done_, std::move(page_));
  }

  void note_density() {
    const std::string& last = page_.keys.back();
    const auto shared = std::ranges::mismatch(last, page_.keys.front()).in1 - last.begin();
    if (lister_.recent_.size() == kListingsRemembered) lister_.recent_.pop_front();
    lister_.recent_.push_back({last, static_cast<size_t>(shared)});
  }

  NameLister& lister_;
  const std::string prefix_;
  const std::string after_;
  size_t kept_bytes_;  // Of `after_`, in the end of the range.
  int empty_ = 0;
  Callback<Page> done_;
  Page page_;
  Pending step_;
};

Pending NameLister::list(std::string prefix, std::string after, Consistency consistency,
                         Callback<Page> done) {
  return std::make_unique<Listing>(*this, std::move(prefix), std::move(after), consistency,
                                   std::move(done));
}

}  // namespace shardkeep
