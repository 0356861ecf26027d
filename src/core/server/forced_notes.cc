#include "core/server/forced_notes.h"

#include <algorithm>
#include <map>
#include <set>

#include "base/hash.h"
#include "core/holder/restores.h"
#include "core/holder/tuning.h"
#include "core/placement/code.h"

namespace shardkeep {
namespace {

constexpr const char* kNote = "forced";

// The oldest goes, unless a tenant has many. Otherwise that one could push out all others' notes.
void forget_one(google::protobuf::RepeatedPtrField<wire::NoteForced>& notes) {
  std::map<uint64_t, int> counts;
  for (const wire::NoteForced& note : notes) ++counts[note.tenant()];
  const auto most =
      std::ranges::max_element(counts, {}, [](const auto& entry) { return entry.second; });
  const bool has_many = most->second > notes.size() / kFairSharesOfForcedNotes;
  notes.erase(has_many ? std::ranges::find(notes, most->first, &wire::NoteForced::tenant)
                       : notes.begin());
}

}  // namespace

uint64_t key_of_creation(const std::string& session, Revision created_at) {
  return key_of_session(session, SessionId{static_cast<uint64_t>(created_at)});
}

ForcedNotes::ForcedNotes(Peers& peers, IdentityStore& disk, const Membership& membership)
    : peers_(peers), disk_(disk), membership_(membership) {
  if (!stored_.ParseFromString(disk.read_note(kNote))) stored_.Clear();
}

void ForcedNotes::spread(const std::string& session, SessionId id, uint32_t recoveries) {
  send(session, key_of_session(session, id), recoveries, /*by_name=*/false);
}

// The first note needs no clock. The second also finds a manifest that was removed and put back by
// hand, which has given its key another revision.
void ForcedNotes::spread_by_name(const std::string& session, Revision created_at, uint32_t time_s) {
  send(session, key_of_creation(session, created_at), time_s, /*by_name=*/true);
  send(session, key_of_session(session, SessionId{}), time_s, /*by_name=*/true);
}

// Each note begins at another member, so that all share them.
void ForcedNotes::send(const std::string& session, uint64_t key, uint32_t recoveries,
                       bool by_name) {
  wire::Request request;
  request.mutable_note_forced()->set_key(key);
  request.mutable_note_forced()->set_recoveries(recoveries);
  request.mutable_note_forced()->set_by_name(by_name);
  if (const size_t slash = session.find('/'); slash != std::string::npos)
    request.mutable_note_forced()->set_tenant(hash_of(session.substr(0, slash)));
  std::vector<const wire::Member*> up;
  for (const auto& [name, known] : membership_.member_list().by_name()) {
    if (known.up) up.push_back(&known.member());
  }
  const int wanted = fewest_racks(membership_.settings());
  std::set<std::string_view> racks;
  for (size_t i = 0; i < up.size() && std::ssize(racks) < wanted; ++i) {
    const wire::Member& member = *up[(request.note_forced().key() % up.size() + i) % up.size()];
    if (racks.insert(member.rack()).second) peers_.at(member).tell(request);
  }
}

void ForcedNotes::take(const wire::NoteForced& note) {
  auto& notes = *stored_.mutable_notes();
  const auto known = std::ranges::find_if(notes, [&](const wire::NoteForced& other) {
    return other.key() == note.key() && other.by_name() == note.by_name();
  });
  if (known != notes.end()) {
    if (known->recoveries() >= note.recoveries()) return;
    notes.erase(known);
  }
  *notes.Add() = note;
  const size_t members = std::max<size_t>(membership_.member_list().size(), 1);
  const auto most = static_cast<int>(std::min(kMaxForcedNotes, kMaxForcedNotesOfAll / members));
  // The bound falls as the cluster grows, so a second note may have to go.
  for (int i = 0; i < 2 && notes.size() > most; ++i) forget_one(notes);
  disk_.write_note(kNote, stored_.SerializeAsString());
}

void ForcedNotes::add_to(wire::Safety& safety) const {
  for (const wire::NoteForced& note : stored_.notes()) {
    wire::Safety::Recovered& entry =
        note.by_name() ? *safety.add_erased() : *safety.add_recovered();
    entry.set_session(note.key());
    entry.set_recoveries(note.recoveries());
  }
}

}  // namespace shardkeep
