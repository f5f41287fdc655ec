#include "cluster/roster/gossip.h"

#include <algorithm>
#include <cstring>
#include <ranges>

#include "cluster/roster/assignment.h"
#include "platform/os/os_network.h"
#include "study/directory/high_water_mark.h"

namespace quorra::cluster {
namespace {

constexpr Duration kLongestExchange = 2s;
constexpr size_t kBuckets = 64;

bool shows_that_nobody_listens(const std::string& reason_for_closing) {
  return reason_for_closing.ends_with(std::strerror(ECONNREFUSED)) ||
         reason_for_closing.starts_with(kHandshakeRefused);
}

uint64_t mark_of(const Roster& roster) try {
  return study::FileHighWaterMark(roster.directory(), "").read().value_or(0);
} catch (const UserError&) {
  return 0;  // the host must still be heard
}

size_t bucket_of(const std::string& key) { return checksum(bytes_of(key)) % kBuckets; }

// A stopped study may have been started again on one of them, which alone knows of that.
void call_drained_hosts(RosterGossip& gossip, const Roster& roster) {
  for (const NodeSpec& spec : roster.specs()) {
    if (spec.role != Role::kSupervisor || spec.state != NodeSpec::State::kRetired) continue;
    const Address address = roster.node_status(spec.name).address;
    if (!address.empty() && !roster.is_shared_with(spec.host_config.host))
      gossip.call_address(address);
  }
}

}  // namespace

// The caller opens with its digests. Each answer has the sender's items in the buckets that differ.
// An answer without digests says that the host is not running.
struct RosterGossip::Offer {
  std::vector<uint64_t> digests;
  std::vector<MapItem> items;
  bool wants_mark = false;
  uint64_t mark = 0;  // if the other side wanted it
  QUORRA_FIELDS(digests, items, wants_mark, mark)
};

RosterGossip::RosterGossip(Loop& loop, Network& network, Roster& roster)
    : loop_(loop), network_(network), roster_(roster), turn_(loop.random() % UINT32_MAX) {}

void RosterGossip::listen() {
  network_.listen([this](std::unique_ptr<Link> link) { begin(std::move(link), false); });
}

void RosterGossip::follow_roster() {
  if (std::exchange(changes_followed_, roster_.map().changes()) == roster_.map().changes()) return;
  digests_.assign(kBuckets, 0);
  for (const auto& [key, item] : roster_.map().items()) {
    digests_[bucket_of(key)] += checksum(encode(item));
  }
  alone_ = roster_.is_alone();
  hosts_.clear();
  for (const NodeSpec& spec : roster_.specs()) {
    if (spec.role != Role::kSupervisor || spec.state == NodeSpec::State::kRetired) continue;
    const Address address = roster_.node_status(spec.name).address;
    if (address.empty()) {
      unanswered_.try_emplace(spec.host_config.host, loop_.now());
    } else {
      hosts_.emplace_back(spec.host_config.host, address);
    }
  }
}

void RosterGossip::call(const std::string& own_host, size_t most) {
  follow_roster();
  for (size_t left = hosts_.size(); left > 0 && most > 0; --left) {
    const auto& [host, address] = hosts_[turn_++ % hosts_.size()];
    if (host == own_host) continue;
    begin(network_.connect(address), true, host);
    --most;
  }
}

void RosterGossip::call_host(const std::string& host) {
  follow_roster();
  const Address address = roster_.node_status(supervisor_name(host)).address;
  if (!address.empty()) begin(network_.connect(address), true, host);
}

void RosterGossip::call_address(const Address& address) {
  follow_roster();
  begin(network_.connect(address), true);
}

RosterGossip::Offer RosterGossip::bare_offer() const {
  return {.digests = digests_, .wants_mark = asks_for_marks_ || alone_};
}

void RosterGossip::begin(std::unique_ptr<Link> link, bool calling, const std::string& called) {
  const auto exchange = exchanges_.emplace(exchanges_.end());
  exchange->link = std::move(link);
  loop_.after(kLongestExchange,
              exchange->lifetime.guard([=, this] { exchanges_.erase(exchange); }));
  const auto on_frame = [=, this](ByteView head, Buffer) {
    try {
      const auto theirs = decode<Offer>(head);
      if (is_stopped_ && theirs.wants_mark) return exchange->link->send(encode(Offer()), {});
      if (!theirs.digests.empty()) {
        if (!hear(*exchange, calling, theirs)) return;
        if (!called.empty()) last_answered_[called] = loop_.now();
        unanswered_.erase(called);
      }
      silent_.erase(called);
    } catch (const std::runtime_error&) {
      // Nonsense from a port that some other node has taken, or a full disk. Exchanges repeat.
    }
    exchanges_.erase(exchange);
  };
  const auto on_closed = [=, this](const std::string& reason) {
    if (shows_that_nobody_listens(reason)) silent_.erase(called);
    exchanges_.erase(exchange);
  };
  exchange->link->start({on_frame, on_closed});
  if (calling) exchange->link->send(encode(bare_offer()), {});
  if (called.empty()) return;
  unanswered_.try_emplace(called, loop_.now());
  silent_.insert(called);
}

// A caller that sends items waits for one more answer, and so knows that they have been taken in.
bool RosterGossip::hear(Exchange& exchange, bool calling, const Offer& theirs) {
  if (theirs.digests.size() != kBuckets) throw CorruptData("not a roster's digests");
  highest_mark_ = std::max(highest_mark_, theirs.mark);
  roster_.heed_mark(theirs.items, theirs.mark);
  roster_.map().hear(theirs.items);
  follow_roster();
  Offer ours = bare_offer();
  if (theirs.wants_mark) ours.mark = mark_of(roster_);
  if (theirs.digests != digests_) {
    for (const auto& [key, item] : roster_.map().items()) {
      const size_t bucket = bucket_of(key);
      const auto matches = [&name = key](std::string_view ending) {
        return name.ends_with(ending);
      };
      if (digests_[bucket] != theirs.digests[bucket] && std::ranges::any_of(endings_, matches)) {
        ours.items.push_back(item);
      }
    }
  }
  if (calling && (ours.items.empty() || std::exchange(exchange.told, true))) return true;
  exchange.link->send(encode(ours), {});
  return false;
}

Replies gossip_once(const study::StudyDirectory& directory, Roster& roster, Tell tell) {
  OsLoop loop;
  OsNetwork network(loop, directory.credentials());
  RosterGossip gossip(loop, network, roster);
  const std::vector<std::string_view> endings[] = {
      {},
      {Roster::kSpecSuffix, Roster::kAbsenceSuffix},
      {Roster::kModeKey, Roster::kToldSuffix},
      {Roster::kStartKeysKey, Roster::kRevisionKey, Roster::kGivenSuffix},
      {Roster::kSpecSuffix, Roster::kNodeStatusSuffix},
      {Roster::kNodeStatusSuffix}};
  gossip.tell_only(endings[static_cast<size_t>(tell)]);
  if (tell == Tell::kNothing) gossip.ask_for_marks();
  gossip.call({}, SIZE_MAX);
  if (tell == Tell::kNothing && roster.mode().kind == ServerMode::Kind::kDown)
    call_drained_hosts(gossip, roster);
  const Ticker watch(loop, 5ms, [&] {
    if (!gossip.busy()) loop.stop();
  });
  loop.run();
  const auto hosts = std::views::keys(gossip.last_answered());
  return {{hosts.begin(), hosts.end()}, gossip.silent(), gossip.highest_mark()};
}

std::set<std::string> hosts_with_open_ports(const study::StudyDirectory& directory,
                                            const Roster& roster,
                                            const std::set<std::string>& hosts) {
  OsLoop loop;
  OsNetwork network(loop, directory.credentials());
  std::map<std::string, std::string> open;  // by the node's name
  std::vector<std::unique_ptr<Link>> calls;
  for (const NodeSpec& spec : roster.specs()) {
    const Address address = roster.node_status(spec.name).address;
    if (!hosts.contains(spec.host_config.host) || spec.state == NodeSpec::State::kRetired ||
        !address.starts_with(spec.host_config.host + ":")) {
      continue;
    }
    open[spec.name] = spec.host_config.host;
    const auto on_closed = [&, name = spec.name](const std::string& reason) {
      if (shows_that_nobody_listens(reason)) open.erase(name);
      if (open.empty()) loop.stop();
    };
    calls.emplace_back(network.connect(address))->start({[](ByteView, Buffer) {}, on_closed});
  }
  loop.after(kLongestExchange / 2, [&] { loop.stop(); });
  if (!open.empty()) loop.run();
  const auto found = std::views::values(open);
  return {found.begin(), found.end()};
}

}  // namespace quorra::cluster
