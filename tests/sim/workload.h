#pragma once

#include "sim/editor.h"
#include "sim/export.h"

namespace quorra::simulated {

// Stands in for the launcher and the viewers: keeps solvers going until the ledger has every run,
// and meanwhile reads random shards of new and old epochs from random holders.
class Workload {
 public:
  struct Options {
    uint32_t concurrency = 4;
    Duration step_time = 300ms;
    bool steady = false;
    bool claims = true;         // or else solvers just attach, as when they are started elsewhere
    bool spread = false;        // see Solver::Options
    bool edits_text = false;    // see Editor
    bool keeps_epochs = false;  // in the ranks' memory
    double unbuffered_share = 0;
    double fingerprinted_share = 0;  // of which some are on the wrong mesh
  };

  Workload(SimulatedStudy& study, Options options);

  // Until the ledger has every run. `limit` is for the servers, so it leaves out the time in which
  // they can only wait for a solver that has the room which others need, unless its attempt is
  // lost.
  void await_end(Duration limit);
  std::vector<Solver*> running_solvers();
  // Unless one is under way.
  void begin_export();
  const std::deque<Export>& exports() const { return exports_; }

 private:
  void follow(const protocol::LedgerState& ledger);
  void note_live_solvers(const protocol::LedgerState& ledger);
  uint64_t staging_slots(const protocol::LedgerState& ledger) const;
  // A live solver that computes in the only staging slot, or while another waits for descriptors or
  // for one of the slots that unbuffered attempts may have.
  const Solver* solver_in_the_way() const;
  std::optional<MeshId> pick_mesh();
  void harm_spill(Solver& solver);
  void launch(RunId run, uint32_t claim);
  void browse(const View& view);

  SimulatedStudy& study_;
  const Options options_;
  std::map<RunId, Solver*> latest_;
  // As of the last ledger that was shown.
  std::vector<const Solver*> live_;
  std::vector<const Solver*> unbuffered_;  // of those
  uint64_t slots_ = UINT64_MAX;
  std::vector<View> views_;
  std::deque<Export> exports_;
  Editor editor_{study_};
  bool complete_ = false;
  Ticker ticker_;
};

}  // namespace quorra::simulated
