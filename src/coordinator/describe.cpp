#include "coordinator/describe.h"

#include <fmt/format.h>

namespace quorra::coordinator {

std::string describe_ranks(const protocol::LedgerState& ledger, std::span<const RankName> ranks) {
  std::vector<protocol::NodeCard> cards;
  for (const RankName& rank : ranks) {
    const auto member = ledger.members().find(rank);
    cards.push_back(member != ledger.members().end()
                        ? member->second.card
                        : protocol::NodeCard{.name = rank, .host = "joining"});
  }
  return describe_ranks(cards);
}

std::string describe_ranks(std::span<const protocol::NodeCard> ranks) {
  std::vector<std::string> phrases;
  constexpr size_t kMostNamed = 12;  // of hundreds, perhaps
  for (const protocol::NodeCard& card : ranks.first(std::min(ranks.size(), kMostNamed))) {
    phrases.push_back(fmt::format("{} ({}:{})", card.name, card.host, card.dir));
  }
  if (ranks.size() > kMostNamed) {
    phrases.push_back(fmt::format("and {} other ranks", ranks.size() - kMostNamed));
  }
  return fmt::format("{}", fmt::join(phrases, ", "));
}

std::string describe_shards(std::span<const ShardId> shards) {
  std::vector<std::string> phrases;
  for (size_t first = 0, last = 0; first < shards.size(); first = ++last) {
    while (last + 1 < shards.size() && shards[last + 1] == shards[last] + 1) ++last;
    phrases.push_back(first == last ? fmt::format("{}", shards[first])
                                    : fmt::format("{}-{}", shards[first], shards[last]));
  }
  return fmt::format("{}", fmt::join(phrases, ", "));
}

}  // namespace quorra::coordinator
