#include "coordinator/log/voter_check.h"

#include <algorithm>

namespace quorra {
namespace {

// Then the ranks are asked afresh. They report twice a second, however slow their links.
constexpr Duration kSignsExpire = 1s;

}  // namespace

bool VoterCheck::allows(const std::set<RankName>& voters) {
  const std::span<const Electorate> earlier = reign_.ledger.electorates();
  const std::vector<RankName>& present = earlier.back().voters;
  if (std::ranges::equal(voters, present)) return true;
  // The change could not be published until they are back, and who knows who else is gone by then.
  if (!sequencer_.missing_voters().empty()) return false;

  const Time now = reign_.now();
  std::erase_if(asked_, [&](const auto& change) { return now - change.second > kSignsExpire; });
  const auto [change, is_new] = asked_.try_emplace(voters, now);
  wants_reports_ |= is_new;
  const Time asked = change->second;
  const auto may_vote = [&](const RankName& name) {
    return std::ranges::binary_search(present, name) || heard_since(name, asked);
  };
  const auto is_decisive = [&](const Electorate& each) { return decisive_since(each, asked); };
  if (!std::ranges::all_of(voters, may_vote) || !std::ranges::all_of(earlier, is_decisive) ||
      !is_decisive({.voters = {voters.begin(), voters.end()}})) {
    return false;
  }
  asked_.clear();
  return true;
}

bool VoterCheck::heard_since(const RankName& name, Time asked) const {
  const RankView& rank = roster_.at(name);
  return rank.last_heard > asked && roster_.follows(rank) && rank.report.problem.empty();
}

bool VoterCheck::decisive_since(const Electorate& electorate, Time asked) const {
  size_t heard = 0, unvouched = 0;
  for (const RankName& voter : electorate.voters) {
    if (!heard_since(voter, asked)) continue;
    ++heard;
    unvouched += !roster_.at(voter).report.vouched;
  }
  return electorate.is_decisive(reign_.config.replicas, heard, unvouched);
}

}  // namespace quorra
