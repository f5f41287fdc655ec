#include "cluster/roster/commission.h"

#include <sys/resource.h>
#include <sys/stat.h>

#include <ranges>
#include <regex>

#include "cluster/roster/assignment.h"

namespace quorra::cluster {
namespace {

template <class T>
std::optional<T> decoded_item(const Roster& roster, const std::string& key) try {
  const auto item = roster.map().items().find(key);
  if (item == roster.map().items().end() || item->second.text.empty()) return std::nullopt;
  return decode<T>(bytes_of(item->second.text));
} catch (const CorruptData&) {
  return std::nullopt;
}

std::string item_text(const auto& value) { return std::string(text_of(encode(value))); }

bool describes_its_place(const Environment::value_type& variable) {
  static const std::regex kNames(
      "HOST(NAME)?|TMPDIR|DISPLAY|XAUTHORITY|SSH_.*|XDG_(RUNTIME_DIR|SESSION_.*)|DBUS_.*|"
      "KRB5CCNAME|(CUDA|HIP|ROCR)_VISIBLE_DEVICES|GPU_DEVICE_ORDINAL|ZE_AFFINITY_MASK|"
      "SLURMD_.*|SLURM_(?!CONF|CLUSTERS|JWT|MPI_TYPE).*|PBS_.*|LSB_.*|OAR_.*|"
      "SGE_TASK_ID|JOB_ID|PE_HOSTFILE|QUORRA_ALLOCATION_END");
  return std::regex_match(variable.first, kNames);
}

// Slurm gives it one value for the whole of a job, and another in each step.
bool describes_a_job(const Environment::value_type& variable) {
  static const std::regex kNames("SLURM_(?!NODEID|TOPOLOGY_.*|.*_ON_NODE|JOB_GPUS|TASK_PID).*");
  return std::regex_match(variable.first, kNames);
}

std::string refusal_key(const std::string& host) {
  return stand_in_name(host) + Roster::kNodeStatusSuffix;
}

// A refusal holds only for the commission that was tried.
std::string refusal_heading(const Roster& roster) {
  return commission_in(roster).value_or(Commission()).command + '\n';
}

}  // namespace

std::optional<Commission> commission_in(const Roster& roster) {
  return decoded_item<Commission>(roster, kCommissionKey);
}

std::optional<Commission> open_commission_in(const Roster& roster) {
  const std::optional<Commission> commission = commission_in(roster);
  const ServerMode mode = roster.mode();
  const bool is_open = commission && !commission->is_stopped &&
                       mode.kind != ServerMode::Kind::kDown && !mode.reading;
  return is_open ? commission : std::nullopt;
}

bool may_be_stood_in_for(const Roster& roster) {
  return open_commission_in(roster) && !roster.is_alone();
}

void post_commission(Roster& roster, const Commission& commission) {
  roster.map().post(kCommissionKey, item_text(commission));
}

void withdraw_commission(Roster& roster) {
  roster.map().refresh(kCommissionKey);
  if (const auto commission = commission_in(roster); commission && !commission->is_stopped)
    roster.map().post_successor(kCommissionKey, "");
}

void stop_commission(Roster& roster, const std::string& command) {
  roster.map().refresh(kCommissionKey);
  if (commission_in(roster).value_or(Commission{command}).command != command) return;
  roster.map().post_successor(kCommissionKey,
                              item_text(Commission{.command = command, .is_stopped = true}));
}

Commission own_commission() {
  const mode_t mask = ::umask(0077);
  ::umask(mask);
  rlimit stack{};
  ::getrlimit(RLIMIT_STACK, &stack);
  std::vector<std::string> variables;
  for (const auto& [name, value] : own_environment()) variables.emplace_back(name + '=') += value;
  std::error_code deleted;
  return {.command = ProcessId::own().text(),
          .work_dir = std::filesystem::current_path(deleted),
          .environment = variables,
          .file_mask = mask,
          .stack_limit = stack.rlim_cur};
}

Environment environment_here(const Commission& commission, Environment own) {
  Environment recorded;
  for (const std::string& line : commission.environment)
    recorded[line.substr(0, line.find('='))] = line.substr(line.find('=') + 1);
  // In the command's own job, this process is a step, and `mpirun` would find only its one slot.
  if (own.contains("SLURM_JOB_ID") && recorded.contains("SLURM_JOB_ID") &&
      own["SLURM_JOB_ID"] == recorded["SLURM_JOB_ID"]) {
    std::erase_if(own, describes_a_job);
    std::ranges::copy_if(recorded, std::inserter(own, own.end()), describes_a_job);
  }
  std::erase_if(recorded, describes_its_place);
  std::erase_if(own, std::not_fn(describes_its_place));
  own.merge(recorded);
  return own;
}

LeaseHolder lease_holder(const Roster& roster) {
  return decoded_item<LeaseHolder>(roster, kHolderKey).value_or(LeaseHolder());
}

// Its version follows the term, so that the later holder wins whatever the clocks say.
void post_lease_holder(Roster& roster, const LeaseHolder& holder) {
  roster.map().refresh(kHolderKey);
  if (lease_holder(roster).term > holder.term) return;
  const uint64_t version = std::max(holder.term, roster.map().version_of(kHolderKey) + 1);
  roster.map().merge({{kHolderKey, version, item_text(holder)}});
}

std::string stand_in_name(const std::string& host) { return std::string(kStandInPrefix) + host; }

std::string why_not_standing_in(const Roster& roster, const std::string& host) {
  const std::string text = decoded_item<std::string>(roster, refusal_key(host)).value_or("");
  if (text.empty()) return "";
  const std::string heading = refusal_heading(roster);
  return text.starts_with(heading) ? text.substr(heading.size()) : "";
}

void post_why_not_standing_in(Roster& roster, const std::string& host, const std::string& why) {
  if (why != why_not_standing_in(roster, host))
    roster.map().post(refusal_key(host), item_text(refusal_heading(roster) + why));
}

// A batch job's host will soon be gone, and one without ranks may be a login node.
std::vector<std::string> line_of_stand_ins(const Roster& roster) {
  const std::string holders_host = lease_holder(roster).host;
  std::set<std::string> with_ranks;
  for (const NodeSpec& rank : active(roster, Role::kRank)) with_ranks.insert(rank.host_config.host);
  std::multimap<std::pair<bool, bool>, std::string> by_drawbacks;
  for (const NodeSpec& spec : active(roster, Role::kSupervisor)) {
    const std::string& host = spec.host_config.host;
    if (host != holders_host && roster.absence(host) == Absence::kNone &&
        why_not_standing_in(roster, host).empty())
      by_drawbacks.emplace(std::pair(spec.lent, !with_ranks.contains(host)), host);
  }
  const auto hosts = std::views::values(by_drawbacks);
  return {hosts.begin(), hosts.end()};
}

}  // namespace quorra::cluster
