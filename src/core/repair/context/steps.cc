#include "core/repair/context/steps.h"

#include <algorithm>

#include "core/repair/tuning.h"

namespace shardkeep::repair {
namespace {

class Steps : public Operation {
 public:
  Steps(Clock& clock, std::vector<size_t> sizes, std::function<void(const Step&)> work,
        std::function<void()> done)
      : clock_(clock), sizes_(std::move(sizes)), work_(std::move(work)), done_(std::move(done)) {
    go_on_from(0, 0);
  }

 private:
  void go_on_from(size_t list, size_t begin) {
    timer_ = clock_.when_idle([=, this] {
      if (list == sizes_.size()) return finish(done_);
      const size_t end = std::min(begin + kRecordsPerStep, sizes_[list]);
      work_({list, begin, end, end == sizes_[list]});
      end == sizes_[list] ? go_on_from(list + 1, 0) : go_on_from(list, end);
    });
  }

  Clock& clock_;
  const std::vector<size_t> sizes_;
  const std::function<void(const Step&)> work_;
  std::function<void()> done_;
  Pending timer_;
};

}  // namespace

Pending in_steps(Clock& clock, std::vector<size_t> sizes, std::function<void(const Step&)> work,
                 std::function<void()> done) {
  return std::make_unique<Steps>(clock, std::move(sizes), std::move(work), std::move(done));
}

}  // namespace shardkeep::repair
