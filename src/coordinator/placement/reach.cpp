#include "coordinator/placement/reach.h"

#include <algorithm>
#include <set>

#include "study/timeouts.h"

namespace quorra::coordinator {

void Reach::hear_complaint(const wire::GetRoutes& complaint) {
  const Time now = context_.now();
  for (const auto& [name, member] : context_.appended().members()) {
    if (std::ranges::count(complaint.unreachable, member.card.address) > 0)
      complaints_.try_emplace(name, Complaints{.first = now}).first->second.last = now;
    if (std::ranges::count(complaint.reached, member.card.address) > 0) reached_[name] = now;
  }
}

void Reach::tick() {
  const Epoch epoch = context_.appended().epoch();
  if (std::exchange(epoch_, epoch) != epoch) complaints_.clear();
  std::erase_if(complaints_, [this](const auto& entry) {
    const auto& [name, complaints] = entry;
    return context_.now() - complaints.last > study::kRankSilence ||
           !sessions_.heard_lately(sessions_.at(name));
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
  const bool is_worth_it = hosts_complained_of().size() == 1 || reaches_some();
  return is_worth_it ? out_of_reach() : std::vector<RankName>{};
}

bool Reach::reaches_some() const {
  const std::set<std::string_view> hosts = hosts_complained_of();
  return std::ranges::any_of(reached_, [&](const auto& entry) {
    return !hosts.contains(sessions_.at(entry.first).host());
  });
}

}  // namespace quorra::coordinator
