#include <fmt/core.h>

#include "api/service/routes.h"

namespace quorra::api {
namespace {

using wire::RankStats;

struct RankFigure {
  const char* name;
  uint64_t RankStats::*value;
  const char* metric;  // a counter if it ends in _total
  const char* help;
  double unit = 1;
};

constexpr RankFigure kRankFigures[] = {
    {"values_folded", &RankStats::values_folded, "values_folded_total", "Values folded."},
    {"code_bytes", &RankStats::code_bytes, "code_bytes_total", "Bytes of log that they came to."},
    {"syncs", &RankStats::syncs, "syncs_total", "Synced writes."},
    {"sync_ns", &RankStats::sync_ns, "sync_seconds_total", "Time spent syncing.", 1e-9},
    {"bytes_received", &RankStats::bytes_received, "received_bytes_total", "Bytes received."},
    {"bytes_resent", &RankStats::bytes_resent, "resent_bytes_total",
     "Bytes received that their solver had sent before."},
    {"bytes_written", &RankStats::bytes_written, "written_bytes_total", "Bytes written to disk."},
    {"checkpoints", &RankStats::checkpoints, "checkpoints_total", "Shard checkpoints written."},
    {"evictions", &RankStats::evictions, "evictions_total", "Attempts evicted from staging."},
    {"repairs", &RankStats::repairs, "repairs_total", "Damaged copies replaced."},
    {"reads", &RankStats::reads, "reads_total", "Questions answered about one shard."},
    {"reads_replayed", &RankStats::reads_replayed, "reads_replayed_total",
     "Questions that needed the log replayed."},
    {"staged_bytes", &RankStats::staged_bytes, "staged_bytes", "Staging memory in use."},
    {"staging_budget", &RankStats::staging_budget, "staging_budget_bytes", "Staging budget."},
    {"stored_bytes", &RankStats::stored_bytes, "stored_bytes", "Bytes on disk."},
    {"senders", &RankStats::senders, "senders", "Open data connections."},
    {"values_kept", &RankStats::values_kept, "values_kept_total", "Values kept for late shards."},
    {"handoff_bytes", &RankStats::handoff_bytes, "handoff_bytes", "Handoffs on disk."},
    {"handoff_budget", &RankStats::handoff_budget, "handoff_budget_bytes", "Handoff budget."},
    {"overflow_bytes", &RankStats::overflow_bytes, "overflow_bytes", "State beyond the plan."},
    {"overflow_budget", &RankStats::overflow_budget, "overflow_budget_bytes", "Overflow budget."},
    {"shards_on_disk", &RankStats::shards_on_disk, "shards_on_disk", "States without memory."},
};

const std::vector<std::string> kRankStates = {"up",   "catching-up", "slow",
                                              "down", "draining",    "retired"};

Json node_json(const protocol::NodeCard& card, const std::string& role, const std::string& state) {
  return {{"name", card.name}, {"role", role},    {"pid", card.pid}, {"address", card.address},
          {"host", card.host}, {"dir", card.dir}, {"state", state}};
}

Json slow_runs_json(const coordinator::Health& health) {
  Json runs = Json::array();
  for (const auto& [run, slowness] : health.slow_runs) {
    runs.push_back({{"run", run}, {"slowness", slowness}, {"progress", health.progress.at(run)}});
  }
  return runs;
}

// Whether they are known to be on one file system, be it local or shared.
bool share_a_disk(const RankStats& one, const RankStats& other) {
  return (one.device_identity && other.device_identity == one.device_identity) ||
         (one.disk_identity && other.disk_identity == one.disk_identity);
}

// A disk is called after the first rank that is on it.
std::string disk_of(const coordinator::RankHealth& rank, const coordinator::Health& health) {
  for (const coordinator::RankHealth& first : health.ranks) {
    if (share_a_disk(first.stats, rank.stats)) return first.card.name;
  }
  return rank.card.name;
}

Json nodes_json(const coordinator::Health& health) {
  Json nodes = Json::array();
  for (const protocol::NodeCard& card : health.coordinators) {
    const bool leads = health.leader && health.leader->name == card.name;
    nodes.push_back(node_json(card, "coordinator", leads ? "leader" : "standby"));
    nodes.back()["url"] = card.url;
  }
  for (const coordinator::RankHealth& rank : health.ranks) {
    Json node = node_json(rank.card, "rank", kRankStates[static_cast<size_t>(rank.state)]);
    node.update(
        {{"problem", rank.problem},
         {"primaries", rank.primaries},
         {"backups", rank.backups},
         {"most_primaries", rank.most_primaries},
         {"handoffs", rank.state == coordinator::RankHealth::State::kDown ? 0 : rank.handoffs},
         {"disk", disk_of(rank, health)},
         {"free_bytes", rank.stats.free_bytes ? Json(*rank.stats.free_bytes) : Json()}});
    for (const RankFigure& figure : kRankFigures) {
      node["stats"][figure.name] = rank.stats.*figure.value;
    }
    nodes.push_back(std::move(node));
  }
  return nodes;
}

Json late_shards_json(const coordinator::Health& health) {
  Json all = Json::array();
  for (const coordinator::LateShards& late : health.late_shards) {
    all.push_back(
        {{"rank", late.cause}, {"shards", late.shards}, {"seconds", seconds(late.duration)}});
  }
  return all;
}

Json missing_votes_json(const coordinator::Health& health) {
  Json all = Json::array();
  for (const auto& [rank, replaceable, certain] : health.missing_votes)
    all.push_back({{"rank", rank}, {"replaceable", replaceable}, {"certain", certain}});
  return all;
}

// Prometheus's text format.
class Exposition {
 public:
  void family(const std::string& name, const std::string& help) {
    name_ = "quorra_" + name;
    text += fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", name_, help,
                        name.ends_with("_total") ? "counter" : "gauge");
  }
  void sample(double value, const std::map<std::string, std::string>& labels = {}) {
    std::string list;
    for (const auto& [label, text] : labels) {
      list += fmt::format("{}{}={}", list.empty() ? "{" : ",", label, http::json_text(text));
    }
    text += fmt::format("{}{}{} {}\n", name_, list, list.empty() ? "" : "}", value);
  }
  void single(const std::string& name, const std::string& help, double value) {
    family(name, help);
    sample(value);
  }

