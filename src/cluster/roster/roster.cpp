#include "cluster/roster/roster.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "cluster/roster/commission.h"
#include "cluster/roster/node_lock.h"
#include "platform/os/credentials.h"
#include "platform/os/files.h"
#include "platform/os/held_folder.h"
#include "study/config/revision.h"
#include "study/config/study_file.h"
#include "study/directory/high_water_mark.h"
#include "study/directory/spare.h"

template <>
struct nlohmann::adl_serializer<std::chrono::nanoseconds> {
  static void to_json(json& out, std::chrono::nanoseconds time) { out = time.count(); }
  static void from_json(const json& in, std::chrono::nanoseconds& time) {
    time = std::chrono::nanoseconds(in.get<int64_t>());
  }
};

namespace quorra::study {
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ServerSpec, ranks, replicas, replicas_given,
                                                coordinators, etcd_members, etcd, host, base_port,
                                                tls, threads, staging_memory, handoff_disk,
                                                kept_disk, overflow_memory, checkpoint_log_ratio,
                                                rank_timeout, pin_lifetime, relay_port,
                                                relay_addresses)
}  // namespace quorra::study

namespace quorra::cluster {

NLOHMANN_JSON_SERIALIZE_ENUM(Role, {{Role::kLauncher, "launcher"},
                                    {Role::kCoordinator, "coordinator"},
                                    {Role::kRank, "rank"},
                                    {Role::kEtcd, "etcd"},
                                    {Role::kSupervisor, "supervisor"}})
NLOHMANN_JSON_SERIALIZE_ENUM(NodeSpec::State, {{NodeSpec::State::kActive, "active"},
                                               {NodeSpec::State::kLeaving, "leaving"},
                                               {NodeSpec::State::kRetired, "retired"}})
NLOHMANN_JSON_SERIALIZE_ENUM(ServerMode::Kind, {{ServerMode::Kind::kDown, "down"},
                                                {ServerMode::Kind::kUp, "up"},
                                                {ServerMode::Kind::kRun, "run"}})
NLOHMANN_JSON_SERIALIZE_ENUM(Absence, {{Absence::kNone, "none"},
                                       {Absence::kSilent, "silent"},
                                       {Absence::kLeft, "left"}})

// A path need not be UTF-8, as a string in JSON must. One that is not ASCII is a list of its bytes.
void to_json(nlohmann::json& json, const HostConfig& config) {
  const std::vector<uint8_t> bytes(config.data_dir.begin(), config.data_dir.end());
  const bool ascii = std::ranges::all_of(bytes, [](uint8_t byte) { return byte < 0x80; });
  json = {{"host", config.host}, {"listen", config.listen}, {"base_port", config.base_port}};
  json["data_dir"] = ascii ? nlohmann::json(config.data_dir) : nlohmann::json(bytes);
}

void from_json(const nlohmann::json& json, HostConfig& config) {
  config = {json.at("host"), json.at("listen"), json.at("base_port")};
  if (const nlohmann::json& path = json.at("data_dir"); path.is_array()) {
    const auto bytes = path.get<std::vector<uint8_t>>();
    config.data_dir.assign(bytes.begin(), bytes.end());
  } else {
    config.data_dir = path;
  }
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StartKeys, server, runs, scheduler, silence_timeout,
                                   step_timeout)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Home, host_config, port, starts)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(NodeStatus, address, url, dir, pid, problem,
                                                recovering, bytes_read, hears_another_release)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ServerMode, kind, host, reading, was_up, ends_jobs,
                                                follows)

// Not by the macro, because on disk the host config is called "site".
void to_json(nlohmann::json& json, const NodeSpec& spec) {
  json = {{"name", spec.name}, {"role", spec.role},   {"site", spec.host_config},
          {"port", spec.port}, {"queue", spec.queue}, {"state", spec.state}};
  if (spec.home) json["home"] = *spec.home;
  if (spec.last_resort) json["last_resort"] = true;
  if (spec.lent) json["lent"] = true;
}

