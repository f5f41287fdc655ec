#include "coordinator/placement/absent_hosts.h"

#include <algorithm>
#include <ranges>

#include "study/timeouts.h"

namespace quorra::coordinator {

bool AbsentHosts::can_lose_another_host() const {
  const protocol::VoterSet& set = context_.ledger.nominations().back();
  const auto is_present = [this](const RankName& name) {
    return !sessions_.at(name).down() && !absent_since_.contains(sessions_.at(name).host());
  };
  std::map<std::string_view, size_t> votes;
  std::pair<size_t, std::string_view> fullest;
  for (const RankName& name : set.voters | std::views::filter(is_present)) {
    const std::string_view host = sessions_.at(name).host();
    fullest = std::max(fullest, {++votes[host], host});
  }
  // Whatever takes that host, such as a power cut, may restart all the others too.
  return set.is_safe_quorum([&](const RankName& name) {
    const bool is_left = is_present(name) && sessions_.at(name).host() != fullest.second;
    return is_left ? protocol::Vote::kDoubted : protocol::Vote::kAbsent;
  });
}

void AbsentHosts::step() {
  const auto& holders = context_.appended().loads();
  std::map<std::string_view, std::vector<RankView*>> troubled;  // the holders of each such host
  for (auto& [name, rank] : sessions_.views()) {
    rank.awaited = false;
    if (rank.down() && holders.contains(name)) troubled.try_emplace(rank.host());
  }
  std::erase_if(absent_since_, [&](const auto& host) { return !troubled.contains(host.first); });
  for (auto& [name, rank] : sessions_.views()) {
    const auto host = troubled.find(rank.host());
    if (host != troubled.end() && holders.contains(name)) host->second.push_back(&rank);
  }

  const auto is_heard = [this](const RankView* rank) { return sessions_.heard_lately(*rank); };
  const auto silent_since = [this](const RankView* rank) { return sessions_.silent_since(*rank); };
  std::vector<RankView*> awaited;
  size_t missing = 0;
  for (const auto& [host, ranks] : troubled) {
    // One rank's shards are few enough to give away and take back.
    if (ranks.size() > 1 && std::ranges::none_of(ranks, is_heard))
      absent_since_.emplace(host, std::ranges::max(ranks | std::views::transform(silent_since)));
    const auto since = absent_since_.find(host);
    const bool is_absent = since != absent_since_.end();
    missing += is_absent ? ranks.size() : std::ranges::count_if(ranks, &RankView::down);
    if (is_absent && context_.now() - since->second < study::kHostAwaited)
      awaited.insert(awaited.end(), ranks.begin(), ranks.end());
  }
  if (awaited.empty()) return;
  // They keep their votes too, so the study must be able to lose as many again, or any other host.
  if (4 * missing >= holders.size() || !can_lose_another_host()) {
    // For good, since fewer holders will be missing as their shards are moved.
    for (auto& [host, since] : absent_since_) since = context_.now() - study::kHostAwaited;
    return;
  }
  for (RankView* rank : awaited)
    rank->awaited = rank->down() && !context_.appended().members().at(rank->name()).draining;
}

}  // namespace quorra::coordinator
