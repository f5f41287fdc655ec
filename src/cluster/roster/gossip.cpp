#include "cluster/roster/gossip.h"

#include <cstring>
#include <ranges>

#include "platform/os/os_network.h"

namespace quorra::cluster {
namespace {

constexpr Duration kLongestExchange = 2s;

bool shows_that_nobody_listens(const std::string& reason_for_closing) {
  return reason_for_closing.ends_with(std::strerror(ECONNREFUSED)) ||
         reason_for_closing.starts_with(kHandshakeRefused);
}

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
    silent_.erase(called);
    exchanges_.erase(exchange);
  };
  const auto on_closed = [=, this](const std::string& reason) {
    if (shows_that_nobody_listens(reason)) silent_.erase(called);
    exchanges_.erase(exchange);
  };
  exchange->link->start({on_frame, on_closed});
  if (called.empty()) return;
  silent_.insert(called);
  send_items(*exchange->link);
}

void RosterGossip::send_items(Link& link) {
  std::vector<MapItem> items;
  for (const auto& [key, item] : roster_.map().items()) {
    if (key.ends_with(ending_)) items.push_back(item);
  }
  link.send(encode(items), {});
}

Replies gossip_once(const study::StudyDirectory& directory, Roster& roster, Tell tell) {
  OsLoop loop;
  OsNetwork network(loop, directory.credentials());
  RosterGossip gossip(loop, network, roster);
  constexpr std::string_view kEndings[] = {"/", Roster::kSpecSuffix, Roster::kModeKey};
  gossip.tell_only(kEndings[static_cast<size_t>(tell)]);
  gossip.call({}, SIZE_MAX);
  const Ticker watch(loop, 5ms, [&] {
    if (!gossip.busy()) loop.stop();
  });
  loop.run();
  const auto hosts = std::views::keys(gossip.last_answered());
  return {{hosts.begin(), hosts.end()}, gossip.silent()};
}

}  // namespace quorra::cluster
