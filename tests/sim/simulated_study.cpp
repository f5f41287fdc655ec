#include "sim/simulated_study.h"

#include <fmt/core.h>

#include "sim/trace.h"

namespace quorra::simulated {

SimulatedStudy::SimulatedStudy(const Shape& study) : Cluster(study) {
  if (std::getenv("SCENARIO_TRACE")) trace_messages(fabric);
}

Solver& SimulatedStudy::launch(RunId run, Solver::Options options) {
  return solvers.emplace_back(*this, checker, run, options);
}

Solver& SimulatedStudy::start_run(RunId run, uint32_t steps, Solver::Options options) {
  options.stop_after_steps = steps;
  Solver& solver = launch(run, options);
  await(fmt::format("run {} to start", run),
        [&] { return solver.admitted() && solver.steps_sent() == steps; });
  world.run_for(100ms);
  return solver;
}

const wire::Outcome& SimulatedStudy::finish(Solver& solver) {
  solver.go_on();
  await(fmt::format("run {} to end", solver.run()), [&] { return solver.outcome().has_value(); });
  return *solver.outcome();
}

void SimulatedStudy::complete_runs(RunId first, RunId end) {
  for (RunId run = first; run < end; ++run) {
    const wire::Outcome& outcome = finish(launch(run));
    if (!outcome.counted) throw Violation("progress", "a run was refused: " + outcome.reason);
  }
}

std::optional<View> SimulatedStudy::try_view(Duration timeout, Duration pin) {
  const auto view = std::make_shared<std::optional<View>>();
  for (const Time deadline = world.now() + timeout; !*view && world.now() < deadline;) {
    viewer.view(pin, [view](const View& shown) { *view = shown; });
    world.run_until([&] { return view->has_value(); }, 500ms);
  }
  return *view;
}

std::optional<Bytes> SimulatedStudy::try_read(const View& view, ShardId shard, uint32_t field,
                                              std::optional<uint32_t> kept_from,
                                              std::set<Address>* silent) {
  const auto maps = std::make_shared<std::optional<Bytes>>();
  const auto waiting =
      std::make_shared<std::set<Address>>(view.holders[shard].begin(), view.holders[shard].end());
  for (const Address& holder : view.holders[shard]) {
    const auto take = [=](wire::Answer::Status status, ByteView answer) {
      if (status == wire::Answer::Status::kOk) maps->emplace(answer.begin(), answer.end());
      waiting->erase(holder);
    };
    viewer.read(view, shard, field, holder, take, kept_from);
  }
  // An answer has several numbers for each value of a run, and some links are slow.
  const double transfer =
      16.0 * double(layout.run_bytes({shard, shard + 1})) / fabric.bytes_per_second;
  const auto is_over = [&] {
    return waiting->empty() || (*maps && silent && std::ranges::includes(*silent, *waiting));
  };
  world.run_until(is_over, 500ms + Duration(int64_t(transfer * 1e9)));
  if (silent) silent->insert(waiting->begin(), waiting->end());
  return *maps;
}

std::optional<Snapshot> SimulatedStudy::try_read(const View& view) {
  Snapshot snapshot{view.manifest};
  std::set<Address> silent;  // to wait for these at every read would outlast the view's placement
  for (ShardId shard = 0; shard < layout.shards(); ++shard) {
    for (uint32_t field = 0; field < layout.fields.size(); ++field) {
      std::vector<std::optional<uint32_t>> reads(1);
      for (uint32_t run = 0; keeps_values(shard, field) && run < view.manifest.size();
           run += Viewer::kKeptRunsAtOnce) {
        reads.emplace_back(run);
      }
      for (const std::optional<uint32_t> kept_from : reads) {
        const std::optional<Bytes> maps = try_read(view, shard, field, kept_from, &silent);
        if (!maps) return std::nullopt;
        snapshot.maps.insert(snapshot.maps.end(), maps->begin(), maps->end());
      }
    }
  }
  return snapshot;
}

Snapshot SimulatedStudy::query() {
  for (const Time deadline = world.now() + 60s; world.now() < deadline; world.run_for(200ms)) {
    const std::optional<View> view = try_view(1s, 2s);
    if (const auto snapshot = view ? try_read(*view) : std::nullopt) return *snapshot;
  }
  throw Violation("progress", "no maps: " + complaint());
}

void SimulatedStudy::submit(const std::vector<protocol::Operation>& operations,
                            const std::function<void(const protocol::LedgerState&)>& reader) {
  const auto done = std::make_shared<bool>();
  for (const Time deadline = world.now() + 60s; world.now() < deadline;) {
    viewer.submit(operations,
                  [done, reader](const protocol::LedgerState& ledger, coordinator::Coordinator&) {
                    if (!std::exchange(*done, true) && reader) reader(ledger);
                  });
    if (world.run_until([&] { return *done; }, 500ms)) return;
  }
  throw Violation("progress", "no leader: " + complaint());
}

protocol::RunState SimulatedStudy::state_of(RunId run) {
  protocol::RunState state{};
  submit({}, [&](const protocol::LedgerState& ledger) { state = ledger.state_of(run); });
  return state;
}

void SimulatedStudy::set_replicas(uint32_t count, std::set<const CoordinatorMachine*> stale) {
  replicas = count;
  checker.edit_begun();
  pursue(++edits_, stale);
}

void SimulatedStudy::pursue(uint32_t edit, const std::set<const CoordinatorMachine*>& stale) {
  if (edit != edits_ || !is_being_edited()) return;
  viewer.submit({}, [=, this](const protocol::LedgerState& ledger, coordinator::Coordinator&) {
    if (edit != edits_) return;
    const std::string text = fmt::format("edit {}", edit);
    if (ledger.revision().bytes() != text) {
      const protocol::Terms terms{.settings = ledger.settings_of_study_file(),
                                  .replicas = {replicas, shape.may_keep_one_copy}};
      return viewer.submit(protocol::redefine(ledger.revision(), ledger.settings().run_count,
                                              protocol::cut_into_pieces(text), terms),
                           [](const auto&, auto&) {});
    }
    checker.edit_published(ledger.revision().entry);
    for (CoordinatorMachine& machine : coordinators) {
      if (!stale.contains(&machine)) machine.defined_at = ledger.revision().entry;
    }
  });
  world.after(250ms, [=, this] { pursue(edit, stale); });
}

void SimulatedStudy::await(const std::string& what, const std::function<bool()>& condition,
                           Duration timeout) {
  if (world.run_until(condition, timeout)) return;
  throw Violation("progress", fmt::format("waited in vain for {}. {}", what, complaint()));
}

void SimulatedStudy::await_rest() {
  std::string untidiness;
  for (const Time deadline = world.now() + 120s; world.now() < deadline; world.run_for(2s)) {
    untidiness = checker.untidiness();
    // The disks may all agree while a fault that has officially ended still has a rank out.
    for (const RankMachine& rank : ranks) {
      if (rank.node().still_slowed()) untidiness = rank.name() + " is still slowed";
      if (rank.restarting()) untidiness = rank.name() + " has failed, and is not back yet";
    }
    if (is_being_edited()) untidiness = "an edit is not published";
    if (untidiness.empty()) return;
  }
  throw Violation("bounded and replicated at rest", untidiness + ". " + complaint());
}

coordinator::Health SimulatedStudy::status() {
  const CoordinatorMachine* machine = leader();
  return machine ? machine->health() : coordinator::Health{};
}

std::string SimulatedStudy::complaint() {
  std::string all;
  for (const CoordinatorMachine& machine : coordinators) all += machine.health().waiting_for;
  return all;
}

void SimulatedStudy::cut_all_power() {
  for (RankMachine& rank : ranks) rank.cut_power();
  for (CoordinatorMachine& machine : coordinators) machine.node().cut_power();
}

void SimulatedStudy::lift_kept_disk() {
  shape.kept_disk = 0;
  for (RankMachine& rank : ranks) {
    if (rank.node().running()) rank.start();
  }
}

void SimulatedStudy::upgrade() {
  shape.is_upgraded = true;
  for (RankMachine& rank : ranks) {
    if (rank.node().running()) rank.start();
  }
  for (CoordinatorMachine& machine : coordinators) {
    if (machine.node().running()) machine.start();
  }
}

void SimulatedStudy::start_all() {
  for (RankMachine& rank : ranks) {
    if (!rank.node().running() && !rank.retired()) rank.start();
  }
  for (CoordinatorMachine& machine : coordinators) {
    if (!machine.node().running()) machine.start();
  }
}

}  // namespace quorra::simulated
