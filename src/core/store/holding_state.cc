#include "core/store/holding_state.h"

#include "base/check.h"

namespace shardkeep {
namespace {

template <typename Message>
Message parsed(std::string_view bytes) {
  Message message;
  check(bytes.empty() || message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())),
        "a holding's own bytes can be parsed");
  return message;
}

}  // namespace

HoldingState::HoldingState(wire::StoredHolding stored)
    : session_(stored.session()),
      session_id_(stored.session_id()),
      position_(stored.position()),
      incarnation_(stored.incarnation()) {
  const std::unique_ptr<wire::Vote> vote(stored.release_vote());
  const size_t bytes = stored.ByteSizeLong();
  stored.clear_session();
  stored.clear_session_id();
  stored.clear_position();
  stored.clear_incarnation();
  rest_ = stored.SerializeAsString();
  vote_from_ = rest_.size();
  bytes_of_fields_above_ = bytes - rest_.size();
  if (vote) set_vote(*vote);
}

bool HoldingState::is_its_vote(const wire::Vote& vote) const {
  return vote.SerializeAsString() == vote_bytes();
}

size_t HoldingState::stored_bytes() const {
  using google::protobuf::io::CodedOutputStream;
  const size_t framing = has_vote_ ? 1 + CodedOutputStream::VarintSize64(vote_bytes().size()) : 0;
  return bytes_of_fields_above_ + rest_.size() + framing;
}

wire::Vote HoldingState::parse_vote() const { return parsed<wire::Vote>(vote_bytes()); }

wire::StoredHolding HoldingState::parse_before_vote() const {
  return parsed<wire::StoredHolding>({rest_.data(), vote_from_});
}

wire::Lineage HoldingState::parse_lineage() const {
  wire::StoredHolding stored = parse_before_vote();
  return stored.has_lineage() ? std::move(*stored.mutable_lineage()) : wire::Lineage();
}

wire::StoredHolding HoldingState::parse() const {
  wire::StoredHolding stored = parse_before_vote();
  stored.set_session(session_);
  stored.set_session_id(session_id_);
  stored.set_position(position_);
  stored.set_incarnation(incarnation_);
  if (has_vote_) *stored.mutable_vote() = parse_vote();
  return stored;
}

void HoldingState::set_vote(const wire::Vote& vote) {
  rest_.resize(vote_from_);
  vote.AppendToString(&rest_);
  if (rest_.capacity() > 2 * rest_.size()) rest_.shrink_to_fit();
  has_vote_ = true;
  const wire::Mark& mark = vote.mark();
  has_abridged_successor_ = mark.has_successor() && mark.successor().extent().slots().empty();
  is_over_ = mark.closed() || vote.ended();
  is_written_ = mark.last_run().end() > 0;
  has_mark_ = vote.has_mark();
  has_label_ = !mark.ownership().label().empty();
}

}  // namespace shardkeep
