#include "core/repair/steward/window_watch.h"

#include "wire/notice.h"
#include "wire/reply.h"

namespace shardkeep::repair {

bool WindowWatch::has_verdict_for(LogPlace end) const { return verdict_ && verdict_->end >= end; }

bool WindowWatch::ask(LogPlace end) {
  if (std::exchange(asked_, end) == end) return false;
  if (has_verdict_for(end) && verdict_->state == WindowState::kProtected) return false;
  verdict_.reset();
  is_awaited_ = goes_first_ = may_interrupt_ = true;
  return true;
}

wire::Notice WindowWatch::notice_at(int64_t revision) const {
  wire::Notice of_nobody;
  of_nobody.set_revision(revision);
  return notice_.revision() == revision ? notice_ : of_nobody;
}

bool WindowWatch::hear(const wire::Notice& notice, int64_t revision) {
  notice_ = notice_at(revision);
  return !add_notice(notice_, notice);
}

void WindowWatch::withhold() {
  verdict_.reset();
  asked_.reset();
  is_awaited_ = false;
}

void WindowWatch::judge(const Verdict& verdict) {
  verdict_ = verdict;
  if (!asked_ || !has_verdict_for(*asked_)) return;
  may_interrupt_ = false;
  if (verdict.state == WindowState::kProtected) is_awaited_ = false;
}

// A change among the holders brings a pass by itself, so an older verdict is only waited out.
wire::Reply WindowWatch::answer(LogPlace end, uint64_t changes) const {
  if (has_verdict_for(end) && verdict_->changes == changes) {
    if (verdict_->state == WindowState::kProtected) return reply_of(wire::Reply::OK);
    if (verdict_->state == WindowState::kOnlyLost) {
      return reply_of(wire::Reply::REFUSED, "some of its blocks cannot be read");
    }
    if (verdict_->obstacle) {
      wire::Reply reply = reply_of(wire::Reply::REFUSED, verdict_->obstacle);
      reply.set_partial(verdict_->may_pass);
      return reply;
    }
  }
  wire::Reply reply = reply_of(wire::Reply::UNAVAILABLE, "repair is still at work on it");
  reply.set_partial(true);
  return reply;
}

}  // namespace shardkeep::repair
