#include "repair/census.h"

#include <list>

#include "wire/extent.h"

namespace shardkeep::repair {
namespace {

constexpr Duration kTick = 50ms;
// The listings of a long session, all at once, would hold up this node's reads for milliseconds.
constexpr Duration kBetweenExtents = 1ms;
// How long a node may be silent, if the member list has it as down and if it does not.
constexpr Duration kPatienceWithTheDown = 500ms;
constexpr Duration kPatience = 2s;

class TakeCensus : public Operation {
 public:
  TakeCensus(Workshop& shop, const wire::Manifest& manifest, const Scope& scope, uint64_t stamp,
             std::function<void(Census)> done)
      : shop_(shop), done_(std::move(done)) {
    census_.stamp = stamp;
    for (const wire::Extent& extent : manifest.extents()) {
      const auto from = scope.find(ExtentId{extent.id()});
      if (from != scope.end()) unasked_.emplace_back(&extent, from->second);
    }
    if (!unasked_.empty()) ask_about_the_next(manifest);
    tick_after(kTick);
  }

 private:
  struct Question {
    ExtentId extent;
    int slot;
    Stock& stock;
    Duration waited{};
    Pending call;
  };
  using QuestionAt = std::list<Question>::iterator;

  void ask_about_the_next(const wire::Manifest& manifest) {
    ask_about(manifest, *unasked_.back().first, unasked_.back().second);
    unasked_.pop_back();
    if (unasked_.empty()) return;
    pause_ =
        shop_.runtime.clock.after(kBetweenExtents, [&, this] { ask_about_the_next(manifest); });
  }

  bool is_complete() const { return questions_.empty() && unasked_.empty(); }

  void ask_about(const wire::Manifest& manifest, const wire::Extent& extent, uint32_t from) {
    const ExtentId id{extent.id()};
    ExtentStock& found = census_.extents[id];
    found.from = from;
    found.slots.resize(extent.slots_size());
    for (int slot = 0; slot < extent.slots_size(); ++slot) {
      const wire::Slot named = unreversed(extent.slots(slot));
      list(add(id, slot, named.holder(), found.slots[slot].holder), from);
      if (!named.has_incoming()) continue;
      // Until it has adopted the slot, it may be about to free what it lists as garbage.
      const QuestionAt question =
          add(id, slot, named.incoming(), found.slots[slot].incoming.emplace(Stock{}));
      call(question, adopt_request(manifest, extent, slot), [=, this](const wire::Reply& reply) {
        if (reply.status() == wire::Reply::OK) return list(question, from);
        if (reply.status() == wire::Reply::FULL) shop_.health.shun(question->stock.node);
        close(question,
              reply.status() == wire::Reply::FULL ? Stock::Answer::kEmpty : Stock::Answer::kSilent);
      });
    }
  }

  QuestionAt add(ExtentId extent, int slot, const wire::Holder& holder, Stock& stock) {
    stock.node = NodeId{holder.node()};
    return questions_.insert(questions_.end(), {extent, slot, stock});
  }

  void call(QuestionAt question, const wire::Request& request, ReplyHandler on_reply) {
    question->waited = {};
    question->call = shop_.peer(question->stock.node).call(request, std::move(on_reply));
  }

  void list(QuestionAt question, uint32_t from) {
    wire::Request request;
    request.set_priority(wire::PACED);
    wire::List& list = *request.mutable_list();
    list.mutable_slot()->set_extent(raw(question->extent));
    list.mutable_slot()->set_slot(question->slot);
    list.set_from(from);
    list.set_stamp(census_.stamp);
    call(question, request, [=, this](const wire::Reply& reply) {
      if (reply.status() == wire::Reply::NO_SLOT) return close(question, Stock::Answer::kEmpty);
      if (reply.status() != wire::Reply::OK) return close(question, Stock::Answer::kSilent);
      note(*question, reply.listing());
      const uint32_t next = reply.listing().next();
      next > from ? this->list(question, next) : close(question, Stock::Answer::kListed);
    });
  }

  void note(Question& question, const wire::Listing& listing) {
    auto& headers = census_.extents.at(question.extent).headers;
    question.stock.incarnation = Incarnation{listing.incarnation()};
    auto& records = question.stock.records;
    records.reserve(records.size() + listing.entries_size());
    auto next = headers.begin();  // Listings are in order, so there is rarely a need to search.
    for (const auto& entry : listing.entries()) {
      if (!is_well_formed(entry.header())) continue;
      const RecordId id = id_of(entry.header());
      next = std::next(headers.try_emplace(next, id, entry.header()));
      records.insert_or_assign(records.end(), id, entry.held());
    }
  }

  void close(QuestionAt question, Stock::Answer answer) {
    question->stock.answer = answer;
    if (answer != Stock::Answer::kListed) question->stock.records.clear();
    questions_.erase(question);
    if (is_complete()) tick_after({});
  }

  // Time is counted in ticks, so a pause of this process does not pass for the holders' silence.
  void tick_after(Duration delay) {
    timer_ = shop_.runtime.clock.after(delay, [this] {
      for (auto next = questions_.begin(); next != questions_.end();) {
        const QuestionAt question = next++;
        question->waited += kTick;
        if (is_overdue(*question)) close(question, Stock::Answer::kSilent);
      }
      if (!is_complete()) return tick_after(kTick);
      timer_ = nullptr;
      finish(done_, std::move(census_));
    });
  }

  // A node that is down and has long owed us another answer is not waited for again.
  bool is_overdue(const Question& question) const {
    const NodeId node = question.stock.node;
    if (shop_.membership.is_up(node)) return question.waited >= kPatience;
    return std::max(question.waited, shop_.peer(node).silence(shop_.now())) >= kPatienceWithTheDown;
  }

  Workshop& shop_;
  std::function<void(Census)> done_;
  Census census_;
  std::vector<std::pair<const wire::Extent*, uint32_t>> unasked_;  // And from which record on.
  std::list<Question> questions_;
  Pending timer_;
  Pending pause_;
};

}  // namespace

Pending take_census(Workshop& shop, const wire::Manifest& manifest, const Scope& scope,
                    uint64_t stamp, std::function<void(Census)> done) {
  return std::make_unique<TakeCensus>(shop, manifest, scope, stamp, std::move(done));
}

wire::Slot unreversed(wire::Slot slot) {
  if (slot.reversed() && slot.has_incoming()) slot.mutable_holder()->Swap(slot.mutable_incoming());
  slot.clear_reversed();
  return slot;
}

wire::Request adopt_request(const wire::Manifest& manifest, const wire::Extent& extent, int slot) {
  wire::Request request;
  wire::Agree& adopted = *request.mutable_adopt()->mutable_slot();
  adopted.set_extent(extent.id());
  adopted.set_slot(slot);
  adopted.set_session(manifest.name());
  adopted.set_session_id(manifest.id());
  adopted.set_position(extent.position());
  return request;
}

}  // namespace shardkeep::repair
