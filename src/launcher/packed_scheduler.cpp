#include "launcher/packed_scheduler.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <fstream>
#include <iterator>
#include <ranges>
#include <regex>
#include <sstream>

#include "launcher/files/job_watcher.h"
#include "platform/base/errors.h"
#include "platform/os/descriptor.h"
#include "platform/os/descriptor_limit.h"
#include "platform/os/files.h"
#include "platform/os/held_folder.h"
#include "study/sampling/placeholders.h"

namespace quorra::launcher {
namespace {

namespace fs = std::filesystem;
using State = JobStatus::State;

// In a work directory.
constexpr char kNodeFile[] = "quorra-nodes";
constexpr char kRankScript[] = "quorra-rank.sh";

// Like srun and mpirun, it also finds a program in the present directory.
constexpr char kRunTheArguments[] = R"(test ! -f "./$1"||command -v "$1">/dev/null||exec ./"$@"
exec "$@")";

// Slurm would give all the overlapping steps of a node the same ones.
void drop_requests_for_gpus(std::vector<std::string>& words) {
  static const std::regex kRequest(
      R"((--gpus(-per-task|-per-node)?=|-G=?|--gres=gpu:)([\w.-]+:)?\d+|--gres=gpu)");
  for (auto word = words.begin(); word != words.end();) {
    if (std::regex_match(*word, kRequest)) {
      word = words.erase(word);
    } else if (word + 1 != words.end() && std::regex_match(*word + "=" + word[1], kRequest)) {
      word = words.erase(word, word + 2);
    } else {
      ++word;
    }
  }
}

std::vector<std::string> launch_words(const PackedScheduler::Config& config) {
  std::vector<std::string> words = config.spec.launch;
  if (words.empty() && config.allocation.system) {
    std::istringstream usual(config.allocation.system->launch);
    words.assign(std::istream_iterator<std::string>(usual), {});
  }
  words.insert(words.end(), config.spec.options.begin(), config.spec.options.end());
  const bool shares_gpus = config.gpus.slots() > 1 && config.gpus.slots() != SIZE_MAX;
  if (shares_gpus && config.allocation.gpus_per_node > 0 && words.front().ends_with("srun"))
    drop_requests_for_gpus(words);
  return words;
}

Environment environment_for_launch(const PackedScheduler::Config& config) {
  Environment environment = own_environment();
  const BatchSystem* const system = config.allocation.system;
  if (!system) return environment;
  std::string pattern = system->inherited_settings;
  // A rank must be shown all of its node's GPUs, to take its slot's from among them.
  if (config.gpus.slots() != SIZE_MAX)
    pattern += "|SLURM_(GPUS_PER_.*|(GPU|TRES)_BIND|CPUS_PER_GPU|GRES)";
  const std::regex inherited(pattern);
  std::erase_if(environment,
                [&](const auto& variable) { return std::regex_match(variable.first, inherited); });
  environment.insert(system->settings.begin(), system->settings.end());
  // A step that asks for no GPUs inherits the job's request, which was for all its nodes or tasks.
  const auto asks = [](const std::string& word) {
    static const std::regex kRequest("(--gpus|-G|--gres($|=)|--tres-per|SLURM_GPUS_PER_).*");
    return std::regex_match(word, kRequest);
  };
  if (config.allocation.gpus_per_node > 0 && std::ranges::none_of(launch_words(config), asks) &&
      std::ranges::none_of(environment | std::views::keys, asks))
    environment.emplace("SLURM_GRES", fmt::format("gpu:{}", config.allocation.gpus_per_node));
  return environment;
}

// It is private, since a script has the attempt's claim and the user's variables.
void write_input(const fs::path& file, const std::string& text) {
  const int flags = O_WRONLY | O_CREAT | O_TRUNC;
  if (make_folder(file.parent_path()) && Descriptor(open_file(file.c_str(), flags, 0600))) {
    std::ofstream stream(reach(file));
    stream << text;
    stream.close();  // NFS may report a failed write only now
    if (stream) return;
  }
  throw StartRefused(fmt::format("cannot write {}: {}", file.string(), std::strerror(errno)),
                     false);
}

// Some mpiruns pass nothing on to other nodes: not the variables, the directory or the umask.
std::string lines_to_enter(const JobSpec& spec) {
  Environment environment = spec.environment;
  for (const char* name : {"PATH", "LD_LIBRARY_PATH", "PYTHONPATH", "QUORRA_GROUP"}) {
    if (const char* value = std::getenv(name)) environment.emplace(name, value);
  }
  std::string script =
      spec.guarded_entry.empty() ? fmt::format("cd {} || exit\n", shell_line({spec.work_dir})) : "";
  for (const auto& [name, value] : environment) {
    script += fmt::format("export {}\n", shell_line({name + "=" + value}));
  }
  return script;
}

std::string line_for_umask() {
  static const mode_t kMask = [] {
    const mode_t mask = ::umask(0077);
    ::umask(mask);
    return mask;
  }();
  return fmt::format("umask {:03o}\n", kMask);
}

// The end of $QUORRA_LAUNCH, which the shell will split at spaces. If the script's path has any, or
// strangers can change where it leads, its text goes in its place, as one word.
std::string launch_of_rank_script(const JobSpec& spec, std::string text) {
  const std::string file = spec.work_dir / kRankScript;
  if (spec.guarded_entry.empty() && file.find_first_of(" \t\n*?[") == file.npos)
    return "/bin/sh " + file;
  std::ranges::replace(text, '\n', ';');
  // The quotes keep it whole if a shell reads it first, as under eval or ssh. That leaves an
  // assignment to "eval_", and then the text. Otherwise our own eval removes them.
  return fmt::format("env QUORRA_QUOTED=1 /bin/sh -c eval${{QUORRA_QUOTED:+$IFS}}'_=;{}' sh",
                     std::regex_replace("unset QUORRA_QUOTED;" + text, std::regex(" "), "$${IFS}"));
}

// The guarded line begins with a command that does nothing, so that it also works if the launch
// command joins its words for another shell, as ssh does.
std::vector<std::string> words_to_run_rank_script(const JobSpec& spec) {
  if (spec.guarded_entry.empty()) return {"/bin/sh", spec.work_dir / kRankScript};
  return {"/bin/sh", "-c",
          fmt::format(":; {}; exec /bin/sh ./{}", spec.guarded_entry, kRankScript)};
}

}  // namespace

