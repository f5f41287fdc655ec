#include "launcher/allocation.h"

#include <iterator>
#include <sstream>

#include "platform/base/errors.h"
#include "platform/os/process.h"

namespace quorra::launcher {

Allocation present_allocation() {
  Environment environment = own_environment();
  if (!environment.contains("SLURM_JOB_NODELIST")) {
    throw UserError(
        "this is not a Slurm job, so there is no allocation to put the servers on.\n  Run the "
        "command under sbatch or salloc, or name the machines with --hosts.");
  }
  const ToolResult names =
      run_tool({"scontrol", "show", "hostnames", environment["SLURM_JOB_NODELIST"]}, environment,
               std::chrono::seconds(60));
  if (!names.succeeded) throw UserError("cannot list the allocation's nodes: " + names.output);
  std::istringstream lines(names.output);
  return {{std::istream_iterator<std::string>(lines), {}}, environment["SLURMD_NODENAME"]};
}

}  // namespace quorra::launcher
