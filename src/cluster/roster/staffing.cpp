#include "cluster/roster/staffing.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "platform/os/files.h"

namespace quorra {
namespace {

uint32_t ports_of(Role role) {
  return role == Role::kEtcd ? 3 : role == Role::kCoordinator ? 2 : 1;
}

uint16_t free_port(const StudyRoster& roster, const Duty& duty) {
  if (duty.site.base_port == 0) return 0;
  std::set<uint32_t> taken;
  for (const Duty& other : roster.duties()) {
    if (other.site.host != duty.site.host || other.name == duty.name) continue;
    for (uint32_t i = 0; other.port && i < ports_of(other.role); ++i) taken.insert(other.port + i);
  }
  uint32_t port = duty.site.base_port;
  const auto clashes = [&] {
    return taken.lower_bound(port) != taken.lower_bound(port + ports_of(duty.role));
  };
  while (clashes()) ++port;
  if (port + ports_of(duty.role) > 65536) {
    throw UserError(
        fmt::format("{} would need a port above 65535.\n  Lower the base port.", duty.name));
  }
  return static_cast<uint16_t>(port);
}

// Not merely unreadable, as on a failing disk.
bool is_absent(const std::filesystem::path& path) {
  std::error_code error;
  return !std::filesystem::exists(path, error) && !error;
}

// A node's data stays where it is.
void move_to(StudyRoster& roster, Duty duty, const Site& site) {
  const Site old = std::exchange(duty.site, site);
  duty.site.data_dir = old.data_dir;
  if (old.host != site.host || old.base_port != site.base_port) duty.port = free_port(roster, duty);
  roster.set(duty);
}

void enrol(StudyRoster& roster, const std::string& name, Role role, const Site& site) {
  const std::vector<Duty> duties = roster.duties();
  Duty duty{name, role, site, 0, duties.empty() ? 0 : duties.back().queue + 1};
  duty.port = free_port(roster, duty);
  roster.set(duty);
}

}  // namespace

std::vector<Duty> active(const StudyRoster& roster, Role role, const std::string& host) {
  std::vector<Duty> duties = roster.duties();
  std::erase_if(duties, [&](const Duty& duty) {
    return duty.role != role || duty.state != Duty::State::kActive ||
           (!host.empty() && duty.site.host != host);
  });
  return duties;
}

bool uses_this_directory(const StudyRoster& roster, const std::string& host) {
  return std::filesystem::exists(roster.lock_file(supervisor_name(host)));
}

void check_not_another_machine(const StudyRoster& roster, const std::string& host,
                               const std::vector<std::string>& replacing) {
  std::vector<std::string> lost;
  std::string place;
  for (const Duty& duty : roster.duties()) {
    if (duty.role != Role::kRank || duty.site.host != host || duty.state == Duty::State::kRetired ||
        roster.presence(duty.name).dir.empty() || std::ranges::count(replacing, duty.name)) {
      continue;
    }
    // A rank whose own directory alone is gone has had it wiped, and is rebuilt.
    const bool same_machine = uses_this_directory(roster, host) &&
                              (duty.site.data_dir.empty() || !is_absent(duty.site.data_dir));
    if (same_machine || !is_absent(roster.data_dir(duty))) continue;
    lost.push_back(duty.name);
    place = std::filesystem::path(roster.presence(duty.name).dir).parent_path();
  }
  if (lost.empty()) return;
  throw UserError(fmt::format(
      "{0} is a host of the study, but this machine does not have the data of its {1}, which was "
      "in {2}.\n  Nothing was started, since each rank that starts empty counts as a lost disk.\n  "
      "If that disk is not mounted, or --dir is wrong, mend that. If the data is gone for good, "
      "use `quorra server --host {0} --replace {3}`.",
      host, fmt::join(lost, ", "), place, fmt::join(lost, " ")));
}

void settle(StudyRoster& roster, const Site& site) {
  const std::string name = supervisor_name(site.host);
  if (active(roster, Role::kSupervisor, site.host).empty()) {
    enrol(roster, name, Role::kSupervisor, site);
  }
  if (!uses_this_directory(roster, site.host)) FileLock::try_take(roster.lock_file(name));
  for (Duty duty : roster.duties()) {
    if (duty.site.host != site.host || duty.state == Duty::State::kRetired) continue;
    if (duty.role == Role::kSupervisor) duty.site.data_dir = site.data_dir;  // for new nodes
    move_to(roster, duty, site);
  }
}

std::string add_node(StudyRoster& roster, Role role, const Site& site, bool joining) {
  const std::string stem = name_of(role) + (joining ? "-" + site.host : "");
  for (uint32_t number = 0;; ++number) {
    const std::string name = fmt::format("{}-{}", stem, number);
    if (roster.duty(name)) continue;
    enrol(roster, name, role, site);
    return name;
  }
}

void check_replaceable(const StudyRoster& roster, const std::string& name) {
  const std::optional<Duty> duty = roster.duty(name);
  if (!duty || duty->role != Role::kRank || duty->state == Duty::State::kRetired) {
    throw UserError(fmt::format(
        "the study has no rank called {}, so it was not replaced.\n  `quorra status` lists them.",
        name));
  }
}

void replace_rank(StudyRoster& roster, const std::string& name, const Site& site) {
  check_replaceable(roster, name);
  Duty duty = *roster.duty(name);
  duty.site.data_dir = site.data_dir;
  move_to(roster, duty, site);
}

void adopt_abandoned_nodes(StudyRoster& roster, const std::vector<Site>& sites,
                           const std::set<std::string>& answering) {
  for (Duty supervisor : active(roster, Role::kSupervisor)) {
    const std::string& host = supervisor.site.host;
    if (std::ranges::count(sites, host, &Site::host) || answering.contains(host)) continue;
    if (!uses_this_directory(roster, host)) continue;
    if (FileLock::holder(roster.lock_file(supervisor.name))) continue;
    bool emptied = true;
    for (const Duty& duty : roster.duties()) {
      if (duty.site.host != host || duty.state == Duty::State::kRetired) continue;
      if (duty.role == Role::kSupervisor) continue;
      const bool out_of_reach = duty.role == Role::kRank && !duty.site.data_dir.empty() &&
                                !std::filesystem::exists(roster.data_dir(duty));
      if (out_of_reach || FileLock::holder(roster.lock_file(duty.name))) {
        emptied = false;
      } else {
        move_to(roster, duty, least_busy(roster, duty.role, sites));
      }
    }
    if (emptied) {
      supervisor.state = Duty::State::kRetired;
      roster.set(supervisor);
    }
  }
}

const Site& least_busy(const StudyRoster& roster, Role role, const std::vector<Site>& sites) {
  if (sites.size() == 1) return sites.front();
  std::map<std::string, size_t> load;
  for (const Duty& duty : active(roster, role)) ++load[duty.site.host];
  return *std::ranges::min_element(sites, {}, [&](const Site& site) { return load[site.host]; });
}

}  // namespace quorra
