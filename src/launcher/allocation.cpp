#include "launcher/allocation.h"

#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <regex>
#include <sstream>

#include "platform/base/errors.h"
#include "platform/os/files.h"
#include "platform/os/process_id.h"

namespace quorra::launcher {
namespace {

using namespace std::chrono_literals;
using Time = BatchSystem::Time;

constexpr auto kToolLimit = 60s;

std::string variable(const char* name) {
  const char* value = std::getenv(name);
  return value ? value : "";
}

// The elements of an array job of Grid Engine or LSF share its id. Empty in any other job.
std::string array_element() {
  const std::string element = variable("SGE_TASK_ID") + variable("LSB_JOBINDEX");
  return element == "undefined" || element == "0" ? "" : element;
}

// One element of an array has the array's id, which Slurm's tools take to mean all the elements.
std::string own_slurm_job() {
  const std::string id = variable("SLURM_JOB_ID");
  return id == variable("SLURM_ARRAY_JOB_ID") ? id + "_" + variable("SLURM_ARRAY_TASK_ID") : id;
}

ToolResult ask(const std::vector<std::string>& command, std::chrono::seconds limit = kToolLimit) {
  return run_tool(command, for_slurm_queries(own_environment()), limit);
}

// The first group of `pattern` in what the tool printed; or empty.
std::string find_in(const ToolResult& result, const char* pattern) {
  std::smatch match;
  const bool found = std::regex_search(result.output, match, std::regex(pattern));
  return result.succeeded && found ? match[1].str() : "";
}

// From lines such as "Nodes=n[1-2] CPU_IDs=0-7 Mem=0 GRES=gpu:a100:2(IDX:0-1),gpu:t4:1(IDX:2)".
// Slurm 22.05 gives no step more on a node than the job has on each of the others.
uint32_t fewest_gpus_in_slurm() {
  static const std::regex kLine(R"( CPU_IDs=.* GRES=(\S*))");
  static const std::regex kGpus(R"((?:^|,)gpu(?::[^:(,]+)?:(\d{1,4})\(IDX)");
  const std::string job = ask({"scontrol", "--details", "show", "job", own_slurm_job()}).output;
  std::vector<uint32_t> counts;
  for (std::sregex_iterator line(job.begin(), job.end(), kLine), end; line != end; ++line) {
    counts.push_back(0);
    for (std::sregex_iterator kind((*line)[1].first, (*line)[1].second, kGpus); kind != end; ++kind)
      counts.back() += std::stoul(kind->str(1));
  }
  return counts.empty() ? 0 : std::ranges::min(counts);
}

std::vector<NodeCores> nodes_of_slurm(const std::string& list) {
  const ToolResult names = ask({"scontrol", "show", "hostnames", list});
  if (!names.succeeded) throw UserError("cannot list the allocation's nodes: " + names.output);
  std::vector<NodeCores> nodes = read_node_file(names.output);
  const std::vector<uint32_t> counts = read_slurm_counts(variable("SLURM_JOB_CPUS_PER_NODE"));
  for (size_t node = 0; node < std::min(nodes.size(), counts.size()); ++node) {
    nodes[node].cores = counts[node];
  }
  return nodes;
}

std::vector<NodeCores> nodes_in_file(const std::string& path) {
  const std::optional<std::string> text = try_read_file(path);
  if (text) return read_node_file(*text);
  throw UserError(
      fmt::format("cannot read the allocation's node file, {}: {}.", path, std::strerror(errno)));
}

// The node file is written as the job starts.
std::optional<Time> after_start(const std::string& node_file, const std::string& limit) {
  const std::optional<std::chrono::seconds> length = read_duration(limit);
  struct stat facts = {};
  if (!length || ::stat(node_file.c_str(), &facts) != 0) return std::nullopt;
  return std::chrono::system_clock::from_time_t(facts.st_mtime) + *length;
}

std::optional<Time> end_in_slurm(const std::string& /*nodes*/, const std::string& /*id*/) {
  const auto asked = std::chrono::system_clock::now();
  const ToolResult job = ask({"squeue", "-h", "-j", own_slurm_job(), "-o", "left=%L"});
  const auto left = read_duration(find_in(job, "left=(.*)"));
  return left ? std::optional(asked + *left) : std::nullopt;
}

std::optional<Time> end_in_pbs(const std::string& file, const std::string& id) {
  return after_start(file, find_in(ask({"qstat", "-f", id}), R"(Resource_List\.walltime = (\S+))"));
}

// In minutes, as "720.0/host"; or as "12:00:00", with LSB_HMS_TIME_FORMAT.
std::optional<Time> end_in_lsf(const std::string& file, const std::string& id) {
  const std::string limit =
      find_in(ask({"bjobs", "-noheader", "-o", "runtimelimit", id}), R"((?:^|\n) *([\d:]+))");
  return after_start(file, limit.find(':') == limit.npos ? limit + ":00" : limit);
}

std::optional<Time> end_in_oar(const std::string& file, const std::string& /*id*/) {
  return after_start(file, variable("OAR_JOB_WALLTIME_SECONDS"));
}

std::optional<Time> end_in_grid_engine(const std::string& file, const std::string& id) {
  return after_start(file, find_in(ask({"qstat", "-j", id}), R"(h_rt=([\d:]+))"));
}

std::optional<Time> no_end(const std::string& /*file*/, const std::string& /*id*/) { return {}; }

bool has_a_total_of_gpus() {
  return std::regex_match(variable("SLURM_GPUS"), std::regex(R"(.*[1-9]\d*)"));
}

// Open MPI, MPICH and Intel MPI all take these options.
constexpr char kMpirun[] = "mpirun -n {ranks} -machinefile {nodefile}";
constexpr char kSsh[] = "ssh -o BatchMode=yes {host}";

// The first whose node_variable is set is the one.
const std::vector<BatchSystem>& batch_systems() {
  static const std::vector<BatchSystem> kSystems = {
      {"nodes",
       "QUORRA_NODEFILE",
       "QUORRA_ALLOCATION_NAME",
       nodes_in_file,
       no_end,
       kSsh,
       kMpirun,
       "",
       {}},
      // Steps overlap, or Slurm would keep a run's cores from the next until its solver had exited.
      {"Slurm",
       "SLURM_JOB_NODELIST",
       "SLURM_JOB_ID",
       nodes_of_slurm,
       end_in_slurm,
       // A step that asks for no GPU asks for all of the job's --gpus, which no one node has.
       !has_a_total_of_gpus()
           ? "env -u SLURM_EXACT -u SLURM_EXCLUSIVE "
             "srun --export=ALL --overlap --whole -N1 -n1 -w {host} sh -c"
           : "env -u SLURM_GPUS -u SLURM_GPUS_PER_NODE -u SLURM_GPUS_PER_TASK "
             "-u SLURM_NTASKS_PER_GPU -u SLURM_EXACT -u SLURM_EXCLUSIVE "
             "srun --gres=gpu:1 --export=ALL --overlap --whole -N1 -n1 -w {host} sh -c",
       "srun --overlap --whole --mem=0 --kill-on-bad-exit=1 --distribution=arbitrary "
       "--ntasks={ranks} --nodelist={nodefile}",
       "(SLURM|SRUN)_(NNODES|JOB_NUM_NODES|NPROCS|GPUS|NTASKS.*|(CPUS|TRES)_PER_TASK|MEM_PER_.*|"
       "EXACT|EXCLUSIVE|EXPORT_ENV)",
       {{"SLURM_OVERLAP", "1"}, {"SLURM_EXPORT_ENV", "ALL"}}},
      {"PBS", "PBS_NODEFILE", "PBS_JOBID", nodes_in_file, end_in_pbs, kSsh, kMpirun, "", {}},
      {"LSF",
       "LSB_DJOB_HOSTFILE",
       "LSB_JOBID",
       nodes_in_file,
       end_in_lsf,
       "blaunch {host}",
       kMpirun,
       "",
       {}},
      {"OAR",
       "OAR_NODEFILE",
       "OAR_JOB_ID",
       nodes_in_file,
       end_in_oar,
       "oarsh {host}",
       kMpirun,
       "",
       {{"OMPI_MCA_plm_rsh_agent", "oarsh"}, {"HYDRA_LAUNCHER_EXEC", "oarsh"}}},
      {"GridEngine",
       "PE_HOSTFILE",
       "JOB_ID",
       nodes_in_file,
       end_in_grid_engine,
       "qrsh -inherit -nostdin -V {host}",
       kMpirun,
       "",
       {}}};
  return kSystems;
}

// Node files have names with their domain or without it, whichever the machine itself uses.
std::string this_node_among(const std::vector<NodeCores>& nodes) {
  const auto without_domain = [](const std::string& name) {
    return name.substr(0, name.find('.'));
  };
  for (const NodeCores& node : nodes) {
    if (node.name == variable("SLURMD_NODENAME")) return node.name;
  }
  for (const NodeCores& node : nodes) {
    if (without_domain(node.name) == without_domain(host_name())) return node.name;
  }
  return {};
}

std::optional<Time> stated_end() {
  const std::string text = variable(kEndVariable);
  if (text.empty()) return std::nullopt;
  if (std::regex_match(text, std::regex(R"([1-8]\d{9})"))) {
    return std::chrono::system_clock::from_time_t(std::stoll(text));
  }
  throw UserError(
      fmt::format("{0} is \"{1}\", which is not a time in seconds since 1970.\n  Set it as in "
                  "{0}=$(date -d '+12 hours' +%s).",
                  kEndVariable, text));
}

}  // namespace

const BatchSystem* present_batch_system() {
  for (const BatchSystem& system : batch_systems()) {
    if (!variable(system.node_variable).empty()) return &system;
  }
  return nullptr;
}

Allocation present_allocation() {
  const BatchSystem* system = present_batch_system();
  if (!system) {
    throw UserError(
        "this is not a job of Slurm, PBS, LSF, OAR or Grid Engine, so there is no allocation.\n  "
        "Run the command in a job script, with -pe under Grid Engine. Or list the machines in a "
        "file, and name it in QUORRA_NODEFILE.");
  }
  const std::string value = variable(system->node_variable);
  const std::string id = variable(system->id_variable);
  Allocation allocation = {.system = system, .nodes = system->nodes(value), .end = stated_end()};
  allocation.name = fmt::format("{}-{}", system->name, id.empty() ? host_name() : id);
  if (const std::string element = array_element(); !element.empty())
    allocation.name += "." + element;
  allocation.name = std::regex_replace(allocation.name, std::regex(R"([^\w.-])"), "_");
  allocation.this_node = this_node_among(allocation.nodes);
  if (!allocation.end) allocation.end = system->end(value, id);
  if (system->nodes == nodes_of_slurm) allocation.gpus_per_node = fewest_gpus_in_slurm();
  return allocation;
}

bool allocation_is_preempted() {
  if (variable("SLURM_JOB_ID").empty()) return false;
  const ToolResult job = ask({"squeue", "-h", "-j", own_slurm_job(), "--Format=PreemptTime"}, 8s);
  return !find_in(job, R"((?:^|\n)(\d))").empty();
}

Environment for_slurm_queries(Environment environment) {
  std::erase_if(environment, [](const auto& variable) {
    static const std::regex kHabit(
        "(SQUEUE|SCANCEL|SINFO)_.*|SLURM_(TIME_FORMAT|JSON|YAML|CLUSTERS)");
    return std::regex_match(variable.first, kHabit);
  });
  return environment;
}

std::vector<NodeCores> read_node_file(const std::string& text) {
  static const std::regex kLine(R"(\s*([^\s#]+)(?:\s+(?:slots=)?(\d{1,6})\b)?)");
  std::vector<NodeCores> nodes;
  std::istringstream lines(text);
  for (std::string line; std::getline(lines, line);) {
    std::smatch match;
    if (!std::regex_search(line, match, kLine, std::regex_constants::match_continuous)) continue;
    auto node = std::ranges::find(nodes, match.str(1), &NodeCores::name);
    if (node == nodes.end()) node = nodes.insert(node, {match[1]});
    node->cores += match[2].matched ? std::stoul(match[2]) : 1;
  }
  return nodes;
}

std::vector<uint32_t> read_slurm_counts(const std::string& text) {
  static const std::regex kGroup(R"((\d{1,6})(?:\(x(\d{1,6})\))?)");
  std::vector<uint32_t> counts;
  for (std::sregex_iterator group(text.begin(), text.end(), kGroup), end; group != end; ++group) {
    counts.insert(counts.end(), (*group)[2].matched ? std::stoul((*group)[2]) : 1,
                  std::stoul((*group)[1]));
  }
  return counts;
}

std::optional<std::chrono::seconds> read_duration(const std::string& text) {
  static const std::regex kLimit(R"((?:(?:(?:(\d{1,4})-)?(\d{1,5}):)?(\d{1,7}):)?(\d{1,9}))");
  std::smatch match;
  if (!std::regex_match(text, match, kLimit)) return std::nullopt;
  const auto part = [&](int index) { return match[index].matched ? std::stol(match[index]) : 0; };
  return part(1) * 24h + part(2) * 1h + part(3) * 1min + part(4) * 1s;
}

}  // namespace quorra::launcher
