#include "cli/start_options.h"

#include "launcher/allocation.h"
#include "study/directory/trust.h"

namespace quorra::cli {
namespace {

constexpr char kOverSsh[] = "ssh -o BatchMode=yes {host}";

void use_the_allocation(HostOptions& host_options) {
  const launcher::Allocation allocation = launcher::present_allocation();
  for (const launcher::NodeCores& node : allocation.nodes) host_options.hosts.push_back(node.name);
  std::ranges::stable_partition(
      host_options.hosts, [&](const std::string& name) { return name == allocation.this_node; });
  host_options.are_an_allocation = true;
  if (!host_options.host_config.host.empty()) return;
  host_options.host_config.host = allocation.this_node.empty() ? "auto" : allocation.this_node;
}

}  // namespace

void add_host_options(CLI::App& app, cluster::HostConfig& host_config) {
  app.add_option("--host", host_config.host,
                 "The name or address by which others reach this machine, or \"auto\"");
  app.add_option("--listen", host_config.listen,
                 "The address to listen on, such as 0.0.0.0 (default: that of --host)");
  app.add_option("--base-port", host_config.base_port,
                 "Listen on fixed ports, counting up from this one")
      ->check(CLI::Range(1024, 65000));
  // Takes the nodes' writing off a shared file system. Off because the study's directory then no
  // longer holds all of the study, which backups must allow for. Give it if the hosts have local
  // disks that outlast the job. See journal/plain-options.md.
  app.add_option("--data-dir", host_config.data_dir,
                 "Keep new servers' data in this folder, such as one on a local disk");
}

void add_group_option(CLI::App& app, std::string& group) {
  // Lets colleagues use the study; there is no gain to measure. Off because they can then read the
  // secret, and so run commands as its owner. Give it only for a group that you trust that far. See
  // journal/directories.md.
  app.add_option("--group", group,
                 "Let this Unix group use the study. Its members can then run commands as you")
      ->each([](const std::string& name) {
        study::group_called(name);
        ::setenv(study::kGroupVariable, name.c_str(), 1);
      });
}

std::shared_ptr<StartOptions> add_start_options(CLI::App& app) {
  auto options = std::make_shared<StartOptions>();
  HostOptions& host_options = options->host_options;
  app.add_option("study", options->study_file, "The study file")->required();
  options->directory = add_directory_option(app);
  add_host_options(app, host_options.host_config);
  add_group_option(app, host_options.group);
  // This and --allocation give the servers more memory and disks, and with three hosts any one may
  // be lost; the gain was not measured against one host. Both are off because they need a shared
  // --dir and a remote shell. Give one if the study outgrows a machine, or must outlive one. See
  // journal/supervision.md.
  app.add_option("--hosts", host_options.hosts,
                 "Spread the servers over these hosts, as in n01,n02,n03. All must see --dir")
      ->delimiter(',');
  app.add_flag_callback(
         "--allocation", [&host_options] { use_the_allocation(host_options); },
         "Spread the servers over the nodes of this batch job")
      ->excludes("--hosts");
  app.add_option("--server-nodes", host_options.server_nodes,
                 "Put the servers on only this many of the batch job's nodes")
      ->check(CLI::PositiveNumber)
      ->needs("--allocation");
  const launcher::BatchSystem* system = launcher::present_batch_system();
  host_options.remote_shell = system ? system->remote_shell : kOverSsh;
  app.add_option("--remote-shell", host_options.remote_shell,
                 "The command that reaches another host, with {host} for its name")
      ->capture_default_str();
  app.add_option_function<uint32_t>(
      "--ranks", [&host_options](uint32_t ranks) { host_options.ranks = ranks; },
      "Start only this many server ranks, and wait for `quorra server` to add the rest");
  // Lets a study go on after a harmless edit; there is no gain to measure. Off because any other
  // edit mixes two models in one map, for good. Give it once, after such an edit. See
  // journal/one-model.md.
  app.add_flag("--same-model", host_options.is_same_model,
               "Declare that your edit of the solver, its command or its inputs alters no result");
  // Lets a script delete an unfinished study and begin again; there is no gain to measure. Off
  // because a study that was purged or moved would be replaced unnoticed. Give it after a deletion
  // of your own. See journal/bugs/an-empty-study-begins-where-one-was-lost.md.
  app.add_flag("--allow-new", host_options.allows_new,
               "Begin a new study if --dir has none, although an earlier one there is gone");
  app.add_option("--timeout", options->timeout_s,
                 "Give up if the servers' start makes no progress for this many seconds")
      ->capture_default_str();
  return options;
}

}  // namespace quorra::cli
