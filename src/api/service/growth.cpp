// Whether the study has room to grow.
#include <fmt/core.h>

#include "api/service/routes.h"
#include "platform/base/readable.h"
#include "study/config/scenario_keys.h"
#include "study/kept_values.h"
#include "study/sizing/memory.h"
#include "study/slab_size.h"
#include "study/state_memory.h"

namespace quorra::api {
namespace {

// The start's own rule, for the ranks that are there now.
void check_memory(uint32_t count, const protocol::LedgerState& ledger,
                  const RouteContext& context) {
  using State = coordinator::RankHealth::State;
  const study::Study& study = context.study_info.study;
  const study::MemoryPlan before(study, context.study_info.layout, ledger.settings().run_count),
      after(study, context.study_info.layout, count);
  uint64_t room_before = 0, room_after = 0;
  for (const coordinator::RankHealth& rank : context.health().ranks) {
    if (rank.state == State::kDown || rank.state == State::kDraining ||
        rank.state == State::kRetired)
      continue;
    room_before += before.most_primaries(double(rank.stats.memory_budget), rank.stats.threads);
    room_after += after.most_primaries(double(rank.stats.memory_budget), rank.stats.threads);
  }
  if (room_after >= std::min<uint64_t>(room_before, ledger.shards())) return;
  throw http::Error(
      400,
      fmt::format("the study cannot grow to {} runs: the ranks that are up would have memory "
                  "for {} of its {} shards. Ask for fewer, or add a host with `quorra server`.",
                  count, room_after, ledger.shards()));
}

// Whoever has chosen a budget for overflow has chosen how far series may outgrow their plan.
void check_room_for_markers(uint32_t count, const protocol::LedgerState& ledger,
                            const RouteContext& context) {
  const StudyInfo& study_info = context.study_info;
  if (study_info.study.server.overflow_memory == 0) return;
  const auto of_shard = [&](uint32_t runs) {
    return study::beyond_slots(study_info.layout, runs).growth / study_info.layout.shards();
  };
  const double each = of_shard(count);
  if (each <= of_shard(ledger.settings().run_count)) return;
  for (const coordinator::RankHealth& rank : context.health().ranks) {
    const double needed = each * double(ledger.primary_shards(rank.card.name).size());
    const auto budget = double(rank.stats.overflow_budget);  // 0 until it has reported
    if (budget == 0 || needed <= budget) continue;
    throw http::Error(
        400,
        fmt::format("the study cannot grow to {} runs: to keep the stated error, {} would need "
                    "{} beyond the memory that was planned, and has {}. Ask for fewer, add "
                    "ranks, or raise server.overflow_memory and start the servers again.",
                    count, rank.card.name, readable_bytes(needed), readable_bytes(budget)));
  }
}

void check_run_count(uint32_t count, const protocol::Settings& present,
                     const StudyInfo& study_info) {
  if (count < present.run_count) {
    throw http::Error(400, fmt::format("the study has {} runs, and that number never shrinks. "
                                       "Pause it to stop early.",
                                       present.run_count));
  }
  if (const std::string why = study::why_uneven(study_info.layout.scenarios, count); !why.empty()) {
    throw http::Error(400, "that number " + why);
  }
  if (const std::string why = why_too_many_runs(study_info.layout, count); !why.empty()) {
    throw http::Error(400, why);
  }
}

// Ranks share a disk if their directories lie side by side, as those of several hosts may.
void check_room_for_kept_values(uint32_t count, const protocol::LedgerState& ledger,
                                const RouteContext& context) {
  if (count <= ledger.settings().run_count) return;
  const double runs = count - ledger.at(ledger.epoch()).runs;
  const auto study = context.study_info.latest();
  std::map<std::pair<std::string, std::string>, double> needs;
  for (const coordinator::RankHealth& rank : context.health().ranks) {
    const protocol::NodeCard& card = rank.card;
    if (!rank.stats.free_bytes || rank.state == coordinator::RankHealth::State::kDown) continue;
    const uint64_t disk = rank.stats.disk_identity;
    double& needed =
        needs[{disk ? std::to_string(disk) : card.host, card.dir.substr(0, card.dir.rfind('/'))}];
    double own = 0;
    for (const ShardId shard : ledger.held_shards(card.name))
      own += runs * study::wet_bytes(*study, context.study_info.layout, {shard, shard + 1});
    needed += study::within_kept_disk(*study, own);
    if (needed <= double(*rank.stats.free_bytes)) continue;
    throw http::Error(
        400,
        fmt::format("the study cannot grow to {} runs: their kept values need at least {} more "
                    "disk on {}, and {} is free. Ask for fewer, make room, or add ranks.",
                    count, readable_bytes(needed), card.host,
                    readable_bytes(double(*rank.stats.free_bytes))));
  }
}

}  // namespace

void check_growth(uint32_t count, const protocol::LedgerState& ledger,
                  const RouteContext& context) {
  check_run_count(count, ledger.settings(), context.study_info);
  check_room_for_kept_values(count, ledger, context);
  check_memory(count, ledger, context);
  check_room_for_markers(count, ledger, context);
}

}  // namespace quorra::api
