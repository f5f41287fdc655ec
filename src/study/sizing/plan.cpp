#include "study/sizing/plan.h"

#include <fmt/format.h>
#include <sched.h>
#include <unistd.h>

#include <cmath>

#include "estimator/kept_series.h"
#include "platform/base/readable.h"
#include "platform/os/files.h"
#include "platform/os/memory.h"
#include "study/descriptors.h"
#include "study/field_costs.h"
#include "study/kept_values.h"
#include "study/log_limits.h"
#include "study/sizing/memory.h"
#include "study/slab_size.h"
#include "study/state_memory.h"

namespace quorra::study {
namespace {

namespace fs = std::filesystem;

// In runs of a rank's share. While one of three ranks is dead, the others each keep 1.5 for each
// run.
constexpr double kHandoffRuns = 96;
constexpr double kLeastHandoffBytes = 2e9;     // since small runs may end by the dozen each second
constexpr double kFreeDiskForHandoffs = 0.25;  // the shards' own files matter more
constexpr double kMostDiskForHandoffs = 0.5;   // while binned shards are copied
constexpr double kUsableDisk = 0.95;           // the rest is for the ledger, etcd and text logs
constexpr double kLedgerBytes = 64e6;
constexpr double kCheckpointsUnderWay = 3;    // one that a rank writes, and two that it fetches
constexpr double kEpochsUntilTruncation = 2;  // one to learn of a checkpoint, and one to fetch it

// A rank takes all its runs in on one thread. See journal/coding-in-the-solver.md.
constexpr uint32_t kCoresOfRank = 8;
constexpr double kBytesInFlightOfRank = 8e9;
constexpr uint32_t kFewestShardsOfRank = 4;

double checkpoint_bytes(const Needs& needs) {
  return (needs.state + needs.overflow + needs.only_on_disk) / needs.shards;
}

// If the binned fields take only this share of their upper estimates.
Needs with_binned_share(const Study& study, Needs needs, double share) {
  const double spared = (1 - share) * needs.logged_as_sent;
  needs.only_on_disk *= share;
  needs.logged_as_sent -= spared;
  needs.run -= spared;
  needs.staging -= spared * std::min(study.runs.concurrency, study.runs.count);
  needs.log -= spared * study.runs.count;
  return needs;
}

}  // namespace

Needs needs_of(const Study& study, const Layout& layout) {
  const uint32_t runs = study.runs.count;
  Needs needs{.shards = layout.shards()};
  for (const Field& field : layout.fields) {
    const auto costs = costs_of(layout, field, &study);
    needs.run += costs->sent();
    needs.state += costs->resident(runs);
    needs.log += costs->logged(runs);
    needs.moments_state += costs->resident_moments();
    needs.moments_log += costs->logged_moments();
    needs.only_on_disk += costs->only_on_disk(runs);
    needs.logged_as_sent += costs->logged_as_sent();
  }
  needs.overflow = beyond_slots(layout, runs).overflow;
  needs.kept_of_run = wet_bytes(study, layout, {0, layout.shards()});
  needs.kept = needs.kept_of_run * runs;
  needs.staging = needs.run * std::min(study.runs.concurrency, runs);
  needs.log += needs.moments_log * runs;
  return needs;
}

Machine this_machine(const fs::path& data) {
  Machine machine;
  if (cpu_set_t cores; sched_getaffinity(0, sizeof cores, &cores) == 0) {
    machine.cores = CPU_COUNT(&cores);
  }
  machine.memory = static_cast<double>(total_memory());
  std::error_code error;
  fs::path existing = fs::absolute(data);
  while (!fs::exists(existing, error) && existing.has_relative_path()) {
    if (error && may_pass(error.value())) throw FileError("examine", existing, error.value());
    existing = existing.parent_path();
  }
  machine.free_disk = static_cast<double>(fs::space(existing, error).available);
  return machine;
}

Needs without_overflow(Needs needs) {
  needs.overflow = 0;
  return needs;
}

double shard_files_of_rank(const Study& study, const Needs& needs, uint32_t ranks,
                           double log_ratio) {
  const double least_state =
      needs.logged_as_sent > 0 ? kRunsWorthAState * needs.log / study.runs.count : 0;
  const double shard = std::max(needs.state + needs.only_on_disk, least_state) / needs.shards;
  const double copies = std::min<double>(
      needs.shards, std::ceil(double(needs.shards) * study.server.replicas / ranks));
  const double part = copies / needs.shards;
  const double epoch = std::min(needs.staging, std::max(needs.run, ranks * kMostEpochBytes));
  const double record_share =
      usual_record_share(needs.run, needs.logged_as_sent, needs.kept_of_run);
  const double checkpoints = copies + std::min(copies, kCheckpointsUnderWay);
  const double files = checkpoints * checkpoint_bytes(needs) +
                       copies * mean_log(log_ratio, copies) * shard +
                       part * kEpochsUntilTruncation * record_share * epoch;
  const double kept = within_kept_disk(study, part * needs.kept);
  return std::min(files,
                  kept + part * (needs.log + needs.state + needs.overflow + needs.only_on_disk)) +
         kept;
}

double least_log_ratio(const Study& study) {
  return study.server.checkpoint_log_ratio > 0 ? study.server.checkpoint_log_ratio : kLeastLogRatio;
}

RankDisk disk_of_rank(const Study& study, const Needs& at_most, uint32_t ranks, double room,
                      BinnedBytes binned) {
  const Needs needs = with_binned_share(study, at_most, 0);
  const auto left_by = [&](double log_ratio) {
    return kUsableDisk * room - binned.states * (1 + mean_log(log_ratio, kStaggers)) -
           shard_files_of_rank(study, without_overflow(needs), std::max(ranks - 1, 1u), log_ratio);
  };
  RankDisk disk{least_log_ratio(study), study.server.handoff_disk};
  const double share = needs.run / ranks + binned.run / study.server.replicas;
  const double wanted = std::max(kLeastHandoffBytes, kHandoffRuns * share);
  // If the disk is short, handoffs and longer logs each get half of what can be spared.
  const double spare = std::max(left_by(disk.log_ratio), (1 - kUsableDisk) * room) / 2;
  disk.usual_handoffs = uint64_t(std::min({wanted, kFreeDiskForHandoffs * room, spare}));
  if (disk.handoffs == 0) disk.handoffs = disk.usual_handoffs;
  constexpr double kStep = 1.0 / 16;
  while (study.server.checkpoint_log_ratio == 0 && disk.log_ratio < kUsualLogRatio &&
         left_by(disk.log_ratio + kStep) >= double(disk.handoffs)) {
    disk.log_ratio += kStep;
  }
  // A dead rank's binned shards take minutes to copy, and every run is handed off meanwhile. Those
  // handoffs need no folding, so they may have whatever the shards' own files leave.
  if (study.server.handoff_disk == 0 && 2 * at_most.logged_as_sent > at_most.run) {
    const double left = std::min(left_by(disk.log_ratio), kMostDiskForHandoffs * room);
    disk.handoffs = uint64_t(std::max(double(disk.handoffs), left));
  }
  const double checkpoint = checkpoint_bytes(needs);
  disk.reserve = uint64_t(std::clamp((1 - kUsableDisk) * room / 2, checkpoint,
                                     kLedgerBytes + kCheckpointsUnderWay * checkpoint));
  return disk;
}

uint32_t ranks_worth_a_host(const Study& study, const Layout& layout, const Machine& machine,
                            uint32_t hosts) {
  const double wanted = std::min(needs_of(study, layout).staging / kBytesInFlightOfRank,
                                 double(layout.shards()) / kFewestShardsOfRank);
  const uint32_t cores = std::max(kCoresOfRank, study.server.threads);
  auto ranks = uint32_t(std::clamp<double>(wanted / hosts, 1, std::max(machine.cores / cores, 1u)));
  const MemoryPlan memory(study, layout, study.runs.count);
  // As each rank must have room for its own buffers, even after a host has been lost.
  const auto needed = [&] {
    const uint32_t primaries = memory.primaries_among(left_by_a_host(ranks * hosts));
    return ranks * memory.most(primaries, memory.buffered_staging(primaries), cores);
  };
  while (ranks > 1 && needed() > machine.memory) --ranks;
  return ranks;
}

uint32_t solver_ranks_in(const std::vector<std::string>& command) {
  for (size_t i = 1; i + 1 < command.size(); ++i) {
    if (command[i] != "-n" && command[i] != "-np" && command[i] != "--ntasks") continue;
    return std::max(1, std::atoi(command[i + 1].c_str()));
  }
  return 1;
}

// A sender has a flow to each rank that holds part of its block.
std::vector<uint32_t> flows_of_run(const Layout& layout, uint32_t solver_ranks) {
  const uint32_t senders = layout.senders(solver_ranks);
  std::vector<uint32_t> flows(layout.home_ranks);
  for (uint32_t sender = 0; sender < senders; ++sender) {
    const ShardRange block = layout.block(sender, senders);
    for (uint32_t rank = 0; rank < layout.home_ranks; ++rank) {
      const ShardRange home = layout.block(rank, layout.home_ranks);
      flows[rank] += std::max(block.first, home.first) < std::min(block.end, home.end);
    }
  }
  return flows;
}

// To a rank whose shards come from so many ranks' blocks. It may have all of their senders.
static size_t links_of_blocks(uint32_t blocks, const Study& study, const Layout& layout,
                              uint32_t solver_ranks) {
  const size_t flows = std::min(blocks * std::ranges::max(flows_of_run(layout, solver_ranks)),
                                layout.senders(solver_ranks));
  return std::min(study.runs.concurrency, study.runs.count) * flows;
}

size_t most_links(const Study& study, const Layout& layout, uint32_t solver_ranks) {
  return links_of_blocks(2, study, layout, solver_ranks);
}

size_t descriptors_needed(const Study& study, const Layout& layout, uint32_t solver_ranks) {
  const size_t runs = std::min(study.runs.concurrency, study.runs.count);
  const size_t ranks = study.server.ranks;
  // While inherited shards are exchanged, it may gain one of a third block before it gives any up.
  const size_t links = links_of_blocks(3, study, layout, solver_ranks);
  const size_t shards = std::min<size_t>(
      layout.shards(),
      std::ceil(double(layout.shards()) * study.server.replicas / std::max<size_t>(ranks - 1, 1)));
  size_t limit = kFewestDescriptors;
  while (most_senders_of_rank(limit, ranks, kFilesPerShard * shards) < links ||
         most_attempts_of_coordinator(limit, ranks) < runs) {
    limit += kSpareDescriptors;
  }
  return limit;
}

std::string descriptor_warning(size_t needed, size_t limit) {
  if (limit >= needed) return "";
  return fmt::format(
      "warning: a server may need {0} file descriptors, and the limit here is {1}.\n  Runs will "
      "wait their turn if the servers are short of them. Have `ulimit -Hn` raised to {0}, or lower "
      "runs.concurrency.\n",
      needed, limit);
}

void check_descriptor_limit(size_t limit) {
  if (limit >= kFewestDescriptors) return;
  throw UserError(
      fmt::format("a process may have only {} file descriptors here, and a node needs at least {}."
                  "\n  It was not started. Have `ulimit -Hn` raised; `quorra plan` says how far.",
                  limit, kFewestDescriptors));
}

static double least_disk(const Study& study, const Needs& needs, Share share) {
  return share.here *
         shard_files_of_rank(study, without_overflow(needs), share.all, least_log_ratio(study));
}

std::string disk_warning(const Study& study, const Needs& needs, const Machine& machine,
                         Share share) {
  const double most = least_disk(study, needs, share);
  if (needs.only_on_disk == 0 || most <= machine.free_disk) return "";
  return fmt::format(
      "warning: the {} ranks on this machine may need up to {} of disk, and {} is free.\n  The "
      "data "
      "decides how much the fields with absolute_error take. If the disk fills, the study waits "
      "and loses nothing.\n  Give their expected_range and wet_share, allow larger errors, or "
      "name a larger disk with --data-dir.\n",
      share.here, readable_bytes(most), readable_bytes(machine.free_disk));
}

std::string maps_warning(const Study& study, const Needs& needs, const Machine& machine,
                         Share share, double maps) {
  const double ranks = least_disk(study, needs, share);
  if (ranks + maps <= machine.free_disk) return "";
  return fmt::format(
      "warning: maps.nc will need {} in the study's directory, beside {} for the ranks, and {} is "
      "free.\n  The runs do not need it, and `quorra export` can write some of the maps, or to "
      "another disk.\n",
      readable_bytes(maps), readable_bytes(ranks), readable_bytes(machine.free_disk));
}

void check_disk(const Study& study, const Needs& needs, const Machine& machine, Share share) {
  const double least = least_disk(study, with_binned_share(study, needs, 0), share);
  if (least <= machine.free_disk) return;
  throw UserError(fmt::format(
      "the study cannot fit: the {} ranks on this machine need {} of disk, and {} is "
      "free.\n  Name a larger disk with --data-dir, or {}.",
      share.here, readable_bytes(least), readable_bytes(machine.free_disk),
      needs.kept > needs.state ? "give the kept fields' wet_share, or set server.kept_disk"
      : least_log_ratio(study) > kLeastLogRatio ? "lower server.checkpoint_log_ratio"
                                                : "use more machines (--hosts)"));
}

void check_room_for_kept_values(const Study& study, const Layout& layout, uint32_t runs_before,
                                const Machine& machine, Share share) {
  if (layout.keeping_shards() == 0 || runs_before >= study.runs.count) return;
  const Needs needs = needs_of(study, layout);
  if (runs_before == 0) return check_disk(study, needs, machine, share);
  const double run = needs.kept_of_run * std::min(study.server.replicas, share.all) / share.all;
  const double more = share.here * within_kept_disk(study, run * (study.runs.count - runs_before));
  if (more <= machine.free_disk) return;
  throw UserError(
      fmt::format("the study cannot grow to {} runs: the kept values of the new ones need {} of "
                  "disk here, and {} is free.\n"
                  "  It was not extended. Lower runs.count, or make room.",
                  study.runs.count, readable_bytes(more), readable_bytes(machine.free_disk)));
}

void check_run_count(const Layout& layout, uint32_t runs) {
  for (const std::string& why : {why_too_many_sections(layout), why_too_many_runs(layout, runs)}) {
    if (!why.empty()) throw UserError(why + " Nothing was started.");
  }
  for (const Field& field : layout.fields) {  // by the count with which the study began
    const uint64_t most =
        estimator::most_gauges(layout.estimator, layout.places[field.place].cells);
    if (field.gauges.size() <= most) continue;
    throw UserError(
        fmt::format("`gauges` names {} cells for {}, and each keeps all of its values.\n  Name at "
                    "most {}, to stay within 1% of the state.",
                    field.gauges.size(), field.name, most));
  }
}

}  // namespace quorra::study