void from_json(const nlohmann::json& json, NodeSpec& spec) {
  spec = {json.at("name"), json.at("role"),  json.at("site"),
          json.at("port"), json.at("queue"), json.at("state")};
  if (json.contains("home")) spec.home = json.at("home").get<Home>();
  spec.last_resort = json.value("last_resort", false);
  spec.lent = json.value("lent", false);
}

namespace {

constexpr char kStudyKeyOfFormat7[] = "study";
// The version and the digest of that, as the ledger was given it.
constexpr char kRecordedKey[] = "study-recorded";
constexpr char kJoiningSuffix[] = ".joining";
constexpr char kStartsSuffix[] = ".starts";
constexpr char kDirectorySuffix[] = ".directory";
// The map passes over names that begin with a dot.
constexpr char kMarkPrefix[] = ".used-by-";

// Only a node that is given other data has the time for a version. A lesser change adds a little to
// the last, so that one made on a host that has missed a greater change does not undo it.
constexpr uint64_t kAnewOutweighs = 1 << 22;

uint64_t weight_of_change(const NodeSpec& before, const NodeSpec& after) {
  return after.state != before.state ? 1 << 20 : after.queue == before.queue ? 1 << 10 : 1;
}

std::array<std::filesystem::path, 2> roster_folders(const study::StudyDirectory& directory) {
  return {study::spare_of(directory.path(), study::Entry::kRoster),
          directory.path() / study::Entry::kRoster};
}

constexpr char kKeptHostsKey[] = "kept-hosts.presence";
constexpr char kVotersKey[] = "voting-ranks.presence";

std::string runner_key(const std::string& host) {
  return "run-" + host + Roster::kNodeStatusSuffix;
}

std::string alone_key(const std::string& host) {
  return "alone-" + host + Roster::kNodeStatusSuffix;
}

std::string to_text(const nlohmann::json& value) {
  return value.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n";
}

size_t count_hosts(const std::vector<NodeSpec>& specs) {
  std::set<std::string> hosts;
  for (const NodeSpec& spec : specs) hosts.insert(spec.host_config.host);
  return hosts.size();
}

// The role's node specs that may be chosen, in order of preference.
std::vector<NodeSpec> eligible(Role role, std::vector<NodeSpec> specs,
                               const std::set<std::string>& absent) {
  std::erase_if(specs, [&](const NodeSpec& spec) { return spec.role != role; });
  const auto is_absent = [&](const NodeSpec& spec) {
    return absent.contains(spec.host_config.host);
  };
  if (!std::ranges::all_of(specs, is_absent)) std::erase_if(specs, is_absent);

  const bool quorum_is_possible = count_hosts(specs) >= kHostsForQuorum;
  std::vector<NodeSpec> taken;
  std::ranges::remove_copy_if(specs, std::back_inserter(taken), &NodeSpec::last_resort);
  for (const NodeSpec& spec : specs) {
    const bool needed =
        taken.empty() || (quorum_is_possible && count_hosts(taken) < kHostsForQuorum);
    if (!needed) break;
    if (spec.last_resort) taken.push_back(spec);
  }
  return taken;
}

// Appends `least` of the role's node specs to `chosen`, or more if there are hosts enough for a
// quorum, taking from each host in turn.
void choose(Role role, size_t least, const std::vector<NodeSpec>& all,
            const std::set<std::string>& absent, std::vector<NodeSpec>& chosen) {
  const std::vector<NodeSpec> specs = eligible(role, all, absent);
  std::map<std::string, size_t> nodes_by_host;
  std::multimap<size_t, const NodeSpec*> by_turn;
  for (const NodeSpec& spec : specs) by_turn.emplace(nodes_by_host[spec.host_config.host]++, &spec);
  size_t wanted = std::max(least, nodes_by_host.size() >= kHostsForQuorum ? kHostsForQuorum : 0);
  for (auto next = by_turn.begin(); next != by_turn.end() && wanted > 0; ++next, --wanted) {
    chosen.push_back(*next->second);
  }
}

}  // namespace

