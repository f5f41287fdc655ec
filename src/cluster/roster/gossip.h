#pragma once

#include <list>
#include <map>
#include <memory>
#include <set>
#include <string>

#include "cluster/roster/roster.h"
#include "platform/env/network.h"

namespace quorra::cluster {

constexpr size_t kSecondsToAskRound = 8;  // for a supervisor that must call every host

// Merges this host's roster with those of the other hosts' supervisors, so that hosts need no
// shared file system. The two sides compare digests, and send only the items that may differ.
class RosterGossip {
 public:
  RosterGossip(Loop& loop, Network& network, Roster& roster);

  // From now on, passes on only the items with these endings. It still takes in all of theirs.
  void tell_only(std::vector<std::string_view> endings) { endings_ = std::move(endings); }
  // Also answers those who call.
  void listen();
  // Likewise, for a host that is not running. A command that only asks is told just that.
  void listen_while_stopped() { is_stopped_ = true, listen(); }
  // Calls up to `most` of the other hosts, which take turns.
  void call(const std::string& own_host, size_t most);
  size_t hosts() const { return hosts_.size(); }
  // Calls that host, out of its turn.
  void call_host(const std::string& host);
  // Calls whoever listens there. No host is judged by whether it answers.
  void call_address(const Address& address);
  // From now on, asks for the other side's high-water mark, as it does while its host is alone.
  void ask_for_marks() { asks_for_marks_ = true; }
  uint64_t highest_mark() const { return highest_mark_; }
  // Whether an exchange has yet to end.
  bool busy() const { return !exchanges_.empty(); }
  // When each host last answered a call.
  const std::map<std::string, Time>& last_answered() const { return last_answered_; }
  // For each host that has not answered since it was called, or cannot be called: since when.
  const std::map<std::string, Time>& unanswered() const { return unanswered_; }
  // The hosts that were last called with no sign of whether their supervisor is running.
  const std::set<std::string>& silent() const { return silent_; }

 private:
  struct Exchange {
    std::unique_ptr<Link> link;
    bool told = false;  // whether this side, the caller, has sent its items
    Lifetime lifetime;
  };
  struct Offer;

  // `called` is the host that is to be judged, if any.
  void begin(std::unique_ptr<Link> link, bool calling, const std::string& called = {});
  Offer bare_offer() const;
  // Returns whether the caller's part is over.
  bool hear(Exchange& exchange, bool calling, const Offer& theirs);
  void follow_roster();

  Loop& loop_;
  Network& network_;
  Roster& roster_;
  std::list<Exchange> exchanges_;
  std::map<std::string, Time> last_answered_;
  std::map<std::string, Time> unanswered_;
  std::set<std::string> silent_;
  std::vector<std::string_view> endings_ = {""};
  bool asks_for_marks_ = false;
  bool is_stopped_ = false;
  uint64_t highest_mark_ = 0;
  uint64_t turn_;
  uint64_t changes_followed_ = UINT64_MAX;  // by the next three
  bool alone_ = false;
  std::vector<uint64_t> digests_;  // by bucket
  std::vector<std::pair<std::string, Address>> hosts_;
};

// A host that is in neither set has no supervisor: its machine has said so.
struct Replies {
  std::set<std::string> answering;
  std::set<std::string> silent;
  uint64_t highest_mark = 0;  // of the high-water marks of those that answered
};

// What a command passes on. Never more than it has changed itself, because a stopped host's roster
// may hold an old order to stop. The hosts' absences go with the node specs.
enum class Tell : uint8_t { kNothing, kNodeSpecs, kMode, kRevision, kNodesAndStatuses, kStatuses };

// For commands: one exchange with every host. Blocks for up to a few seconds.
Replies gossip_once(const study::StudyDirectory& directory, Roster& roster,
                    Tell tell = Tell::kNothing);

// Those of these hosts at which some node's port is not known to be closed. Blocks likewise.
std::set<std::string> hosts_with_open_ports(const study::StudyDirectory& directory,
                                            const Roster& roster,
                                            const std::set<std::string>& hosts);

}  // namespace quorra::cluster
