#include "cluster/roster/roster.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "platform/os/files.h"

namespace quorra {

NLOHMANN_JSON_SERIALIZE_ENUM(Role, {{Role::kLauncher, "launcher"},
                                    {Role::kCoordinator, "coordinator"},
                                    {Role::kRank, "rank"},
                                    {Role::kEtcd, "etcd"},
                                    {Role::kSupervisor, "supervisor"}})
NLOHMANN_JSON_SERIALIZE_ENUM(Duty::State, {{Duty::State::kActive, "active"},
                                           {Duty::State::kLeaving, "leaving"},
                                           {Duty::State::kRetired, "retired"}})
NLOHMANN_JSON_SERIALIZE_ENUM(Tenure::Kind, {{Tenure::Kind::kDown, "down"},
                                            {Tenure::Kind::kUp, "up"},
                                            {Tenure::Kind::kRun, "run"}})
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Site, host, listen, base_port, data_dir)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Duty, name, role, site, port, queue, state)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Presence, address, url, dir, pid, problem)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Tenure, kind, host)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Settings, run_count, concurrency, max_attempts)

namespace {

constexpr char kDutySuffix[] = ".duty";
constexpr char kPresenceSuffix[] = ".presence";
// With fewer hosts than this, no number of etcd members could survive the loss of any one host.
constexpr size_t kHostsForQuorum = 3;

std::string to_text(const nlohmann::json& value) {
  return value.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n";
}

// Appends at least `least` of the role's duties to `chosen`, taking from each host in turn.
void choose(Role role, size_t least, const std::vector<Duty>& duties, std::vector<Duty>& chosen) {
  std::map<std::string, size_t> offers_by_host;
  std::multimap<size_t, const Duty*> by_turn;
  for (const Duty& duty : duties) {
    if (duty.role == role) by_turn.emplace(offers_by_host[duty.site.host]++, &duty);
  }
  size_t wanted = std::max(least, offers_by_host.size() >= kHostsForQuorum ? kHostsForQuorum : 0);
  for (auto offer = by_turn.begin(); offer != by_turn.end() && wanted > 0; ++offer, --wanted) {
    chosen.push_back(*offer->second);
  }
}

}  // namespace

const char* name_of(Role role) {
  constexpr const char* kNames[] = {"launcher", "coordinator", "rank", "etcd", "supervisor"};
  return kNames[static_cast<size_t>(role)];
}

std::string supervisor_name(const std::string& host) { return "supervisor-" + host; }

StudyRoster::StudyRoster(const StudyDirectory& directory)
    : path_(directory.path()), timeline_(directory.timeline()), board_(path_ / "roster") {}

void StudyRoster::forget_processes(const StudyDirectory& directory) {
  const std::filesystem::path folder = directory.path() / "roster";
  for (const auto& [key, text] : read_folder(folder)) {
    if (key.ends_with(kPresenceSuffix) || key == "tenure") std::filesystem::remove(folder / key);
  }
}

template <class T>
std::optional<T> StudyRoster::read(const std::string& key) const {
  const auto notice = board_.notices().find(key);
  if (notice == board_.notices().end()) return std::nullopt;
  try {
    return nlohmann::json::parse(notice->second.text).get<T>();
  } catch (const nlohmann::json::exception&) {
    return std::nullopt;
  }
}

std::vector<Duty> StudyRoster::duties() const {
  std::vector<Duty> duties;
  for (const auto& [key, notice] : board_.notices()) {
    if (!key.ends_with(kDutySuffix)) continue;
    if (auto duty = read<Duty>(key)) duties.push_back(std::move(*duty));
  }
  std::ranges::stable_sort(duties, {}, &Duty::queue);
  return duties;
}

std::optional<Duty> StudyRoster::duty(const std::string& name) const {
  return read<Duty>(name + kDutySuffix);
}

void StudyRoster::set(const Duty& duty) { board_.post(duty.name + kDutySuffix, to_text(duty)); }

Presence StudyRoster::presence(const std::string& name) const {
  return read<Presence>(name + kPresenceSuffix).value_or(Presence{});
}

void StudyRoster::set(const std::string& name, const Presence& presence) {
  board_.post(name + kPresenceSuffix, to_text(presence));
}

Tenure StudyRoster::tenure() const { return read<Tenure>("tenure").value_or(Tenure{}); }

void StudyRoster::set(const Tenure& tenure) { board_.post("tenure", to_text(tenure)); }

std::optional<StudyTexts> StudyRoster::study_texts() const {
  const auto notice = board_.notices().find("study");
  if (notice == board_.notices().end()) return std::nullopt;
  try {
    return decode<StudyTexts>(bytes_of(notice->second.text));
  } catch (const CorruptData&) {
    return std::nullopt;
  }
}

void StudyRoster::set(const StudyTexts& texts) {
  board_.post("study", std::string(text_of(encode(texts))));
}

std::optional<Settings> StudyRoster::applied_settings() const { return read<Settings>("settings"); }

void StudyRoster::set_applied(const Settings& settings) {
  board_.post("settings", to_text(settings));
}

std::vector<Duty> StudyRoster::on_duty(const ServerSpec& server) const {
  std::vector<Duty> serving = duties();
  std::erase_if(serving, [](const Duty& duty) { return duty.state == Duty::State::kRetired; });
  std::vector<Duty> chosen;
  std::ranges::copy_if(serving, std::back_inserter(chosen), [](const Duty& duty) {
    return duty.role != Role::kCoordinator && duty.role != Role::kEtcd;
  });
  choose(Role::kCoordinator, server.coordinators, serving, chosen);
  if (server.etcd.empty()) choose(Role::kEtcd, server.etcd_members, serving, chosen);
  return chosen;
}

bool StudyRoster::wants(const std::string& host) const {
  const Tenure now = tenure();
  const std::optional<Duty> supervisor = duty(supervisor_name(host));
  if (!supervisor || supervisor->state != Duty::State::kActive) return false;
  if (now.kind == Tenure::Kind::kRun && now.host == host) {
    return FileLock::holder(lock_file(kRunLock)).has_value();
  }
  return now.kind != Tenure::Kind::kDown;
}

std::filesystem::path StudyRoster::data_dir(const Duty& duty) const {
  const std::string& chosen = duty.site.data_dir;
  return (chosen.empty() ? path_ / "nodes" : std::filesystem::path(chosen)) / duty.name;
}

std::filesystem::path StudyRoster::lock_file(const std::string& name) const {
  return path_ / "locks" / name;
}

}  // namespace quorra