const char* name_of(Role role) {
  constexpr const char* kNames[] = {"launcher", "coordinator", "rank", "etcd", "supervisor"};
  return kNames[static_cast<size_t>(role)];
}

bool is_among(const std::string& name, const std::vector<NodeSpec>& specs) {
  return std::ranges::count(specs, name, &NodeSpec::name) > 0;
}

std::string supervisor_name(const std::string& host) { return "supervisor-" + host; }

uint32_t replicas_now(const Roster& roster, const study::ServerSpec& server) {
  const auto is_a_rank = [](const NodeSpec& spec) {
    return spec.role == Role::kRank && spec.state != NodeSpec::State::kRetired;
  };
  return !server.replicas_given && std::ranges::count_if(roster.specs(), is_a_rank) > 1
             ? study::ServerSpec().replicas
             : study::fewest_replicas(server);
}

StartKeys StartKeys::of(const study::Study& study) {
  const study::RunsSpec& runs = study.runs;
  return {study.server, runs.count, runs.scheduler, runs.silence_timeout, runs.step_timeout};
}

std::optional<study::Cache> cached_definition(const Roster& roster) {
  std::optional<study::Cache> cache = study::read_cache(roster.directory().path());
  if (cache && cache->mark.revision > 0) return cache;
  std::optional<study::Definition> newer = roster.definition_of_format_7();
  return newer ? study::Cache{std::move(*newer)} : cache;
}

StartKeys start_keys(const Roster& roster) {
  std::optional<StartKeys> keys = roster.start_keys();
  if (!keys) return StartKeys::of(last_started(roster));
  keys->server.replicas = replicas_now(roster, keys->server);
  return *keys;
}

study::Study last_started(const Roster& roster) {
  const study::StudyDirectory& directory = roster.directory();
  const std::optional<study::Cache> cache =
      study::has_proposal(directory.path()) ? std::nullopt : cached_definition(roster);
  study::Study study =
      study::study_of(cache ? cache->definition : directory.definition(), directory);
  if (const std::optional<StartKeys> keys = roster.start_keys()) {
    study.server = keys->server;
    study.runs.scheduler = keys->scheduler;
    study.runs.silence_timeout = keys->silence_timeout;
    study.runs.step_timeout = keys->step_timeout;
  }
  study.server.replicas = replicas_now(roster, study.server);
  return study;
}

Roster::Roster(const study::StudyDirectory& directory, Changes changes)
    : directory_(directory),
      changes_(changes),
      map_(directory.path() / study::Entry::kRoster,
           study::spare_of(directory.path(), study::Entry::kRoster),
           [=] { return changes == Changes::kStored && !directory.is_replaced(); }) {}

void Roster::forget_processes(const study::StudyDirectory& directory) {
  forget(directory, [](const std::string& key) {
    return key.ends_with(kNodeStatusSuffix) || key.ends_with(kAbsenceSuffix) || key == kModeKey;
  });
}

void Roster::forget(const study::StudyDirectory& directory,
                    const std::function<bool(const std::string& key)>& chosen) {
  for (const std::filesystem::path& folder : roster_folders(directory)) {
    for (const auto& [key, text] : read_folder(folder, [](const std::string&) { return true; })) {
      if (chosen(key)) std::filesystem::remove(reach(folder / key));
    }
  }
}

template <class T>
std::optional<T> Roster::read(const std::string& key) const {
  const auto item = map_.items().find(key);
  if (item == map_.items().end()) return std::nullopt;
  try {
    return nlohmann::json::parse(item->second.text).get<T>();
  } catch (const nlohmann::json::exception&) {
    return std::nullopt;
  }
}

std::vector<NodeSpec> Roster::specs(const std::function<bool(const NodeSpec&)>& chosen) const {
  std::vector<NodeSpec> specs;
  for (const auto& [key, item] : map_.items()) {
    if (!key.ends_with(kSpecSuffix)) continue;
    auto& [text, spec] = parsed_specs_[key];
    if (text != item.text) std::tie(text, spec) = std::pair(item.text, read<NodeSpec>(key));
    if (spec && (!chosen || chosen(*spec))) specs.push_back(*spec);
  }
  std::ranges::stable_sort(specs, {}, &NodeSpec::queue);
  return specs;
}

