#include "core/server/absent_slots.h"

#include "core/holder/tuning.h"
#include "core/server/tuning.h"
#include "wire/extent.h"
#include "wire/lineage.h"
#include "wire/reply.h"

namespace shardkeep {
namespace {

const wire::Extent* find_unsealed(const wire::Manifest& manifest, ExtentId id) {
  if (open_extent(manifest).id() == raw(id)) return &open_extent(manifest);
  const auto found = std::ranges::find(manifest.successors(), raw(id), &wire::Extent::id);
  return found == manifest.successors().end() ? nullptr : &*found;
}

wire::Reply not_yet() {
  return reply_of(wire::Reply::UNAVAILABLE, "this node was down, and has yet to hear from etcd");
}

}  // namespace

AbsentSlots::AbsentSlots(Runtime runtime, const Storage& store, Holder& holder,
                         Manifests& manifests, const ManifestCache& cache, Stamper* stamper,
                         NodeId self, std::function<bool(Incarnation)> has_votes_of)
    : runtime_(runtime),
      store_(store),
      holder_(holder),
      manifests_(manifests),
      cache_(cache),
      stamper_(stamper),
      self_(self),
      has_votes_of_(std::move(has_votes_of)) {}

// A slot that is called gone must never vote (R8), so only etcd's word lets the holder say that.
std::optional<wire::Reply> AbsentSlots::admit(wire::Request& request) {
  wire::SlotRef& slot = *absent_slot_of(request);
  const Name name{slot.session(), {ExtentId{slot.extent()}, slot.slot()}};
  if (const HoldingView* holding = store_.find(name.second)) {
    slot.set_incarnation(holding->state.incarnation());
    return std::nullopt;
  }
  if (slot.session().empty()) return not_yet();
  Question& question = question_about(name);
  if (question.state == Question::State::kDenied) return std::nullopt;
  if (question.state == Question::State::kIdle && unasked_.size() < kMaxAbsentSlotQuestions) {
    question.state = Question::State::kAsking;
    unasked_.push_back(name);
    if (!proof_) ask_etcd();
  }
  return not_yet();
}

AbsentSlots::Question& AbsentSlots::question_about(const Name& name) {
  if (questions_.try_emplace(name).second) oldest_first_.push_back(name);
  if (oldest_first_.size() > kMaxAbsentSlotQuestions) {
    questions_.erase(oldest_first_.front());
    oldest_first_.pop_front();
  }
  return questions_.at(name);
}

// The node would take the slot again, blank, from an etcd that has gone back unnoticed. But that
// etcd lacks the new stamp too, so the vote is doubted (R28).
bool AbsentSlots::may_free(HoldingKey key) {
  const HoldingState& state = store_.find(key)->state;
  if (!stamper_ || state.incarnation() == 0) return true;
  const wire::Lineage lineage = state.parse_lineage();
  const bool was_taken_late = lineage.has_code() && lineage.follows() == 0;
  if (!was_taken_late) return true;
  std::optional<Stamper::Ticket>& renewal = question_about({state.session(), key}).renewal;
  if (!renewal) renewal = stamper_->renew();
  return stamper_->has_renewed(*renewal);
}

// A slot that has voted is freed only once etcd no longer has it. There is one proof at a time, so
// none that is older than that can bring it back blank.
void AbsentSlots::ask_etcd() {
  std::vector<Name> names;
  std::vector<std::string> sessions;
  std::vector<Revision> seen;
  for (; !unasked_.empty() && names.size() < kSessionsPerProof; unasked_.pop_front()) {
    const Name& name = unasked_.front();
    if (store_.find(name.second)) {
      question_about(name).state = Question::State::kIdle;
      continue;
    }
    names.push_back(name);
    sessions.push_back(name.first);
    seen.push_back(cache_.latest_change(name.first));
  }
  if (names.empty()) return proof_.reset();
  proof_ = manifests_.prove(sessions, seen, [this, names](const Result<ManifestReads>& proofs) {
    for (size_t i = 0; i < names.size(); ++i) {
      question_about(names[i]).state =
          proofs && (*proofs)[i] ? take(names[i].second, *(*proofs)[i]) : Question::State::kIdle;
    }
    proof_ = runtime_.clock.after(kAbsentSlotProofPause, [this] { ask_etcd(); });
  });
}

AbsentSlots::Question::State AbsentSlots::take(HoldingKey key, const ManifestRead& proof) {
  const bool is_live = proof.manifest && !awaits_recovery(*proof.manifest);
  const wire::Extent* extent = is_live ? find_unsealed(*proof.manifest, key.extent) : nullptr;
  if (!extent || std::cmp_greater_equal(key.slot, extent->slots_size()))
    return Question::State::kDenied;
  const wire::Slot& slot = extent->slots(static_cast<int>(key.slot));
  if (!is_absent(slot) || slot.holder().node() != raw(self_)) return Question::State::kDenied;

  wire::Agree agree;
  agree.set_extent(extent->id());
  agree.set_slot(key.slot);
  agree.set_session(proof.manifest->name());
  agree.set_session_id(proof.manifest->id());
  agree.set_position(extent->position());
  describe_copy(agree, *proof.manifest, *extent);
  // Otherwise it may have taken the slot before, and lost what it voted.
  const Incarnation voter{slot.absent_voter()};
  if (holder_.agree_as(has_votes_of_(voter) ? voter : Incarnation{}, agree))
    runtime_.counters.add("holder.absent_slots_taken");
  return Question::State::kIdle;
}

}  // namespace shardkeep
