#include "study/sizing/memory.h"
#include "study/kept_windows.h"

#include <fmt/format.h>

#include <cmath>
#include <ranges>

#include "estimator/estimator.h"
#include "estimator/packed/wire.h"
#include "platform/base/readable.h"
#include "study/bundles.h"
#include "study/descriptors.h"
#include "study/field_costs.h"
#include "study/log_limits.h"
#include "study/staged_runs.h"
#include "study/state_memory.h"

namespace quorra::study {
namespace {

constexpr double kSpareMemoryForStaging = 0.5;  // the rest is for solvers and the file cache
constexpr double kSpareMemoryForOverflow = 0.25;
constexpr double kSpareMemoryAheadOfRetries = 0.125;
// Of a stated error's markers, for the room that each gap has left in its block.
constexpr double kNotesShare = 0.15;
// Of a run that it has classified ahead, if every value may escape.
constexpr double kWorstDraftGrowth = 2.75;
constexpr double kRunsStagedForSpeed = 8;  // more gain it only a tenth (journal/packed-tiles.md)

constexpr double kStagingForUnevenRuns = 128e6;
constexpr double kLeastRecordBytes = 32e6;
constexpr double kMostRunsInEpoch = 128;
// A value, its code and its share of a header; as much again for moments.
constexpr double kWorstRecordGrowth = 1.25;
constexpr double kHandoffShare = 0.5;  // of the budget for records, for handoffs that are arriving
// A checkpoint, and a settling or a reader, may each hold on to a shard that was replaced.
constexpr double kLingeringShards = 2;

// Every bundle has a place in a few states and tables, even if it has no cells. One that has cells
// also has an allocation for each run of its backlog, and for each that was classified ahead.
constexpr double kPlaceOfBundle = 480;
constexpr double kBookkeepingOfBundle = 3000;
constexpr double kBookkeepingOfCodedRun = 160;
constexpr uint32_t kMostCodedRuns = 128;
constexpr double kPlaceOfStagedSlab = 16;
constexpr double kBookkeepingOfStagedSlab = 256;

constexpr double kProgramBytes = 72e6;  // code, the ledger, messages, and the threads for the disk
constexpr double kLedgerWithinProgram = 5e6;  // the rest took 68 MB, with its links and threads
// For a run that has an epoch and three entries to itself, as in a slow study. A snapshot is in
// memory up to three times more while it is fetched or read, and twice more while it is sent.
constexpr double kSnapshotBytesOfRun = 72;
constexpr double kIndexBytesOfRun = 44;
constexpr double kEntryBytesOfRun = 1000, kKeptEntriesBytes = 5e6;  // the latest, decoded
constexpr double kLinkBytes = 10e3;  // measured: 4 kB while it is idle, without its sender's state
constexpr double kReadingBytes = 72e3;     // a record that has arrived in part
constexpr double kPeerWriteBytes = 300e3;  // records for which another rank's socket had no room
constexpr double kStackBytes = 1e6;
// A small study needs no more of either than a few times its state.
constexpr double kTransferBytes = 16e6;  // parts of checkpoints, scrubbing and answers
constexpr double kScratchBytes = 15e6;   // the codes that a thread is writing or replaying
constexpr double kStatesInTransit = 4;
// An exact map holds a window of every run as it is stored, and in lists that grow by doubling.
constexpr double kCopiesOfWindow = 3;
constexpr unsigned kMostQueryThreads = 4;
// For counting a binned field's log into a checkpoint, or for one read of it.
constexpr double kWorkingBytes = 100e6;
// A large summary is read, counted and written by one thread at a time. But each count's own
// checkpoint may be read back meanwhile, and so may two downloads and a file that is scrubbed.
constexpr double kCopiesOfLargeSummary = 4 + 3;
constexpr double kLeastShareOfCodes = 1.0 / 1024;
constexpr double kUsualShareOfWorking = 0.35;  // fitted: journal/planning-binned-fields.md
constexpr double kUsualEpochSeconds = 1;

// The share of its series that take part in tiles, of which the last of each group is not full.
double awake_share(const Study& study, const Layout& layout, const Field& field) {
  const auto spec = std::ranges::find(study.fields, field.name, &Field::name);
  QUORRA_CHECK(spec != study.fields.end());
  const double group =
      std::min<double>(layout.places[field.place].shard_cells, estimator::packed::kGroupCells);
  return std::min(spec->wet_share + estimator::kTileCells / group, 1.0);
}

// A rank parses them as it starts. The text is also in the ledger, and in its snapshots.
double memory_of_tables(const Study& study) {
  constexpr double kCopiesOfText = 8;
  // The checks of a separate table of weights make a string of each value, in several lists.
  constexpr double kBytesOfCheckedValue = 8 * sizeof(std::string);
  const auto text = double(study.table_text.view().size());
  const ParameterTable& table = study.design.given;
  const std::string_view weights = study.table_text.of_weights();
  const double checked =
      weights.empty()
          ? 0
          : double(std::ranges::count(weights, '\n') + std::ranges::count(weights, ',')) +
                double(study.runs.count);
  const double places = sizeof(uint32_t) * double(table.rows.size() * table.names.size());
  // Unless a column assigns them, each further scenario has every row again.
  const uint32_t again =
      study.design.scenario_column.empty() ? study.design.scenarios.count() - 1 : 0;
  return (kCopiesOfText + 2 * again) * text + 2 * places + kBytesOfCheckedValue * checked;
}

}  // namespace

MemoryPlan::MemoryPlan(const Study& study, const Layout& layout, uint32_t runs)
    : study_(study), layout_(layout), runs_(runs), draws_(layout.scenarios.draws(runs)) {
  if (const double most = beyond_slots(layout, runs).overflow; most > 0) {
    overflow_reserved_ =
        std::min(double(study.server.overflow_memory) * layout.home_ranks / most, 1.0);
  }
  for (const Field& field : layout.fields) {
    const Place& place = layout.places[field.place];
    const auto cells = double(place.cells);
    const auto [growth, overflow] = beyond_slots(layout, field, runs);
    const double planned = planned_markers(layout, field, runs);
    const double awake = awake_share(study, layout, field);
    const auto costs = costs_of(layout, field, &study);
    const double logged =
        costs->logged_as_sent() * std::min<double>(runs, kUsualLogRatio * kRunsWorthAState);
    cells_.push_back({costs->resident(runs) / cells, (1 - awake) * planned / cells,
                      awake * planned / cells, growth / cells, awake * overflow / cells,
                      costs->sent() / cells, (costs->most_sent() - costs->sent()) / cells,
                      costs->logged_as_sent() / cells,
                      (costs->only_on_disk(runs) + logged) / cells});
    widest_state_ = std::max(widest_state_, cells_.back().state * place.shard_cells / field.steps);
    if (cells_.back().state > 0)
      widest_slab_ =
          std::max(widest_slab_, double(place.shard_cells * value_bytes(field.precision)));
    largest_summary_ = std::max(largest_summary_, costs->largest_summary(runs));
    logs_moments_ |= costs->logged_moments() > 0;
    if (!field.keep_values) continue;
    const double series = double(place.shard_cells) * field.steps;
    const double each = double(runs) * double(value_bytes(field.precision));
    exact_map_ =
        std::max(exact_map_, kCopiesOfWindow * std::min<double>(series, kWindowSeries) * each +
                                 std::min<double>(series * each, kScanBatchBytes));
  }
  const Bundles bundles(layout);
  for (BundleIndex bundle = 0; bundle < bundles.size(); ++bundle)
    ++cells_[bundles.field_of(bundle)].bundles;
  tables_ = memory_of_tables(study);
  const double peers = 2.0 * study.server.ranks;
  solvers_links_ = double(most_links(study, layout, solver_ranks_in(study.runs.command)));
  peers_links_ = peers * (kLinkBytes + kReadingBytes) + peers / 2 * kPeerWriteBytes;
}

// Only a run that has a slot in staging sends values, apart from a few that are handed off.
double MemoryPlan::links(double slots) const {
  const double runs = std::max(std::min(study_.runs.concurrency, study_.runs.count), 1u);
  const double reading =
      std::min(solvers_links_ * slots / runs + kKeeperDescriptors, solvers_links_);
  return peers_links_ + solvers_links_ * kLinkBytes + reading * kReadingBytes;
}

void MemoryPlan::add(Load& load, ShardRange shards) const {
  double run = 0;
  for (size_t index = 0; const Field& field : layout_.fields) {
    const Place& place = layout_.places[field.place];
    const auto cells = double(place.cells_in(shards));
    const OfCell& each = cells_[index++];
    load.state += cells * each.state;
    load.dry += cells * each.dry;
    load.markers += cells * each.markers;
    load.growth += cells * each.growth;
    load.overflow += cells * each.overflow;
    const double with_cells = std::ceil(cells / place.shard_cells);
    const double coded_runs = std::min(draws_, kMostCodedRuns);
    if (each.state > 0) {
      load.bookkeeping += with_cells * each.bundles * layout_.scenarios.count() *
                          (field.moments ? 2 : 1) *
                          (kBookkeepingOfBundle + coded_runs * kBookkeepingOfCodedRun);
    }
    load.bookkeeping += double(shards.end - shards.first) * each.bundles * kPlaceOfBundle;
    load.slot += with_cells * field.steps * kBookkeepingOfStagedSlab;
    load.counted_with_codes +=
        std::min(with_cells * field.steps * kBookkeepingOfPart, cells * each.beyond_sent);
    run += cells * each.sent;
    if (field.keep_values) load.kept += cells * each.sent;
    load.logged_as_sent += cells * each.logged_as_sent;
    load.beyond_sent += cells * each.beyond_sent;
    load.on_disk += cells * each.on_disk;
  }
  const double places = double(shards.end - shards.first) * layout_.slabs();
  load.run += run;
  load.slot += run + places * kPlaceOfStagedSlab;
}

MemoryPlan::Load MemoryPlan::largest(uint32_t shards) const {
  Load load;
  add(load, {0, std::min(shards, layout_.shards())});
  return load;
}

MemoryPlan::Load MemoryPlan::with_states_of(uint32_t shards, Load load) const {
  const Load resident = largest(shards);
  load.state = resident.state, load.growth = resident.growth, load.overflow = resident.overflow;
  load.dry = resident.dry, load.markers = resident.markers;
  return load;
}

MemoryPlan::Load MemoryPlan::with_share_of_codes(double share, Load load) {
  const double spared = (1 - share) * load.logged_as_sent;
  load.run -= spared, load.slot -= spared, load.logged_as_sent -= spared;
  load.beyond_sent = 0;
  return load;
}

// In shards' worth of memory, since each thread has a slab.
uint32_t MemoryPlan::being_rebuilt(unsigned threads) const {
  if (widest_state_ == 0) return 1;
  return uint32_t(std::ceil(threads * std::min(widest_state_ / largest(1).state, 1.0)));
}

std::optional<uint32_t> MemoryPlan::states_in_memory(const Load& load, uint32_t most_loaded,
                                                     double memory, unsigned threads) const {
  if (widest_state_ == 0) return std::nullopt;  // there are none to leave on disk
  for (uint32_t shards = most_loaded; shards >= being_rebuilt(threads); --shards) {
    if (most(with_states_of(shards, load), 0, threads) <= memory)
      return shards - being_rebuilt(threads);
  }
  return std::nullopt;
}

double MemoryPlan::from_disk(uint32_t primaries, unsigned threads) const {
  const uint32_t states = std::min(being_rebuilt(threads), primaries);
  return most(with_states_of(states, largest(primaries)), 0, threads);
}

// A study from before format 9 was sized by a smaller plan, which had no exact maps.
double MemoryPlan::to_start(uint32_t primaries) const {
  if (layout_.bundling.cells > 0) return least(primaries);
  return from_disk(primaries, fewest_threads()) - exact_maps(fewest_threads());
}

double MemoryPlan::exact_maps(unsigned threads) const {
  return std::min(threads, kMostQueryThreads) * exact_map_;
}

// The checkpoints and the reads. None needs more than a few copies of what its shard has on disk.
double MemoryPlan::working_buffers(unsigned threads) const {
  const double counts = checkpoints_at_once(threads);
  return std::max((counts + std::min(threads, kMostQueryThreads)) *
                      std::min(kWorkingBytes, kStatesInTransit * largest(1).on_disk),
                  (counts + kCopiesOfLargeSummary) * largest_summary_);
}

uint32_t MemoryPlan::primaries_among(uint32_t ranks) const {
  return (layout_.shards() + ranks - 1) / ranks;
}

double MemoryPlan::buffered_staging(uint32_t primaries) const {
  if (study_.server.staging_memory) return double(study_.server.staging_memory);
  const Load load = largest(primaries);
  const auto pays =
      double(staging_that_pays(uint64_t(std::ceil(slot(primaries))), uint64_t(load.state),
                               load.logged_as_sent / std::max(load.run, 1.0)));
  // Runs may be far larger on this rank than on average, and one of the worst has room anyway.
  return std::max(pays, std::min(load.beyond_sent, kStagingForUnevenRuns));
}

// As primary and as backup.
double MemoryPlan::worst_records_of_run(const Load& load) const {
  return study_.server.replicas * (kWorstRecordGrowth * load.slot + load.kept) *
         (logs_moments_ ? 2 : 1);
}

// Of one epoch.
double MemoryPlan::records(const Load& load, double staging) const {
  const double worst = worst_records_of_run(load);
  const double buffered = buffered_staging(primaries_among(study_.server.ranks));
  const double batch = std::min(staging, buffered);
  // Codes are cut into epochs by their size, which is for a rank that has only its own shards.
  const double in_epoch = std::min(2 * kMostEpochBytes / batch, 1.0) * load.logged_as_sent;
  const double usual = study_.server.replicas * usual_record_share(load.slot, in_epoch, load.kept);
  return std::max({batch * usual, worst, std::min(kLeastRecordBytes, kMostRunsInEpoch * worst)});
}

// The primary also keeps the codes of the runs that it has classified.
double MemoryPlan::with_codes(double records) const {
  return records * (1 + kHandoffShare + 1.0 / study_.server.replicas);
}

// Of each byte, since lingering and doubled states have their part of it too.
double MemoryPlan::cost_of_overflow(const Load& load) const {
  const double again = kLingeringShards * largest(1).state + most_doubled(load.state);
  return (1 + kNotesShare + again / std::max(load.state, 1.0)) * (1 + kBufferRounding);
}

double MemoryPlan::most(const Load& load, double staging, unsigned threads) const {
  staging = std::max(staging, load.slot);
  // The markers' figure includes their backlog.
  const double states = load.state * (1 + kFormerStatesShare) - load.dry +
                        most_doubled(load.state) +
                        estimator::kBacklogShare * (load.state - load.dry - load.markers) +
                        kLingeringShards * largest(1).state + kNotesShare * load.markers +
                        overflow_reserved_ * load.overflow * cost_of_overflow(load);
  const double drafts =
      load.markers > 0 ? kWorstDraftGrowth * std::min(staging, kRunsDue * load.slot) : 0;
  // Whatever its budget, staging has room for one run of any size.
  const double staged = std::max(staging, load.slot + load.beyond_sent);
  const double buffers =
      (states + staged + drafts + with_codes(records(load, staging))) * (1 + kBufferRounding);
  const double in_transit = kStatesInTransit * (load.state + load.on_disk);
  // A thread unpacks a slab of each run that it classifies.
  const double unpacked = std::min<double>(staging / load.slot, kRunsDue) * widest_slab_;
  const double of_thread =
      kStackBytes + std::min(kScratchBytes, in_transit) + kWorstRecordGrowth * unpacked;
  // A rank stages no run until it has a ledger, and answers no read while it has no leader.
  const double transfers = std::min(kTransferBytes, in_transit);
  const double snapshot = runs_ * kSnapshotBytesOfRun;
  const double resting =
      snapshot + runs_ * kIndexBytesOfRun + std::min(kKeptEntriesBytes, runs_ * kEntryBytesOfRun);
  const double sent = resting + 2 * snapshot;
  const double fetched = resting + 3 * snapshot;
  const double ledger =
      std::max({resting, sent - transfers, fetched - staging, kLedgerWithinProgram}) -
      kLedgerWithinProgram;
  return ledger + buffers + std::min<double>(kLeastBufferSlack, buffers / 8) + load.bookkeeping +
         transfers + kProgramBytes + tables_ + links(staging / load.slot) + threads * of_thread +
         exact_maps(threads) + working_buffers(threads);
}

double MemoryPlan::most(uint32_t primaries, double staging, unsigned threads) const {
  return most(largest(primaries), staging, threads);
}

// A run is staged once it is due, with room for the worst that its last steps could be.
double MemoryPlan::usual(uint32_t primaries, double share, double runs_per_s,
                         unsigned threads) const {
  const Load load = largest(primaries);
  const double spared = (1 - share) * load.logged_as_sent;
  const double at_once = std::max(std::min(study_.runs.concurrency, runs_), 1u);
  const double due = std::min<double>(at_once, kRunsDue);
  const double still_to_send = due / at_once / 2;
  const double slot = load.slot - spared;
  const double room = slot + still_to_send * (load.beyond_sent + spared);
  const double staged =
      std::min(due, buffered_staging(primaries) / room) * slot * (1 - still_to_send);
  const double epoch = std::clamp(runs_per_s * kUsualEpochSeconds, 1.0, due) * slot;
  const double record_share = usual_record_share(slot, load.logged_as_sent - spared, load.kept);
  return kProgramBytes + tables_ + load.state + most_doubled(load.state) + load.bookkeeping +
         links(due) + staged + with_codes(study_.server.replicas * record_share * epoch) +
         kUsualShareOfWorking * working_buffers(threads);
}

double MemoryPlan::for_overflow(uint32_t primaries, double share) const {
  const Load load = largest(primaries);
  return std::max(share * load.markers - overflow_reserved_ * load.overflow, 0.0) *
         cost_of_overflow(load);
}

// As divide() shares out what is spare.
double MemoryPlan::for_full_speed(uint32_t primaries, double share, unsigned threads) const {
  const auto chosen = double(study_.server.staging_memory);
  const double staged =
      most(primaries, chosen > 0 ? chosen : kRunsStagedForSpeed * slot(primaries), threads);
  const double needed = most(primaries, 0, threads);
  return std::max(staged + for_overflow(primaries, share),
                  needed + (staged - needed) / kSpareMemoryForStaging);
}

// Its budget for records is that of a full staging, and a few runs' records may take all of it.
double MemoryPlan::most_if_roomy(uint32_t primaries, double staged, unsigned threads) const {
  const Load load = largest(primaries);
  const double worst =
      std::min(records(load, INFINITY), staged / load.slot * worst_records_of_run(load));
  return most(load, staged, threads) + std::max(worst - records(load, staged), 0.0);
}

uint32_t MemoryPlan::most_primaries(double memory, unsigned threads) const {
  const auto counts = std::views::iota(1u, layout_.shards() + 1);
  const auto fits = [&](uint32_t primaries) { return most(primaries, 0, threads) <= memory; };
  return uint32_t(std::ranges::partition_point(counts, fits) - counts.begin());
}

unsigned MemoryPlan::threads(const Machine& machine, Share share) const {
  if (study_.server.threads) return study_.server.threads;
  const uint32_t ranks = std::max(share.here, 1u);
  const double part = machine.memory / ranks;
  unsigned threads = (machine.cores + ranks - 1) / ranks;
  // They never cost it a share that it could take with fewer, even while others are out.
  for (const uint32_t among : {share.all, left_by_a_rank(share.all), left_by_a_host(share.all)}) {
    const uint32_t primaries = primaries_among(among);
    if (among < share.all && least(primaries) > part) break;
    while (threads > 1 && most(primaries, 0, threads) > part) --threads;
  }
  return threads;
}

double MemoryPlan::staging_within(double memory, const Load& load, double wanted,
                                  unsigned threads) const {
  if (most(load, wanted, threads) <= memory) return std::max(wanted, load.slot);
  double fits = load.slot;
  while (wanted - fits > load.slot / 16) {
    const double middle = (fits + wanted) / 2;
    (most(load, middle, threads) <= memory ? fits : wanted) = middle;
  }
  return fits;
}

MemoryBudget MemoryPlan::divide(double memory, unsigned threads, const MemoryDemand& demand) const {
  // A study goes on with the memory that an earlier plan asked for, by leaving states on disk.
  const uint32_t own = demand.primaries.size();
  if (own > 0 && memory + tables_ >= std::min(to_start(own), from_disk(own, threads)))
    memory = std::max(memory, std::min(least(own), std::ceil(from_disk(own, threads))));
  const uint32_t most_loaded = std::max(most_primaries(memory, threads), 1u);
  Load load;
  for (const ShardId shard : demand.primaries) add(load, {shard, shard + 1});
  // On an exhausted disk, late shards must take turns in memory to be read at all.
  const bool squeezes = own > most_loaded && !demand.disk_exhausted;
  std::optional<uint32_t> in_memory =
      squeezes ? states_in_memory(load, most_loaded, memory, threads) : std::nullopt;
  // Room for runs that may never come must not stop those that do. It then takes only smaller ones.
  const bool limits_runs = squeezes && !in_memory && load.logged_as_sent + load.beyond_sent > 0;
  for (double share = 1; limits_runs && !in_memory && share >= kLeastShareOfCodes; share /= 2) {
    const Load less = with_share_of_codes(share, load);
    in_memory =
        most(less, 0, threads) <= memory ? own : states_in_memory(less, own, memory, threads);
    if (in_memory) load = less;
  }
  // Staging is counted in values, and arriving shards have none staged yet.
  const double values_share = own == 0 ? 1 : (load.run + load.counted_with_codes) / load.slot;
  if (in_memory) {
    load = with_states_of(*in_memory + being_rebuilt(threads), load);
  } else {
    for (const ShardId shard : demand.arriving) add(load, {shard, shard + 1});
    const size_t wanted = demand.primaries.size() + demand.arriving.size();
    if (wanted == 0 || wanted > most_loaded) load = largest(wanted == 0 ? 1 : most_loaded);
  }

  const ServerSpec& server = study_.server;
  const double needed = most(load, 0, threads), spare = std::max(memory - needed, 0.0);
  // The first few runs of staging come first, then room for retries, then as many runs as pay. A
  // run holds its slot while it crosses the network, so too few slots cap the study's pace.
  // Retries seldom take much, so their room only keeps ahead of what they have taken.
  const Load resident = in_memory ? largest(*in_memory) : load;
  const double planned = load.dry == 0 ? load.growth : resident.markers;
  const double taken = std::max(double(demand.overflow) - planned, 0.0) * cost_of_overflow(load);
  const double for_retries =
      std::min(kSpareMemoryAheadOfRetries * spare + 2 * taken,
               (1 - overflow_reserved_) * load.overflow * cost_of_overflow(load));
  const auto for_runs = [&](double runs) { return most(load, runs * load.slot, threads) - needed; };
  const double for_staging =
      std::max({std::min(for_runs(kRunsStagedForSpeed), kSpareMemoryForStaging * spare),
                std::min(for_runs(kMostRunsStaged), spare - for_retries),
                kSpareMemoryForStaging * (spare - for_retries)});
  const double staging = server.staging_memory
                             ? staging_within(memory, load, double(server.staging_memory), threads)
                             : staging_within(needed + for_staging, load, memory, threads);
  const double left = std::max(memory - most(load, staging, threads), 0.0);
  // Series that were converted from slots outgrow today's plan, beyond which the budget is
  // reckoned.
  const bool keeps_to_budget = server.overflow_memory != 0 && !demand.slotted;
  const double overflow =
      std::max(double(server.overflow_memory),
               keeps_to_budget ? 0
                               : std::min(load.overflow + kSpareMemoryForOverflow * spare,
                                          left / cost_of_overflow(load)));
  const auto of_values = [&](double bytes) { return uint64_t(std::ceil(bytes * values_share)); };
  return {
      .whole = uint64_t(memory),
      .most_loaded = most_loaded,
      .states_in_memory = in_memory,
      .staging = of_values(staging),
      .buffered_staging = of_values(buffered_staging(primaries_among(server.ranks))),
      // A run is also in its records, as primary and as backup.
      .largest_run = limits_runs && in_memory
                         ? uint64_t(load.slot + spare / (1 + kWorstRecordGrowth * server.replicas))
                         : UINT64_MAX,
      .records = uint64_t(records(load, staging)),
      .overflow = uint64_t(planned + overflow),
      .waits_at_overflow = keeps_to_budget,
      .plans_each_shard = load.dry == 0};
}

void MemoryPlan::check(const Machine& machine, Share share, size_t stored_tables) const {
  const uint32_t primaries = primaries_among(share.all);
  const double stored =
      std::min((stored_tables + 1.0) / (study_.table_text.view().size() + 1.0), 1.0);
  const double needed = to_start(primaries) - stored * tables_;
  if (needed * share.here > machine.memory) {
    const std::string spread =
        needed > machine.memory
            ? "Raise server.ranks, and spread them over more machines (--hosts)"
            : fmt::format("Spread server.ranks over at least {:.0f} such machines (--hosts)",
                          std::ceil(share.all / std::floor(machine.memory / needed)));
    throw UserError(fmt::format(
        "the study cannot fit: the {} ranks on this machine need {} of memory, and it has {}.\n"
        "  {}, or lower cells or steps,\n  or choose a smaller estimator or precision.{}",
        share.here, readable_bytes(needed * share.here), readable_bytes(machine.memory), spread,
        markers(primaries) == 0 ? ""
        : overflow_reserved_ > 0
            ? "\n  Or lower server.overflow_memory."
            : "\n  If most cells are always dry, say so with the field's wet_share."));
  }
  const double staged = std::min(double(study_.server.staging_memory),
                                 slot(primaries) * std::min(study_.runs.concurrency, runs_));
  const double for_staging = most(primaries, staged, fewest_threads()) - least(primaries);
  if ((needed + for_staging) * share.here > machine.memory) {
    throw UserError(fmt::format(
        "the study cannot fit: server.staging_memory is {} for each of the {} ranks on this "
        "machine,\n  which has {} to spare for that and their records. Lower it, or leave it out.",
        readable_bytes(double(study_.server.staging_memory)), share.here,
        readable_bytes(machine.memory - needed * share.here)));
  }
}

}  // namespace quorra::study
