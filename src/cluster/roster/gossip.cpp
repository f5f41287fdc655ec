#include "cluster/roster/gossip.h"

#include <ranges>

#include "platform/os/os_network.h"

namespace quorra::cluster {
namespace {

constexpr Duration kLongestExchange = 2s;

}  // namespace

RosterGossip::RosterGossip(Loop& loop, Network& network, Roster& roster)
    : loop_(loop), network_(network), roster_(roster), sweeper_(loop, 500ms, [this] {
        exchanges_.remove_if(
            [&](const Exchange& e) { return loop_.now() - e.began > kLongestExchange; });
      }) {}

void RosterGossip::listen() {
  network_.listen([this](std::unique_ptr<Link> link) { begin(std::move(link), {}); });
}

void RosterGossip::call(const std::string& own_host, size_t most) {
  std::vector<std::pair<std::string, Address>> peers;
  for (const NodeSpec& spec : roster_.specs()) {
    if (spec.role != Role::kSupervisor || spec.host_config.host == own_host) continue;
    if (spec.state == NodeSpec::State::kRetired) continue;
    const Address address = roster_.node_status(spec.name).address;
    if (!address.empty()) peers.emplace_back(spec.host_config.host, address);
  }
  for (; most > 0 && !peers.empty(); --most) {
    std::swap(peers[loop_.random() % peers.size()], peers.back());
    begin(network_.connect(peers.back().second), peers.back().first);
    peers.pop_back();
  }
}

void RosterGossip::begin(std::unique_ptr<Link> link, const std::string& called) {
  const auto exchange = exchanges_.insert(exchanges_.end(), {std::move(link), loop_.now()});
  const auto on_frame = [=, this](ByteView head, Buffer) {
    try {
      roster_.map().merge(decode<std::vector<MapItem>>(head));
    } catch (const std::runtime_error&) {
      // Nonsense from a port that some other node has taken, or a full disk. Exchanges repeat.
      exchanges_.erase(exchange);
      return;
    }
    if (called.empty()) return send_items(*exchange->link);
    last_answered_[called] = loop_.now();
    exchanges_.erase(exchange);
  };
  exchange->link->start({on_frame, [=, this](const std::string&) { exchanges_.erase(exchange); }});
  if (!called.empty()) send_items(*exchange->link);
}

void RosterGossip::send_items(Link& link) {
  std::vector<MapItem> items;
  for (const auto& [key, item] : roster_.map().items()) items.push_back(item);
  link.send(encode(items), {});
}

std::set<std::string> gossip_once(const study::StudyDirectory& directory, Roster& roster) {
  OsLoop loop;
  OsNetwork network(loop, directory.credentials());
  RosterGossip gossip(loop, network, roster);
  gossip.call({}, SIZE_MAX);
  const Ticker watch(loop, 5ms, [&] {
    if (!gossip.busy()) loop.stop();
  });
  loop.run();
  const auto hosts = std::views::keys(gossip.last_answered());
  return {hosts.begin(), hosts.end()};
}

}  // namespace quorra::cluster