std::optional<NodeSpec> Roster::spec(const std::string& name) const {
  return read<NodeSpec>(name + kSpecSuffix);
}

void Roster::set(const NodeSpec& spec) {
  const std::string key = spec.name + kSpecSuffix;
  map_.refresh(key);
  const std::optional<NodeSpec> before = this->spec(spec.name);
  if (before && spec.role != Role::kSupervisor) {
    if (to_text(spec) == to_text(*before)) return;
    if (spec.host_config.data_dir != before->host_config.data_dir) return set_anew(spec);
    const uint64_t known = map_.items().at(key).version;
    return map_.merge({{key, known + weight_of_change(*before, spec), to_text(spec)}});
  }
  // So a host that joins is recorded after the start that it joins, however slow its clock.
  map_.post(key, to_text(spec), map_.version_of(kModeKey));
}

void Roster::set_anew(const NodeSpec& spec) {
  const std::string key = spec.name + kSpecSuffix;
  map_.refresh(key);
  map_.post_anew(key, to_text(spec), map_.items().at(key).version + kAnewOutweighs);
}

NodeStatus Roster::node_status(const std::string& name) const {
  return read<NodeStatus>(name + kNodeStatusSuffix).value_or(NodeStatus{});
}

NodeStatus Roster::status_in(const std::vector<MapItem>& items, const std::string& name) try {
  const auto item = std::ranges::find(items, name + kNodeStatusSuffix, &MapItem::key);
  return item == items.end() ? NodeStatus{} : nlohmann::json::parse(item->text).get<NodeStatus>();
} catch (const nlohmann::json::exception&) {
  return {};
}

void Roster::set(const std::string& name, const NodeStatus& node_status) {
  map_.post(name + kNodeStatusSuffix, to_text(node_status));
}

Absence Roster::absence(const std::string& host) const {
  return read<Absence>(host + kAbsenceSuffix).value_or(Absence::kNone);
}

void Roster::set(const std::string& host, Absence absence) {
  if (absence != this->absence(host)) map_.post(host + kAbsenceSuffix, to_text(absence));
}

ServerMode Roster::mode() const { return read<ServerMode>(kModeKey).value_or(ServerMode{}); }

// A stop overrides only the starts that are known here. Nobody may be left to hear of it, so if it
// went by a clock that is ahead, it would also override the next start on another host.
void Roster::set(ServerMode mode) {
  if (mode.kind == ServerMode::Kind::kDown) {
    map_.post_successor(kModeKey, to_text(mode));
    return withdraw_commission(*this);
  }
  if (this->mode().kind == ServerMode::Kind::kDown) withdraw_commission(*this);
  // Whatever the clocks say, it is later than any repeats of the stop that it follows.
  constexpr uint64_t kRepeats = 1000;
  map_.refresh(kModeKey);
  const uint64_t last = mode.follows = map_.version_of(kModeKey);
  // A reader, like a stop, gives way to any start that it had not heard of.
  if (mode.reading) return map_.merge({{kModeKey, last + kRepeats / 2, to_text(mode)}});
  map_.post_anew(kModeKey, to_text(mode), last + kRepeats);
}

uint64_t Roster::version_of_supervisors_status(const std::string& host) const {
  return map_.version_of(supervisor_name(host) + kNodeStatusSuffix);
}

bool Roster::was_told_to_stop(const std::string& host) const {
  return read<uint64_t>(host + kToldSuffix).value_or(0) == version_of_supervisors_status(host);
}

void Roster::set_told_to_stop(const std::string& host, bool told) {
  map_.post(host + kToldSuffix, to_text(told ? version_of_supervisors_status(host) : 0));
}

