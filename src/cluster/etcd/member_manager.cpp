#include "cluster/etcd/member_manager.h"

#include <spdlog/spdlog.h>

#include "cluster/etcd/gossip.h"
#include "cluster/etcd/member.h"
#include "platform/etcd/client.h"

namespace quorra::cluster {
namespace {

// Waits are counted in ticks, not by the clock, so that a member manager that was paused is not
// hasty.
constexpr Duration kBusyTick = 25ms;
constexpr Duration kCalmTick = 250ms;
constexpr Duration kPeersPeriod = 200ms;
constexpr Duration kCheckPeriod = 1s;
// A sole member that still runs can only have hung, and is then given far longer than this.
constexpr Duration kSoleCheckPeriod = 5s;
// How long a majority waits for the rest before it founds a generation without them.
constexpr Duration kFoundingGrace = 2s;
// After a member has failed without ever serving.
constexpr Duration kRest = 500ms;
// How long a member that was restarted on its data may have a leader, and yet take no write.
constexpr Duration kFirstWriteWithin = 5s;

struct RaftStatus {
  uint64_t member_id = 0;
  uint64_t leader_id = 0;
};

RaftStatus raft_status_in(const Json& reply) {
  return {number_field(field(reply, "header"), "member_id"), number_field(reply, "leader")};
}

}  // namespace

class MemberManager::Impl {
 public:
  Impl(OsLoop& loop, Network& network, ManagerOptions options)
      : loop_(loop),
        options_(std::move(options)),
        gossip_(loop, network),
        member_(loop, options_),
        status_{options_.name, loop.random(), member_.peer_url()} {
    status_.peer_gate = member_.peer_gate();
    loop_.after({}, lifetime_.guard([this] { tick({}); }));
  }

  const MemberProcess& member() const { return member_; }
  bool serving() const { return status_.serving; }

 private:
  void tick(Duration elapsed) {
    read_peers();
    // A DiskError ends the process: a member manager that stayed would be waited for as a founder.
    if (!peers_.empty() && loop_.now() >= rest_until_) act(elapsed);
    const std::pair now(member_.pid(), problem_);
    if (std::exchange(told_, now) != now && options_.on_change)
      options_.on_change(now.first, now.second);
    const Duration next = status_.serving ? kCalmTick : kBusyTick;
    loop_.after(next, lifetime_.guard([this, next] { tick(next); }));
  }

  void read_peers() {
    if (loop_.now() < next_peers_read_) return;
    next_peers_read_ = loop_.now() + kPeersPeriod;
    if (EtcdPeers peers = options_.peers(); !peers.empty()) peers_ = std::move(peers);
  }

  ManagerView look() {
    ManagerView view{peers_, status_, gossip_.exchange(peers_, status_)};
    for (const ManagerStatus& manager : view.heard) {
      status_.newest_generation = std::max(status_.newest_generation, manager.newest_generation);
      if (manager.name != status_.name) member_.open_way_to(manager);
    }
    return view;
  }

  void act(Duration elapsed) {
    member_.check_sockets();
    // Before any other member manager hears of this incarnation.
    const bool resumes = member_.was_alone() && peers_.size() == 1;
    if (!status_.generation && !clean_ && !resumes) wipe("");
    const ManagerView view = look();
    waited_ = status_.serving ? 0s : waited_ + elapsed;
    if (!peers_.contains(status_.name)) {
      if (status_.generation) wipe("it has left the roster");
    } else if (!status_.generation) {
      seek_slot(view);
    } else {
      watch_member(view);
    }
  }

  void seek_slot(const ManagerView& view) {
    if (const auto ticket = view.ticket_to(status_)) return start(*ticket);
    if (!view.should_found()) {
      waited_ = {};
    } else if (view.heard.size() == peers_.size() || waited_ >= kFoundingGrace) {
      status_.ticket = view.founding_ticket(loop_.random());
      start(status_.ticket);
    }
  }

  void watch_member(const ManagerView& view) {
    const bool exited = !member_.running();
    if (exited && !has_served_ && ++failed_starts_ == kTries) problem_ = member_.why_it_ended();
    if (unproven_ && waited_ - led_after_.value_or(waited_) >= kFirstWriteWithin)
      return wipe("it takes no writes, so its data must be damaged");
    if (exited || view.should_give_up(waited_)) {
      // Killed during its first start, etcd can leave data on which it never elects a leader.
      const bool keep_data = member_.was_alone() && peers_.size() == 1 &&
                             (exited || member_.data_has_served()) && ++failures_ < kTries &&
                             !member_.is_out_of_room();
      if (keep_data) return start(taken_);
      if (!has_served_) rest_until_ = loop_.now() + kRest;
      return wipe(exited ? "it has exited (see etcd.log)" : "its generation has no use for it");
    }
    if (member_.was_alone() && peers_.size() > 1) return start(taken_);  // For slower timeouts.
    if (member_.was_alone() && !status_.serving) member_.nudge();  // It waits to elect itself.
    if (!asking_ && (!status_.serving || needs_change(view) || loop_.now() >= next_check_))
      check_member();
  }

  static bool needs_change(const ManagerView& view) {
    return !std::ranges::all_of(view.heard, &ManagerStatus::serving);
  }

