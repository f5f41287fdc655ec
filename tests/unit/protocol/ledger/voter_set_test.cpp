#include "protocol/ledger/voter_set.h"

#include <gtest/gtest.h>

#include <bit>

namespace quorra::protocol {
namespace {

// Sets of voters are bit masks. A voter's name is its number, and its host's is a letter.
bool is_safe_by_definition(const VoterSet& set, uint32_t replicas, const std::vector<Vote>& votes) {
  const auto is_quorum = [&](unsigned mask) {
    return set.is_quorum([&](const RankName& name) { return mask >> (name[0] - '0') & 1; });
  };
  std::map<Vote, unsigned> with;
  std::map<std::string, unsigned> on;
  for (size_t i = 0; i < votes.size(); ++i) with[votes[i]] |= 1 << i, on[set.hosts[i]] |= 1 << i;
  const unsigned empty = with[Vote::kEmpty], absent = with[Vote::kAbsent];
  for (unsigned lost = 0; lost < 1U << votes.size(); ++lost) {
    if ((lost & ~with[Vote::kDoubted]) != empty) continue;
    const auto has_them_all = [&](const auto& host) { return (lost & ~host.second) == 0; };
    const bool is_tolerated =
        lost == empty || size_t(std::popcount(lost)) < std::min<size_t>(replicas, votes.size()) ||
        (replicas > 1 && on.size() > 1 && std::ranges::any_of(on, has_them_all));
    if (is_tolerated && is_quorum(absent | lost)) return false;
  }
  return is_quorum(~absent);
}

TEST(VoterSet, IsSafeExactlyIfNoToleratedLossHidesAQuorum) {
  for (const std::string_view layout :
       {"a", "aa", "ab", "aaa", "aab", "abc", "aaaa", "aaab", "abab", "aabc", "aaabb", "aabbc",
        "aaabc", "abcde", "aaaaab", "aaabbb", "abcabc", "aaabbcc", "aabbccdd"}) {
    VoterSet set;
    for (const char host : layout) {
      set.voters.push_back(std::to_string(set.voters.size()));
      set.hosts.emplace_back(1, host);
    }
    for (const uint32_t replicas : {1, 2, 3}) {
      set.replicas = replicas;
      const auto restarted = [](const RankName&) { return Vote::kDoubted; };
      EXPECT_TRUE(set.is_safe_quorum(restarted)) << layout << " after a power cut";
      for (unsigned digits = 0; digits < 1U << 2 * layout.size(); ++digits) {
        std::vector<Vote> votes;
        for (size_t i = 0; i < layout.size(); ++i) votes.push_back(Vote(digits >> 2 * i & 3));
        const auto vote_of = [&](const RankName& name) { return votes[name[0] - '0']; };
        ASSERT_EQ(set.is_safe_quorum(vote_of), is_safe_by_definition(set, replicas, votes))
            << layout << ", " << replicas << " replicas, votes " << digits;
      }
    }
  }
}

TEST(VoterSet, OutgrowsThoseThatAllowedForFewerLosses) {
  const auto on = [](std::string_view layout, uint32_t replicas) {
    VoterSet set{.replicas = replicas};
    for (const char host : layout) {
      set.voters.push_back(std::to_string(set.voters.size()));
      set.hosts.emplace_back(1, host);
    }
    return set;
  };
  EXPECT_TRUE(on("abc", 2).outgrows(on("abc", 1)));
  EXPECT_TRUE(on("aaaaa", 3).outgrows(on("aaaaa", 2)));
  EXPECT_TRUE(on("aaa", 3).outgrows(on("aa", 3)));
  EXPECT_TRUE(on("aab", 2).outgrows(on("aaa", 2)));
  EXPECT_FALSE(on("abc", 2).outgrows(on("abc", 3)));
  EXPECT_FALSE(on("abcd", 2).outgrows(on("ab", 2)));
}

}  // namespace
}  // namespace quorra::protocol
