#include "coordinator/describe.h"

#include <fmt/format.h>

namespace quorra::coordinator {

std::string describe_ranks(const protocol::LedgerState& ledger, std::span<const RankName> ranks) {
  std::vector<std::string> phrases;
  for (const RankName& rank : ranks) {
    const protocol::NodeCard& card = ledger.members().at(rank).card;
    phrases.push_back(fmt::format("{} ({}:{})", rank, card.host, card.dir));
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
