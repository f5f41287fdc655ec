#include "cli/start/one_host.h"
#include "cli/start_options.h"

namespace quorra::cli {
namespace {

struct Options {
  std::shared_ptr<const std::string> directory;
  std::string invitation;
  Request request;
  bool no_wait = false;
  bool foreground = false;
};

std::shared_ptr<Options> add_options(CLI::App& app, Request::Command command) {
  auto options = std::make_shared<Options>();
  options->request.command = command;
  options->directory = add_directory_option(app);
  app.add_option("--invitation", options->invitation,
                 "The file from `quorra invite`, if this machine cannot see the study's directory");
  add_host_options(app, options->request.host_config);
  // Ties this host's nodes to the command, and drains them when it is stopped; there is no gain to
  // measure. Off because servers should outlive a terminal. Turn it on in a batch job that lends
  // its nodes. See journal/bugs/etcds-members-are-put-on-dead-hosts.md.
  app.add_flag("--foreground", options->foreground,
               "Keep running until interrupted, and then stop this host's servers");
  return options;
}

int serve(const Options& options) {
  const Wait wait = options.foreground ? Wait::kUntilStopped
                    : options.no_wait  ? Wait::kUntilListening
                                       : Wait::kUntilReady;
  return start_host(*options.directory, options.invitation, options.request, wait)
             ? 0
             : Command::kInterrupted;
}

Command::Action define_server(CLI::App& app) {
  const auto options = add_options(app, Request::Command::kServer);
  add_group_option(app, options->request.group);
  const auto add_count = [&](const std::string& name, cluster::Role role, const std::string& what) {
    app.add_option_function<uint32_t>(
           name, [=](uint32_t count) { options->request.counts[role] = count; },
           "Add this many " + what)
        ->check(CLI::Range(0, 1024));
  };
  add_count("--ranks", cluster::Role::kRank, "server ranks (default: 1 on a new host)");
  const std::string last_resort =
      " (default: 1 on a new host). With 0, a host with ranks runs one only as a last resort";
  add_count("--coordinators", cluster::Role::kCoordinator, "coordinators" + last_resort);
  add_count("--etcd", cluster::Role::kEtcd, "etcd members" + last_resort);
  app.add_option("--replace", options->request.to_replace,
                 "Start these server ranks here, empty, because their machines are gone for good");
  app.add_flag("--no-wait", options->no_wait, "Return before the servers are ready");
  return [=] { return serve(*options); };
}

Command::Action define_boot(CLI::App& app) {
  const auto options = add_options(app, Request::Command::kBoot);
  options->no_wait = true;
  return [=] { return serve(*options); };
}

const Command kServer("server", "Add this machine to a study, or start more servers on it",
                      define_server);
const Command kBoot("boot", "Restart this host's servers after a reboot; safe to repeat",
                    define_boot);

}  // namespace
}  // namespace quorra::cli
