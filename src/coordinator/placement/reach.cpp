#include "coordinator/placement/reach.h"

#include <algorithm>
#include <set>

#include "study/timeouts.h"

namespace quorra::coordinator {

void Reach::hear_complaint(std::span<const Address> unreachable) {
  if (unreachable.empty()) return;
  const Time now = context_.now();
  for (const auto& [name, member] : context_.appended().members()) {
    if (std::ranges::count(unreachable, member.card.address) > 0)
      complaints_.try_emplace(name, Complaints{.first = now}).first->second.last = now;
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
}

std::vector<RankName> Reach::out_of_reach() const {
  std::vector<RankName> names;
  for (const auto& [name, complaints] : complaints_) {
    if (complaints.last - complaints.first > std::max(study::kRankSilence, 3 * epochs_.hedge()))
      names.push_back(name);
  }
  return names;
}

std::vector<RankName> Reach::worth_shedding() const {
  std::set<std::string_view> hosts;
  for (const auto& [name, complaints] : complaints_) hosts.insert(sessions_.at(name).host());
  return hosts.size() == 1 ? out_of_reach() : std::vector<RankName>{};
}

}  // namespace quorra::coordinator
