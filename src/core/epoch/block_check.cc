#include "core/epoch/block_check.h"

#include "core/epoch/tuning.h"
#include "core/paxos/mark.h"
#include "core/session/records/log.h"
#include "wire/extent.h"
#include "wire/fork.h"

namespace shardkeep::epoch {
namespace {

class BlockCheck : public Operation {
 public:
  BlockCheck(Peers& peers, const Retraced& retraced, const std::map<NodeId, Address>& members,
             Callback<uint32_t> done)
      : peers_(peers),
        inherited_(inherited_blocks(retraced.manifest)),
        is_deleted_(is_given_up(retraced.manifest, retraced.end)),
        done_(std::move(done)) {
    LogEnd end{.mark = retraced.end};
    *end.view.mutable_manifest() = retraced.manifest;
    end.view.mutable_manifest()->clear_bases();  // The ancestors are checked by themselves.
    log_.advance(end);
    for (const wire::Extent& extent : retraced.manifest.extents()) {
      if (extent.mark().closed() || length_of(end.mark) > 0) add_questions(extent, members);
    }
    start_ = peers.runtime().clock.after({}, [this] { go_on(); });
  }

 private:
  struct Question {
    NodeId node{};
    Address address;
    wire::SlotRef slot;
    Pending call;
    Pending timeout;
  };

  void add_questions(const wire::Extent& extent, const std::map<NodeId, Address>& members) {
    needed_[ExtentId{extent.id()}] = extent.code().k();
    for (int slot = 0; slot < extent.slots_size(); ++slot) {
      for (const wire::Holder* named : named_in(extent.slots(slot))) {
        const auto member = members.find(NodeId{named->node()});
        if (member != members.end())
          questions_.push_back({member->first, member->second, slot_ref(extent, slot)});
      }
    }
  }

  void go_on() {
    while (asked_ < std::min(questions_.size(), answered_ + kSlotsListedAtOnce))
      ask(questions_[asked_++], 0);
    if (answered_ == questions_.size()) finish(done_, is_deleted_ ? 0 : count_missing());
  }

  void ask(Question& question, uint32_t from) {
    wire::Request request;
    *request.mutable_list()->mutable_slot() = question.slot;
    request.mutable_list()->set_from(from);
    request.mutable_list()->set_joined(true);
    const auto on_reply = [this, &question](const wire::Reply& reply) { on_page(question, reply); };
    question.call = peers_.at(question.address, question.node).call(request, on_reply);
    question.timeout = peers_.runtime().clock.after(kHeadersPageTimeout, [this] { fail(); });
  }

  void on_page(Question& question, const wire::Reply& reply) {
    const Pending finished = std::move(question.call);
    question.timeout = nullptr;
    if (!reply.has_listing() && reply.status() != wire::Reply::NO_SLOT) return fail();
    log_.learn(ExtentId{question.slot.extent()}, static_cast<int>(question.slot.slot()),
               reply.listing());
    if (reply.listing().has_next()) return ask(question, reply.listing().next());
    ++answered_;
    go_on();
  }

  uint32_t count_missing() const {
    const std::vector<Gap> gaps = log_.gaps();
    const auto is_readable = [&](uint32_t index) {
      const Version* version = log_.table().version(index);
      const auto hides = [&](const Gap& gap) { return gap.may_hide(index, version); };
      if (!version) return index < inherited_ && std::ranges::none_of(gaps, hides);
      return std::ranges::none_of(gaps, hides) &&
             (version->size == 0 || version->held.count() >= needed_.at(version->extent));
    };
    uint32_t missing = 0;
    for (uint32_t index = 0; index < log_.table().size(); ++index)
      missing += is_readable(index) ? 0 : 1;
    return missing;
  }

  void fail() {
    questions_.clear();
    finish(done_, Error{ErrorCode::kUnavailable,
                        "its blocks could not be checked, because a node has not answered"});
  }

  Peers& peers_;
  const uint32_t inherited_;
  const bool is_deleted_;  // So its own blocks may have been freed (F4).
  Callback<uint32_t> done_;
  Log log_;
  std::map<ExtentId, size_t> needed_;  // Fragments of a block.
  std::vector<Question> questions_;
  size_t asked_ = 0;
  size_t answered_ = 0;
  Pending start_;
};

}  // namespace

Pending count_missing_blocks(Peers& peers, const Retraced& retraced,
                             const std::map<NodeId, Address>& members, Callback<uint32_t> done) {
  return std::make_unique<BlockCheck>(peers, retraced, members, std::move(done));
}

}  // namespace shardkeep::epoch