std::optional<ProcessId> Roster::runner(const std::string& host) const {
  return ProcessId::parse(read<std::string>(runner_key(host)).value_or(""));
}

void Roster::set_runner(const std::string& host, const std::optional<ProcessId>& process) {
  map_.post(runner_key(host), to_text(process ? process->text() : ""));
}

void Roster::set_kept_hosts(const ProcessId& process, const std::vector<std::string>& hosts) {
  map_.post(kKeptHostsKey, to_text(std::pair(process.text(), hosts)));
}

bool Roster::is_kept_by_a_run(const std::string& host) const {
  const auto kept = read<std::pair<std::string, std::vector<std::string>>>(kKeptHostsKey);
  const std::optional<NodeSpec> supervisor = spec(supervisor_name(host));
  return kept && std::ranges::count(kept->second, host) > 0 && supervisor &&
         supervisor->state == NodeSpec::State::kActive &&
         read<std::string>(runner_key(kept->second.front())) == kept->first &&
         (is_running(kRunLock) || is_running(stand_in_name(kept->second.front())));
}

std::optional<StartKeys> Roster::start_keys() const { return read<StartKeys>(kStartKeysKey); }

void Roster::set(const StartKeys& keys) { map_.post(kStartKeysKey, to_text(keys)); }

std::string Roster::revision() const { return read<std::string>(kRevisionKey).value_or(""); }

void Roster::set_revision(const std::string& digest) { map_.post(kRevisionKey, to_text(digest)); }

std::set<std::string> Roster::hosts_of_voters() const {
  const auto voters = read<std::set<std::string>>(kVotersKey);
  std::set<std::string> hosts;
  for (const NodeSpec& spec : specs()) {
    if (spec.role == Role::kRank && spec.state != NodeSpec::State::kRetired &&
        (!voters || voters->contains(spec.name))) {
      hosts.insert(spec.host_config.host);
    }
  }
  return hosts;
}

void Roster::set_voters(const std::set<std::string>& ranks) {
  map_.post(kVotersKey, to_text(ranks));
}

std::optional<study::Definition> Roster::take_late_edit(const study::Cache& present) {
  std::optional<study::Definition> own = definition_of_format_7();
  if (!own) return std::nullopt;
  const uint64_t version = map_.items().at(kStudyKeyOfFormat7).version;
  const std::string digest = study::digest_of(present.definition);
  const auto recorded = read<std::pair<uint64_t, std::string>>(kRecordedKey);
  if (study::digest_of(*own) == digest) {
    if (!recorded) map_.post(kRecordedKey, to_text(std::pair(version, digest)));
    return std::nullopt;
  }
  const bool is_outdated = recorded ? recorded->second != digest : present.mark.revision > 1;
  if (!is_outdated && (!recorded || version <= recorded->first)) return std::nullopt;
  map_.merge({{kStudyKeyOfFormat7, UINT64_MAX, ""}});
  if (own->meshes.empty()) own->meshes = present.definition.meshes;
  return is_outdated ? std::nullopt : own;
}

std::optional<study::Definition> Roster::definition_of_format_7() const try {
  const auto item = map_.items().find(kStudyKeyOfFormat7);
  if (item == map_.items().end()) return std::nullopt;
  return decode<study::Definition>(bytes_of(item->second.text));
} catch (const CorruptData&) {
  return std::nullopt;
}

std::map<Role, uint32_t> Roster::joining(const std::string& host) const {
  using Counts = std::map<Role, uint32_t>;
  return read<Counts>(host + kJoiningSuffix).value_or(Counts());
}

void Roster::set_joining(const std::string& host, const std::map<Role, uint32_t>& counts) {
  if (counts != joining(host)) map_.post(host + kJoiningSuffix, to_text(counts));
}

uint64_t Roster::starts(const std::string& rank) const {
  if (const auto known = read<uint64_t>(rank + kStartsSuffix)) return *known;
  return read<uint64_t>(std::string(kOtherRanks) + kStartsSuffix).value_or(0);
}

