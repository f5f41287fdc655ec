#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "coordinator/coordinator.h"
#include "coordinator/log/grievance.h"
#include "protocol/wire/messages.h"

namespace quorra::coordinator {

namespace keys {
// Everything under this prefix is small, and every coordinator polls it.
inline const std::string kCluster = "cluster/";
inline const std::string kLeader = "cluster/leader";
inline const std::string kCoordinators = "cluster/coordinators/";
inline const std::string kStranded = "cluster/stranded/";
inline const std::string kBusy = "cluster/busy";
inline const std::string kPublished = "cluster/published";
}  // namespace keys

// Picks the leader by a key in etcd, and keeps the list of coordinators. A standby bids for the key
// when its lease ends, when most voters hear no leader, or when solvers or clients keep
// complaining. The last two wait while the leader says that it is busy, if that could explain them.
// The winner may only try to lead: answers stay correct even if two coordinators believe that they
// have won.
class Election {
 public:
  // `changed` is called whenever leadership() may have changed.
  Election(Loop& loop, MetaStore& store, protocol::NodeCard card, Task changed);

  // The value of etcd's leader key, while that names this coordinator. It is different for each
  // term, and every write of the ledger is conditional on it.
  const std::optional<std::string>& leadership() const { return leadership_; }
  // Ends the term. With a pause, the leader key is given up, so that another may lead.
  void resign(Duration pause);
  // Whether a leader that has reached no quorum for this long should let another host try. If so,
  // it must resign, and will be given longer next time unless something is published meanwhile.
  bool should_make_way(Duration without_quorum);
  bool has_standby_elsewhere() const;
  // A reluctant coordinator bids only once those of other hosts have had time to.
  void set_reluctant(bool reluctant) { is_reluctant_ = reluctant; }
  // Just after its process has started, a leader looks often until it has seen so many
  // coordinators, itself included. A command that starts the study is waiting for that.
  void expect_coordinators(size_t count) { expected_coordinators_ = count; }
  // That the leader cannot read from ranks that are up. It is kept here, to outlast a term.
  Grievance& unreadable_ranks() { return unreadable_ranks_; }

  // The leader is so far behind with its callers. If that is far, it tells the standbys.
  void note_backlog(Duration backlog);

  // A solver reaches this coordinator but not the leader. If that goes on, this one takes its
  // place.
  void hear_complaint(const wire::WhoLeads& complaint, uint64_t solver);
  // Likewise a client of the API, such as the launcher.
  void hear_complaint_of_client(const std::string& leader_url);
  void hear_vote(const wire::WhoLeads::Vote& vote);
  // Someone is looking for the leader, so read soon who that is.
  void hurry() { sought_ = true; }

  const std::optional<protocol::NodeCard>& leader() const { return leader_; }
  const std::vector<protocol::NodeCard>& coordinators() const { return coordinators_; }
  // A standby says that this voter reaches it, but has not heard the leader for some seconds.
  bool is_stranded(const RankName& voter) const { return stranded_.contains(voter); }
  bool in_touch() const;
  // False once the lease may have lapsed, by this process's clock. The leader key is not proof
  // enough, since an etcd that goes back to older data could bring it back.
  bool lease_is_fresh(Duration ahead = {}) const {
    return lease_ != 0 && loop_.now() + ahead < lease_fresh_until_;
  }
  // The ledger is known to have been published this far.
  uint64_t published() const { return published_; }

 private:
  // An unbroken series of complaints about one leader.
  struct Complaints {
    Address about;
    Time first;
    Time last;
    uint64_t first_solver = 0;
    bool from_several = false;
  };

  struct HeardVote {
    uint32_t voters = 0;
    Time heard;
    Time first_heard;
  };

  // One that is to take the place of `lease_`, once the keys have been moved to it.
  struct NextLease {
    MetaStore::Lease id = 0;
    Time fresh_until;
  };

  bool is_calm_standby() const;
  bool leader_is_cut_off() const;
  bool leader_is_voted_out() const;
  void excuse_busy_leader(Duration backlog);
  std::vector<RankName> steady_voters() const;
  void keep_lease();
  void replace_lease();
  void poll();
  void observe(const MetaStore::Result& result);
  void write(
      MetaStore::Transaction transaction, Task on_success = [] {});
  void set_leadership(std::optional<std::string> leadership);

  Loop& loop_;
  MetaStore& store_;
  const protocol::NodeCard card_;
  Task changed_;
  MetaStore::Lease lease_ = 0;
  std::string bid_;  // what this coordinator writes to the leader key
  std::optional<std::string> leadership_;
  std::optional<std::string> holder_;  // the value of the leader key
  Time holder_since_;
  std::optional<protocol::NodeCard> leader_;
  std::vector<protocol::NodeCard> coordinators_;
  uint64_t published_ = 0;
  std::optional<Time> last_answer_;
  Time lease_fresh_until_;
  Time abstain_until_;
  bool is_reluctant_ = false;
  size_t expected_coordinators_ = 0;
  const Time began_ = loop_.now();
  std::optional<Time> open_since_;  // while the post is there to be bid for
  uint32_t times_made_way_ = 0;
  uint64_t made_way_at_index_ = 0;
  std::optional<std::string> busy_note_;  // the last that was read
  Time busy_until_;                       // by that note
  Duration leaders_backlog_{};            // likewise
  Time next_busy_note_;
  Complaints complaints_;
  Grievance unreadable_ranks_;
  Grievance unreachable_leader_;
  Grievance untaken_calls_;              // to a leader that is busy
  std::map<RankName, HeardVote> votes_;  // against the holder
  std::set<RankName> stranded_;
  MetaStore::Lease registered_ = 0;
  std::optional<Time> leasing_since_;
  bool replacing_ = false;
  std::optional<NextLease> next_lease_;
  bool polling_ = false;
  bool sought_ = false;
  Deferred early_poll_{loop_, [this] { poll(); }};
  Ticker lease_ticker_;
  Ticker poll_ticker_;
  Ticker calm_poll_ticker_;
  Lifetime lifetime_;
};

}  // namespace quorra::coordinator