PackedScheduler::PackedScheduler(Config config)
    : config_(std::move(config)),
      pool_(config_.gpus.fit(config_.allocation, config_.spec), config_.spec.ranks,
            config_.spec.cores_per_rank),
      launch_(launch_words(config_)),
      processes_(config_.tag, environment_for_launch(config_)),
      checks_(config_.tag, environment_for_launch(config_),
              [this](const std::string& node) { return check_of(node); }) {}

size_t PackedScheduler::room() const {
  const NodePool::Names resting = record_.resting(LauncherClock::now(), can_do_without());
  return std::min(pool_.room(and_the_unusable(resting)), processes_.room());
}

NodeRecord::CanDoWithout PackedScheduler::can_do_without() const {
  return [this](NodePool::Names nodes) {
    nodes.insert(checks_.lost().begin(), checks_.lost().end());
    return pool_.slots(nodes) > 0;
  };
}

NodePool::Names PackedScheduler::and_the_unusable(NodePool::Names nodes) const {
  nodes.merge(checks_.lost_or_in_doubt());
  return nodes;
}

NodePool::Names PackedScheduler::avoided_by(RunId run) const {
  return and_the_unusable(record_.to_avoid(run, LauncherClock::now(), can_do_without()));
}

uint32_t PackedScheduler::slot_for(RunId run) const {
  const NodePool::Names avoided = avoided_by(run);
  return pool_.room(avoided) == 0 ? 0 : slot_on(pool_.choose(avoided));
}

