#include "cli/node/node.h"

#include "cli/command.h"
#include "cluster/supervisor/supervisor.h"

namespace quorra::cli {
namespace {

const Command kNode("node", "", [](CLI::App& app) -> Command::Action {
  const auto name = std::make_shared<std::string>();
  app.add_option("role", "Only for `ps` to show: the roster decides");
  app.add_option("--name", *name, "The node's name in the roster")->required();
  const auto path = add_directory_option(app);
  return [=] {
    name->starts_with(cluster::kKeeperPrefix)
        ? cluster::be_keeper(study::StudyDirectory(*path), *name)
        : run_node(*path, *name);
    return 0;
  };
});

}  // namespace
}  // namespace quorra::cli
