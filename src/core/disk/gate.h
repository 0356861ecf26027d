// Stands between the network and the roles of a node that has a disk, so that they can work as they
// do in memory. It holds each reply back until what that reveals is committed, and runs a request
// again once the fragments that it has missed are loaded (R16).
#pragma once

#include <list>

#include "core/disk/disk_store.h"
#include "wire/transport.h"

namespace shardkeep::disk {

class Gate {
 public:
  // It answers Gets, Puts, Lists and Releases at once, and it is harmless to repeat those.
  using Serve = std::function<void(const wire::Request&, const Bytes& payload, Responder)>;
  // The records whose fragments the node would hold for a reader after that release (R13).
  using FindHeld = std::function<std::vector<RecordId>(const wire::Release&)>;

  // Destroy it just before the store, whose loads call back into it.
  Gate(Runtime runtime, DiskStore& store, Serve serve, FindHeld find_held);

  void handle(const wire::Request& request, const Bytes& payload, Responder respond);

 private:
  struct Call;

  bool is_stalled() const;
  void attempt(const std::shared_ptr<Call>& call, const wire::Request& request,
               const Bytes& payload);
  void fetch_what_is_held(const wire::Release& release);
  void answer(Call& call, wire::Reply reply, Bytes payload);

  Runtime runtime_;
  DiskStore& store_;
  Serve serve_;
  FindHeld find_held_;
  std::list<Pending> held_replies_;  // The transport bounds them.
};

}  // namespace shardkeep::disk