  std::string text;

 private:
  std::string name_;
};

void expose_ranks(const std::vector<coordinator::RankHealth>& ranks, Exposition& out) {
  out.family("rank_state", "1 for the state that each rank is in.");
  for (const coordinator::RankHealth& rank : ranks) {
    for (size_t state = 0; state < kRankStates.size(); ++state) {
      out.sample(state == static_cast<size_t>(rank.state),
                 {{"rank", rank.card.name}, {"state", kRankStates[state]}});
    }
  }
  out.family("rank_shards", "Shards held.");
  for (const coordinator::RankHealth& rank : ranks) {
    out.sample(rank.primaries, {{"rank", rank.card.name}, {"as", "primary"}});
    out.sample(rank.backups, {{"rank", rank.card.name}, {"as", "backup"}});
  }
  for (const RankFigure& figure : kRankFigures) {
    out.family(std::string("rank_") + figure.metric, figure.help);
    for (const coordinator::RankHealth& rank : ranks) {
      out.sample(rank.stats.*figure.value * figure.unit, {{"rank", rank.card.name}});
    }
  }
}

http::Response metrics(RouteContext& context, const protocol::LedgerState* ledger) {
  const coordinator::Health health = context.health();
  Exposition out;
  out.single("serving", "1 if a leader is answering.", ledger != nullptr);
  out.single("fully_replicated",
             "1 if copies, voters, etcd and coordinators are complete and spread over the hosts.",
             health.fully_replicated);
  if (ledger) {
    const Json runs = context.count_runs(*ledger);
    out.single("epoch", "The newest published epoch.", ledger->epoch());
    out.family("runs", "Runs in each state.");
    for (const std::string& state : kRunStates) out.sample(runs[state], {{"state", state}});
    out.single("resubmissions_total", "Attempts after a run's first.", runs["resubmitted"]);
    out.single("sealed_attempts", "Attempts that await their acknowledgment.", health.sealed);
    out.single("commit_capacity", "Runs a second that commits could sustain.",
               health.commit_capacity);
  }
  const AnswerCache::Counts& answers = context.answer_counts();
  out.single("answers_gathered_total", "Answers gathered from the ranks.", answers.gathered);
  out.single("answers_shared_total", "Requests that shared another's answer.", answers.shared);
  out.single("answer_bytes", "Memory held by answers.", answers.bytes);
  expose_ranks(health.ranks, out);
  out.family("rank_late_shards", "Shards that are late because of each rank.");
  for (const coordinator::LateShards& late : health.late_shards) {
    out.sample(double(late.shards.size()), {{"rank", late.cause}});
  }
  return {.content_type = "text/plain; version=0.0.4", .text = std::move(out.text)};
}

// Whether some shard is known to have no copy outside one file system, be it local or shared.
bool copies_share_a_disk(const protocol::LedgerState& ledger, const coordinator::Health& health) {
  std::map<RankName, RankStats> stats;
  for (const coordinator::RankHealth& rank : health.ranks) stats[rank.card.name] = rank.stats;
  for (ShardId shard = 0; shard < ledger.shards(); ++shard) {
    const std::vector<RankName>& holders = ledger.holders(shard);
    if (holders.empty()) continue;
    const RankStats& first = stats[holders.front()];
    const auto is_with_first = [&](const RankName& rank) {
      return share_a_disk(first, stats[rank]);
    };
    if (std::all_of(holders.begin() + 1, holders.end(), is_with_first)) return true;
  }
  return false;
}

// `show` gets no ledger if none can be had: these two routes answer whatever is wrong.
void with_any_ledger(RouteContext& context, const CallPtr& call,
                     std::function<void(const protocol::LedgerState*)> show) {
  if (!call->health.serving) return show(nullptr);
  context.read(
      call, [show](const protocol::LedgerState& ledger) { show(&ledger); },
      [show] { show(nullptr); });
}

}  // namespace

