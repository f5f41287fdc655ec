#include "cli/node/node.h"

#include <malloc.h>
#include <sys/resource.h>

#include "cli/command.h"
#include "cluster/supervisor/supervisor.h"

namespace quorra::cli {
namespace {

// Each thread would get a malloc arena, which takes 64 MiB of address space. Under `ulimit -v`,
// they may have an eighth of it.
void fit_arenas_to_address_space() {
  rlimit limit{};
  if (::getrlimit(RLIMIT_AS, &limit) != 0 || limit.rlim_cur == RLIM_INFINITY) return;
  ::mallopt(M_ARENA_MAX, static_cast<int>(std::clamp<rlim_t>(limit.rlim_cur >> 29, 1, 1024)));
}

const Command kNode("node", "", [](CLI::App& app) -> Command::Action {
  const auto name = std::make_shared<std::string>();
  app.add_option("role", "Only for `ps` to show: the roster decides");
  app.add_option("--name", *name, "The node's name in the roster")->required();
  const auto path = add_directory_option(app);
  return [=] {
    fit_arenas_to_address_space();
    name->starts_with(cluster::kKeeperPrefix)
        ? cluster::be_keeper(study::StudyDirectory(*path), *name)
        : run_node(*path, *name);
    return 0;
  };
});

}  // namespace
}  // namespace quorra::cli