uint32_t PackedScheduler::slot_on(const NodePool::Placement& placement) const {
  const auto is_shared = [&](const auto& part) { return placement.contains(part.first); };
  std::vector<uint32_t> held;
  for (const auto& [id, slot] : processes_.held_slots()) {
    if (std::ranges::any_of(steps_.at(id).placement, is_shared)) held.push_back(slot);
  }
  return lowest_slot_but(held);
}

std::vector<JobId> PackedScheduler::learn_from(JobId id, bool counted) {
  NodePool::Names nodes;
  for (const auto& [node, ranks] : steps_.at(id).placement) nodes.insert(node);
  if (!counted) return record_.failed(id, nodes, LauncherClock::now(), can_do_without());
  record_.succeeded(id.run, nodes);
  return {};
}

std::optional<StartRefused> PackedScheduler::obstacle() const {
  if (checks_.lost().empty() || slots() > 0) return std::nullopt;
  const std::string fact =
      fmt::format("`{}` starts nothing on {}, where {}", fmt::join(launch_, " "),
                  fmt::join(checks_.lost(), ", "), checks_.last_complaint());
  if (launch_has_worked_) return StartRefused(fact, false);
  return StartRefused(fact + ".\n  Check runs.packed.launch and runs.packed.options", true);
}

// As in LocalScheduler, but node by node. The notice speaks for the fullest of them.
bool PackedScheduler::give_way(JobId id, const study::FinishNotice& notice) {
  Step& step = steps_.at(id);
  if (step.phase != Step::Phase::kComputing) return false;
  if (config_.gpus.slots() != SIZE_MAX) return false;  // the next run would find cores, but no GPU
  for (const auto& [node, ranks] : step.placement) {
    if (waiting_ranks_[node] + ranks > notice.spare_ranks) return false;
  }
  vacate(step);
  for (const auto& [node, ranks] : step.placement) waiting_ranks_[node] += ranks;
  step.phase = Step::Phase::kWaiting;
  return true;
}

void PackedScheduler::start(JobId id, const JobSpec& spec) {
  // A claim whose answer was lost may be learnt of after its cores have gone to another.
  if (room() == 0 || room_for(id.run) == 0)
    throw StartRefused("the allocation had no room for it after all", false);
  check_program(spec);
  if (find_program(launch_.front()).empty()) {
    throw StartRefused(fmt::format("there is no {} to start the solver's ranks.\n  Load its module "
                                   "in the job script, or set runs.packed.launch",
                                   launch_.front()),
                       true);
  }
  const NodePool::Placement placement = pool_.choose(avoided_by(id.run));
  if (slot_on(placement) != spec.slot)
    throw StartRefused("a node came back while it was being prepared for another", false);
  std::vector<std::string> words = launch_on(placement, spec.work_dir / kNodeFile);
  JobSpec step = spec;
  step.environment.merge(config_.gpus.variables_of(spec.slot));
  const bool is_here = placement.size() == 1 && placement.contains(config_.allocation.this_node);
  std::string script = line_for_umask() + config_.gpus.lines_for_a_rank(spec.slot, is_here);
  // No launch command knows which of a node's cores the other runs have.
  if (!pool_.fills_its_nodes(placement) || config_.spec.cores_per_rank > 1) {
    step.environment.insert({{"SLURM_CPU_BIND", "none"}, {"I_MPI_PIN", "0"}});
  }
  if (config_.spec.script) {
    script += kRunTheArguments;
    words.push_back(launch_of_rank_script(spec, script));
    step.environment[kNodesVariable] = std::to_string(placement.size());
    step.environment["QUORRA_LAUNCH"] = fmt::format("{}", fmt::join(words, " "));
  } else {
    script += fmt::format("{}exec {}\n", lines_to_enter(spec), shell_line(spec.command));
    std::ranges::copy(words_to_run_rank_script(spec), std::back_inserter(words));
    step.command = std::move(words);
  }
  write_input(spec.work_dir / kRankScript, script);
  processes_.start(id, step);
  pool_.take(placement);
  steps_[id] = {placement};
  jobs_[id] = {State::kRunning};
}

