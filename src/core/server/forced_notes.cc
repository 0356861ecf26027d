#include "core/server/forced_notes.h"

#include <algorithm>
#include <set>

#include "core/holder/restores.h"
#include "core/holder/tuning.h"
#include "core/placement/code.h"

namespace shardkeep {
namespace {

constexpr const char* kNote = "forced";

}  // namespace

ForcedNotes::ForcedNotes(Peers& peers, IdentityStore& disk, const Membership& membership)
    : peers_(peers), disk_(disk), membership_(membership) {
  if (!stored_.ParseFromString(disk.read_note(kNote))) stored_.Clear();
}

// Each session begins at another member, so that all share the notes.
void ForcedNotes::spread(const std::string& session, SessionId id, uint32_t recoveries) {
  wire::Request request;
  request.mutable_note_forced()->set_session(key_of_session(session, id));
  request.mutable_note_forced()->set_recoveries(recoveries);
  std::vector<const wire::Member*> up;
  for (const auto& [name, known] : membership_.member_list().by_name()) {
    if (known.up) up.push_back(&known.member());
  }
  const int wanted = fewest_racks(membership_.settings());
  std::set<std::string_view> racks;
  for (size_t i = 0; i < up.size() && std::ssize(racks) < wanted; ++i) {
    const wire::Member& member = *up[(request.note_forced().session() % up.size() + i) % up.size()];
    if (racks.insert(member.rack()).second) peers_.at(member).tell(request);
  }
}

void ForcedNotes::take(const wire::NoteForced& note) {
  auto& notes = *stored_.mutable_notes();
  const auto known = std::ranges::find(notes, note.session(), &wire::NoteForced::session);
  if (known != notes.end()) {
    if (known->recoveries() >= note.recoveries()) return;
    notes.erase(known);
  }
  *notes.Add() = note;
  const size_t members = std::max<size_t>(membership_.member_list().size(), 1);
  const auto most = static_cast<int>(std::min(kMaxForcedNotes, kMaxForcedNotesOfAll / members));
  if (notes.size() > most) notes.DeleteSubrange(0, notes.size() - most);
  is_saved_ = false;
  std::ignore = save();  // The node tries again every second, and raises an alarm then.
}

Status ForcedNotes::save() {
  if (is_saved_) return Ok{};
  Status written = disk_.write_note(kNote, stored_.SerializeAsString());
  is_saved_ = written.ok();
  return written;
}

void ForcedNotes::add_to(wire::Safety& safety) const {
  for (const wire::NoteForced& note : stored_.notes()) {
    wire::Safety::Recovered& entry = *safety.add_recovered();
    entry.set_session(note.session());
    entry.set_recoveries(note.recoveries());
  }
}

}  // namespace shardkeep
