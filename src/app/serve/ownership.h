// Finds the handle for a request. The server stores nothing, so all that says who may write is the
// caller's generation: a write goes through a handle that has it, or that has claimed it.
#pragma once

#include <functional>

#include "app/serve/request.h"

namespace shardkeep::serve {

// A read-only handle that no other request has.
Result<View> new_reader(Request& request);

// Runs `start`, which is a create, resume or fork, and answers with the new owner's description.
void begin_tenancy(Request& request, unsigned status,
                   const std::function<void(Callback<Session>)>& start);

// A request that writes, from before its body is read. A repeat of it withdraws it: a stalled body
// could otherwise arrive after the caller has gone on, and undo its later writes.
class OwnersWrite {
 public:
  explicit OwnersWrite(Request& request);
  OwnersWrite(const OwnersWrite&) = delete;
  OwnersWrite& operator=(const OwnersWrite&) = delete;
  ~OwnersWrite();

  // Runs `write` after the caller's earlier writes, with the owner's handle, in which nothing is in
  // doubt. It must keep the view's length true. It runs again if it has been fenced for nothing.
  void run(const std::function<void(View&)>& write);

  Request& request;

 private:
  bool is_latest() const;

  std::shared_ptr<Tenancy> tenancy_;
  std::vector<std::string> what_;
};

// A handle that has just caught up. If the request has a generation, that is still the session's.
// It claims nothing. If the path names a snapshot, the handle is on that.
View as_reader(Request& request);

// Runs `read` with such a handle, and again with a new one if the session has gone meanwhile. It
// may have been replaced, so only an opening can say that the name is not found.
void read_through_a_reader(Request& request, const std::function<void(View&)>& read);

}  // namespace shardkeep::serve
