#include "cli/report/status.h"

#include <fmt/format.h>
#include <unistd.h>

#include <cstring>

#include "api/client/access.h"
#include "api/client/tokens.h"
#include "cli/report/missing_launcher.h"
#include "cli/report/outlook.h"
#include "cli/report/solvers_way.h"
#include "cli/report/table.h"
#include "cluster/roster/assignment.h"
#include "cluster/roster/gossip.h"
#include "cluster/supervisor/processes.h"
#include "coordinator/describe.h"
#include "launcher/ending.h"
#include "platform/base/readable.h"
#include "platform/os/accounts.h"
#include "platform/os/files.h"

namespace quorra::cli {
namespace {

using nlohmann::json;

constexpr uintmax_t kFewestFreeBytes = 8 << 20;

std::string readable_counts(const json& status) {
  const json& runs = status["runs"];
  std::string text =
      fmt::format("{} of {} counted", shown(runs["committed"]), shown(runs["total"]));
  for (const char* state : {"running", "waiting", "failed", "resubmitted"}) {
    text += fmt::format(", {} {}", shown(runs[state]), state);
  }
  return text + (status["settings"]["paused"] == true ? " (paused)" : "");
}

}  // namespace

StatusReader::StatusReader(const study::StudyDirectory& directory)
    : directory_(directory),
      roster_(directory),
      server_(cluster::start_keys(roster_).server),
      api_(api::api_access(directory), std::chrono::milliseconds(0)) {}

void StatusReader::call_other_hosts() {
  const auto elsewhere = [&](const cluster::NodeSpec& spec) {
    return !roster_.is_shared_with(spec.host_config.host);
  };
  if (std::ranges::any_of(cluster::active(roster_, cluster::Role::kSupervisor), elsewhere)) {
    answering_ = cluster::gossip_once(directory_, roster_).answering;
  }
}

// A node whose disk is full may be unable to say so anywhere.
std::string StatusReader::full_disk() const {
  std::set<std::filesystem::path> disks = {directory_.path()};
  for (const cluster::NodeSpec& host : cluster::active(roster_, cluster::Role::kSupervisor)) {
    if (cluster::local_pid(roster_, host.name)) disks.insert(roster_.data_dir(host).parent_path());
  }
  for (const std::filesystem::path& disk : disks) {
    std::error_code error;
    if (std::filesystem::space(disk, error).available >= kFewestFreeBytes || error) continue;
    return fmt::format("room for {}: {}. Free some, and the study goes on", disk.string(),
                       std::strerror(ENOSPC));
  }
  return "";
}

json StatusReader::ask_coordinators() {
  json status = {{"name", directory_.identity().name},
                 {"serving", false},
                 {"url", nullptr},
                 {"leader", nullptr},
                 {"epoch", nullptr},
                 {"committed", nullptr},
                 {"replicas", cluster::replicas_now(roster_, server_)},
                 {"fully_replicated", false},
                 {"settled", false},
                 {"checking", false},
                 {"weakness", ""},
                 {"one_disk", false},
                 {"runs", nullptr},
                 {"settings", nullptr},
                 {"nodes", json::array()},
                 {"missing_votes", json::array()},
                 {"late_shards", json::array()},
                 {"slow_runs", json::array()}};
  try {
    status.update(api_.get("/v1/status"));
  } catch (const api::ApiError& error) {
    status["waiting_for"] = fmt::format("a coordinator to answer ({})", error.what());
  }
  if (status["waiting_for"] == "") return status;
  if (const std::string room = full_disk(); !room.empty()) {
    status["waiting_for"] = fmt::format("{}. Also for {}", room, shown(status["waiting_for"]));
  }
  return status;
}

std::string StatusReader::obstacle_to_solvers(const json& status) {
  roster_.refresh();
  const std::string other = solvers_of_another_release(roster_);
  if (!other.empty() || !status["leader"].is_string()) return other;
  return missing_relay(roster_, status["leader"]);
}

std::string StatusReader::page(bool asked) {
  if (asked ? others_can_read(STDOUT_FILENO) : !::isatty(STDOUT_FILENO)) {
    return "the link that `quorra view` prints in a terminal (it is kept out of logs)";
  }
  if (api_.url().empty()) ask_coordinators();
  return api_.url().empty() ? "" : api::page_link(api_.url(), directory_.secret());
}

json StatusReader::describe(const cluster::NodeSpec& spec, const json* reported) const {
  const cluster::NodeStatus node_status = roster_.node_status(spec.name);
  const std::optional<int> pid_here = cluster::local_pid(roster_, spec.name);
  json node = reported ? *reported : json{{"state", "down"}};
  node.emplace("problem", "");  // a leader reports those of ranks only
  // A leader lists a rank as down until that has read its disk.
  const bool recovering = node_status.recovering && node["state"] == "down";
  const bool running = roster_.is_shared_with(spec.host_config.host) ? roster_.is_running(spec.name)
                       : reported && !recovering                     ? node["state"] != "down"
                                                 : answering_.contains(spec.host_config.host);
  const int pid = pid_here && spec.role != cluster::Role::kEtcd ? *pid_here : node_status.pid;
  node.update({{"name", spec.name},
               {"role", cluster::name_of(spec.role)},
               {"pid", pid ? json(pid) : json()},
               {"address", node_status.address},
               {"host", spec.host_config.host},
               {"dir", node_status.dir.empty() ? roster_.data_dir(spec).string() : node_status.dir},
               {"running", running}});
  if (!running) {
    node["state"] = "down";
  } else if (recovering) {
    node["bytes_read"] = node_status.bytes_read;
    node["state"] = "recovering";
  } else if (!reported && spec.role == cluster::Role::kRank) {
    const bool announced = pid == node_status.pid;
    node["state"] = announced || !node_status.problem.empty() ? "waiting" : "recovering";
  } else if (!reported) {
    const bool failing = !node_status.problem.empty();
    node["state"] = spec.role == cluster::Role::kCoordinator || failing ? "waiting" : "up";
  }
  if (!node_status.problem.empty()) node["problem"] = node_status.problem;
  return node;
}

json StatusReader::read() {
  json status = ask_coordinators();
  roster_.refresh();
  std::map<std::string, const json*> reported;
  for (const json& node : status["nodes"]) reported[node["name"]] = &node;

  json nodes = json::array();
  std::vector<cluster::NodeSpec> specs = roster_.wanted_nodes(server_);
  std::ranges::stable_sort(specs, {}, &cluster::NodeSpec::role);
  const bool launching = roster_.is_running(cluster::Roster::kRunLock);
  bool any_running = false;
  for (const cluster::NodeSpec& spec : specs) {
    json node = describe(spec, reported[spec.name]);
    any_running |= node["running"] == true;
    if (spec.role == cluster::Role::kLauncher && !launching && node["running"] == false) continue;
    nodes.push_back(std::move(node));
  }
  status["nodes"] = std::move(nodes);
  status["stopped"] = !any_running;
  if (status["serving"] == true && status["waiting_for"] == "")
    status["waiting_for"] = missing_launcher(api_, roster_);
  if (status["serving"] == true && status["waiting_for"] == "")
    status["waiting_for"] = obstacle_to_solvers(status);
  if (status["serving"] == true && status["waiting_for"] == "" &&
      status["settings"]["paused"] != true && roster_.is_running(cluster::kLauncherName)) {
    const std::string reason = launcher::read_wait_reason(directory_.path());
    if (reason.starts_with(launcher::kNoRunCanStart)) {
      status["waiting_for"] = "the launcher to be able to start a run: " +
                              reason.substr(launcher::kNoRunCanStart.size());
    }
  }
  if (!any_running) {
    status["waiting_for"] = "`quorra run` or `quorra up` to start the servers";
  }
  return status;
}

bool is_working(const json& node) {
  const json& state = node["state"];
  return state != "down" && state != "waiting" && state != "recovering" && state != "catching-up";
}

bool has_all_its_copies(const json& status) {
  return status.at("settled") == true || status.value("checking", json()) == true;
}

std::string readable_status(const json& status, const std::string& page) {
  const bool serving = status["serving"];
  std::string text = fmt::format("{}: {}\n", shown(status["name"]),
                                 serving                     ? "serving"
                                 : status["stopped"] == true ? "stopped"
                                                             : "not serving");
  if (status["waiting_for"] != "")
    text += fmt::format("  waiting for {}\n", shown(status["waiting_for"]));
  if (serving) {
    text += fmt::format("  runs    {}\n  epoch   {}, {}\n  page    {}\n", readable_counts(status),
                        shown(status["epoch"]),
                        status["fully_replicated"] == true ? "fully replicated"
                        : status["weakness"] == ""
                            ? "copies are being made or checked"
                            : "but a host's loss could stop it: " + shown(status["weakness"]),
                        page);
    text += readable_disks(status.value("outlook", json()));
    if (status.value("one_disk", json()) == true) {
      text +=
          "  disks   results have all their copies on one disk or file system, and would be lost "
          "with it\n";
    }
  }
  for (const json& late : status["late_shards"]) {
    text += fmt::format("  late    shards {}, for {:.0f} s, because of {}\n",
                        coordinator::describe_shards(late["shards"].get<std::vector<ShardId>>()),
                        late["seconds"].get<double>(), shown(late["rank"]));
  }
  for (const json& run : status["slow_runs"]) {
    text += fmt::format(
        "  slow    run {0} has taken {1:.1f} times as long as most, and has sent {2}. To give it "
        "up: quorra cancel {0}\n",
        shown(run["run"]), run["slowness"].get<double>(), percent(run["progress"]));
  }
  if (status["stopped"] == true) {
    for (const json& node : status["nodes"]) {
      if (const std::string problem = node.value("problem", ""); !problem.empty())
        text += fmt::format("  failed  {}: {}\n", shown(node["name"]), first_line(problem));
    }
    return text;
  }

  Table table = {
      {"NODE", "STATE", "PID", "ADDRESS", "SHARDS", "STAGED", "ON DISK", "HANDOFFS", ""}};
  for (const json& node : status["nodes"]) {
    auto& row = table.emplace_back();
    for (const char* key : {"name", "state", "pid", "address"}) row.push_back(shown(node[key]));
    if (node.contains("stats")) {
      row.push_back(shown(node["primaries"]) + "+" + shown(node["backups"]));
      row.push_back(readable_bytes(node["stats"].value("staged_bytes", 0.0)));
      row.push_back(readable_bytes(node["stats"].value("stored_bytes", 0.0)));
      row.push_back(readable_bytes(node["stats"].value("handoff_bytes", 0.0)));
    }
    row.resize(table.front().size() - 1);
    row.push_back(first_line(node.value("problem", "")));
  }
  return text + "\n" + aligned(table);
}

}  // namespace quorra::cli
