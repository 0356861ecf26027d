#include "core/server/owner_service.h"

#include <fmt/core.h>

#include <map>

#include "core/placement/code.h"
#include "core/server/tuning.h"
#include "shardkeep/types.h"
#include "wire/extent.h"
#include "wire/ownership.h"
#include "wire/reply.h"

namespace shardkeep {
namespace {

bool is_sound(const wire::FindOwned& asked) {
  const auto fits = [](const std::string& label) { return label.size() <= kMaxOwnerBytes; };
  return fits_session_name(asked.prefix()) && fits_session_name(asked.after()) &&
         asked.labels_size() <= kLabelsPerSearch && std::ranges::all_of(asked.labels(), fits);
}

wire::Reply page_of(const std::set<std::string>& names, bool has_more) {
  wire::Reply reply;
  wire::Names& page = *reply.mutable_names();
  auto at = names.begin();
  for (size_t left = kSessionsPerOwnerPage; left > 0 && at != names.end(); --left) {
    page.add_names(*at++);
  }
  page.set_more(has_more || at != names.end());
  return reply;
}

}  // namespace

// A majority of a session's slots know its label, and they are in different racks. So one of them
// has answered, unless the racks with a silent member could hold a majority of the narrowest
// extent.
class OwnerService::Finding : public Operation {
 public:
  Finding(OwnerService& service, const wire::FindOwned& asked,
          std::function<void(wire::Reply)> done)
      : service_(service), done_(std::move(done)) {
    *request_.mutable_search_owned() = asked;
    for (const auto& [name, known] : service.membership_.member_list().by_name()) {
      if (known.member().departed()) continue;
      const bool is_member = service.membership_.find(known.id()) != nullptr;
      if (!is_member && !service.membership_.member_list().find_displaced(known.id())) continue;
      ++silent_in_[known.member().rack()];
      if (is_member && known.up) unasked_.push_back(known.member());
    }
    timer_ = clock().after({}, [this] { go_on(); });
  }

 private:
  struct Question {
    Pending call;
    Pending deadline;
  };

  Clock& clock() const { return service_.runtime_.clock; }

  void go_on() {
    for (; !unasked_.empty() && asked_.size() < kNodesSearchingAtOnce; unasked_.pop_back()) {
      const size_t number = unasked_.size();
      const wire::Member& member = unasked_.back();
      request_.set_to_node(member.node());
      const auto on_reply = [this, number, rack = member.rack()](const wire::Reply& reply) {
        const auto answered = asked_.extract(number);
        if (reply.has_names()) take(rack, reply.names());
        go_on();
      };
      asked_[number] = {service_.transport_.call(member.address(), request_, {}, on_reply),
                        clock().after(kOwnerSearchTimeout, [on_reply] { on_reply({}); })};
    }
    if (asked_.empty()) return end();
    if (!unasked_.empty() || !suffices()) return;
    const auto blank_racks = static_cast<int>(tolerance_of(service_.membership_.settings()));
    const bool are_few = std::ssize(silent_in_) <= blank_racks + 1;
    timer_ =
        clock().after(are_few ? kWaitForTheLastSearches : kWaitForManySearches, [this] { end(); });
  }

  void take(const std::string& rack, const wire::Names& page) {
    if (--silent_in_.at(rack) == 0) silent_in_.erase(rack);
    found_.insert(page.names().begin(), page.names().end());
    has_more_ |= page.more();
    // A member that has more has sent a whole page, so the first page of all is complete.
    for (; found_.size() > kSessionsPerOwnerPage; has_more_ = true) found_.erase(--found_.end());
  }

  bool suffices() const {
    const int slots = fewest_racks(with_narrowest_code(service_.membership_.settings()));
    return std::ssize(silent_in_) <= slots / 2;
  }

  void end() {
    asked_.clear();
    if (suffices()) return finish(done_, page_of(found_, has_more_));
    finish(done_, reply_of(wire::Reply::UNAVAILABLE,
                           fmt::format("nodes of {} racks are silent or starting, and may be the "
                                       "only ones that know of a session",
                                       silent_in_.size())));
  }

  OwnerService& service_;
  wire::Request request_;
  std::vector<wire::Member> unasked_;
  std::map<size_t, Question> asked_;
  std::map<std::string, int> silent_in_;  // By rack.
  std::set<std::string> found_;
  bool has_more_ = false;
  std::function<void(wire::Reply)> done_;
  Pending timer_;
};

void OwnerService::handle(const wire::Request& request, Responder respond) {
  const bool is_for_all = request.has_find_owned();
  const wire::FindOwned& asked = is_for_all ? request.find_owned() : request.search_owned();
  if (!is_sound(asked)) {
    return respond(reply_of(wire::Reply::INVALID, "a name or an owner has at most 255 bytes"), {});
  }
  const wire::Reply not_now = reply_of(wire::Reply::UNAVAILABLE, "this node is busy or starting");
  if (!is_for_all) {
    const auto found = index_.search(asked);
    return respond(found ? page_of(*found, /*has_more=*/false) : not_now, {});
  }
  if (findings_.size() >= kOwnerSearchesAtOnce || !membership_.ready()) return respond(not_now, {});
  const auto job = findings_.emplace(findings_.end());
  *job = std::make_unique<Finding>(
      *this, asked, [this, job, respond = std::move(respond)](const wire::Reply& reply) {
        findings_.erase(job);
        respond(reply, {});
      });
}

}  // namespace shardkeep