uint64_t Roster::starts_in(const std::vector<MapItem>& items, const std::string& rank) {
  const auto item = std::ranges::find(items, rank + kStartsSuffix, &MapItem::key);
  return item == items.end() ? 0 : std::strtoull(item->text.c_str(), nullptr, 10);
}

void Roster::set_starts(const std::string& rank, uint64_t starts) {
  map_.post(rank + kStartsSuffix, to_text(starts));
}

std::set<std::string> Roster::hosts_recorded_before(
    std::chrono::system_clock::time_point time) const {
  const uint64_t version = time.time_since_epoch() / std::chrono::microseconds(1);
  std::set<std::string> hosts;
  for (const NodeSpec& spec : specs()) {
    if (spec.role == Role::kSupervisor &&
        map_.items().at(spec.name + kSpecSuffix).version < version)
      hosts.insert(spec.host_config.host);
  }
  return hosts;
}

bool Roster::is_alone() const {
  return std::ranges::count_if(specs(), [](const NodeSpec& spec) {
           return spec.role == Role::kSupervisor && spec.state != NodeSpec::State::kRetired;
         }) == 1;
}

std::vector<Address> Roster::addresses_when_alone(const std::string& host) const {
  return read<std::vector<Address>>(alone_key(host)).value_or(std::vector<Address>());
}

void Roster::add_address_when_alone(const std::string& host, const Address& address) {
  std::vector<Address> addresses = addresses_when_alone(host);
  if (std::ranges::count(addresses, address)) return;
  addresses.push_back(address);
  map_.post(alone_key(host), to_text(addresses));
}

// Not from just any host: one that has served an old ledger alone may have the higher mark.
void Roster::heed_mark(const std::vector<MapItem>& theirs, uint64_t their_mark) {
  if (their_mark == 0 || changes_ != Changes::kStored || !is_alone()) return;
  const auto is_news_of_a_host = [&](const MapItem& item) {
    return item.key.starts_with(supervisor_name("")) && item.key.ends_with(kSpecSuffix) &&
           map_.is_news(item);
  };
  if (std::ranges::any_of(theirs, is_news_of_a_host))
    study::FileHighWaterMark(directory_, "heard").raise(their_mark);
}

std::vector<NodeSpec> Roster::wanted_nodes(const study::ServerSpec& server,
                                           const std::string& also_absent) const {
  std::vector<NodeSpec> serving =
      specs([](const NodeSpec& spec) { return spec.state != NodeSpec::State::kRetired; });
  std::vector<NodeSpec> chosen;
  std::ranges::copy_if(serving, std::back_inserter(chosen), [](const NodeSpec& spec) {
    return spec.role != Role::kCoordinator && spec.role != Role::kEtcd;
  });
  std::set<std::string> absent = {also_absent};
  for (const NodeSpec& spec : serving) {
    if (spec.role == Role::kSupervisor && absence(spec.host_config.host) != Absence::kNone)
      absent.insert(spec.host_config.host);
  }
  choose(Role::kCoordinator, server.coordinators, serving, absent, chosen);
  if (server.etcd.empty()) choose(Role::kEtcd, server.etcd_members, serving, absent, chosen);
  return chosen;
}

bool Roster::has_mark(const std::string& mark) const {
  return marks_.contains(mark) ||
         std::ranges::any_of(roster_folders(directory_), [&](const std::filesystem::path& folder) {
           return is_there(folder / (kMarkPrefix + mark));
         });
}

void Roster::leave_mark(const std::string& mark) {
  marks_.insert(mark);
  if (changes_ != Changes::kStored || directory_.is_replaced()) return;
  for (const std::filesystem::path& folder : roster_folders(directory_)) {
    if (const auto file = folder / (kMarkPrefix + mark); !is_there(file)) replace_file(file, "");
  }
}

bool Roster::is_shared_with(const std::string& host) const {
  if (const auto mark = read<std::string>(host + kDirectorySuffix)) return has_mark(*mark);
  return has_mark(host) || is_there(lock_file(supervisor_name(host)));  // as before format 10
}

