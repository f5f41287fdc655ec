#pragma once

#include <list>
#include <map>
#include <memory>
#include <set>
#include <string>

#include "cluster/roster/roster.h"
#include "platform/env/network.h"

namespace quorra::cluster {

// Merges this host's roster with those of the other hosts' supervisors, so that hosts need no
// shared file system. In one exchange each side sends all of its items.
class RosterGossip {
 public:
  RosterGossip(Loop& loop, Network& network, Roster& roster);

  // Also answers those who call.
  void listen();
  // Calls up to `most` of the other hosts, picked at random.
  void call(const std::string& own_host, size_t most);
  // Whether an exchange has yet to end.
  bool busy() const { return !exchanges_.empty(); }
  // When each host last answered a call.
  const std::map<std::string, Time>& last_answered() const { return last_answered_; }

 private:
  struct Exchange {
    std::unique_ptr<Link> link;
    Time began;
  };

  // `called` is empty if the other side called.
  void begin(std::unique_ptr<Link> link, const std::string& called);
  void send_items(Link& link);

  Loop& loop_;
  Network& network_;
  Roster& roster_;
  std::list<Exchange> exchanges_;
  std::map<std::string, Time> last_answered_;
  Ticker sweeper_;
};

// For commands: one exchange with every host. Blocks for up to a few seconds, and returns the hosts
// that answered.
std::set<std::string> gossip_once(const study::StudyDirectory& directory, Roster& roster);

}  // namespace quorra::cluster
