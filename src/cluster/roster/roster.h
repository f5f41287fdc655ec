// Which nodes a study should have, and where they were last seen: the items in its directory's
// roster/.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/roster/replicated_map.h"
#include "platform/os/process_id.h"
#include "protocol/ledger/entry.h"
#include "study/directory/directory.h"

namespace quorra::cluster {

// In the order in which they are stopped.
enum class Role : uint8_t { kLauncher, kCoordinator, kRank, kEtcd, kSupervisor };
const char* name_of(Role role);

// How a host's nodes reach the network and the disk.
struct HostConfig {
  std::string host;        // as others reach it; it also names the host
  std::string listen;      // the address to bind, if that is not `host`
  uint16_t base_port = 0;  // 0: any free ports
  std::string data_dir;    // holds the nodes' directories; empty: the study's nodes/
};

// Where a node belongs that another host has borrowed. A supervisor that was added only to borrow
// has a home with no host.
struct Home {
  HostConfig host_config;
  uint16_t port = 0;
  uint64_t starts = 0;  // of a rank, when it was borrowed
};

// What a node is meant to be. Written by commands.
struct NodeSpec {
  enum class State : uint8_t { kActive, kLeaving, kRetired };

  std::string name;
  Role role = Role::kRank;
  HostConfig host_config;
  uint16_t port = 0;   // the first of its fixed ports, or 0
  uint32_t queue = 0;  // the lowest are the first to be chosen, and the last to be drained
  State state = State::kActive;
  std::optional<Home> home;  // only while it is borrowed
  // A coordinator or etcd member that nobody asked for. It is chosen only if the others are on too
  // few hosts for the study to outlive the loss of one.
  bool last_resort = false;
  // The supervisor of a host that a batch job has lent. It will not be back if it falls silent.
  bool lent = false;
};

bool is_among(const std::string& name, const std::vector<NodeSpec>& specs);

// Why a host is given no coordinator or etcd member to run.
enum class Absence : uint8_t {
  kNone,
  kSilent,  // others got no answer; its supervisor denies this as soon as it hears of it
  kLeft,    // it said so itself, which holds until a command starts it again
};

// What a node's process last said of itself.
struct NodeStatus {
  Address address;
  std::string url;  // a coordinator's HTTP service, or an etcd member's client URL
  std::string dir;
  int pid = 0;              // for an etcd member, that of etcd itself
  std::string problem;      // why it ended, if it failed
  bool recovering = false;  // a rank is reading its disk, and the rest is from its last process
  uint64_t bytes_read = 0;  // so far, while it is
  bool hears_another_release = false;  // such a caller of this study was refused a moment ago
  bool operator==(const NodeStatus&) const = default;
};

// Whether the servers should be running: not at all, until `quorra down`, or for as long as one
// `quorra run` lasts.
struct ServerMode {
  enum class Kind : uint8_t { kDown, kUp, kRun };
  Kind kind = Kind::kDown;
  std::string host;  // for kRun: the host of that `quorra run`; empty once others stand in for it
  bool reading =
      false;            // for kRun: it is `view` or `export`, for which a stopped study was started
  bool was_up = false;  // for `reading`: the study was not stopped, but had lost its hosts' power
  bool ends_jobs = false;  // for kDown: each host is to end those that a killed launcher has left
  uint64_t follows = 0;    // the version of the last order that its author knew; set() fills it in

  // Whether another command has the servers, for one that started them with `own`.
  bool supersedes(const ServerMode& own) const { return kind != Kind::kDown && *this != own; }
  auto order() const { return std::tie(kind, host, reading, was_up, ends_jobs); }
  bool operator==(const ServerMode& other) const { return order() == other.order(); }
};

// The keys of a study's file that its servers need in order to start, and so before they can have
// the ledger's definition. They apply at once, and no answer depends on them.
struct StartKeys {
  study::ServerSpec server;
  uint32_t runs = 0;  // to plan memory for
  study::SchedulerKind scheduler = study::SchedulerKind::kLocal;
  std::chrono::nanoseconds silence_timeout{};
  std::chrono::nanoseconds step_timeout{};

