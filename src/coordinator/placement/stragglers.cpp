#include "coordinator/placement/stragglers.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <ranges>

namespace quorra::coordinator {
namespace {

constexpr Duration kLeastTimeout = 4s;
// Moving shards is work too, so more evidence is needed against a rank that holds much.
constexpr double kMovedBytesPerSecond = 500e6;
// Many peers move them side by side. That is counted on only when waiting gains nothing.
constexpr size_t kPeersPerSpeedup = 4;
constexpr size_t kMostSpeedup = 4;
constexpr double kEpochsOfEvidence = 4;
constexpr Duration kPeaksFade = 60s;
// A rank with twice the work of its peers stays below this; one at a third of their speed does not.
constexpr double kSlowBlame = 0.6;
// A rank that alone keeps everyone waiting for this long at a stretch, as with a hung disk.
constexpr Duration kHung = 20s;
constexpr Duration kSuspicion = 10s;

constexpr Duration kSpeedTestPeriod = 2s;
constexpr uint64_t kMostTestPayload = 4 << 20;
constexpr uint32_t kSpeedTestsToPass = 3;
constexpr size_t kHealthySpeedTestsRemembered = 8;
// Doubles with each offence, so that a rank which fools the speed tests cannot flap for long.
constexpr Duration kLeastAbsence = 10s;
constexpr Duration kOffencesForgotten = 10min;

double fade(Duration elapsed, Duration memory) {
  return std::exp(-seconds(elapsed) / seconds(memory));
}

Duration timeout_for(double pace, uint64_t bytes_to_move) {
  const std::chrono::duration<double> wanted(
      std::max(kEpochsOfEvidence * pace, double(bytes_to_move) / kMovedBytesPerSecond));
  return std::max(kLeastTimeout, std::chrono::duration_cast<Duration>(
                                     std::min<std::chrono::duration<double>>(wanted, 10min)));
}

template <class T>
T median(std::vector<T> values) {
  std::ranges::sort(values);
  return values[values.size() / 2];
}

}  // namespace

void Stragglers::step(Waits waits) {
  auto& [runs_wait, busy, starved, stuck, arriving] = waits;
  const size_t holders = context_.appended().loads().size();
  const bool crowded = busy.size() > std::max<size_t>(1, holders / 4) && !on_one_small_host(busy);
  // After a pause of this process, nobody can be blamed for the time that has passed.
  if (const Duration elapsed = context_.now() - std::exchange(last_step_, context_.now());
      elapsed < 1s) {
    // Only a wait that has ended sets the pace, or timeout would outgrow one that never does.
    pace_ = std::max(pace_ * fade(elapsed, kPeaksFade), crowded ? 0 : seconds(crowded_for_));
    crowded_for_ = crowded ? crowded_for_ + elapsed : Duration{};
    assign_blame(elapsed, arriving);
    time_standstill(elapsed, runs_wait);
  }
  for (const RankName& name : stuck) shed(name, "makes no progress in copying or loading");
  measure_intake();
  const bool all_up = std::ranges::all_of(context_.appended().loads(), [this](const auto& load) {
    return sessions_.at(load.first).up();
  });
  // When the network is full, everyone waits for the slowest rank, however small its deficit.
  std::erase_if(starved, [this](const RankName& rank) { return !trickles(rank); });
  laggards_.clear();
  if (all_up && !starved.empty() && 2 * starved.size() < sessions_.count_up()) {
    laggards_ = std::move(starved);  // perhaps a whole host's ranks, cut off from the solvers
  } else if (all_up && !crowded) {
    laggards_ = std::move(busy);
  }
  isolate_the_unreachable();
  recall_if_needed();
  if (context_.now() - speed_tested_at_ >= kSpeedTestPeriod) {
    judge_speed_tests();
    speed_test();
  }
}

// A host's ranks share its link and often its disk, so they tend to be late together.
bool Stragglers::on_one_small_host(const std::vector<RankName>& ranks) const {
  const std::string& host = sessions_.at(ranks.front()).hello.card.host;
  const auto is_there = [&](const RankName& rank) {
    return sessions_.at(rank).hello.card.host == host;
  };
  const auto& loads = context_.appended().loads();
  return std::ranges::all_of(ranks, is_there) &&
         2 * std::ranges::count_if(std::views::keys(loads), is_there) < std::ssize(loads);
}

void Stragglers::measure_intake() {
  const Duration elapsed = context_.now() - intake_measured_at_;
  if (elapsed < 1s) return;
  intake_measured_at_ = context_.now();
  auto primaries = context_.appended().primaries();
  std::vector<double> bests;
  std::vector<uint64_t> stored;
  for (const auto& [name, shards] : context_.appended().loads()) {
    Record& record = records_[name];
    const uint64_t total = sessions_.at(name).report.stats.bytes_received;
    const uint64_t before = std::exchange(record.bytes_received, total);
    record.intake = before == 0 || before > total ? 0 : double(total - before) / seconds(elapsed);
    record.intake /= double(std::max<size_t>(1, primaries[name].size()));
    record.best_intake = std::max(record.best_intake * fade(elapsed, kPeaksFade), record.intake);
    bests.push_back(record.best_intake);
    stored.push_back(sessions_.at(name).report.stats.stored_bytes);
  }
  usual_best_intake_ = median(std::move(bests));
  usual_stored_bytes_ = median(std::move(stored));
}

bool Stragglers::trickles(const RankName& rank) const {
  return records_.contains(rank) && 4 * records_.at(rank).intake <= usual_best_intake_;
}

// One that has just joined stores little so far, but will have as much as the others.
Duration Stragglers::timeout(const RankView& rank) const {
  return timeout_for(pace_, std::max(rank.report.stats.stored_bytes, usual_stored_bytes_));
}

Duration Stragglers::timeout_with_standstill(const RankView& rank) const {
  const size_t speedup =
      std::clamp<size_t>(context_.appended().loads().size() / kPeersPerSpeedup, 1, kMostSpeedup);
  return timeout_for(pace_,
                     std::max(rank.report.stats.stored_bytes, usual_stored_bytes_) / speedup);
}

// A slow or suspect rank is better than none, once others have failed.
void Stragglers::recall_if_needed() {
  const size_t usable =
      std::ranges::count_if(context_.appended().members(), [this](const auto& each) {
        const RankView& rank = sessions_.at(each.first);
        return !rank.down() && !rank.slow && !each.second.draining;
      });
  if (usable >= context_.config.replicas) return;
  for (auto& [name, rank] : sessions_.views()) {
    rank.slow = rank.blocking = false;
    rank.suspected_until = std::min(rank.suspected_until, context_.now());
  }
}

bool Stragglers::can_spare_one() const {
  const auto& members = context_.appended().members();
  const size_t healthy = std::ranges::count_if(members, [this](const auto& member) {
    const RankView& rank = sessions_.at(member.first);
    return rank.up() && !rank.slow && !member.second.draining;
  });
  // Only a minority can be slower than the rest.
  const size_t slow = std::ranges::count_if(
      members, [this](const auto& member) { return sessions_.at(member.first).slow; });
  return healthy > context_.config.replicas && healthy > slow + 1;
}

void Stragglers::assign_blame(Duration elapsed, const std::set<RankName>& excused) {
  const Time now = context_.now();
  for (auto& [name, rank] : sessions_.views()) {
    const double weight = 1 - fade(elapsed, timeout(rank));
    Record& record = records_[name];
    const bool awaited = std::ranges::count(laggards_, name) > 0;
    record.blame += weight * ((awaited && !excused.contains(name) ? 1 : 0) - record.blame);
    if (!awaited) {
      record.awaited_since.reset();
    } else if (!record.awaited_since) {
      record.awaited_since = now;
    } else if (now - *record.awaited_since > std::max(kHung, 2 * timeout(rank))) {
      suspect(name, "it has kept every other rank waiting");
    }
    if (record.blame >= kSlowBlame) shed(name, "is much slower than its peers");
  }
}

// A choked link makes a rank drop out now and then, so absences count too. One alone never
// suffices.
void Stragglers::time_standstill(Duration elapsed, bool runs_wait) {
  const protocol::LedgerState& ledger = context_.appended();
  const bool moving = std::exchange(epoch_, ledger.epoch()) != ledger.epoch() || !runs_wait;
  for (auto& [name, rank] : sessions_.views()) {
    Record& record = records_[name];
    const Duration limit = timeout_with_standstill(rank);
    const bool away = !rank.up() || rank.quiet;
    record.away = away ? record.away + elapsed : Duration{};
    if (moving) {
      record.held_up = {};
      rank.blocking = false;
    } else if (away ? record.away < limit / 2 && ledger.loads().contains(name)
                    : std::ranges::count(laggards_, name) > 0) {
      record.held_up += elapsed;
    }
    if (away || record.held_up < limit) continue;
    shed(name, "lets nothing be committed");
    rank.blocking = rank.slow;
  }
}

void Stragglers::shed(const RankName& name, std::string_view why) {
  RankView& rank = sessions_.views().at(name);
  if (rank.slow || !can_spare_one()) return;
  spdlog::warn("{} {}, and will give up its shards", name, why);
  rank.slow = true;
  Record& record = records_[name];
  const Time now = context_.now();
  if (now - record.cleared_at > kOffencesForgotten) record.offences = 0;
  record.earliest_return =
      now + std::max(kLeastAbsence, 2 * timeout(rank)) * (1 << std::min(record.offences++, 6u));
  record.speed_tests_passed = 0;
}

// Two ranks that both reach the leader may not reach each other. Whoever is in most disputes goes.
void Stragglers::isolate_the_unreachable() {
  std::map<RankName, int> disputes;
  for (const auto& [name, rank] : sessions_.views()) {
    for (const RankName& peer : rank.report.unreachable) {
      const auto accused = sessions_.views().find(peer);
      if (!rank.up() || accused == sessions_.views().end() || !accused->second.up()) continue;
      disputes[name] += 2;
      disputes[peer] += 3;
    }
  }
  const auto worst =
      std::ranges::max_element(disputes, {}, [](const auto& entry) { return entry.second; });
  const RankName name = worst == disputes.end() ? "" : worst->first;
  if (std::exchange(disputed_, name) != name) disputed_since_ = context_.now();
  // A rank that has just come back needs a moment, and a congested one longer.
  if (!name.empty() && context_.now() - disputed_since_ > timeout(sessions_.at(name)) / 2) {
    disputed_.clear();
    const std::string why = "it and other ranks cannot reach each other";
    // A cut between hosts parts all of their ranks. Taken out one by one, the first would be back
    // before the last had gone.
    const std::string& host = sessions_.at(name).hello.card.host;
    const bool between_hosts = std::ranges::any_of(disputes, [&](const auto& party) {
      return sessions_.at(party.first).hello.card.host != host;
    });
    suspect(name, why);
    for (const auto& [other, rank] : sessions_.views()) {
      if (between_hosts && rank.up() && rank.hello.card.host == host) suspect(other, why);
    }
  }
}

void Stragglers::suspect(const RankName& name, std::string why) {
  RankView& rank = sessions_.views().at(name);
  if (!rank.slow && !can_spare_one()) return;
  spdlog::warn("treating {} as down: {}", name, why);
  Record& record = records_[name];
  if (context_.now() - rank.suspected_until > kOffencesForgotten) record.suspicions = 0;
  rank.suspected_until = context_.now() + std::max(kSuspicion, timeout(rank)) *
                                              (1 << std::min(record.suspicions++, 3u));
  rank.state = RankView::State::kDown;
  crowded_for_ = {};  // this wait was a fault, and says nothing of how long epochs take
  rank.suspicion = std::move(why);
  record.awaited_since.reset();
}

void Stragglers::speed_test() {
  speed_tested_at_ = context_.now();
  std::vector<protocol::ChannelId> slow, healthy;
  for (const auto& [name, rank] : sessions_.views()) {
    if (rank.up()) (rank.slow ? slow : healthy).push_back(rank.channel_id);
  }
  if (slow.empty() || healthy.empty()) return;
  slow.push_back(healthy[++speed_test_round_ % healthy.size()]);
  const study::Layout& layout = context_.config.layout;
  const wire::SpeedTest speed_test{
      speed_test_round_, Bytes(std::min(kMostTestPayload, layout.run_bytes({0, layout.shards()})))};
  for (protocol::ChannelId channel_id : slow) context_.inbound.send_if_idle(channel_id, speed_test);
}

void Stragglers::receive(protocol::ChannelId channel_id, const wire::SpeedTest& speed_test) {
  const RankView* rank = sessions_.rank_on(channel_id);
  if (!rank || speed_test.id != speed_test_round_) return;
  const Duration taken = context_.now() - speed_tested_at_;
  if (rank->slow) {
    records_[rank->hello.card.name].speed_test_time = taken;
    return;
  }
  healthy_speed_test_times_.push_back(taken);
  if (healthy_speed_test_times_.size() > kHealthySpeedTestsRemembered) {
    healthy_speed_test_times_.erase(healthy_speed_test_times_.begin());
  }
}

void Stragglers::judge_speed_tests() {
  for (auto& [name, rank] : sessions_.views()) {
    Record& record = records_[name];
    const std::optional<Duration> taken = std::exchange(record.speed_test_time, std::nullopt);
    if (!rank.slow) continue;
    // The healthy ranks are busy, so their best time is the fair one to compare with.
    const bool passed = taken && !healthy_speed_test_times_.empty() &&
                        *taken <= 2 * std::ranges::min(healthy_speed_test_times_) + 10ms;
    record.speed_tests_passed = passed ? record.speed_tests_passed + 1 : 0;
    if (record.speed_tests_passed < kSpeedTestsToPass || context_.now() < record.earliest_return)
      continue;
    spdlog::info("{} is as quick as its peers again", name);
    rank.slow = rank.blocking = false;
    record.blame = 0;
    record.held_up = {};
    record.cleared_at = context_.now();
  }
}

}  // namespace quorra::coordinator
