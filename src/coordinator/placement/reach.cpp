#include "coordinator/placement/reach.h"

#include <algorithm>
#include <set>

#include "study/timeouts.h"

namespace quorra::coordinator {
namespace {

// So that ranks which are truly out of reach are shed in the end, whatever else is said or done.
constexpr size_t kMostPatience = 40;

}  // namespace

void Reach::hear_complaint(const wire::GetRoutes& complaint) {
  const Time now = context_.now();
  for (const auto& [name, member] : context_.appended().members()) {
    if (std::ranges::count(complaint.unreachable, member.card.address) > 0) {
      Complaints& series = complaints_.try_emplace(name, Complaints{.first = now}).first->second;
      series.last = now;
      ++series.lead;
    }
    if (std::ranges::count(complaint.reached, member.card.address) == 0) continue;
    reached_[name] = now;
    if (const auto series = complaints_.find(name); series != complaints_.end())
      --series->second.lead;
  }
}

bool Reach::is_loading(const RankName& name) const {
  const RankView& rank = sessions_.at(name);
  return std::ranges::any_of(context_.appended().primary_shards(name), [&](ShardId shard) {
    const wire::Holding* holding = rank.holding(shard);
    return !(holding && holding->loaded) && !rank.lacks_memory_for(shard);
  });
}

void Reach::tick() {
  const Epoch epoch = context_.appended().epoch();
  if (std::exchange(epoch_, epoch) != epoch) complaints_.clear();
  std::erase_if(complaints_, [this](const auto& entry) {
    const auto& [name, complaints] = entry;
    return context_.now() - complaints.last > study::kRankSilence ||
           !sessions_.heard_lately(sessions_.at(name)) || is_loading(name);
  });
  std::erase_if(reached_, [this](const auto& entry) {
    return context_.now() - entry.second > study::kRankSilence;
  });
}

std::vector<RankName> Reach::out_of_reach() const {
  std::vector<RankName> names;
  for (const auto& [name, complaints] : complaints_) {
    if (complaints.last - complaints.first > std::max(study::kRankSilence, 3 * epochs_.hedge()))
      names.push_back(name);
  }
  return names;
}

std::set<std::string_view> Reach::hosts_complained_of() const {
  std::set<std::string_view> hosts;
  for (const auto& [name, complaints] : complaints_) hosts.insert(sessions_.at(name).host());
  return hosts;
}

std::vector<RankName> Reach::worth_shedding() const {
  std::vector<RankName> names = out_of_reach();
  std::set<std::string_view> troubled = hosts_complained_of();
  if (names.empty() || (troubled.size() > 1 && !reaches_some())) return {};
  for (const auto& [name, rank] : sessions_.views()) {
    if (rank.up() && is_loading(name)) troubled.insert(rank.host());
  }
  std::erase_if(names, [&](const RankName& name) {
    const Complaints& series = complaints_.at(name);
    const size_t patience =
        series.lead > 0 ? std::min(troubled.size(), kMostPatience) : kMostPatience;
    return series.last - series.first <= int(patience) * study::kRankSilence;
  });
  return names;
}

bool Reach::reaches_some() const {
  const std::set<std::string_view> hosts = hosts_complained_of();
  return std::ranges::any_of(reached_, [&](const auto& entry) {
    return !hosts.contains(sessions_.at(entry.first).host());
  });
}

}  // namespace quorra::coordinator
