// Whatever the other etcd keepers say of themselves, a keeper can decide what to do.
#include "cluster/etcd/membership.h"
#include "harness.h"

namespace quorra {
namespace {

const Roster kRoster = {{"a", "a:1"}, {"b", "b:1"}, {"c", "c:1"}};
const std::vector<EtcdMember> kMembers = {{1, "a", "https://a"}, {2, "", "https://b"}};

}  // namespace

void fuzz(ByteView input) {
  auto heard = decode<std::vector<KeeperStatus>>(input);
  heard.resize(std::clamp<size_t>(heard.size(), 1, kRoster.size()));
  // Gossip drops a status that bears another's name.
  for (auto seat = kRoster.begin(); KeeperStatus & keeper : heard) keeper.name = seat++->first;

  const KeeperView view{kRoster, heard.front(), heard};
  view.offer_to(view.self);
  view.should_give_up({});
  if (view.should_found()) QUORRA_CHECK(!view.founding_offer(0).incarnations.empty());
  if (const auto add = view.next_change(kMembers).add) joining_offer({}, *add, kMembers);
}

std::vector<Bytes> fuzz_seeds() {
  const KeeperStatus blank{"b", 2, "https://c"};
  const KeeperStatus serving{"a", 1, "https://a", Generation{1, 9}, true};
  return {encode(std::vector{blank, blank}), encode(std::vector{serving, blank})};
}

}  // namespace quorra