const std::map<JobId, JobStatus>* PackedScheduler::poll() {
  for (const auto& [id, status] : *processes_.poll()) {
    Step& step = steps_.contains(id) ? steps_.at(id) : adopted(id);
    jobs_[id].has_leftovers = status.has_leftovers;
    if (status.state != State::kEnded || step.phase >= Step::Phase::kExited) continue;
    vacate(step);
    step.phase = Step::Phase::kExited;
    jobs_[id] = status;
  }
  checks_.poll();
  return &jobs_;
}

bool PackedScheduler::look_into(JobId id) {
  Step& step = steps_.at(id);
  QUORRA_CHECK(step.phase >= Step::Phase::kExited);
  if (std::exchange(step.phase, Step::Phase::kLookedInto) == Step::Phase::kExited) {
    for (const auto& [node, ranks] : step.placement) checks_.suspect(node);
    checks_.poll();
    if (allocation_is_preempted()) jobs_[id] = {State::kEnded, "was pre-empted", true};
  }
  bool in_doubt = false;
  for (const auto& [node, ranks] : step.placement) {
    if (checks_.is_lost(node)) {
      jobs_[id] = {State::kEnded, fmt::format("lost its node ({})", node), true};
      jobs_[id].lost_a_node = true;
    }
    in_doubt |= checks_.in_doubt(node);
  }
  return jobs_[id].blameless || !in_doubt;
}

void PackedScheduler::forget(JobId id) {
  launch_has_worked_ |= !jobs_.at(id).blameless;
  processes_.forget(id);
  steps_.erase(id);
  jobs_.erase(id);
}

std::vector<std::string> PackedScheduler::launch_on(const NodePool::Placement& placement,
                                                    const fs::path& node_file) const {
  std::string lines;
  std::vector<std::string> hosts;
  uint32_t all_ranks = 0;
  for (const auto& [node, ranks] : placement) {
    for (uint32_t rank = 0; rank < ranks; ++rank) lines += node + "\n";
    hosts.push_back(fmt::format("{}:{}", node, ranks));
    all_ranks += ranks;
  }
  write_input(node_file, lines);
  // The command starts in the file's folder, but a script may have left that.
  const bool by_name = !config_.guarded || config_.spec.script;
  const study::Placeholders values = {
      {"ranks", std::to_string(all_ranks)},
      {"nodefile", by_name ? node_file : "." / node_file.filename()},
      {"hosts", fmt::format("{}", fmt::join(hosts, ","))}};
  std::vector<std::string> words = launch_;
  for (std::string& word : words) word = study::fill(word, values);
  return words;
}

// It also fails if the node cannot see the shared file system.
JobSpec PackedScheduler::check_of(const std::string& node) const {
  const fs::path folder = config_.checks_dir / node;
  JobSpec spec = {launch_on({{node, 1}}, folder / kNodeFile), {}, folder, folder / "check.log"};
  write_input(folder / "sign-of-life", NodeChecks::kSignOfLife);
  spec.command.insert(spec.command.end(), {"cat", folder / "sign-of-life"});
  return spec;
}

PackedScheduler::Step& PackedScheduler::adopted(JobId id) {
  Step& step = steps_[id];
  const std::string text = read_file(config_.work_dir(id) / kNodeFile).value_or("");
  for (const auto& [node, ranks] : read_node_file(text)) step.placement[node] = ranks;
  pool_.take(step.placement);
  jobs_[id] = {State::kRunning};
  return step;
}

void PackedScheduler::vacate(Step& step) {
  if (step.phase == Step::Phase::kComputing) return pool_.give_back(step.placement);
  for (const auto& [node, ranks] : step.placement) waiting_ranks_[node] -= ranks;
}

}  // namespace quorra::launcher