void Roster::share_with(const std::string& host) {
  map_.refresh(host + kDirectorySuffix);
  std::string mark = read<std::string>(host + kDirectorySuffix).value_or("");
  if (!has_mark(mark)) {
    uint64_t number = 0;
    fill_random(std::as_writable_bytes(std::span(&number, 1)));
    mark = host + '-' + std::to_string(number);
  }
  leave_mark(mark);  // first, or for a moment the host would seem to have left
  map_.post(host + kDirectorySuffix, to_text(mark));
}

void Roster::store(const Roster& draft) {
  for (const std::string& mark : draft.marks_) leave_mark(mark);
  // Hosts first, and those that retire last: the next start can finish the work only if each
  // node's host is known, and active.
  std::vector<MapItem> items = draft.map_.list();
  std::ranges::stable_partition(
      items, [](const MapItem& item) { return item.key.starts_with(supervisor_name("")); });
  std::set<std::string> retired;
  for (const NodeSpec& spec : draft.specs()) {
    if (spec.role == Role::kSupervisor && spec.state == NodeSpec::State::kRetired)
      retired.insert(spec.name + kSpecSuffix);
  }
  std::ranges::stable_partition(items,
                                [&](const MapItem& item) { return !retired.contains(item.key); });
  // The start keys last, since a start applies only what differs from them.
  std::ranges::stable_partition(items,
                                [](const MapItem& item) { return item.key != kStartKeysKey; });
  const auto own = std::ranges::stable_partition(
      items, [&](const MapItem& item) { return draft.map_.is_only_heard(item.key); });
  map_.hear({items.begin(), own.begin()});
  map_.merge({own.begin(), own.end()});
}

bool Roster::wants(const std::string& host) const {
  const ServerMode now = mode();
  const std::optional<NodeSpec> supervisor = spec(supervisor_name(host));
  if (!supervisor || supervisor->state != NodeSpec::State::kActive || directory_.is_replaced())
    return false;
  if (now.kind == ServerMode::Kind::kRun && now.host == host)
    return !run_has_ended(host) || may_be_stood_in_for(*this);
  return now.kind != ServerMode::Kind::kDown;
}

std::filesystem::path Roster::outer_folder(const NodeSpec& spec) const {
  if (!spec.host_config.data_dir.empty()) return spec.host_config.data_dir;
  const std::filesystem::path folder = data_dir(spec);
  if (const auto place = directory_.place_outside(folder)) return place->parent_path();
  for (const std::filesystem::path& link : {folder.parent_path(), folder}) {
    std::error_code ignored;
    if (std::filesystem::is_symlink(reach_name(link), ignored) && !is_there(link))
      return link;  // to a disk that this machine lacks
  }
  return {};
}

std::filesystem::path Roster::data_dir(const NodeSpec& spec) const {
  const std::string& chosen = spec.host_config.data_dir;
  return (chosen.empty() ? directory_.path() / study::Entry::kNodes
                         : std::filesystem::path(chosen)) /
         spec.name;
}

std::filesystem::path Roster::lock_file(const std::string& name) const {
  return directory_.path() / study::Entry::kLocks / name;
}

std::vector<std::filesystem::path> Roster::lock_files() const {
  std::vector<std::filesystem::path> files = {lock_file(kRunLock)};
  for (const NodeSpec& spec : specs()) files.push_back(lock_file(spec.name));
  return files;
}

bool Roster::is_running(const std::string& name) const {
  return NodeLock::holder(lock_file(name)).has_value();
}

bool Roster::run_has_ended(const std::string& host) const try {
  const std::optional<ProcessId> process = runner(host);
  if (process && process->runs_here()) return false;
  // A deleted file does not tell if its holder lives, and it may be put back meanwhile.
  const std::filesystem::path lock = lock_file(kRunLock);
  const bool had_file = is_there(lock);
  if (is_running(kRunLock)) return false;
  return process || (had_file && is_there(lock));
} catch (const FileError&) {
  return false;
}

}  // namespace quorra::cluster