  static StartKeys of(const study::Study& study);
};

// Not thread-safe. Setters throw UserError.
class Roster {
 public:
  enum class Changes : uint8_t { kStored, kInMemory };

  // Nothing is stored once the directory has been replaced.
  explicit Roster(const study::StudyDirectory& directory, Changes changes = Changes::kStored);

  // Removes what a copy of the directory says of its original's processes. A roster that is
  // open still remembers it.
  static void forget_processes(const study::StudyDirectory& directory);
  // Likewise, the items whose keys are `chosen`.
  static void forget(const study::StudyDirectory& directory,
                     const std::function<bool(const std::string& key)>& chosen);

  // How the keys of three kinds of item end, and three other keys.
  static constexpr char kSpecSuffix[] = ".duty";
  static constexpr char kNodeStatusSuffix[] = ".presence";
  static constexpr char kAbsenceSuffix[] = ".absence";
  static constexpr char kToldSuffix[] = ".told.presence";
  static constexpr char kGivenSuffix[] = ".given";
  static constexpr char kModeKey[] = "tenure";
  static constexpr char kStartKeysKey[] = "start-keys";
  static constexpr char kRevisionKey[] = "revision.presence";

  const study::StudyDirectory& directory() const { return directory_; }
  ReplicatedMap& map() { return map_; }
  const ReplicatedMap& map() const { return map_; }
  void refresh() { map_.refresh(); }

  // Retired ones too, so that no name is used twice. In queue order.
  std::vector<NodeSpec> specs(const std::function<bool(const NodeSpec&)>& chosen = {}) const;
  std::optional<NodeSpec> spec(const std::string& name) const;
  void set(const NodeSpec& spec);
  void set(NodeSpec spec, NodeSpec::State state) { spec.state = state, set(spec); }
  // For a node that the user has given other data. It wins over what any host has done before.
  void set_anew(const NodeSpec& spec);
  NodeStatus node_status(const std::string& name) const;
  static NodeStatus status_in(const std::vector<MapItem>& items, const std::string& name);
  void set(const std::string& name, const NodeStatus& node_status);
  Absence absence(const std::string& host) const;
  void set(const std::string& host, Absence absence);
  ServerMode mode() const;
  void set(ServerMode mode);  // no commission outlasts a stop
  // Whether the host has been told to stop, and its supervisor has not been heard of since.
  bool was_told_to_stop(const std::string& host) const;
  void set_told_to_stop(const std::string& host, bool told);
  // The `quorra run`, or the reader, that last took kRunLock on this host, until it is known to
  // have ended.
  std::optional<ProcessId> runner(const std::string& host) const;
  void set_runner(const std::string& host, const std::optional<ProcessId>& process);
  // That process, on the first of these hosts, restarts their supervisors for as long as it lives.
  void set_kept_hosts(const ProcessId& process, const std::vector<std::string>& hosts);
  bool is_kept_by_a_run(const std::string& host) const;
  // Nothing until the study has been started by this release.
  std::optional<StartKeys> start_keys() const;
  void set(const StartKeys& keys);
  // The digest of the definition that some host last found in the ledger, or empty. It only tells
  // the others when to look.
  std::string revision() const;
  void set_revision(const std::string& digest);
  // The hosts of the ranks that vote, as a leader last said; until one has, those of all ranks.
  std::set<std::string> hosts_of_voters() const;
  void set_voters(const std::set<std::string>& ranks);
  // Format 7 kept the definition here.
  std::optional<study::Definition> definition_of_format_7() const;
  // That, once, if it is later than the one which the ledger has had since the upgrade, because its
  // host was off then. It is dropped when the ledger has been given any other.
  std::optional<study::Definition> take_late_edit(const study::Cache& present);
  // How many nodes of each role a host will have, while a command is adding them; or else empty.
  std::map<Role, uint32_t> joining(const std::string& host) const;
  void set_joining(const std::string& host, const std::map<Role, uint32_t>& counts);
  // How often a rank has started or stopped, or kAnyStarts if its folder is to be taken as it is.
  uint64_t starts(const std::string& rank) const;
  static uint64_t starts_in(const std::vector<MapItem>& items, const std::string& rank);
  void set_starts(const std::string& rank, uint64_t starts);
  static constexpr uint64_t kAnyStarts = UINT64_MAX;
  static constexpr char kOtherRanks[] = "other-ranks";  // stands for those that have no count yet

