#include "app/daemon/parked_witness.h"

#include <spdlog/spdlog.h>
#include <sys/msg.h>
#include <unistd.h>

#include <fstream>

namespace shardkeep {
namespace {

struct Message {
  long type = 0;
  Witness witness;
};

// A key is too short to be unique, so the message's type has the rest. Neither may be 0.
key_t key_of(uint64_t arena) { return static_cast<key_t>(arena >> 33U | 1U); }
long type_of(uint64_t arena) { return static_cast<long>(arena >> 1U | 1U); }

// Any user can make a queue under any key.
bool is_ours(int queue, msqid_ds& about) {
  return queue >= 0 && msgctl(queue, IPC_STAT, &about) == 0 && about.msg_perm.cuid == geteuid() &&
         about.msg_perm.mode == 0600;
}

}  // namespace

bool are_segments_removed_at_exit() {
  int is_forced = 0;
  std::ifstream("/proc/sys/kernel/shm_rmid_forced") >> is_forced;
  return is_forced != 0;
}

void park_witness(uint64_t arena, const Witness& witness) {
  const int queue = msgget(key_of(arena), IPC_CREAT | 0600);
  const Message message{type_of(arena), witness};
  msqid_ds about{};
  if (!is_ours(queue, about) || msgsnd(queue, &message, sizeof witness, IPC_NOWAIT) != 0)
    spdlog::warn("no System V message queue takes the arena's witness, so its votes are lost");
}

std::optional<Witness> take_parked_witness(uint64_t arena) {
  const int queue = msgget(key_of(arena), 0);
  msqid_ds about{};
  Message message;
  if (!is_ours(queue, about) ||
      msgrcv(queue, &message, sizeof(Witness), type_of(arena), IPC_NOWAIT) != sizeof(Witness)) {
    return std::nullopt;
  }
  if (about.msg_qnum == 1) msgctl(queue, IPC_RMID, nullptr);
  return message.witness;
}

}  // namespace shardkeep
