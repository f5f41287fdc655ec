#include "coordinator/placement/stragglers.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "coordinator/describe.h"

namespace quorra::coordinator {
namespace {

constexpr Duration kLateWorthShowing = 1s;
constexpr Duration kSpeedTestPeriod = 2s;
constexpr uint64_t kMostTestPayload = 4 << 20;
constexpr size_t kBusyLink = 64 << 10;  // more than the directives of this same tick
constexpr size_t kSpeedTestsToPass = 3;
constexpr size_t kHealthySpeedTestsRemembered = 8;

// The oldest delay that the rank causes now.
std::string example(const RankName& rank, std::span<const Delay> delays,
                    std::span<const RankName> causes) {
  const Delay* oldest = nullptr;
  for (size_t i = 0; i < delays.size(); ++i) {
    if (causes[i] == rank && (!oldest || delays[i].age > oldest->age)) oldest = &delays[i];
  }
  if (!oldest) return "";
  return fmt::format(": {} is waiting for {} from {}",
                     oldest->source.empty() ? "the study" : oldest->rank, oldest->what,
                     oldest->source.empty() ? oldest->rank : oldest->source);
}

}  // namespace

void Stragglers::tick(const Reach& reach) {
  if (context_.now() - speed_tested_at_ >= kSpeedTestPeriod) {
    judge_speed_tests();
    send_speed_tests();
  }
  Observation seen = observer_.observe();
  for (const RankName& name : reach.worth_shedding()) {
    // One that is rebuilding is slow to answer, and its heirs would have to rebuild in turn.
    seen.ranks.at(name).out_of_reach = !seen.ranks.at(name).rebuilding;
  }
  seen.solvers_reach_some = reach.reaches_some();
  shedder_.set_replicas(context_.replicas());
  const std::vector<RankName> causes = shedder_.observe(context_.now(), seen);
  note_late_shards(seen.delays, causes);
  for (auto& [name, rank] : sessions_.views()) {
    rank.lateness = shedder_.lateness(name);
    if (std::exchange(rank.shed, shedder_.is_shed(name)) == rank.shed) continue;
    if (rank.shed) {
      spdlog::warn("{} {}, and will give up its shards{}", name,
                   seen.ranks.at(name).out_of_reach ? "cannot be reached by solvers"
                                                    : "keeps being later than its peers",
                   example(name, seen.delays, causes));
      trials_[name] = {};
    } else {
      spdlog::info("{} may hold shards again", name);
      trials_.erase(name);
    }
    context_.changed();
  }
}

void Stragglers::note_late_shards(std::span<const Delay> delays, std::span<const RankName> causes) {
  const Duration elapsed = context_.now() - std::exchange(ticked_at_, context_.now());
  std::map<RankName, LateShards> before = std::exchange(late_, {});
  for (size_t i = 0; i < delays.size(); ++i) {
    if (!delays[i].late_shard) continue;
    std::vector<ShardId>& shards = late_[causes[i]].shards;
    if (shards.empty() || shards.back() != *delays[i].late_shard) {
      shards.push_back(*delays[i].late_shard);
    }
  }
  for (auto& [name, late] : late_) {
    QUORRA_CHECK(std::ranges::is_sorted(late.shards));
    late.cause = name;
    if (!before.contains(name)) continue;
    late.duration = before.at(name).duration + elapsed;
    if (late.duration >= kLateWorthShowing && before.at(name).duration < kLateWorthShowing) {
      spdlog::info("shards {} are late because of {}", describe_shards(late.shards), name);
    }
  }
  for (const auto& [name, late] : before) {
    if (late_.contains(name) || late.duration < kLateWorthShowing) continue;
    spdlog::info("{} keeps no shard late any more, after {:.1f} s", name, seconds(late.duration));
  }
}

std::vector<LateShards> Stragglers::late_shards() const {
  std::vector<LateShards> all;
  for (const auto& [name, late] : late_) {
    if (late.duration >= kLateWorthShowing) all.push_back(late);
  }
  return all;
}

void Stragglers::send_speed_tests() {
  speed_tested_at_ = context_.now();
  std::vector<const RankView*> tested, healthy;
  for (const auto& [name, rank] : sessions_.views()) {
    if (!rank.up() && rank.shed) trials_.at(name) = {};
    // A link that is busy just now says nothing about the rank, which only sits this round out.
    if (rank.up() && context_.inbound.queued_bytes(rank.channel_id) < kBusyLink)
      (rank.shed ? tested : healthy).push_back(&rank);
  }
  if (tested.empty() || healthy.empty()) return;
  tested.push_back(healthy[++speed_test_round_ % healthy.size()]);
  const study::Layout& layout = context_.config.layout;
  const wire::SpeedTest speed_test{
      speed_test_round_, Bytes(std::min(kMostTestPayload, layout.run_bytes({0, layout.shards()})))};
  round_began_ = context_.now();
  for (const RankView* rank : tested) {
    context_.inbound.send(rank->channel_id, speed_test);
    if (rank->shed) trials_.at(rank->name()).awaited = true;
  }
}

void Stragglers::receive(protocol::ChannelId channel_id, const wire::SpeedTest& speed_test) {
  const RankView* rank = sessions_.rank_on(channel_id);
  if (!rank || speed_test.id != speed_test_round_) return;
  const auto remember = [this](std::deque<Duration>& times, size_t most) {
    times.push_back(context_.now() - round_began_);
    if (times.size() > most) times.pop_front();
  };
  if (!rank->shed) return remember(healthy_speed_test_times_, kHealthySpeedTestsRemembered);
  Trial& trial = trials_.at(rank->name());
  if (std::exchange(trial.awaited, false)) remember(trial.times, kSpeedTestsToPass);
}

// Like is compared with like, or on an uneven network no rank at all would pass. The best times
// show its speed, however busy the healthy ranks are. The worst show whether it stalls.
bool Stragglers::passes(const Trial& trial) const {
  if (trial.times.size() < kSpeedTestsToPass || healthy_speed_test_times_.empty()) return false;
  const auto [best, worst] = std::ranges::minmax(trial.times);
  const auto [healthy_best, healthy_worst] = std::ranges::minmax(healthy_speed_test_times_);
  return best <= 2 * healthy_best + 10ms && worst <= 2 * healthy_worst + 10ms;
}

void Stragglers::judge_speed_tests() {
  for (auto& [name, trial] : trials_) {
    if (trial.awaited) trial = {};
    if (passes(trial)) shedder_.forgive(context_.now(), name);
  }
}

}  // namespace quorra::coordinator
