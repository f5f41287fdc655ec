// Changes to a roster's node specs. Everything here throws UserError.
#pragma once

#include <functional>
#include <set>
#include <string>
#include <vector>

#include "cluster/roster/roster.h"

namespace quorra::cluster {

// Whether no command has yet dealt out the nodes, as far as this roster knows.
bool is_first_start(const Roster& roster);
// Whether any of the study's hosts, even a drained one, uses the roster's directory. None does if
// that has just been made from an invitation.
bool has_been_used(const Roster& roster);

// The nodes of this role that are neither leaving nor retired, nor on a host that has been drained;
// only those on `host`, if it is given.
std::vector<NodeSpec> active(const Roster& roster, Role role, const std::string& host = {});

// Gives the host a supervisor, if it has none, and applies the config to its present nodes.
void configure_host(Roster& roster, const HostConfig& host_config);
// Notes that the host is only a batch job's, until it is configured again.
void lend(Roster& roster, const std::string& host);
// Adds a node, and returns its name. Hosts that add nodes at the same time cannot agree on numbers,
// so a `joining` node's name has its host in it. So has any, if some host has another directory.
std::string add_node(Roster& roster, Role role, const HostConfig& host_config, bool joining);
// Gives a host that is to have ranks a coordinator and an etcd member of last resort, where it has
// no other. Their data is kept out of its data folder, which may have room only for the ranks.
void add_last_resorts(Roster& roster, HostConfig host_config);
// Moves a rank whose machine is gone to `host_config`, with its name and its vote but not its data.
// One that had retired, which a ledger that has gone back may need, returns until it can leave
// again.
void replace_rank(Roster& roster, NodeSpec rank, const HostConfig& host_config);
// Has the others leave: from the hosts that have most, and there the last in the queue.
void keep_only_ranks(Roster& roster, size_t count);
// Asks that host's leaving ranks to stay, while fewer than `least` others do. No leader would drain
// them. One that the ledger has let go all the same still retires by itself.
void keep_enough_ranks(Roster& roster, const std::string& host, size_t least);
// Call it before those ranks are replaced on `heir`. Refuses if every copy would then go there,
// while a host that is not `up`, and is not being given up, has ranks too.
void check_keeps_second_host(const Roster& roster, const std::vector<NodeSpec>& given_up,
                             const std::string& heir, const std::set<std::string>& up);

// Whether that host would find the data of this rank, which has a data folder. Where this is
// optional, the hosts are taken to be this machine.
using FindsData = std::function<bool(const std::string& host, const NodeSpec& rank)>;

// Deals out over `host_configs` the nodes of other hosts that have stopped and are not `answering`.
// This is how a study moves to a new allocation.
void adopt_abandoned_nodes(Roster& roster, const std::vector<HostConfig>& host_configs,
                           const std::set<std::string>& answering,
                           const FindsData& finds_data = {});
// Evens out each role over `host_configs`, by moving nodes that have stopped. Where that leaves a
// host without a role, and it `can_start`, it gets new nodes, and as many ranks elsewhere leave.
void spread_nodes(Roster& roster, const std::vector<HostConfig>& host_configs,
                  const std::set<std::string>& answering, const FindsData& finds_data,
                  const std::function<bool(const std::string& host)>& can_start);

// Moves a node with its data, until its own host is back.
void borrow_node(Roster& roster, NodeSpec spec, const HostConfig& borrower);
// Like adopt_abandoned_nodes(), for this machine, but the nodes remember where they belong. Returns
// the hosts that they were taken from.
std::set<std::string> borrow_nodes(Roster& roster, const HostConfig& here,
                                   const std::set<std::string>& answering);
// Whether this machine has the rank's folder, and not one that the rank has left for another.
bool sees_its_data(const Roster& roster, const NodeSpec& rank);
// Returns the borrowed nodes of that host, which is this machine; or of all, and retires
// supervisors that only borrowed. A borrowed node that is running stops by itself.
// For another machine give `finds_data`. Ranks that it denies are left for that host's supervisor.
void give_back_nodes(Roster& roster, const std::string& host = {},
                     const FindsData& finds_data = {});

// Hands the host's coordinators and etcd members to any spares, which keep them if it returns.
void set_absent(Roster& roster, const std::string& host, Absence absence);

// Less those that have none because theirs were drained since they joined, unless that is all.
std::vector<HostConfig> hosts_open_to(const Roster& roster, Role role,
                                      std::vector<HostConfig> host_configs);

// The one with the fewest nodes of this role.
const HostConfig& least_busy(const Roster& roster, Role role,
                             const std::vector<HostConfig>& host_configs);

// The hosts that have other directories than this one.
std::set<std::string> hosts_apart(const Roster& roster);
// Those, while the study is meant to run, and some host that is meant to stay has this directory.
std::set<std::string> hosts_serving_apart(const Roster& roster);

}  // namespace quorra::cluster
