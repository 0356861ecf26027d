// One round of a steward's care for one session: look, free what may go, and take the next step, be
// it a roll, a swap or some rebuilding. A repair is a series of visits, each of which starts from
// what the holders and the manifest say. So any of them may be cut short, or be another steward's.
#pragma once

#include "core/repair/repair_tasks.h"
#include "core/repair/session_scan.h"

namespace shardkeep::repair {

class Visit : public Operation {
 public:
  // How long records may lie outside the log, with nothing else happening, before their writer is
  // taken for dead. If it is not, it has to send them again.
  static constexpr Duration kPatienceWithStrays = 30s;
  // For whatever no hint has told of, and to even out memory.
  static constexpr Duration kRoutineInterval = 10min;

  // It leaves in the dossier when the next visit is due. `on_errands` runs if it settles down to
  // wait for other nodes, from when on it may be cancelled at no cost.
  Visit(Workshop& shop, Dossier& dossier, const ManifestRead& read,
        std::function<void()> on_errands, std::function<void()> done);

  bool runs_errands() const { return runs_errands_; }

 private:
  void on_batch(const Status& status);
  void on_planned();
  void trim_batch(std::function<void()> then);
  void run_batch(std::function<void()> then);
  void on_looked();
  void note_mark();
  void note_agenda();
  std::optional<Time> expiry() const;
  void act();
  void change_manifest(Pending change);
  void limit(std::function<void()> on_timeout);
  void on_changed(const Status& status);
  void send_errands();
  void end_after_errands();
  void end_at_rest();
  void even_out();
  void look_for_room();
  void come_back_soon();
  void end();

  Workshop& shop_;
  Dossier& dossier_;
  const Time began_;
  std::function<void()> on_errands_;
  std::function<void()> done_;
  std::optional<Look> look_;
  Agenda agenda_;
  Orders orders_;  // Of the look's present batch.
  ErrandResults results_;
  bool had_errands_ = false;
  // Set once the manifest could not be changed. The extents are then gone through again.
  bool without_catalog_ = false;
  bool runs_errands_ = false;
  Pending step_;
  Pending deadline_;
};

}  // namespace shardkeep::repair
