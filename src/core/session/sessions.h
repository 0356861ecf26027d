// Creating, resuming, opening, recovering, listing and deleting sessions: the core of the public
// Client.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "core/session/handle.h"

namespace shardkeep {

using HandleCallback = Callback<std::unique_ptr<Handle>>;

// `copied_blocks` is as in the manifest.
[[nodiscard]] PendingCall create_session(Context& context, const std::string& name,
                                         const CreateOptions& options, Duration timeout,
                                         HandleCallback done, uint32_t copied_blocks = 0);
[[nodiscard]] PendingCall resume_session(Context& context, const std::string& name,
                                         Duration timeout, HandleCallback done,
                                         Headers headers = Headers::kAll);
// The same with a label or a condition (R22). The timeout in `options` is not looked at.
[[nodiscard]] PendingCall claim_session(Context& context, const std::string& name,
                                        const ResumeOptions& options, Duration timeout,
                                        HandleCallback done, Headers headers = Headers::kAll);
[[nodiscard]] PendingCall open_session(Context& context, const std::string& name,
                                       const OpenOptions& options, Duration timeout,
                                       HandleCallback done);
// Without a majority it needs the proof that none can form, and otherwise ends with kLostForNow and
// the names of the nodes to start or to forget (R8). So does recover_session.
[[nodiscard]] PendingCall delete_session(Context& context, const std::string& name,
                                         Duration timeout, Callback<Ok> done);
// Deletes those whose end is lost for good. The timeout is for each session.
[[nodiscard]] PendingCall delete_lost_sessions(
    Context& context, const std::string& prefix, Duration timeout, Callback<LostSessions> done,
    std::function<void(const std::string&)> on_removed = nullptr);
[[nodiscard]] PendingCall list_a_page(Context& context, const std::string& prefix,
                                      const std::string& after, Duration timeout,
                                      Callback<wire::Names> done);
[[nodiscard]] PendingCall list_sessions(Context& context, const std::string& prefix,
                                        Duration timeout, Callback<std::vector<std::string>> done);

// Makes a session whose end is lost writable again (R8). It seals the open extent at the highest
// mark that any node remembers, and publishes a new one. That mark may lack acknowledged writes,
// so this never happens unless somebody asks for it.
[[nodiscard]] PendingCall recover_session(Context& context, const std::string& name,
                                          Duration timeout, Callback<Recovery> done);

Error long_label_error();

}  // namespace shardkeep
