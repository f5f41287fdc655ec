// What a leader says of the study: its health, and what it waits for. Nothing here changes
// anything.
#include <fmt/format.h>

#include <algorithm>

#include "coordinator/copies.h"
#include "coordinator/describe.h"
#include "coordinator/leader.h"
#include "coordinator/log/missing_votes.h"
#include "coordinator/placement/disk_use.h"

namespace quorra::coordinator {

std::vector<protocol::NodeCard> Leader::awaited_disks() const {
  const auto is_awaited = [this](const RankView& rank) {
    if (takeover_.complete())
      return std::ranges::count(sequencer_.missing_voters(), rank.name()) > 0;
    const std::set<RankName>& voters = context_.appended().voters();
    return !sessions_.promised(rank) && (voters.empty() || voters.contains(rank.name()));
  };
  std::vector<protocol::NodeCard> cards;
  for (const auto& [name, rank] : sessions_.views()) {
    if (rank.channel_id != 0 && rank.report.disk_hangs && is_awaited(rank))
      cards.push_back(rank.hello.card);
  }
  return cards;
}

std::string Leader::waiting_for() const {
  if (const auto full = sessions_.views().such_that(std::mem_fn(&RankView::cannot_write_ledger));
      !full.empty() && (!context_.serving() || published_index() < context_.ledger.head().index)) {
    return fmt::format(
        "room on the disks of {}, which cannot write the ledger. Make some, or raise the quota",
        fmt::join(full, ", "));
  }
  if (const auto hung = awaited_disks(); !hung.empty()) {
    return fmt::format(
        "the disks of {}, which do not answer, so the ledger cannot be written. Bring their "
        "storage "
        "back; or, if it is gone for good, stop each rank and use `quorra server --replace RANK`",
        describe_ranks(hung));
  }
  if (!takeover_.complete()) return takeover_.waiting_for();
  if (!witness_.problem().empty()) {
    return "the high-water mark to be written, before more runs are acknowledged: " +
           witness_.problem();
  }
  if (!founded()) return "the study to be founded";
  const protocol::LedgerState& ledger = context_.appended();
  const auto absent_holders = [&](const std::vector<ShardId>& shards) {
    std::set<RankName> names;
    for (ShardId shard : shards) {
      for (const RankName& rank : ledger.holders(shard)) {
        if (!sessions_.current(sessions_.at(rank), shard)) names.insert(rank);
      }
    }
    return describe_ranks(ledger, std::vector(names.begin(), names.end()));
  };
  if (const auto& lost = placement_.without_copies(); !lost.empty()) {
    return fmt::format(
        "a current copy of shards {}, at epoch {}. They can be neither read nor added to until one "
        "of their directories is back: {}. Files that could not be read there are tried again "
        "every second",
        describe_shards(lost), ledger.epoch(), absent_holders(lost));
  }
  if (const auto missing = sequencer_.missing_voters(); !missing.empty()) {
    const auto is_beside_the_first = [&](const RankName& name) {
      return sessions_.at(name).host() == sessions_.at(missing.front()).host();
    };
    std::vector<RankName> of_one_host;
    std::ranges::copy_if(missing, std::back_inserter(of_one_host), is_beside_the_first);
    return fmt::format(
        "{}, before more runs are acknowledged. The other ranks are too few to vote alone, or all "
        "on one host. Bring it back; or, if its machine is gone for good, drain that, or run "
        "`quorra server --replace {}` on another",
        describe_ranks(ledger, missing), fmt::join(of_one_host, " "));
  }
  if (const auto ranks = epochs_.beyond_kept_disk();
      !ranks.empty() && !attempts_.sealed().empty()) {
    return fmt::format(
        "room for kept values on {}, before more runs are acknowledged. They have {} and start the "
        "servers again",
        describe_ranks(ledger, ranks),
        sessions_.at(ranks.front()).report.kept_disk > 0
            ? "used up server.kept_disk. Add ranks, or raise it"
            : "outgrown the plan, and taken most of the disk. Make room, or set server.kept_disk");
  }
  std::optional<DiskUse> cramped;
  if (placement_.cramped()) cramped.emplace(ledger, sessions_.views());
  const auto is_full = [&](const RankView& rank) {
    return rank.up() && (rank.report.disk_exhausted || (cramped && cramped->is_cramped(rank)));
  };
  if (const auto full = sessions_.views().such_that(is_full); !full.empty() && epochs_.held_up()) {
    return fmt::format(
        "room on the disks of {}, before more runs are acknowledged. Make some, or add a rank on "
        "the same host or a new one{}",
        describe_ranks(ledger, full),
        context_.replicas() > 1 ? ". A study on two hosts needs room on both, so it may take "
                                  "a rank on a third host, or draining the full one"
                                : "");
  }
  if (const auto ranks = epochs_.overloaded(); !ranks.empty()) {
    return fmt::format(
        "memory for all the shards of {}, before more runs are acknowledged. They are being moved "
        "if other ranks have any; if not, bring back the ranks that are down, or add a host with "
        "`quorra server`",
        describe_ranks(ledger, ranks));
  }
  if (epochs_.recovery().loading() && !attempts_.sealed().empty())
    return "the ranks to load their shards. Runs may be acknowledged more slowly until then";
  if (epochs_.handoffs_full()) {
    return "late shards to catch up, since no rank has room for more handoffs. server.handoff_disk "
           "says how much each may keep";
  }
  if (const auto& ranks = placement_.drain_awaits(); !ranks.empty()) {
    return fmt::format(
        "{}, before the drain can finish, since some shards would otherwise be on one host. Bring "
        "it back, or make room on its disk. Or drain it too, to go on with one host",
        describe_ranks(ledger, std::vector(ranks.begin(), ranks.end())));
  }
  if (const auto& shards = placement_.short_of_copies(); !shards.empty() && epochs_.blocked()) {
    return fmt::format(
        "{} copies of shards {}, before more runs are acknowledged. They are being rebuilt if "
        "there are ranks enough; if not, start another rank or bring back {}",
        context_.replicas(), describe_shards(shards), absent_holders(shards));
  }
  if (auto ranks = epochs_.short_of_memory(); !ranks.empty()) {
    // The remedy takes a restart, so it is named only once no run can count without it.
    std::erase_if(ranks, [this](const RankName& name) {
      const RankView& rank = sessions_.at(name);
      return epochs_.proposal() || !sessions_.informed(rank) || rank.report.may_shrink;
    });
    if (ranks.empty()) return "ranks that are short of memory to compact their states";
    return fmt::format(
        "memory on {}, before more runs are acknowledged. Keeping the stated error takes more than "
        "was planned, as it does when runs finish in the order of their values. Add ranks, or "
        "raise server.overflow_memory and start the servers again",
        describe_ranks(ledger, ranks));
  }
  std::vector<ShardId> on_one_host;
  for (ShardId shard = 0; shard < ledger.shards(); ++shard) {
    if (ledger.is_back_on_one_host(shard)) on_one_host.push_back(shard);
  }
  if (!on_one_host.empty() && context_.replicas() > 1 && epochs_.blocked()) {
    return fmt::format(
        "copies of shards {} on a second host, before more runs are acknowledged. They are being "
        "made if another host is up and has room; if not, add one, or drain those that cannot help",
        describe_shards(on_one_host));
  }
  return context_.serving() ? "" : "a majority of the ranks, old and new, to sync the ledger";
}

// Apart from waiting_for(), because a finished run is not kept for ever on this account: its next
// attempt may be on a machine with a better network.
std::string Leader::missing_link() const {
  const protocol::LedgerState& ledger = context_.appended();
  if (const auto ranks = reach_.out_of_reach(); !ranks.empty()) {
    return fmt::format(
        "solvers to reach {}, before more runs are acknowledged. The other servers can. Mend the "
        "route or firewall between the solvers' machines and there, set server.relay_port, or "
        "drain that host",
        describe_ranks(ledger, ranks));
  }
  if (election_.unreadable_ranks().has_lasted(context_.now())) {
    return fmt::format(
        "{} to reach {}, before maps can be shown. They are all running. Mend the route or "
        "firewall between them, or add a coordinator on a host that can call the ranks",
        context_.config.card.name, describe_ranks(ledger, unreadable_));
  }
  if (!epochs_.proposal_is_stuck() && !epochs_.held_up()) return {};
  const auto is_heard = [&](const RankName& name) {
    return ledger.members().contains(name) && sessions_.heard_lately(sessions_.at(name));
  };
  for (const auto& [name, rank] : sessions_.views()) {
    std::vector<RankName> peers;
    std::ranges::copy_if(rank.report.unreachable, std::back_inserter(peers), is_heard);
    if (peers.empty() || !is_heard(name)) continue;
    return fmt::format(
        "{} to reach {}, before more runs are acknowledged. They are all running. Mend the route "
        "or firewall between them, or add a rank on a host that reaches both",
        describe_ranks(ledger, std::span(&name, 1)), describe_ranks(ledger, peers));
  }
  return {};
}

// Apart from waiting_for() too, because other runs may be acknowledged meanwhile.
std::string Leader::held_unbuffered_runs() const {
  const std::vector<ShardId>& shards = placement_.short_of_copies();
  const auto is_held = [this](Token token) {
    const protocol::Attempt* attempt = context_.appended().find(token);
    return attempt && attempt->unbuffered && epochs_.is_overdue(token);
  };
  if (shards.empty() || std::ranges::none_of(attempts_.sealed(), is_held)) return {};
  return fmt::format(
      "current copies of shards {}, before runs that are over runs.client_memory are acknowledged. "
      "Their solvers had no disk to spill to, and so cannot send them to another rank. To spare "
      "later runs this wait, raise runs.client_memory or set QUORRA_SPILL_DIR",
      describe_shards(shards));
}

// Likewise.
std::string Leader::held_large_runs() const {
  const auto ranks = sessions_.views().such_that(
      [](const RankView& rank) { return rank.up() && rank.report.holds_back_a_run; });
  if (ranks.empty() || !epochs_.held_up()) return {};
  return fmt::format(
      "memory for a large run on {}, which have more than their share of the shards. Smaller runs "
      "are acknowledged meanwhile. Bring back the ranks that are down, or add a host with `quorra "
      "server`",
      describe_ranks(context_.appended(), ranks));
}

RankHealth Leader::health_of(const RankName& name, const RankView& rank) const {
  using State = RankHealth::State;
  const protocol::LedgerState& ledger = context_.appended();
  RankHealth health{
      .card = rank.hello.card, .problem = rank.report.problem, .stats = rank.report.stats};
  if (health.problem.empty() && rank.channel_id != 0 && rank.report.disk_hangs)
    health.problem = "its disk does not answer";
  // One that could not yet be given a vote must not pass for a host that is back.
  bool current = sessions_.caught_up(rank) && sessions_.follows(rank) && !voters_.lags(name);
  const Copies copies(ledger, sessions_.views());
  for (const wire::Holding& holding : rank.report.holdings) {
    if (holding.shard >= ledger.shards()) continue;
    if (!ledger.holds(name, holding.shard)) {
      health.needed_copies += copies.is_ahead_of_a_holder(rank, holding.shard);
      continue;
    }
    ++(ledger.holders(holding.shard).front() == name ? health.primaries : health.backups);
    current = current && holding.stored + 1 >= ledger.epoch();
  }
  health.most_primaries = std::min(rank.report.most_primaries, ledger.shards());
  const bool draining = ledger.members().contains(name) && ledger.members().at(name).draining;
  const auto handoffs = uint32_t(rank.report.handoffs.size() + rank.report.handoffs_unread);
  health.handoffs = rank.up() ? handoffs : !placement_.fully_replicated();
  const bool retired = context_.published().retired(name) && health.needed_copies == 0 &&
                       (rank.down() || handoffs == 0);
  health.state = retired      ? State::kRetired
                 : !rank.up() ? State::kDown
                 : draining   ? State::kDraining
                 : rank.shed  ? State::kSlow
                 : current    ? State::kUp
                              : State::kCatchingUp;
  return health;
}

void Leader::describe(Health& health) const {
  health.leading = true;
  health.waiting_for = waiting_for();
  if (health.waiting_for.empty()) health.waiting_for = missing_link();
  if (health.waiting_for.empty()) health.waiting_for = held_unbuffered_runs();
  if (health.waiting_for.empty()) health.waiting_for = held_large_runs();
  health.serving = readers_.may_show();
  health.term = context_.term;
  health.replicas = context_.copies_wanted();
  health.voters = context_.published().voters();
  health.published = published_index();
  health.epoch = context_.published().epoch();
  health.committed = context_.published().at(health.epoch).runs;
  health.settings = context_.published().settings();
  health.settings_of_study_file = context_.published().settings_of_study_file();
  health.rows = context_.published().rows();
  // Whoever waits for this goes on to take a rank or a host away.
  const bool copies_made =
      context_.serving() && placement_.fully_replicated() && placement_.spans_hosts() &&
      voters_.settled() &&
      std::ranges::all_of(
          registrations_,
          [this](const auto& last) { return sequencer_.is_published(last.second); }) &&
      std::ranges::all_of(context_.appended().loads(), [this](const auto& holder) {
        const RankView& rank = sessions_.at(holder.first);
        return rank.up() && rank.channel_id != 0 && !rank.report.disk_hangs;
      });
  health.fully_replicated = copies_made && placement_.checked();
  health.checking = copies_made && !health.fully_replicated;
  for (const auto& [name, rank] : sessions_.views()) health.ranks.push_back(health_of(name, rank));
  if (!health.waiting_for.empty()) health.missing_votes = missing_votes(context_, sessions_);
  health.late_shards = stragglers_.late_shards();
  health.progress = attempts_.progress();
  health.slow_runs = attempts_.slow_runs();
  health.kept_waiting = attempts_.kept_waiting();
  health.sealed = static_cast<uint32_t>(attempts_.sealed().size());
  health.hedge = epochs_.hedge();
  health.commit_capacity = epochs_.capacity();
}

}  // namespace quorra::coordinator
