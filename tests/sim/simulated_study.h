// A whole study in one thread, driven step by step. The checker watches throughout, so any call
// that lets time pass may throw Violation. So does one that waits in vain.
#pragma once

#include "sim/solver.h"
#include "sim/viewer.h"

namespace quorra::simulated {

struct Snapshot {
  std::vector<RunId> manifest;
  Bytes maps;  // and any kept values
};

class SimulatedStudy : public Cluster {
 public:
  // With SCENARIO_TRACE in the environment, it logs every message.
  explicit SimulatedStudy(const Shape& study);

  Solver& launch(RunId run, Solver::Options options = {});
  // Returns once the run has sent this many steps. It then waits for Solver::go_on().
  Solver& start_run(RunId run, uint32_t steps, Solver::Options options = {});
  // Returns at the moment when the solver hears its outcome.
  const wire::Outcome& finish(Solver& solver);
  // Runs `first` up to but not including `end`, one after another, each to its acknowledgment.
  void complete_runs(RunId first, RunId end);

  // Nothing, if no coordinator shows the ledger within `timeout`.
  std::optional<View> try_view(Duration timeout, Duration pin = {});
  // Every map of the view, from whichever holders have it. Nothing if some shard cannot be had.
  std::optional<Snapshot> try_read(const View& view);
  // It waits for every holder, but for those in `silent` only until another has given the maps. Any
  // that do not answer are added to that.
  std::optional<Bytes> try_read(const View& view, ShardId shard, uint32_t field,
                                std::optional<uint32_t> kept_from = {},
                                std::set<Address>* silent = nullptr);
  // Whether the shard has any cells of the field, and keeps their values.
  bool keeps_values(ShardId shard, uint32_t field) const {
    return layout.fields[field].keep_values &&
           layout.place_of(field).cells_in({shard, shard + 1}) > 0;
  }
  // The newest maps. It tries again until it has them.
  Snapshot query();
  // Repeats the operations until a leader has published them, and passes on what it then shows.
  void submit(const std::vector<protocol::Operation>& operations,
              const std::function<void(const protocol::LedgerState&)>& reader = nullptr);
  protocol::RunState state_of(RunId run);
  // Returns at once. The edit is repeated until a leader has published it, or another replaces it.
  // The hosts of the coordinators in `stale` never hear of it.
  void set_replicas(uint32_t count, std::set<const CoordinatorMachine*> stale = {});
  bool is_being_edited() const { return checker.is_being_edited(); }

  void await(const std::string& what, const std::function<bool()>& condition,
             Duration timeout = 60s);
  // Until every copy is whole, no disk keeps more than it should, and no rank is slowed or
  // restarting.
  void await_rest();
  // What the leader says, if there is one.
  coordinator::Health status();
  // What any coordinator says that it is waiting for.
  std::string complaint();
  void cut_all_power();
  // Starts every server that is not running, unless it has retired.
  void start_all();
  // From Shape::begins_slotted. The servers that are running start again.
  void upgrade();
  // Removes Shape::kept_disk. The ranks that are running start again.
  void lift_kept_disk();

  Checker checker{*this};
  Viewer viewer{*this, checker};
  std::deque<Solver> solvers;

 private:
  void pursue(uint32_t edit, const std::set<const CoordinatorMachine*>& stale);

  uint32_t edits_ = 0;
};

}  // namespace quorra::simulated