Json status_without_ledger(const StudyInfo& study_info, const coordinator::Health& health) {
  return {{"name", study_info.study.name},
          {"serving", false},
          {"waiting_for", waiting_for(health)},
          {"url", health.leader ? Json(health.leader->url) : Json()},
          {"leader", health.leader ? Json(health.leader->name) : Json()},
          {"term", health.term},
          {"epoch", nullptr},
          {"committed", nullptr},
          {"runs", nullptr},
          {"settings", nullptr},
          {"replicas", health.replicas ? health.replicas : study_info.study.server.replicas},
          {"fully_replicated", false},
          {"settled", false},
          {"checking", false},
          {"weakness", ""},
          {"one_disk", false},
          {"missing_votes", missing_votes_json(health)},
          {"late_shards", late_shards_json(health)},
          {"commit_capacity", health.commit_capacity},
          {"slow_runs", slow_runs_json(health)},
          {"expected_coordinators", health.expected_coordinators},
          {"nodes", nodes_json(health)}};
}

void get_status(RouteContext& context, const CallPtr& call) {
  with_any_ledger(context, call, [&context, call](const protocol::LedgerState* ledger) {
    const coordinator::Health health = context.health();
    Json status = status_without_ledger(context.study_info, health);
    if (ledger) {
      status.update({{"serving", true},
                     {"waiting_for", health.waiting_for},
                     {"bookmark", context.bookmark(*ledger)},
                     {"epoch", ledger->epoch()},
                     {"committed", ledger->at(ledger->epoch()).runs},
                     {"runs", context.count_runs(*ledger)},
                     {"settings", settings_json(ledger->settings())},
                     {"fully_replicated", health.fully_replicated},
                     {"settled", health.settled},
                     {"checking", health.checking},
                     {"weakness", health.weakness},
                     {"one_disk", copies_share_a_disk(*ledger, health)}});
    }
    call->reply(status);
  });
}

void get_metrics(RouteContext& context, const CallPtr& call) {
  with_any_ledger(context, call, [&context, call](const protocol::LedgerState* ledger) {
    call->reply(metrics(context, ledger));
  });
}

}  // namespace quorra::api
