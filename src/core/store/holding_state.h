// A wire::StoredHolding as a node keeps it on the heap. A node may have a hundred thousand, nearly
// all idle, and a parsed vote takes five to ten times the memory of its bytes. So the vote and the
// lineage are parsed when they are needed.
#pragma once

#include <string>

#include "wire/stored.pb.h"

namespace shardkeep {

class HoldingState {
 public:
  HoldingState() = default;
  explicit HoldingState(wire::StoredHolding stored);

  const std::string& session() const { return session_; }
  uint64_t session_id() const { return session_id_; }
  uint64_t position() const { return position_; }
  uint64_t incarnation() const { return incarnation_; }
  bool has_vote() const { return has_vote_; }
  // Whether the vote's mark names a successor without its slots.
  bool has_abridged_successor() const { return has_abridged_successor_; }
  // Whether the slot votes in an open extent, and whether its mark has records.
  bool is_open() const { return incarnation() != 0 && !is_over_; }
  bool is_written() const { return is_written_; }
  // Whether the slot has accepted a mark, and whether that has an owner's label (R22).
  bool has_mark() const { return has_mark_; }
  bool has_label() const { return has_label_; }
  bool is_its_vote(const wire::Vote& vote) const;
  size_t stored_bytes() const;

  // These give copies, so keep no reference to a part of the result.
  wire::Vote parse_vote() const;
  wire::Lineage parse_lineage() const;
  wire::StoredHolding parse() const;

  void set_vote(const wire::Vote& vote);

 private:
  std::string_view vote_bytes() const { return std::string_view(rest_).substr(vote_from_); }
  wire::StoredHolding parse_before_vote() const;

  std::string session_;
  uint64_t session_id_ = 0;
  uint64_t position_ = 0;
  uint64_t incarnation_ = 0;
  std::string rest_;  // A StoredHolding without the fields above or a vote, and then the Vote.
  uint32_t vote_from_ = 0;
  uint16_t bytes_of_fields_above_ = 0;
  bool has_vote_ : 1 = false;
  bool has_abridged_successor_ : 1 = false;
  bool is_over_ : 1 = false;
  bool is_written_ : 1 = false;
  bool has_mark_ : 1 = false;
  bool has_label_ : 1 = false;
};

}  // namespace shardkeep
