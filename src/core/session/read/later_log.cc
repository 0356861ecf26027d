#include "core/session/read/later_log.h"

namespace shardkeep {

class LaterLog::Refresh : public Operation {
 public:
  Refresh(Context& context, LaterLog& result, Callback<Ok> done)
      : context_(context), result_(result), done_(std::move(done)) {
    const Log& known = result.later_ ? *result.later_ : result.salvaged_;
    step_ = find_log_end(context, known.view(), log_end::Salvage{},
                         [this, known_end = known.end()](const Result<LogEnd>& end) {
                           if (!end) return finish(done_, end.error());
                           Log found;
                           found.advance(*end);
                           found.end() > known_end ? list(end->view) : finish(done_, Ok{});
                         });
  }

 private:
  // From nothing, because a recovery may have taken records out of the log.
  void list(const wire::SessionView& view) {
    step_ = catch_up(context_, log_, lister_, view, log_end::Salvage{}, Headers::kAll,
                     [this](const Status& listed) {
                       if (listed) result_.later_ = std::make_unique<Log>(log_);
                       finish(done_, listed);
                     });
  }

  Context& context_;
  LaterLog& result_;
  Callback<Ok> done_;
  Log log_;
  HeaderLister lister_{context_, log_};
  Pending step_;
};

LaterLog::LaterLog(Context& context, const Log& salvaged)
    : salvaged_(salvaged), rounds_(context.runtime.clock, [this, &context](Callback<Ok> done) {
        return std::make_unique<Refresh>(context, *this, std::move(done));
      }) {}

bool LaterLog::has_changed(uint32_t index) const {
  if (!later_) return false;
  const Version* version = later_->table().version(index);
  return index >= later_->table().size() || (version && version->place >= salvaged_.end());
}

}  // namespace shardkeep