  // The hosts whose supervisors' specs were written by then, by the writer's clock.
  std::set<std::string> hosts_recorded_before(std::chrono::system_clock::time_point time) const;
  // Whether the study has only one host, as far as this roster knows.
  bool is_alone() const;
  // Where a host's supervisor has listened while that was so. If its disk goes back to that time,
  // it knows of nobody to call, so others call it there.
  std::vector<Address> addresses_when_alone(const std::string& host) const;
  void add_address_when_alone(const std::string& host, const Address& address);
  // Call it before merging another host's items. If they show that this directory is from before
  // the study grew, its high-water mark is raised to that host's, so that its old ledger is not
  // served.
  void heed_mark(const std::vector<MapItem>& theirs, uint64_t their_mark);

  // The nodes that should be running. Every host has a spec for a coordinator and for an etcd
  // member, but only a few are chosen, on as many hosts as possible; the rest are spares. So are
  // those of absent hosts, and of `also_absent`, unless there are no others.
  std::vector<NodeSpec> wanted_nodes(const study::ServerSpec& server,
                                     const std::string& also_absent = {}) const;

  // Whether the host is on record as using this very directory. Its item names a random mark, which
  // only that directory has, so every other one hears when the host leaves it.
  bool is_shared_with(const std::string& host) const;
  void share_with(const std::string& host);
  // Stores the changes that were made to a roster in memory.
  void store(const Roster& draft);

  // Whether the host should be running at all, which it should not once the directory has been
  // replaced. Not for `quorra run` itself to ask.
  bool wants(const std::string& host) const;

  std::filesystem::path data_dir(const NodeSpec& spec) const;
  // The folder above that, if it is a --data-dir or behind a link, and so may be on a local disk.
  // Otherwise empty.
  std::filesystem::path outer_folder(const NodeSpec& spec) const;
  // Each node holds its lock while it runs, and `quorra run` holds kRunLock.
  std::filesystem::path lock_file(const std::string& name) const;
  static constexpr char kRunLock[] = "run";
  // Those of all nodes, and kRunLock.
  std::vector<std::filesystem::path> lock_files() const;
  // As NodeLock::holder() tells.
  bool is_running(const std::string& name) const;
  // Whether the `quorra run` of this host, which is this machine, has surely ended.
  bool run_has_ended(const std::string& host) const;

 private:
  bool has_mark(const std::string& mark) const;
  void leave_mark(const std::string& mark);
  uint64_t version_of_supervisors_status(const std::string& host) const;
  template <class T>
  std::optional<T> read(const std::string& key) const;

  study::StudyDirectory directory_;
  Changes changes_;
  ReplicatedMap map_;
  std::set<std::string> marks_;  // those given to leave_mark()
  // By key, each with its text, so that a change to one item does not have them all parsed again.
  mutable std::map<std::string, std::pair<std::string, std::optional<NodeSpec>>> parsed_specs_;
};

// With fewer hosts than this, no number of etcd members could survive the loss of any one host.
constexpr size_t kHostsForQuorum = 3;

constexpr char kLauncherName[] = "launcher";
std::string supervisor_name(const std::string& host);

// The `replicas` that the servers go by. A study whose file names none has two for as long as it
// has a second rank, even one that is leaving: under the rules for one, that rank's loss would be
// fatal.
uint32_t replicas_now(const Roster& roster, const study::ServerSpec& server);

// The directory's cache. If that is of format 7, the roster's copy comes first, because it may have
// news from other hosts.
std::optional<study::Cache> cached_definition(const Roster& roster);

// The roster's, or else those of the study as it was last started here. They have replicas_now().
StartKeys start_keys(const Roster& roster);

// The study as it was last started here, with those.
study::Study last_started(const Roster& roster);

}  // namespace quorra::cluster
