#include "sim/workload.h"

namespace quorra::simulated {

Workload::Workload(SimulatedStudy& study, Options options)
    : study_(study), options_(options), ticker_(study.add_node("launcher"), 400ms, [this] {
        if (options_.edits_text && study_.world.chance(0.5))
          complete_ ? editor_.look() : editor_.edit();
        if (complete_) return;
        study_.viewer.submit({}, [this](const protocol::LedgerState& ledger,
                                        coordinator::Coordinator&) { follow(ledger); });
        if (!study_.world.chance(0.4)) return;
        study_.viewer.view(study_.world.around(2s), [this](const View& view) { browse(view); });
      }) {}

std::vector<Solver*> Workload::running_solvers() {
  std::vector<Solver*> running;
  for (const auto& [run, solver] : latest_) {
    if (solver->node().running()) running.push_back(solver);
  }
  return running;
}

void Workload::begin_export() {
  if (exports_.empty() || exports_.back().ended()) exports_.emplace_back(study_);
}

void Workload::await_end(Duration limit) {
  constexpr Duration kSlice = 100ms;
  const auto ended = [this] { return complete_; };
  std::map<const Solver*, Duration> left_out;
  while (limit > kSlice && !complete_) {
    const Solver* in_the_way = solver_in_the_way();
    study_.world.run_until(ended, kSlice);
    if (in_the_way && in_the_way == solver_in_the_way()) {
      left_out[in_the_way] += kSlice;
    } else {
      limit -= kSlice;
    }
    // Work that is thrown away is no progress, or a livelock would stop the clock.
    for (auto& [solver, time] : left_out) {
      if (!solver->node().running() && !solver->counted()) limit -= std::exchange(time, {});
    }
  }
  study_.await("the study to end", ended, std::max(limit, Duration{}));
}

const Solver* Workload::solver_in_the_way() const {
  const auto at_work = [](const std::vector<const Solver*>& solvers) {
    const auto found = std::ranges::find_if(solvers, &Solver::computing);
    return found == solvers.end() ? nullptr : *found;
  };
  bool any_waits = false, unbuffered_waits = false;
  for (const auto& [run, solver] : latest_) {
    if (!solver->node().running() || solver->admitted()) continue;
    any_waits = true;
    unbuffered_waits = unbuffered_waits || solver->unbuffered();
  }
  const bool short_of_slots = slots_ == 1 || (unbuffered_waits && unbuffered_.size() >= slots_ / 2);
  if (short_of_slots && at_work(unbuffered_)) return at_work(unbuffered_);
  return study_.shape.limits_descriptors() && any_waits ? at_work(live_) : nullptr;
}

uint64_t Workload::staging_slots(const protocol::LedgerState& ledger) const {
  uint64_t slots = UINT64_MAX;
  for (const auto& [rank, shards] : ledger.primaries()) {
    uint64_t bytes = 0;
    for (ShardId shard : shards) bytes += study_.layout.run_bytes({shard, shard + 1});
    slots = std::min(slots, study_.shape.staging_bytes() / bytes);
  }
  return std::max<uint64_t>(1, slots);
}

void Workload::note_live_solvers(const protocol::LedgerState& ledger) {
  live_.clear();
  unbuffered_.clear();
  slots_ = staging_slots(ledger);
  for (const auto& [run, solver] : latest_) {
    const protocol::Attempt* attempt = ledger.find(solver->token());
    if (!attempt || !attempt->open()) continue;
    live_.push_back(solver);
    if (attempt->unbuffered) unbuffered_.push_back(solver);
  }
}

void Workload::follow(const protocol::LedgerState& ledger) {
  note_live_solvers(ledger);
  complete_ = complete_ || ledger.manifest(ledger.epoch()).size() == study_.shape.runs;
  size_t active = running_solvers().size();
  std::vector<protocol::Operation> operations;
  for (RunId run = 0; run < study_.shape.runs; ++run) {
    const Solver* solver = latest_.contains(run) ? latest_.at(run) : nullptr;
    if (solver && solver->node().running()) continue;
    const auto attempt = static_cast<uint32_t>(ledger.attempts_at(run).size());
    const protocol::RunState state = ledger.state_of(run);
    if (state == protocol::RunState::kRunning && options_.claims) {
      if (solver && solver->claim() >= attempt) {
        operations.push_back(protocol::Fence{run, attempt, "its process ended"});
      } else {
        launch(run, attempt);
        ++active;
      }
    } else if (state == protocol::RunState::kWaiting && active++ < options_.concurrency) {
      options_.claims ? operations.push_back(protocol::Claim{run, attempt + 1, "sim"})
                      : launch(run, 0);
    }
  }
  if (!operations.empty()) study_.viewer.submit(operations, [](const auto&, auto&) {});
}

// Whichever mesh is counted first is the study's, and most solvers then use it.
std::optional<MeshId> Workload::pick_mesh() {
  World& world = study_.world;
  if (options_.fingerprinted_share == 0 || !world.chance(options_.fingerprinted_share))
    return std::nullopt;
  return study_.checker.mesh().value_or(0) ^ MeshId { world.chance(0.25) };
}

void Workload::launch(RunId run, uint32_t claim) {
  World& world = study_.world;
  latest_[run] = &study_.launch(run, {.claim = claim,
                                      .unbuffered = world.chance(options_.unbuffered_share),
                                      .spills = run % 3 == 1,
                                      .mesh = pick_mesh(),
                                      .senders = world.between(1, 3),
                                      .spread = options_.spread,
                                      .step_time = options_.step_time,
                                      .steady = options_.steady});
  if (run % 3 == 1) harm_spill(*latest_[run]);
}

// A full disk must cost nothing. A damaged one may cost the attempt, but never a value.
void Workload::harm_spill(Solver& solver) {
  World& world = study_.world;
  const study::Layout& layout = study_.layout;
  if (world.chance(0.25))
    solver.disk.capacity = world.below(layout.run_bytes({0, layout.shards()}));
  if (!world.chance(0.15)) return;
  solver.node().after(options_.step_time * (1 + world.below(study_.shape.steps)),
                      [&study = study_, &solver] {
                        if (solver.disk.flip_bit("0")) study.checker.excuse(solver.token());
                      });
}

void Workload::browse(const View& view) {
  World& world = study_.world;
  views_.push_back(view);
  if (options_.keeps_epochs && world.chance(0.5)) {
    for (ShardId shard = 0; shard < view.holders.size(); ++shard) {
      if (!view.holders[shard].empty()) study_.viewer.keep(view, shard, view.holders[shard][0]);
    }
  }
  for (const View* chosen : {&view, &std::as_const(world.pick(views_))}) {
    const auto shard = static_cast<ShardId>(world.below(view.holders.size()));
    for (const Address& holder : view.holders[shard]) {
      const auto field = static_cast<uint32_t>(world.below(study_.shape.fields));
      study_.viewer.read(*chosen, shard, field, holder, [](auto, auto) {});
      if (!study_.keeps_values(shard, field)) continue;
      const auto first = static_cast<uint32_t>(world.below(chosen->manifest.size() + 1));
      study_.viewer.read(
          *chosen, shard, field, holder, [](auto, auto) {}, first, UINT32_MAX);
    }
  }
}

}  // namespace quorra::simulated
