// Whatever the other etcd member managers say of themselves, a member manager can decide what to
// do.
#include "cluster/etcd/membership.h"
#include "harness.h"

namespace quorra {
namespace {

const cluster::EtcdPeers kPeers = {{"a", "a:1"}, {"b", "b:1"}, {"c", "c:1"}};
const std::vector<EtcdMember> kMembers = {{1, "a", "https://a"}, {2, "", "https://b"}};

}  // namespace

void fuzz(ByteView input) {
  auto heard = decode<std::vector<cluster::ManagerStatus>>(input);
  heard.resize(std::clamp<size_t>(heard.size(), 1, kPeers.size()));
  // Gossip drops a status that bears another's name.
  for (auto slot = kPeers.begin(); cluster::ManagerStatus & manager : heard)
    manager.name = slot++->first;

  const cluster::ManagerView view{kPeers, heard.front(), heard};
  view.ticket_to(view.self);
  view.should_give_up({});
  if (view.should_found()) QUORRA_CHECK(!view.founding_ticket(0).incarnations.empty());
  if (const auto add = view.next_change(kMembers).add) cluster::joining_ticket({}, *add, kMembers);
}

std::vector<Bytes> fuzz_seeds() {
  const cluster::ManagerStatus wiped{"b", 2, "https://c"};
  const cluster::ManagerStatus serving{"a", 1, "https://a", cluster::Generation{1, 9}, true};
  return {encode(std::vector{wiped, wiped}), encode(std::vector{serving, wiped})};
}

}  // namespace quorra