  void start(JoinTicket ticket) {
    spdlog::info("starting etcd in generation {}: {}", ticket.generation.number, ticket.cluster);
    forget_process();
    unproven_ = !std::exchange(clean_, false);
    member_.start(ticket, peers_.size() == 1 && ticket.founding);
    client_.emplace(loop_, EtcdOptions{options_.credentials,
                                       [this] { return std::vector{member_.client_url()}; }});
    status_.alone |= member_.was_alone();
    status_.generation = ticket.generation;
    status_.newest_generation = std::max(status_.newest_generation, ticket.generation.number);
    taken_ = std::move(ticket);
  }

  void wipe(std::string_view why) {
    if (!why.empty()) spdlog::warn("wiping this etcd member, because {}", why);
    forget_process();
    failures_ = 0;
    status_ = {.name = status_.name, .newest_generation = status_.newest_generation};
    member_.wipe();
    clean_ = true;
    status_.incarnation = loop_.random();
    status_.peer_url = member_.peer_url();
    status_.peer_gate = member_.peer_gate();
  }

  void forget_process() {
    client_.reset();
    status_.serving = has_served_ = asking_ = false;
    waited_ = {};
    led_after_.reset();
  }

  void check_member() {
    member_.trim_log();
    next_check_ = loop_.now() + (member_.was_alone() ? kSoleCheckPeriod : kCheckPeriod);
    ask("maintenance/status", Json::object(), raft_status_in, [this](auto raft) {
      const bool has_leader = raft && raft->leader_id != 0;
      if (has_leader && unproven_) return try_a_write();
      status_.serving = has_leader;
      if (!status_.serving) return;
      if (!std::exchange(has_served_, true)) {
        member_.note_served();
        spdlog::info("etcd serves at {}", member_.client_url());
      }
      failures_ = failed_starts_ = 0;
      problem_.clear();
      status_.alone = member_.was_alone();
      if (raft->leader_id != raft->member_id || member_.was_alone()) return;
      ask("cluster/member/list", Json::object(), members_in, [this, raft](auto members) {
        if (members) change_members(*members, raft->member_id);
      });
    });
  }

  // If damage has cut etcd's log behind its database, it takes each new entry for one that it has
  // applied, and never answers. This deletes a key that is never there.
  void try_a_write() {
    if (!led_after_) led_after_ = waited_;
    ask(
        "kv/deleterange", {{"key", "AA=="}}, [](const Json&) { return true; },
        [this](auto done) {
          unproven_ = !done;
          if (done) check_member();
        });
  }

  // Only the leader's member manager does this, so that changes come one at a time.
  void change_members(const std::vector<EtcdMember>& members, uint64_t own_id) {
    const Json own_urls = Json::array({status_.peer_url});
    const auto own = std::ranges::find(members, own_id, &EtcdMember::id);
    if (own != members.end() && own->peer_url != status_.peer_url) {  // It restarted alone.
      return ask("cluster/member/update", {{"ID", std::to_string(own_id)}, {"peerURLs", own_urls}},
                 members_in, [](auto) {});
    }
    const auto [remove, add] = look().next_change(members);
    if (remove) {
      spdlog::info("removing etcd member {:x}", *remove);
      ask("cluster/member/remove", {{"ID", std::to_string(*remove)}}, members_in, [](auto) {});
    } else if (add) {
      spdlog::info("adding {} to etcd", add->name);
      ask("cluster/member/add", {{"peerURLs", Json::array({add->peer_url})}}, members_in,
          [this, newcomer = *add](auto members) {
            if (members) status_.ticket = joining_ticket(*status_.generation, newcomer, *members);
          });
    }
  }

  // Calls this member manager's own member. There is one such call at a time.
  template <class Read, class Done>
  void ask(std::string method, Json body, Read read, Done done) {
    asking_ = true;
    client_->call({.method = std::move(method), .body = std::move(body), .once = true}, read,
                  [this, done](auto result) {
                    asking_ = false;
                    done(std::move(result));
                  });
  }

  // A sole member is restarted on its data until it has failed so many times in a row.
  static constexpr int kTries = 3;

  OsLoop& loop_;
  const ManagerOptions options_;
  ManagerGossip gossip_;
  MemberProcess member_;  // ended first: a caller on whom gossip_ hangs up takes etcd to have gone
  std::optional<EtcdClient> client_;
  EtcdPeers peers_;
  ManagerStatus status_;
  JoinTicket taken_;
  int failed_starts_ = 0;  // since it last served, on any data
  std::string problem_;
  std::pair<pid_t, std::string> told_;
  bool clean_ = false;                 // whether the member is known to have no data
  bool unproven_ = false;              // it was started on old data, and has yet to take a write
  std::optional<Duration> led_after_;  // `waited_`, when such a member first had a leader
  bool has_served_ = false;
  bool asking_ = false;
  int failures_ = 0;
  Duration waited_{};  // for a leader or, while wiped, for the rest of the founders
  Time next_peers_read_, next_check_, rest_until_;
  Lifetime lifetime_;
};

MemberManager::MemberManager(OsLoop& loop, Network& network, ManagerOptions options)
    : impl_(std::make_unique<Impl>(loop, network, std::move(options))) {}
MemberManager::~MemberManager() = default;

std::string MemberManager::client_url() const { return impl_->member().client_url(); }
bool MemberManager::serving() const { return impl_->serving(); }
pid_t MemberManager::member_pid() const { return impl_->member().pid(); }

}  // namespace quorra::cluster
