#include "coordinator/log/election.h"

#include <algorithm>

#include "coordinator/log/etcd_value.h"
#include "study/timeouts.h"

namespace quorra::coordinator {
namespace {

constexpr uint32_t kMostDoublings = 5;
constexpr Duration kEarlyPollPeriod = 40ms;
constexpr Duration kReluctance = study::kCalmPollPeriod + 1s;

struct Bid {
  protocol::NodeCard card;
  uint64_t nonce = 0;
  QUORRA_FIELDS(card, nonce)
};

struct BusyNote {
  uint32_t backlog_ms = 0;
  uint64_t nonce = 0;
  QUORRA_FIELDS(backlog_ms, nonce)
};

}  // namespace

Election::Election(Loop& loop, MetaStore& store, protocol::NodeCard card, Task changed)
    : loop_(loop),
      store_(store),
      card_(std::move(card)),
      changed_(std::move(changed)),
      lease_ticker_(loop, study::kLeaseRenewalPeriod,
                    [this] {
                      // A call to etcd is dear, and a standby has little to lose with its lease.
                      const Duration left = lease_fresh_until_ - loop_.now();
                      if (!is_calm_standby() || left < study::kStandbyLeaseMargin) keep_lease();
                    }),
      poll_ticker_(loop, study::kUrgentPollPeriod,
                   [this] {
                     if (!in_touch()) leader_.reset();
                     if (!lease_is_fresh()) keep_lease();
                     const bool calm = (leadership_ || is_calm_standby()) && !next_lease_;
                     sought_ = false;
                     if (!calm || loop_.now() - *last_answer_ > study::kCalmPollPeriod) poll();
                   }),
      // It falls due with a renewal, so etcd wakes once for both.
      calm_poll_ticker_(loop, study::kCalmPollPeriod, [this] { poll(); }) {
  loop_.after({}, lifetime_.guard([this] { keep_lease(); }));
}

bool Election::in_touch() const {
  return last_answer_ && loop_.now() - *last_answer_ < study::kEtcdSilence;
}

bool Election::is_calm_standby() const {
  return !leadership_ && leader_ && leader_->address != card_.address && !sought_;
}

void Election::resign(Duration pause) {
  bid_.clear();
  abstain_until_ = std::max(abstain_until_, loop_.now() + pause);
  if (pause > Duration{}) {
    lease_ = 0;
    next_lease_.reset();
    if (leadership_) {
      store_.transact({.expect = {{keys::kLeader, leadership_}}, .erase_prefixes = {keys::kLeader}},
                      [](const auto&) {});
    }
  }
  set_leadership(std::nullopt);
}

bool Election::has_standby_elsewhere() const {
  return std::ranges::any_of(
      coordinators_, [this](const protocol::NodeCard& card) { return card.host != card_.host; });
}

bool Election::should_make_way(Duration without_quorum) {
  if (std::exchange(made_way_at_index_, published_) != published_) times_made_way_ = 0;
  if (without_quorum <=
          study::kNoQuorumTimeout * (1 << std::min(times_made_way_, kMostDoublings)) ||
      !has_standby_elsewhere()) {
    return false;
  }
  ++times_made_way_;
  return true;
}

// The note goes by way of etcd, which a leader must reach anyway. Each differs from the last, so a
// leader that has died or caught up need not take it back.
void Election::note_backlog(Duration backlog) {
  if (!leadership_ || backlog < study::kBusyAfter || loop_.now() < next_busy_note_) return;
  next_busy_note_ = loop_.now() + study::kBusyNotePeriod;
  const BusyNote note{whole_milliseconds(backlog), loop_.random()};
  store_.transact(
      {.expect = {{keys::kLeader, leadership_}}, .puts = {{keys::kBusy, to_etcd(note)}}},
      [](const auto&) {});
}

// Its successor would have the same callers, who would all have lost their places in line.
void Election::excuse_busy_leader(Duration backlog) {
  leaders_backlog_ = backlog;
  busy_until_ = loop_.now() + study::kBusyExcuse;
  complaints_ = {};
  unreachable_leader_.drop();
}

void Election::hear_complaint(const wire::WhoLeads& complaint, uint64_t solver) {
  const Address& leader = complaint.unreachable;
  if (!leader_ || leader_->address != leader) return;
  const Time now = loop_.now();
  // However busy a process is, its machine takes calls until thousands wait, and that is backlog.
  if (now < busy_until_ &&
      complaint.untaken_ms * 1ms > study::kLoneComplaintsToDepose + 2 * leaders_backlog_) {
    untaken_calls_.note(now);
  }
  if (complaints_.about != leader || now - complaints_.last > study::kComplaintsForgotten) {
    complaints_ = {.about = leader, .first = now, .first_solver = solver};
  }
  complaints_.last = now;
  complaints_.from_several |= solver != complaints_.first_solver;
}

void Election::hear_complaint_of_client(const std::string& leader_url) {
  if (!leadership_ && leader_ && leader_->url == leader_url) unreachable_leader_.note(loop_.now());
}

bool Election::leader_is_cut_off() const {
  if (unreachable_leader_.is_due(loop_.now()) || untaken_calls_.is_due(loop_.now())) return true;
  return leader_->address == complaints_.about &&
         loop_.now() - complaints_.last < study::kComplaintsForgotten &&
         complaints_.last - complaints_.first >= (complaints_.from_several
                                                      ? study::kComplaintsToDepose
                                                      : study::kLoneComplaintsToDepose);
}

// A new leader is given as long to be heard as any other.
void Election::hear_vote(const wire::WhoLeads::Vote& vote) {
  if (leadership_ || loop_.now() - holder_since_ < study::kVoteAfter) return;
  const bool was_voted_out = leader_is_voted_out();
  std::erase_if(votes_, [this](const auto& entry) {
    return loop_.now() - entry.second.heard >= study::kComplaintsForgotten;
  });
  const Time now = loop_.now();
  HeardVote& heard = votes_.try_emplace(vote.voter, HeardVote{.first_heard = now}).first->second;
  heard.voters = vote.voters;
  heard.heard = now;
  if (!was_voted_out && leader_is_voted_out()) poll();
}

// Such a leader can publish nothing, so an election costs nothing. With fewer votes, two
// coordinators that are cut off from each other's ranks would depose each other for ever.
bool Election::leader_is_voted_out() const {
  uint32_t against = 0, voters = 0;
  for (const auto& [name, vote] : votes_) {
    if (loop_.now() - vote.heard >= study::kComplaintsForgotten) continue;
    ++against;
    voters = std::max(voters, vote.voters);
  }
  return against > voters / 2 && loop_.now() >= busy_until_;
}

// Those that have voted for longer than an ordinary failover takes.
std::vector<RankName> Election::steady_voters() const {
  std::vector<RankName> names;
  for (const auto& [name, vote] : votes_) {
    if (loop_.now() - vote.heard < study::kComplaintsForgotten &&
        vote.heard - vote.first_heard > study::kLeaderSilence) {
      names.push_back(name);
    }
  }
  return names;
}

void Election::keep_lease() {
  if (leasing_since_) {
    if (loop_.now() - *leasing_since_ > study::kLeaseRenewalPeriod / 2) replace_lease();
    return;
  }
  leasing_since_ = loop_.now();
  const Time until = loop_.now() + study::kLeaseLifetime;
  if (lease_ == 0) {
    store_.grant_lease(study::kLeaseLifetime,
                       lifetime_.guard([this, until](std::optional<MetaStore::Lease> lease) {
                         leasing_since_.reset();
                         lease_fresh_until_ = until;
                         lease_ = lease.value_or(0);
                         poll();
                       }));
    return;
  }
  store_.renew_lease(lease_,
                     lifetime_.guard([this, until, lease = lease_](std::optional<bool> renewed) {
                       leasing_since_.reset();
                       if (lease != lease_) return;
                       if (renewed == true) lease_fresh_until_ = until;
                       if (renewed == false && !next_lease_) lease_ = 0;
                     }));
}

// etcd's members pass a renewal to their own leader on a connection apart, which can fail while
// writes still get through. Only the coordinators on that leader's host could then keep a lease.
void Election::replace_lease() {
  if (lease_ == 0 || next_lease_ || !in_touch() || std::exchange(replacing_, true)) return;
  const Time until = loop_.now() + study::kLeaseLifetime;
  store_.grant_lease(
      study::kLeaseLifetime,
      lifetime_.guard([this, until, old = lease_](std::optional<MetaStore::Lease> id) {
        replacing_ = false;
        if (!id || lease_ != old || !leasing_since_) return;
        next_lease_ = NextLease{*id, until};
        poll();
      }));
}

void Election::poll() {
  if (std::exchange(polling_, true)) return;
  if (next_lease_ && loop_.now() >= next_lease_->fresh_until) next_lease_.reset();
  if (!next_lease_) return write({});
  const MetaStore::Lease id = next_lease_->id;
  MetaStore::Transaction move{.puts = {{keys::kCoordinators + card_.name, to_etcd(card_), id}}};
  if (leadership_) {
    move.expect.push_back({keys::kLeader, leadership_});
    move.puts.push_back({keys::kLeader, *leadership_, id});
  }
  write(std::move(move), [this, id] {
    if (!next_lease_ || next_lease_->id != id) return;
    registered_ = lease_ = id;
    lease_fresh_until_ = std::exchange(next_lease_, std::nullopt)->fresh_until;
  });
}

void Election::write(MetaStore::Transaction transaction, Task on_success) {
  transaction.read_prefixes = {keys::kCluster};
  transaction.repeatable = true;
  store_.transact(std::move(transaction),
                  lifetime_.guard([this, on_success = std::move(on_success)](
                                      const std::optional<MetaStore::Result>& result) {
                    polling_ = false;
                    if (result && result->succeeded) on_success();
                    if (result) observe(*result);
                  }));
}

void Election::observe(const MetaStore::Result& result) {
  last_answer_ = loop_.now();
  std::optional<std::string> holder;
  leader_.reset();
  coordinators_.clear();
  stranded_.clear();
  const std::string my_stranded_key = keys::kStranded + card_.name;
  std::vector<RankName> reported;
  for (const auto& [key, value] : result.values) {
    if (key == keys::kLeader) {
      holder = value;
      if (const auto bid = from_etcd<Bid>(value)) leader_ = bid->card;
    } else if (key == keys::kPublished) {
      published_ = std::max(published_, from_etcd<uint64_t>(value).value_or(0));
    } else if (key == keys::kBusy) {
      if (std::exchange(busy_note_, value) != value)
        excuse_busy_leader(from_etcd<BusyNote>(value).value_or(BusyNote()).backlog_ms * 1ms);
    } else if (key.starts_with(keys::kStranded)) {
      const auto names = from_etcd<std::vector<RankName>>(value).value_or(std::vector<RankName>{});
      stranded_.insert(names.begin(), names.end());
      if (key == my_stranded_key) reported = names;
    } else if (const auto card = from_etcd<protocol::NodeCard>(value);
               key.starts_with(keys::kCoordinators)) {
      if (card) coordinators_.push_back(*card);
    }
  }
  if (std::exchange(holder_, holder) != holder) {
    holder_since_ = loop_.now();
    open_since_.reset();
    votes_.clear();
    unreadable_ranks_.drop();
    for (Grievance* grievance : {&unreachable_leader_, &untaken_calls_}) {
      if (grievance->is_due(loop_.now())) grievance->acted_on(loop_.now());
      grievance->drop();
    }
  }
  if (leadership_ && holder != leadership_) bid_.clear();
  set_leadership(holder == bid_ ? holder : std::nullopt);
  if (leadership_ && coordinators_.size() < expected_coordinators_ &&
      loop_.now() - began_ < study::kLeaseLifetime)
    early_poll_.request_by(loop_.now() + kEarlyPollPeriod);
  if (lease_ == 0) return;

  MetaStore::Transaction next;
  const std::string my_key = keys::kCoordinators + card_.name;
  if (std::exchange(registered_, lease_) != lease_ || !result.values.contains(my_key)) {
    next.puts.push_back({my_key, to_etcd(card_), lease_});
  }
  if (const std::vector<RankName> names = steady_voters(); names != reported)
    next.puts.push_back({my_stranded_key, to_etcd(names), lease_});
  // There is no need to wait for the lease of an earlier term or process of this same node.
  const bool vacant = !leader_ || (leader_->name == card_.name && leader_->dir == card_.dir);
  const bool is_open = !leadership_ && (vacant || leader_is_voted_out() || leader_is_cut_off());
  open_since_ = is_open ? std::optional(open_since_.value_or(loop_.now())) : std::nullopt;
  const Duration wait = is_reluctant_ && has_standby_elsewhere() ? kReluctance : 0s;
  if (is_open && loop_.now() >= std::max(abstain_until_, *open_since_ + wait) && lease_is_fresh()) {
    if (bid_.empty()) bid_ = to_etcd(Bid{card_, loop_.random()});
    next.expect.push_back({keys::kLeader, holder});
    next.puts.push_back({keys::kLeader, bid_, lease_});
  }
  if (!next.puts.empty() && !std::exchange(polling_, true)) write(std::move(next));
}

void Election::set_leadership(std::optional<std::string> leadership) {
  if (std::exchange(leadership_, std::move(leadership)) != leadership_) changed_();
}

}  // namespace quorra::coordinator
